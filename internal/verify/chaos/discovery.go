package chaos

import (
	"context"
	"sync"
	"time"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	joinRaceInterval = 250 * time.Millisecond
	// joinRaceCommitCount is how many commits a new node reports before its races end.
	joinRaceCommitCount = 4
)

func runDiscoveryStorm(ctx context.Context, r *run) error {
	background, err := r.startTraffic(ctx, r.Rate, load.SmallJobs)
	if err != nil {
		return err
	}
	oldEndpoints := r.driver.Endpoints.List()
	newNodes, err := r.cluster.CreateNodes(r.Cluster.NodeCount - len(oldEndpoints))
	if err != nil {
		return err
	}
	r.log("%d nodes join %d within %v", len(newNodes), len(oldEndpoints), r.Duration)
	racesContext, stopRaces := context.WithCancel(ctx)
	var races sync.WaitGroup
	defer races.Wait()
	defer stopRaces()
	stormStart := r.now()
	err = r.spreadOverDuration(ctx, newNodes, func(index int, node *harness.Node) error {
		if err := r.cluster.StartNode(ctx, node); err != nil {
			return err
		}
		races.Go(func() { r.raceWhileJoining(racesContext, node, oldEndpoints[index%len(oldEndpoints)]) })
		return nil
	})
	if err != nil {
		return err
	}
	readyTime, err := r.waitUntilReady(ctx)
	if err != nil {
		return err
	}
	stormEnd := r.now()
	samples := background.stop().Filter(func(sample *load.Sample) bool { return !sample.IsReadOnly })
	worstP99 := 0.0
	for _, second := range samples.SplitBySecond(stormStart, stormEnd) {
		worstP99 = max(worstP99, second.Summarize(clientTimeout).P99Millis)
	}
	r.report.addFigureWithMaximum("p99 during the storm, ms", samples.SelectStarted(stormStart, stormEnd).Summarize(clientTimeout).P99Millis, "T5", 1000)
	r.report.addFigureWithMaximum("p99 of the worst second, ms", worstP99, "T5", 1000)
	r.report.addFigureWithMaximum("time from the last start until all are ready, s", readyTime.Seconds(), "T5", 10)
	return r.requireProgress(ctx)
}

// raceWhileJoining submits the same IDs through a joining node and an old one at once,
// alternately with the same input and with different ones.
func (r *run) raceWhileJoining(ctx context.Context, joiner *harness.Node, old *harness.Endpoint) {
	endpoint := joiner.GetEndpoint()
	for round, commitCount := 0, 0; endpoint != nil && commitCount < joinRaceCommitCount; round++ {
		id, job := r.driver.Recorder.GenerateJobID(), r.driver.Generator.GenerateJob(&load.SmallJobs)
		rivalJob := job
		if round%2 == 1 {
			rivalJob = r.driver.Generator.GenerateJob(&load.SmallJobs)
		}
		var rival sync.WaitGroup
		rival.Go(func() { r.driver.AwaitCommit(ctx, old, id, rivalJob, clientTimeout) })
		if r.submitJob(ctx, endpoint, id, job, clientTimeout).Status == history.StatusCommitted {
			commitCount++
		}
		rival.Wait()
		if harness.Sleep(ctx, joinRaceInterval) != nil {
			return
		}
	}
}
