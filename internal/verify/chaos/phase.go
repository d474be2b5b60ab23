package chaos

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	maxParallelCounterReads = 32
	maxDrainingTime         = 2 * time.Minute
)

// countWorkerSlots returns the number of jobs that the mesh can run at full speed.
func (r *run) countWorkerSlots() int {
	return min(r.Cluster.NodeCount*r.cluster.GetWorkersPerNode(), runtime.GOMAXPROCS(0))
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
