// Package demo runs the example jobs on a local mesh while it kills nodes.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	// NodeCount exceeds the group size, so that groups differ between jobs.
	NodeCount = 9

	loadRate    = 50
	faultCount  = 3
	faultPeriod = 1500 * time.Millisecond
	jobTimeout  = 30 * time.Second
)

var backgroundWorkload = load.Workload{
	MinInputSize: load.SmallJobs.MinInputSize, MaxInputSize: load.SmallJobs.MaxInputSize,
	ComputeShare: 0.05, MinComputeTime: 10 * time.Millisecond, MaxComputeTime: 200 * time.Millisecond,
}

// Report is the result of the demo.
type Report struct {
	KillCount      int          `json:"killed_nodes"`
	Latency        load.Latency `json:"latency"`
	ViolationCount int          `json:"violations"`
	Verdict        load.Verdict `json:"verdict"`
}

func (r *Report) String() string {
	return fmt.Sprintf("%d jobs while %d nodes were killed: p50 %.1f ms, p99 %.1f ms, %d refused or timed out\n%v",
		r.Latency.JobCount, r.KillCount, r.Latency.P50Millis, r.Latency.P99Millis, r.Latency.MissedCount, &r.Verdict)
}

// Run runs the demo and describes each step on progress. The report is nil if a step failed.
func Run(ctx context.Context, config harness.Config, progress io.Writer) (*Report, error) {
	module, err := programs.Load("tally")
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "Starting a mesh of %d node processes on loopback.\n", config.NodeCount)
	// Compilation has a low priority, so on a busy machine it could outlast jobTimeout.
	config.PrecompilesPrograms = true
	cluster, err := harness.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	driver, err := load.NewDriver(cluster.GetEndpoints(), time.Now())
	if err != nil {
		return nil, cluster.Close(err)
	}
	d := &demo{cluster: cluster, driver: driver, progress: progress, tally: client.NewProgram(module)}
	report, err := d.runSteps(ctx)
	return report, cluster.Close(err)
}

type demo struct {
	cluster  *harness.Cluster
	driver   *load.Driver
	progress io.Writer
	tally    client.Program
}

func (d *demo) runSteps(ctx context.Context) (*Report, error) {
	if err := d.cluster.WaitUntilReady(ctx); err != nil {
		return nil, err
	}
	founder := d.cluster.ListNodes()[0]
	examples, err := loadExamples(d.tally)
	if err != nil {
		return nil, err
	}
	for _, example := range examples {
		if err := d.showExample(ctx, founder.GetEndpoint(), example); err != nil {
			return nil, err
		}
	}

	fmt.Fprintf(d.progress, "\nSending %d jobs a second, some racing for one ID, while nodes die.\n", loadRate)
	config := load.MakePersistentConfig(jobTimeout)
	config.Rate, config.Workload, config.Mix = loadRate, backgroundWorkload, load.AdversarialMix
	running := d.driver.Start(ctx, config, math.MaxInt64)
	err = d.killNodes(ctx, founder)
	samples := running.Stop()
	if err != nil {
		return nil, err
	}

	first := examples[0]
	outcome, err := d.commitJob(ctx, d.driver.PickEndpoint(nil), first.id, first.job)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(d.progress, "Resubmitting %q on another node returned the outcome of execution %.8s.\n", first.id, outcome.ExecutionID)
	fmt.Fprintf(d.progress, "Reading every job back and checking all answers.\n\n")
	report := &Report{KillCount: faultCount, Latency: samples.Summarize(jobTimeout)}
	report.Verdict = d.driver.Judge(ctx, &history.History{HasFaults: true}, d.cluster, load.ReadBackTimeout)
	report.ViolationCount = report.Verdict.CountViolations()
	return report, errors.Join(ctx.Err(), report.Verdict.GetError())
}

func (d *demo) showExample(ctx context.Context, endpoint *harness.Endpoint, example example) error {
	outcome, err := d.commitJob(ctx, endpoint, example.id, example.job)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.progress, "\nJob %q, %s submitted on the founder, was committed by execution %.8s:\n\n", example.id, example.description, outcome.ExecutionID)
	for line := range strings.Lines(string(outcome.Output)) {
		if head, _, hasThumbnail := strings.Cut(line, `"thumbnail":"`); hasThumbnail {
			line = head + `"thumbnail":"..."}` + "\n"
		}
		fmt.Fprintf(d.progress, "    %s", line)
	}
	return nil
}

// killNodes replaces the founder by a new device, and restarts the other victims on their disks.
func (d *demo) killNodes(ctx context.Context, founder *harness.Node) error {
	for index := range faultCount {
		if err := harness.Sleep(ctx, faultPeriod); err != nil {
			return err
		}
		victim := founder
		if index > 0 {
			victim = d.cluster.PickNodes(1)[0]
		}
		victim.Kill()
		if index == 0 {
			fmt.Fprintf(d.progress, "    SIGKILL to the founder, %v; its disk is erased and it joins as a new device\n", victim)
			if err := victim.EraseDisk(); err != nil {
				return err
			}
		} else {
			fmt.Fprintf(d.progress, "    SIGKILL to %v; it restarts on its disk\n", victim)
		}
		if _, err := d.commitJob(ctx, d.driver.PickEndpoint(nil), fmt.Sprintf("tally/day-%d", index+2), generateTallyJob(d.tally)); err != nil {
			return err
		}
		if err := d.cluster.StartNode(ctx, victim); err != nil {
			return err
		}
	}
	return d.cluster.WaitUntilReady(ctx)
}

// commitJob returns the outcome as another node reads it.
func (d *demo) commitJob(ctx context.Context, endpoint *harness.Endpoint, id string, job *load.Job) (*client.Outcome, error) {
	if sample := d.driver.AwaitCommit(ctx, endpoint, id, job, jobTimeout); !sample.HasOutcome() {
		return nil, errors.Join(ctx.Err(), fmt.Errorf("job %q did not commit within %v", id, jobTimeout))
	}
	return d.driver.AwaitOutcome(ctx, id, endpoint)
}
