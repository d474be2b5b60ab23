package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/harness"
	"cepheid.example/ceres/internal/load"
)

const (
	// stormAttemptTimeout is below the latency of a job on field links, so most attempts are repeated.
	stormAttemptTimeout = 100 * time.Millisecond
	stormJobTimeout     = 500 * time.Millisecond
	stormRetryCount     = 3

	overloadFactor = 5
	// overloadJobTime keeps the capacity low enough for one driver to offer five times as much.
	overloadJobTime    = 100 * time.Millisecond
	overloadJobTimeout = 4 * time.Second
	// clientsPerSlot keeps every worker slot busy while other jobs wait for round trips.
	clientsPerSlot = 10

	maxParallelCounterReads = 32

	probeRate       = 20
	recoveryWindow  = 10 * time.Second
	viewPollPeriod  = 250 * time.Millisecond
	maxDrainingTime = 2 * time.Minute
)

func runRetryStorm(ctx context.Context, r *run) error {
	probes, err := r.startTraffic(ctx, probeRate, load.SmallJobs)
	if err != nil {
		return err
	}
	countEvictions := r.watchEvictions(ctx)

	r.log("%g jobs/s from clients that time out after %v and retry at once", r.Rate, stormAttemptTimeout)
	storm, err := r.measurePhase(ctx, load.Config{
		Rate: r.Rate, Workload: load.SmallJobs, Timeout: stormJobTimeout, AttemptTimeout: stormAttemptTimeout, RefusalRetryCount: stormRetryCount,
	})
	if err != nil {
		return err
	}
	r.report.addFigure("executions during the retry storm, per s", storm.executionRate)

	workload := load.MakeComputeWorkload(overloadJobTime)
	r.log("measuring the capacity for jobs of %v", overloadJobTime)
	peak, err := r.measurePhase(ctx, load.Config{Concurrency: clientsPerSlot * r.countWorkerSlots(), Workload: workload, Timeout: clientTimeout})
	if err != nil {
		return err
	}
	capacity := max(peak.outcomeRate, 1)
	r.log("offering %.0f jobs/s, %d times the capacity", overloadFactor*capacity, overloadFactor)
	overload, err := r.measurePhase(ctx, load.Config{
		Rate: overloadFactor * capacity, Workload: workload, Timeout: overloadJobTimeout, RefusalRetryCount: stormRetryCount,
	})
	if err != nil {
		return err
	}
	drainEnd := r.now()
	if err := harness.Sleep(ctx, recoveryWindow); err != nil {
		return err
	}
	recoveryTime := probes.measureRecovery(drainEnd, r.now(), func(*load.Sample) bool { return true })

	// The probe jobs execute too, but they cost almost nothing and are no part of the capacity.
	getExecutionRate := func(phase phaseResult) float64 {
		return phase.executionRate - phase.getOutcomeRate(probes.stop())
	}
	r.report.addFigure("peak capacity, jobs/s", capacity)
	r.report.addFigureWithMinimum("executions under overload, % of those at the peak", 100*getExecutionRate(overload)/max(getExecutionRate(peak), 1), "T7", 90)
	r.report.addFigure("outcomes that reached their client within 4 s under overload, % of the peak", 100*overload.outcomeRate/capacity)
	r.report.addFigureWithMaximum("healthy devices evicted", float64(countEvictions()), "T7", 0)
	r.report.addFigure("time to drain the saved jobs, s", overload.drainTime.Seconds())
	r.report.addFigureWithMaximum("time from then to normal latency, s", recoveryTime.Seconds(), "T7", 5)
	return r.requireProgress(ctx)
}

type phaseResult struct {
	samples                    load.Samples
	start, end                 time.Duration // of the measurement
	outcomeRate, executionRate float64       // per second
	drainTime                  time.Duration
}

func (p *phaseResult) getOutcomeRate(samples load.Samples) float64 {
	return float64(samples.CountOutcomes(p.start, p.end)) / (p.end - p.start).Seconds()
}

// measurePhase runs a load for the scenario's duration, and waits until its saved jobs have committed.
// The rates leave out the first third, in which the jobs in progress build up.
func (r *run) measurePhase(ctx context.Context, config load.Config) (phaseResult, error) {
	loadEnd := r.now() + r.Duration
	running := r.driver.Start(ctx, config, loadEnd)
	_ = harness.Sleep(ctx, r.Duration/3) // WaitForStatuses checks ctx.
	nodes, start := r.cluster.ListRunningNodes(), r.now()
	initial, initialErr := r.readExecutionCounts(ctx, nodes)
	_ = harness.Sleep(ctx, loadEnd-r.now())
	final, finalErr := r.readExecutionCounts(ctx, nodes)
	result := phaseResult{samples: running.Wait(), start: start, end: loadEnd}
	if err := errors.Join(initialErr, finalErr); err != nil {
		return result, fmt.Errorf("reading the execution counters: %w", err)
	}
	for index := range nodes {
		result.executionRate += (final[index].count - initial[index].count) / (final[index].readAt - initial[index].readAt).Seconds()
	}
	result.outcomeRate = result.getOutcomeRate(result.samples)
	// The probe jobs keep a few records pending at all times.
	err := r.cluster.WaitForStatuses(ctx, maxDrainingTime, func(_ *harness.Node, status *client.Status) bool { return status.PendingRecords <= probeRate })
	result.drainTime = r.now() - loadEnd
	return result, err
}

type executionCount struct {
	count  float64
	readAt time.Duration
}

// readExecutionCounts returns each node's counter with its own time. Under overload the
// reads take seconds in all, so one time for all nodes would distort the rate.
func (r *run) readExecutionCounts(ctx context.Context, nodes []*harness.Node) ([]executionCount, error) {
	counts := make([]executionCount, len(nodes))
	var group errgroup.Group
	group.SetLimit(maxParallelCounterReads)
	for index, node := range nodes {
		group.Go(func() error {
			counters, err := node.ReadCounters(ctx)
			counts[index] = executionCount{counters[harness.CounterExecutions], r.now()}
			return err
		})
	}
	return counts, group.Wait()
}

// watchEvictions polls the views. The returned function stops it, and returns the
// number of devices that some view lacked.
func (r *run) watchEvictions(ctx context.Context) (countEvictions func() int) {
	ctx, cancel := context.WithCancel(ctx)
	r.cleanups = append(r.cleanups, cancel)
	nodes := r.cluster.ListRunningNodes()
	result := make(chan int, 1)
	go func() {
		evicted := map[*harness.Node]bool{}
		for harness.Sleep(ctx, viewPollPeriod) == nil {
			endpoint := r.driver.PickEndpoint(nil)
			if endpoint == nil {
				continue
			}
			view, err := endpoint.Client.GetView(ctx)
			if err != nil {
				continue
			}
			isPresent := map[string]bool{}
			for _, peer := range view.Peers {
				isPresent[peer.DeviceID] = !peer.Absent
			}
			for _, node := range nodes {
				if !isPresent[node.GetDeviceID()] {
					evicted[node] = true
				}
			}
		}
		result <- len(evicted)
	}()
	return func() int {
		cancel()
		return <-result
	}
}
