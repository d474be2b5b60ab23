package machine

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The sums count timeouts only. They leave out round trips, syncs and the transfer of shards.
func TestTimeoutsFitInTheCommitDeadline(t *testing.T) {
	tuning := DefaultTuning()
	heartbeat, lease := tuning.HeartbeatInterval, tuning.LeaseDuration
	// The first rank may be the leader itself, and each rank adds half a step of jitter.
	election := tuning.GetLeaderTimeout() + tuning.GetElectionStep()*3/2
	eviction := election + tuning.EvictionTimeout + heartbeat + tuning.ViewInterval
	takeover := lease + model.MaxGroupSize*MinTakeoverStagger + lease/2 + MaxTakeoverPenalty*3/2
	const run = 4 * model.MaxCPUTime // Four saved jobs on one worker, each at its limit.

	for name, actual := range map[string]time.Duration{
		"the leader and the worker fail":       eviction + takeover + run,
		"the whole mesh restarts":              MaxSearchHeartbeats*heartbeat + eviction + DeliveryTimeout + MaxPassDelay + lease + run,
		"a needed member keeps restarting":     MaxJoinDelayHeartbeats*heartbeat + eviction + MaxPassDelay + lease + run,
		"a worker cannot send its output":      lease + StallMargin + MaxSavedTransferTime + lease + run,
		"two workers fail in a congested mesh": 2*MaxLeaseDuration + run,
		"a saved job waits for a merge":        MaxMergeDelay + 3*lease + model.MaxGroupSize*MinTakeoverStagger + run,
		"a saved job returns from a lost fork": eviction + 2*DisputeDelay + lease + run,
	} {
		if actual > history.CommitTimeout {
			t.Errorf("%s: the timeouts add up to %v; expected at most %v", name, actual, history.CommitTimeout)
		}
	}
	for name, durations := range map[string][2]time.Duration{
		"a quorum outlasts a change of leader":           {QuorumHeartbeats * heartbeat, election + heartbeat},
		"a proposal outlasts an eviction":                {lease + StallMargin, eviction},
		"old disks that are cut off reach no C3 timeout": {DeliveryTimeout, QuorumHeartbeats * heartbeat},
		"a promise's entry outlasts its lease":           {tuning.PromiseRetention, MaxLeaseDuration},
	} {
		if durations[0] <= durations[1] {
			t.Errorf("%s: the timeout is %v; expected more than %v", name, durations[0], durations[1])
		}
	}
}
