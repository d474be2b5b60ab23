package chaos

import (
	"context"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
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

	probeRate      = 20
	recoveryWindow = 10 * time.Second
	viewPollPeriod = 250 * time.Millisecond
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
	if err := harness.Sleep(ctx, recoveryWindow); err != nil {
		return err
	}
	recoveryTime := probes.measureRecovery(overload.end, r.now(), func(*load.Sample) bool { return true })

	// The probe jobs execute too, but they cost almost nothing and are no part of the capacity.
	getExecutionRate := func(phase phaseResult) float64 {
		return phase.executionRate - phase.getOutcomeRate(probes.stop())
	}
	r.report.addFigure("peak capacity, jobs/s", capacity)
	r.report.addFigureWithMinimum("executions under overload, % of those at the peak", 100*getExecutionRate(overload)/max(getExecutionRate(peak), 1), "T7", 90)
	r.report.addFigureWithMinimum("outcomes that reached their client within 4 s under overload, % of the peak", 100*overload.outcomeRate/capacity, "T7", 90)
	minCount, meanCount := overload.countOutcomesPerNode(r.Cluster.NodeCount)
	r.report.addFigure("those outcomes per device, mean", meanCount)
	r.report.addFigureWithMinimum("those of the least served device, % of the mean", 100*minCount/max(meanCount, 1), "T7", 50)
	r.report.addFigureWithMaximum("healthy devices evicted", float64(countEvictions()), "T7", 0)
	r.report.addFigure("time to drain the saved jobs, s", overload.drainTime.Seconds())
	r.report.addFigureWithMaximum("time from the end of the overload to normal latency, s", recoveryTime.Seconds(), "T7", 5)
	return r.requireProgress(ctx)
}

// countOutcomesPerNode counts the outcomes that each node returned during the measurement.
func (p *phaseResult) countOutcomesPerNode(nodeCount int) (minCount, meanCount float64) {
	counts := make([]float64, nodeCount)
	for _, sample := range p.samples {
		if sample.HasOutcome() && sample.End >= p.start && sample.End < p.end {
			counts[sample.AnsweringNode]++
		}
	}
	return slices.Min(counts), float64(p.samples.CountOutcomes(p.start, p.end)) / float64(nodeCount)
}

// watchEvictions polls the views. The returned function stops it, and returns the
// number of devices that some view lacked, and whose process has run throughout.
func (r *run) watchEvictions(ctx context.Context) (countEvictions func() int) {
	ctx, cancel := context.WithCancel(ctx)
	r.cleanups = append(r.cleanups, cancel)
	nodes := r.cluster.ListRunningNodes()
	processIDs := map[*harness.Node]int{}
	for _, node := range nodes {
		processIDs[node] = node.GetProcessID()
	}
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
		maps.DeleteFunc(evicted, func(node *harness.Node, _ bool) bool { return node.GetProcessID() != processIDs[node] })
		result <- len(evicted)
	}()
	return func() int {
		cancel()
		return <-result
	}
}
