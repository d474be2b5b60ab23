package fork

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// From the meeting of two histories until the loser's records have committed again, a group that lacks a job proves nothing.
// The leader announces that period in its heartbeats. Contact with the other history starts it, and members with unmerged
// records extend it. It has no time limit: any bound would let an ID of a loser that cannot move commit anew. Only the operator
// ends the wait for such a history, by abandoning it. One that is outranked or refused saves and commits nothing meanwhile (V7).
// Disputed records can outlast a merge, as when their groups are full. Heartbeats then name their shards, which alone prove nothing.

const (
	// moveHeartbeats is the time from a device's last notice until it is a member here, and reports its records.
	moveHeartbeats = 10
	// reportHeartbeats is how long such a report lasts, so that lost replies do not end the merge.
	reportHeartbeats = 3
	// stallHeartbeats is the time after which a history that is still in contact is reported as stalled.
	stallHeartbeats = 30
)

func getMergeStage(state *wire.HeartbeatState) machine.MergeStage {
	return min(machine.MergeStage(state.MergeStage), machine.MergeRefused)
}

func (f *Guard) extendMerge(stage machine.MergeStage, heartbeatCount int) {
	deadline := &f.env.Merge.Deadlines[stage]
	*deadline = max(*deadline, f.env.Now()+time.Duration(heartbeatCount)*f.env.Tuning.HeartbeatInterval)
}

func (f *Guard) startMerge() {
	f.env.Merge.StartedAt = max(f.env.Now(), 1)
	f.extendMerge(machine.MergingOutcomes, moveHeartbeats)
}

// isHistoryAbandoned reports whether the operator has given up the jobs of other.
func (f *Guard) isHistoryAbandoned(other *otherHistory) bool {
	policy := &f.env.View.Policy
	index := policy.FindFork(other.forkID)
	if index < 0 {
		return false
	}
	// A severe step since the fork also covers the later joiners of other, unless those work or are moving.
	isLeftBehind := policy.AbandonedBefore > other.sharedEpoch && !other.HasMajority && other.Kind != wire.NoticeSnapshotRequest
	return isLeftBehind || policy.Forks[index].Epoch < policy.ForksAbandonedBefore
}

// observeContact starts or extends the merge after a notice of other, and passes the notice to the leader.
func (f *Guard) observeContact(other *otherHistory) {
	switch {
	case f.isOutrankedBy(other):
		f.extendMerge(machine.MergeOutranked, moveHeartbeats)
	case f.isHistoryAbandoned(other):
	case f.env.View.Policy.FindFork(other.forkID) < 0 || !f.env.MayLackJobs():
		f.startMerge()
	case f.env.Now() < f.env.Merge.StartedAt+stallHeartbeats*f.env.Tuning.HeartbeatInterval:
		f.extendMerge(machine.MergingOutcomes, moveHeartbeats)
	default:
		f.extendMerge(machine.MergeStalled, moveHeartbeats)
	}
	if now, contact := f.env.Now(), f.obtainContact(other); now >= contact.nextForwardAt {
		contact.nextForwardAt = now + reportHeartbeats*f.env.Tuning.HeartbeatInterval
		f.forwardNotice(other)
	}
}

// ObserveRefusal makes this device report MergeRefused for reportHeartbeats.
func (f *Guard) ObserveRefusal() {
	f.extendMerge(machine.MergeRefused, reportHeartbeats)
	f.refusedUntil = f.env.Now() + reportHeartbeats*f.env.Tuning.HeartbeatInterval
}

// ExchangeMergeStage learns the stage of a heartbeat, and returns this device's for the reply.
func (f *Guard) ExchangeMergeStage(heartbeat *wire.Call) wire.HeartbeatState {
	stage := getMergeStage(&heartbeat.State)
	if stage != machine.MergeFinished && !f.env.MayLackJobs() {
		f.env.Merge.StartedAt = f.env.Now()
	}
	f.env.Merge.AnnouncedStage = stage
	switch {
	case f.env.Now() < f.refusedUntil:
		stage = machine.MergeRefused
	case stage != machine.MergeFinished:
		stage = f.env.LocalMergeStage
	}
	return wire.HeartbeatState{MergeStage: uint8(stage), UnmergedJobs: f.exchangeUnmergedJobs(heartbeat)}
}

// exchangeUnmergedJobs learns the unmerged jobs of a heartbeat, and returns this device's for the reply.
func (f *Guard) exchangeUnmergedJobs(heartbeat *wire.Call) model.UnmergedJobs {
	f.env.Merge.UnmergedJobs = heartbeat.State.UnmergedJobs
	if !f.membership.IsLeading() {
		f.unmergedFindings = [reportHeartbeats]model.UnmergedJobs{f.env.Merge.UnmergedJobs} // in case this device leads next
	}
	return f.env.GetLocalUnmergedJobs()
}

// updateUnmergedJobs sets the jobs for the next heartbeat to those of the last reportHeartbeats findings.
func (f *Guard) updateUnmergedJobs(findings *wire.Findings) {
	copy(f.unmergedFindings[1:], f.unmergedFindings[:])
	f.unmergedFindings[0], f.env.Merge.UnmergedJobs = findings.State.UnmergedJobs, model.UnmergedJobs{}
	for _, jobs := range f.unmergedFindings {
		f.env.Merge.UnmergedJobs = f.env.Merge.UnmergedJobs.Union(jobs)
	}
}

// UpdateMergeStage follows the end of a heartbeat of this device.
func (f *Guard) UpdateMergeStage(findings *wire.Findings) {
	f.extendMerge(getMergeStage(&findings.State), reportHeartbeats)
	f.env.Merge.AnnouncedStage = machine.MergeFinished
	f.updateUnmergedJobs(findings)
}
