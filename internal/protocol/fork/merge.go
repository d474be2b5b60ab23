package fork

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// From the meeting of two histories until the loser's records have committed again, a group that lacks a job proves nothing.
// The leader announces that period in its heartbeats. Contact with the other history starts it, and members with unmerged
// records extend it. They start none, so a device that returns alone much later delays no new job. Only the history that goes on
// bounds the wait of new jobs: one that is outranked or refused saves and commits nothing while the contact lasts (V7).
// Disputed records can outlast a merge, as when their groups are full. Heartbeats then name their shards, which alone prove nothing.

const (
	// moveHeartbeats is the time from a device's last notice until it is a member here, and reports its records.
	moveHeartbeats = 10
	// reportHeartbeats is how long such a report lasts, so that lost replies do not end the merge.
	reportHeartbeats = 3
	// maxContactHeartbeats bounds the wait of new jobs for a history that stays in contact and does not move.
	maxContactHeartbeats = 30
	// maxMergeHeartbeats bounds a merge. A recorded fork starts no further one within that time.
	maxMergeHeartbeats = 300
)

func getMergeStage(state *wire.HeartbeatState) machine.MergeStage {
	return min(machine.MergeStage(state.MergeStage), machine.MergeRefused)
}

// isMergeRecent reports whether the latest merge has started within heartbeatCount intervals.
func (f *Guard) isMergeRecent(heartbeatCount int) bool {
	startedAt := f.env.Merge.StartedAt
	return startedAt != 0 && f.env.Now()-startedAt < time.Duration(heartbeatCount)*f.env.Tuning.HeartbeatInterval
}

func (f *Guard) extendMerge(stage machine.MergeStage, heartbeatCount int) {
	deadline := &f.env.Merge.Deadlines[stage]
	*deadline = max(*deadline, f.env.Now()+time.Duration(heartbeatCount)*f.env.Tuning.HeartbeatInterval)
}

func (f *Guard) startMerge() {
	f.env.Merge.StartedAt = max(f.env.Now(), 1)
	f.extendMerge(machine.MergingOutcomes, moveHeartbeats)
}

// observeContact starts or extends the merge after a notice of other, and passes the notice to the leader.
func (f *Guard) observeContact(other *otherHistory) {
	isRecorded := f.env.View.Policy.FindFork(other.forkID) >= 0
	if isRecorded && f.env.View.Policy.AbandonedBefore > other.sharedEpoch && !other.HasMajority && other.Kind != wire.NoticeSnapshotRequest {
		return // A severe step since the fork has given up the jobs of other, also on its later joiners, and the sender may never move.
	}
	switch {
	case !isRecorded, other.HasMajority && !f.isMergeRecent(maxMergeHeartbeats):
		f.startMerge()
	case f.isMergeRecent(maxContactHeartbeats):
		f.extendMerge(machine.MergingOutcomes, moveHeartbeats)
	}
	f.extendMerge(machine.MergeStalled, moveHeartbeats)
	if f.revokesUnnamedDevice(other) {
		f.extendMerge(machine.MergeRefused, moveHeartbeats)
	} else if f.isOutrankedBy(other) {
		f.extendMerge(machine.MergeOutranked, moveHeartbeats)
	}
	if now := f.env.Now(); now >= f.nextForwardAt {
		f.nextForwardAt = now + reportHeartbeats*f.env.Tuning.HeartbeatInterval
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
	if stage > machine.MergeStalled && !f.env.IsMerging() {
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
	stage := getMergeStage(&findings.State)
	if stage != machine.MergeRefused && !f.isMergeRecent(maxMergeHeartbeats) {
		stage = min(stage, machine.MergeStalled)
	}
	f.extendMerge(stage, reportHeartbeats)
	f.env.Merge.AnnouncedStage = machine.MergeFinished
	f.updateUnmergedJobs(findings)
}
