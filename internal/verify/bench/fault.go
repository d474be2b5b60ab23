package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/load"
)

// Fault is a single fault during the measurement.
type Fault string

// FaultKill and FaultPause hit one member that receives no requests. The others kill the local nodes that they name.
const (
	FaultNone   Fault = "none"
	FaultKill   Fault = "kill"
	FaultPause  Fault = "pause"
	FaultLeader Fault = "leader"
	FaultPoller Fault = "poller"
	FaultRelay  Fault = "relay"
	FaultSite   Fault = "site" // the last one; without local sites, all nodes
)

// searchTime is the period over which the polls, or the forwarded datagrams, of each node are counted.
const searchTime = 500 * time.Millisecond

// HitsIdleNode reports whether the victim is chosen before the load starts.
func (f Fault) HitsIdleNode() bool { return f == FaultKill || f == FaultPause }

// prepareFault returns the function that waits for Config.FaultTime and injects Config.Fault.
func (r *runner) prepareFault(ctx context.Context) func() error {
	config := r.config
	if config.Fault.HitsIdleNode() {
		r.victims = []*harness.Node{r.cluster.PickMember()}
		r.endpoints.Remove(r.victims[0].GetEndpoint())
	}
	return func() error {
		err := r.sleepUntil(ctx, config.Warmup+config.FaultTime)
		if err != nil {
			return err
		}
		r.victims = r.findVictims(ctx)
		fmt.Fprintf(config.Progress, "fault: %s, %d nodes, after %.1f s\n", config.Fault, len(r.victims), (r.driver.Recorder.Now() - config.Warmup).Seconds())
		if config.Fault == FaultPause {
			return r.victims[0].Pause(ctx, harness.PauseBoth, config.PauseDuration)
		}
		harness.KillNodes(r.victims)
		return nil
	}
}

func (r *runner) findVictims(ctx context.Context) []*harness.Node {
	nodes := r.cluster.ListRunningNodes()
	switch r.config.Fault {
	case FaultLeader:
		statuses := harness.CollectStatuses(ctx, harness.FilterMembers(nodes))
		maps.DeleteFunc(statuses, func(_ *harness.Node, status *client.Status) bool { return !status.Leader })
		return slices.Collect(maps.Keys(statuses))
	case FaultPoller:
		return r.findBusiestNode(ctx, harness.CounterPollResultsSent)
	case FaultRelay:
		return r.findBusiestNode(ctx, harness.CounterDatagramsForwarded)
	case FaultSite:
		return slices.DeleteFunc(nodes, func(node *harness.Node) bool { return node.Site < r.config.Cluster.SiteCount-1 })
	default:
		return r.victims
	}
}

// findBusiestNode returns the node whose counter grows fastest, or nothing if it grows on no local node.
func (r *runner) findBusiestNode(ctx context.Context, counter string) (busiest []*harness.Node) {
	before := r.cluster.ReadCounterByNode(ctx, counter)
	_ = harness.Sleep(ctx, searchTime) // The caller of the fault checks ctx.
	maxCount := 0.0
	for node, total := range r.cluster.ReadCounterByNode(ctx, counter) {
		if count := total - before[node]; count > maxCount {
			busiest, maxCount = []*harness.Node{node}, count
		}
	}
	return busiest
}

// recordVictims flags the jobs that were first sent to a victim, or to no node because all were victims.
func (r *runner) recordVictims() {
	r.recording.VictimCount = len(r.victims)
	isVictim := map[int]bool{-1: r.hasNoSurvivor()}
	for _, victim := range r.victims {
		isVictim[victim.Index] = true
	}
	for index := range r.recording.Samples {
		sample := &r.recording.Samples[index]
		sample.IsOnVictim = isVictim[sample.Node]
	}
}

func (r *runner) hasNoSurvivor() bool { return len(r.victims) > 0 && len(r.endpoints.List()) == 0 }

// FaultReport describes the jobs of the nodes that a Fault has not hit.
type FaultReport struct {
	VictimCount int `json:"victims"`
	MissedCount int `json:"missed"`
	// P99Millis has an entry for each second of the measurement.
	P99Millis    []float64 `json:"p99_ms"`
	MaxP99Millis float64   `json:"max_p99_ms"`
}

func (r *Recording) buildFaultReport(samples load.Samples) *FaultReport {
	if r.VictimCount == 0 {
		return nil
	}
	report := &FaultReport{VictimCount: r.VictimCount}
	for _, second := range samples.Filter(func(sample *load.Sample) bool { return !sample.IsOnVictim }).SplitBySecond(r.Warmup, r.Warmup+r.Duration) {
		latency := second.Summarize(r.Timeout)
		report.P99Millis, report.MissedCount = append(report.P99Millis, latency.P99Millis), report.MissedCount+latency.MissedCount
	}
	report.MaxP99Millis = slices.Max(report.P99Millis)
	return report
}

func (r *FaultReport) String() string {
	return fmt.Sprintf("%d victims; on the other nodes %d jobs missed, and the worst second has p99 %.0f ms: %.0f", r.VictimCount, r.MissedCount, r.MaxP99Millis, r.P99Millis)
}
