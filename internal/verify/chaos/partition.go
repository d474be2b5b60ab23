package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const (
	// longJobTime makes a job that was submitted just before a cut end well after it.
	// It is 105% of the nominal time limit, so the job fails on a busy host if the margin of model.ComputeCPUTimeLimit is lost.
	// The checker judges the job only if the fastest core needs over 1 s; see maxSpinSpeedup in package load.
	longJobTime  = 3500 * time.Millisecond
	longJobCount = 2

	minFlapTime = 500 * time.Millisecond
	maxCutTime  = 6 * time.Second
	maxHealTime = 3 * time.Second
)

var fieldChurn = harness.Churn{RatePerMinute: harness.FieldChurnRate, ReturnShare: harness.FieldReturnShare}

type partitionScenario struct {
	minorityShare float64
	directions    []harness.Direction // one cut each
}

func (s partitionScenario) execute(ctx context.Context, r *run) error {
	if memberCount := r.Cluster.CountMembers(); s.minorityShare == 0.5 && memberCount%2 != 0 {
		return fmt.Errorf("member count is %d; an even split needs an even count", memberCount)
	}
	for _, direction := range s.directions {
		if err := r.holdPartition(ctx, s.minorityShare, direction); err != nil {
			return err
		}
	}
	return r.requireProgress(ctx)
}

// planPartition cuts off the same share of both roles, which separates attached devices from their proxies. It reserves addresses for twice the devices that churn adds during the scenario.
func (r *run) planPartition(minorityShare float64, direction harness.Direction) (*harness.Partition, []*harness.Node) {
	nodeCount := float64(r.Cluster.NodeCount)
	minority := r.cluster.PickShare(minorityShare)
	spareCount := 16 + int(2*harness.FieldChurnRate*nodeCount*r.Duration.Minutes())
	return r.cluster.PlanPartition(minority, direction, spareCount), minority
}

// holdPartition starts the churn only after the cut, so that the sides are known shares of the view.
func (r *run) holdPartition(ctx context.Context, minorityShare float64, direction harness.Direction) error {
	background, err := r.startTraffic(ctx, r.Rate, mixedWorkload)
	if err != nil {
		return err
	}
	partition, minority := r.planPartition(minorityShare, direction)
	minorityIndexes, majorityIndexes := partition.ListIndexes()
	isEvenSplit := 2*len(harness.FilterMembers(slices.Clone(minority))) == r.Cluster.CountMembers()
	if isEvenSplit {
		minorityIndexes = append(minorityIndexes, majorityIndexes...)
	}
	var longJobs sync.WaitGroup
	defer longJobs.Wait()
	for _, node := range minority[:min(longJobCount, len(minority))] {
		if endpoint := node.GetEndpoint(); endpoint != nil {
			id, job := r.driver.Recorder.GenerateJobID(), r.driver.Generator.GenerateComputeJob(longJobTime)
			r.submitJob(ctx, endpoint, id, job, 0)
			longJobs.Go(func() { r.readJob(ctx, endpoint, id, clientTimeout) })
			longJobs.Go(func() { r.driver.AwaitCommit(ctx, r.driver.PickEndpoint(endpoint), id, nil, r.Duration) })
		}
	}

	changeStart := r.now()
	if err := r.cluster.SetPartition(ctx, partition); err != nil {
		return err
	}
	cutStart := r.now()
	r.log("cut off %d of %d nodes, dropping %v", len(minority), r.Cluster.NodeCount, direction)
	stopChurn := r.startChurn(ctx, fieldChurn)
	if err := errors.Join(harness.Sleep(ctx, r.Duration), stopChurn()); err != nil {
		return err
	}
	blockedShardCount := countBlockedShards(ctx, partition.FilterMajority(r.cluster.ListRunningMembers()))
	cutEnd := r.now()
	r.history.Partitions = append(r.history.Partitions, history.Partition{
		Interval: history.Interval{Start: cutStart, End: cutEnd}, Minority: minorityIndexes, IsOneWay: direction != harness.DropBothWays,
	})
	if err := r.cluster.SetPartition(ctx, nil); err != nil {
		return err
	}
	if isEvenSplit {
		r.recordOutage(changeStart)
	}
	if err := r.measureHealing(ctx); err != nil {
		return err
	}
	samples := background.stop()
	if isEvenSplit {
		return nil
	}

	nodes := r.cluster.ListNodes()
	isOnMajoritySide := func(sample *load.Sample) bool { return sample.Node >= 0 && !partition.IsMinority(nodes[sample.Node]) }
	r.report.addFigureWithMaximum("time from the cut to normal latency on the majority side, s",
		background.measureRecovery(cutStart, cutEnd, isOnMajoritySide).Seconds(), "T8", 10)
	r.report.addFigureWithMaximum("shards blocked on the majority side at the end of the cut, %", 100*float64(blockedShardCount)/model.ShardCount, "T8", 0.5)
	secondHalf := samples.Filter(isOnMajoritySide).SelectStarted((cutStart+cutEnd)/2, cutEnd)
	if secondHalf.CountOutcomes(cutStart, cutEnd) == 0 {
		return fmt.Errorf("the majority side committed none of its %d jobs in the second half of the cut", len(secondHalf))
	}
	return nil
}

func countBlockedShards(ctx context.Context, nodes []*harness.Node) int {
	isBlocked := map[int]bool{}
	for _, status := range harness.CollectStatuses(ctx, nodes) {
		for _, shard := range status.BlockedShardIDs {
			isBlocked[shard] = true
		}
	}
	return len(isBlocked)
}

// measureHealing waits for the mesh to recover from a partition that has just ended.
func (r *run) measureHealing(ctx context.Context) error {
	r.log("healed the network")
	healTime := r.now()
	err := r.cluster.WaitForStatuses(ctx, harness.ReadyTimeout, func(node *harness.Node, status *client.Status) bool {
		return (status.Member || node.IsAttached) && status.HasMajority && status.BlockedShards == 0
	})
	if err != nil {
		return fmt.Errorf("wait for all shards to be unblocked: %w", err)
	}
	r.report.addFigureWithMaximum("time from healing until all nodes have a majority and no blocked shard, s", (r.now() - healTime).Seconds(), "T8", 10)
	_, err = r.waitUntilReady(ctx)
	return err
}

func runFlappingPartition(ctx context.Context, r *run) error {
	return r.runUnderTraffic(ctx, func() error {
		partition, minority := r.planPartition(0.3, harness.DropBothWays)
		minorityIndexes, _ := partition.ListIndexes()
		r.log("cutting off %d of %d nodes repeatedly", len(minority), r.Cluster.NodeCount)
		stopChurn := r.startChurn(ctx, fieldChurn)
		random := rand.New(rand.NewPCG(r.Cluster.Seed, 1))
		sleepRandomly := func(maximum time.Duration) error {
			return harness.Sleep(ctx, minFlapTime+time.Duration(random.Int64N(int64(maximum-minFlapTime))))
		}
		err := r.repeatForDuration(func() error {
			if err := errors.Join(sleepRandomly(maxHealTime), r.cluster.SetPartition(ctx, partition)); err != nil {
				return err
			}
			cutStart := r.now()
			err := sleepRandomly(maxCutTime)
			r.history.Partitions = append(r.history.Partitions, history.Partition{Interval: history.Interval{Start: cutStart, End: r.now()}, Minority: minorityIndexes})
			return errors.Join(err, r.cluster.SetPartition(ctx, nil))
		})
		if err := errors.Join(err, stopChurn()); err != nil {
			return err
		}
		r.report.addFigure("cuts", float64(len(r.history.Partitions)))
		return r.measureHealing(ctx)
	})
}
