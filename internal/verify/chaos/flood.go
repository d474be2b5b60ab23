package chaos

import (
	"context"
	"errors"
	"math"
	"time"

	"cepheid.example/ceres/internal/verify/load"
)

const (
	floodFactor     = 2
	minFloodJobTime = 50 * time.Millisecond
	// maxFloodJobTime leaves a slow core room below the limit of 5 s, so that every job has one correct result.
	maxFloodJobTime = 3 * time.Second
)

// runFlood overloads the workers through one device, and measures what the others' clients see.
func runFlood(ctx context.Context, r *run) error {
	background, err := r.startTraffic(ctx, r.Rate, load.SmallJobs)
	if err != nil {
		return err
	}
	flooder := r.driver.Endpoints.List()[0].NodeIndex
	// The mean of a log-uniform distribution.
	meanJobTime := (maxFloodJobTime - minFloodJobTime).Seconds() / math.Log(float64(maxFloodJobTime)/float64(minFloodJobTime))
	capacity := float64(r.countWorkerSlots()) / meanJobTime
	r.log("node %d submits %.0f jobs/s, %d times the nominal capacity", flooder, floodFactor*capacity, floodFactor)
	start := r.now()
	flood, err := r.measurePhase(ctx, load.Config{
		Rate: floodFactor * capacity, SubmitterCount: 1, Timeout: time.Minute,
		Workload: load.Workload{ComputeShare: 1, MinComputeTime: minFloodJobTime, MaxComputeTime: maxFloodJobTime},
	})
	if err != nil {
		return err
	}
	workers := map[string]bool{}
	for _, sample := range flood.samples.Filter((*load.Sample).HasOutcome) {
		workers[sample.Worker] = true
	}
	others := background.stop().SelectStarted(start, start+r.Duration).Filter(func(sample *load.Sample) bool { return sample.Node != flooder })
	latency := others.Summarize(clientTimeout)

	r.report.addFigure("outcomes of the flood, % of the nominal capacity", 100*flood.outcomeRate/capacity)
	r.report.addFigure("devices that ran its jobs", float64(len(workers)))
	r.report.addFigure("p50 of the other devices' jobs, ms", latency.P50Millis)
	r.report.addFigure("p99 of the other devices' jobs, ms", latency.P99Millis)
	r.report.addFigure("their jobs refused or timed out, %", 100*float64(latency.MissedCount)/float64(max(latency.JobCount, 1)))
	if len(others.Filter((*load.Sample).HasOutcome)) <= len(others)/2 {
		return errors.New("the flood starved the other devices: at least half of their jobs had no outcome within the client timeout")
	}
	return r.requireProgress(ctx)
}
