package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// repairRoundCount is how many nodes the repair scenario kills and restarts.
const repairRoundCount = 3

// runRepair measures how long shards stay short of a replica, and what a device that returns or joins receives.
func runRepair(ctx context.Context, r *run) error {
	return r.runUnderTraffic(ctx, func() error {
		var repairTimes, restartTimes, transferRatios []float64
		for range repairRoundCount {
			victim := r.cluster.PickMember()
			if victim == nil {
				return errors.New("no member is running")
			}
			victim.Kill()
			killTime := r.now()
			if err := r.cluster.WaitUntilReplicated(ctx); err != nil {
				return err
			}
			repairTimes = append(repairTimes, (r.now() - killTime).Seconds())
			if err := harness.Sleep(ctx, killTime+r.Duration-r.now()); err != nil {
				return err
			}
			readyTime, counters, err := r.measureCatchUp(ctx, victim)
			if err != nil {
				return err
			}
			restartTimes = append(restartTimes, readyTime.Seconds())
			transferRatios = append(transferRatios, counters[harness.CounterRepairBytesReceived]/max(1, counters[harness.CounterRepairedBytes]))
			r.log("%v: replaced after %.1f s; ready %.1f s after its restart, with %.0f bytes of repair messages for %.0f of missed records",
				victim, repairTimes[len(repairTimes)-1], readyTime.Seconds(), counters[harness.CounterRepairBytesReceived], counters[harness.CounterRepairedBytes])
		}
		if r.Cluster.History.OutcomesPerNode == 0 {
			r.report.addFigureWithMaximum("longest time from a kill until every shard is on its whole group, s", slices.Max(repairTimes), "T11", 6)
		} else {
			r.report.addFigure("longest time from a kill until every shard is on its whole group, s", slices.Max(repairTimes))
		}
		r.report.addFigureWithMaximum("longest time from a restart until ready, s", slices.Max(restartTimes), "T12", 5)
		r.report.addFigureWithMaximum("largest ratio of repair bytes received to bytes missed", slices.Max(transferRatios), "T11", 1.5)

		newcomers, err := r.cluster.CreateReplacements(r.cluster.ListRunningMembers()[:1])
		if err != nil {
			return err
		}
		readyTime, counters, err := r.measureCatchUp(ctx, newcomers[0])
		r.report.addFigure("time from the start of a new device until ready, s", readyTime.Seconds())
		r.report.addFigure("repair messages that the new device received, MB", counters[harness.CounterRepairBytesReceived]/1e6)
		return err
	})
}

// measureCatchUp starts node, and returns the time until it is ready and its counters once it lacks nothing.
func (r *run) measureCatchUp(ctx context.Context, node *harness.Node) (time.Duration, map[string]float64, error) {
	startTime := r.now()
	if err := r.cluster.StartNode(ctx, node); err != nil {
		return 0, nil, err
	}
	if err := node.WaitForStatus(ctx, r.cluster.GetReadyTimeout(), func(*client.Status) bool { return true }); err != nil {
		return 0, nil, err
	}
	readyTime := r.now() - startTime
	if err := node.WaitForStatus(ctx, harness.ReadyTimeout, func(status *client.Status) bool { return status.UnsyncedShards == 0 }); err != nil {
		return 0, nil, err
	}
	counters, err := node.ReadCounters(ctx)
	if err != nil {
		return 0, nil, fmt.Errorf("read the counters of %v: %w", node, err)
	}
	return readyTime, counters, r.cluster.WaitUntilReplicated(ctx)
}
