package machine

import "time"

// With Tuning, these are the delays that add up between a fault and a commit. timing_test.go checks their sums against P4.
const (
	// QuorumHeartbeats is how many heartbeat intervals evidence of a quorum stays valid.
	QuorumHeartbeats = 6
	// MaxSearchHeartbeats is how long a restarted process waits for a later view that it has heard of (V5).
	MaxSearchHeartbeats = 15
	// MaxJoinDelayHeartbeats bounds the time for which the leader keeps out a device with several brief memberships.
	MaxJoinDelayHeartbeats = 16
	// MaxLeaseDuration bounds a lease that long round trips have stretched.
	MaxLeaseDuration = 20 * time.Second
	// MinTakeoverStagger separates the holders of a record when its lease lapses, so that each sees its predecessor's Prepare.
	MinTakeoverStagger = 100 * time.Millisecond
	// MaxTakeoverPenalty bounds the delay of a takeover after a fault that has stalled every holder.
	MaxTakeoverPenalty = 9 * time.Second
	// StallMargin is how long beyond one lease a proposal may wait for its group.
	StallMargin = 6 * time.Second
	// MaxSavedTransferTime is the further time for a saved job's output. It is 8 MiB at 2.7 Mbit/s.
	MaxSavedTransferTime = 25 * time.Second
	// MaxSavedOutputAge replaces that limit while the transfer advances fast enough to end this long after the job was saved.
	MaxSavedOutputAge = 55 * time.Second
	// DeliveryTimeout is how long C3 waits for a present member whose copy it needs only to expose further old disks.
	DeliveryTimeout = 10 * time.Second
	// MaxPassDelay bounds the pause between two passes of a catch-up over its sources.
	MaxPassDelay = 4 * time.Second
	// DisputeDelay is how long after a device's admission its disputed Done waits, if that was never flagged as committed.
	// A Saved waits twice as long. Their ballots are lost, so the holders of the job's later versions must go first.
	DisputeDelay = 10 * time.Second
)

// GetLeaderTimeout returns the silence of the leader after which the first rank stands for election.
func (t *Tuning) GetLeaderTimeout() time.Duration { return t.HeartbeatInterval * 7 / 4 }

// GetElectionStep returns the time between the elections of two consecutive ranks.
func (t *Tuning) GetElectionStep() time.Duration { return t.HeartbeatInterval * 3 / 10 }
