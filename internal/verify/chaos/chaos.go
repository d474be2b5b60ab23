package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"cepheid.example/ceres/internal/verify/bench"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

// MinNodeCount is the smallest mesh in which a scenario can lose two members and keep a majority.
const MinNodeCount = 5

// Config selects the size of a run. A zero Rate or Duration means the scenario's default.
type Config struct {
	Cluster  harness.Config
	Rate     float64
	Duration time.Duration
	// Photos are added to the background load.
	Photos load.Photos
	// Progress receives one line per event.
	Progress io.Writer
}

// Run executes scenario on a new cluster. The error is nil only if the scenario
// completed, every promise held and every saved job was read back. The report is nil
// if the cluster did not start or ctx ended.
func Run(ctx context.Context, scenario *Scenario, config Config) (*Report, error) {
	if memberCount := config.Cluster.CountMembers(); memberCount < MinNodeCount {
		return nil, fmt.Errorf("member count is %d; the scenarios need at least %d", memberCount, MinNodeCount)
	}
	config.Rate, config.Duration = cmp.Or(config.Rate, scenario.DefaultRate), cmp.Or(config.Duration, scenario.DefaultDuration)
	clusterConfig := config.Cluster
	clusterConfig.InitialNodeCount = clusterConfig.NodeCount - int(scenario.lateShare*float64(clusterConfig.NodeCount))
	fmt.Fprintf(config.Progress, "%s: starting %d nodes, seed %d\n", scenario.Name, clusterConfig.InitialNodeCount, clusterConfig.Seed)
	startTime := time.Now()
	cluster, err := harness.Start(ctx, clusterConfig)
	if err != nil {
		return nil, err
	}
	driver, err := load.NewDriver(cluster.GetEndpoints(), startTime)
	if err != nil {
		return nil, cluster.Close(err)
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return nil, cluster.Close(err)
	}
	cluster.ShuffleEndpoints()
	r := &run{Config: config, cluster: cluster, driver: driver}
	r.report = Report{Scenario: scenario.Name, NodeCount: config.Cluster.NodeCount, Seed: config.Cluster.Seed}
	r.history.HasFaults = !scenario.isFaultFree
	r.log("all nodes are ready")
	err = r.execute(ctx, scenario)
	if ctx.Err() != nil {
		return nil, cluster.Close(ctx.Err())
	}
	r.report.IsPassed = err == nil
	if err != nil {
		r.report.Failure = err.Error()
	}
	if err != nil || config.Cluster.LogDirectory != "" {
		recording := bench.Recording{History: r.history, Defects: r.report.Verdict.Defects, ReadBack: r.report.Verdict.ReadBack, Duration: r.now()}
		err = errors.Join(err, recording.WriteFile(cluster.GetArtifactPath("recording")))
		err = errors.Join(err, os.WriteFile(cluster.GetArtifactPath("report-"+scenario.Name+".txt"), []byte(r.report.String()), 0o600))
	}
	return &r.report, cluster.Close(err)
}

// run is the state of one scenario. Only the scenario's goroutine modifies it.
type run struct {
	Config
	cluster *harness.Cluster
	driver  *load.Driver
	history history.History
	report  Report
	// cleanups stop what the scenario left running.
	cleanups []func()
}

func (r *run) execute(ctx context.Context, scenario *Scenario) error {
	err := scenario.execute(ctx, r)
	for _, cleanup := range r.cleanups {
		cleanup()
	}
	readBackTimeout := time.Duration(0)
	if err == nil {
		readBackTimeout = load.ReadBackTimeout
	}
	r.log("reading every job back")
	r.report.Verdict = r.driver.Judge(ctx, &r.history, r.cluster, readBackTimeout)
	if err == nil {
		err = errors.Join(r.cluster.VerifyHistory(ctx), r.cluster.GetCrashError())
	}
	return errors.Join(err, r.report.Verdict.GetError())
}

func (r *run) now() time.Duration { return r.driver.Recorder.Now() }

func (r *run) log(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%7.1fs  %s\n", r.now().Seconds(), fmt.Sprintf(format, arguments...))
}

// recordOutage records that the mesh had no stable majority from start until now.
func (r *run) recordOutage(start time.Duration) {
	r.history.Outages = append(r.history.Outages, history.Interval{Start: start, End: r.now()})
}

// waitUntilReady returns how long the running nodes took to be ready members of one view.
func (r *run) waitUntilReady(ctx context.Context) (time.Duration, error) {
	start := r.now()
	if err := r.cluster.WaitUntilReady(ctx); err != nil {
		return 0, err
	}
	r.log("all nodes are ready")
	return r.now() - start, nil
}

// restartNodes starts the stopped nodes and waits until the whole mesh is ready.
func (r *run) restartNodes(ctx context.Context, nodes ...*harness.Node) error {
	if err := r.cluster.StartNodes(ctx, nodes); err != nil {
		return err
	}
	_, err := r.waitUntilReady(ctx)
	return err
}

// startChurn starts churn. The returned function stops it, and may be called repeatedly.
func (r *run) startChurn(ctx context.Context, churn harness.Churn) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		killCount, err := r.cluster.RunChurn(ctx, churn)
		r.log("churn has replaced %d nodes", killCount)
		result <- err
	}()
	stop = sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	r.cleanups = append(r.cleanups, func() { _ = stop() }) // A scenario that completes has checked the error.
	return stop
}
