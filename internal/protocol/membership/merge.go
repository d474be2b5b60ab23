package membership

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// From the meeting of two histories until the loser's records have committed again, a group that lacks a job proves nothing.
// The leader announces that period in its heartbeats. Contact with the other history starts it, and members with unmerged
// records extend it. They start none, so a device that returns alone much later does not pause the mesh (V7).

const (
	// mergeStageTag is the extension of a heartbeat and of its findings that holds a machine.MergeStage. Findings keep the highest.
	mergeStageTag model.ExtensionTag = 8
	// moveHeartbeats is the time from a device's last notice until it is a member here, and reports its records.
	moveHeartbeats = 10
	// reportHeartbeats is how long such a report lasts, so that lost replies do not end the merge.
	reportHeartbeats = 3
	// maxContactHeartbeats bounds the wait for a history that stays in contact and does not move.
	maxContactHeartbeats = 30
	// maxMergeHeartbeats bounds a merge. A recorded fork starts no further one within that time.
	maxMergeHeartbeats = 300
)

func encodeMergeStage(stage machine.MergeStage) model.Extensions {
	if stage == machine.MergeFinished {
		return ""
	}
	return model.ExtensionFields{mergeStageTag: string([]byte{byte(stage)})}.Encode()
}

func decodeMergeStage(extensions model.Extensions) machine.MergeStage {
	if extensions != "" {
		if value := extensions.Decode()[mergeStageTag]; value != "" {
			return min(machine.MergeStage(value[0]), machine.MergingOutcomes)
		}
	}
	return machine.MergeFinished
}

// isMergeRecent reports whether the latest merge has started within heartbeatCount intervals.
func (f *forkGuard) isMergeRecent(heartbeatCount int) bool {
	startedAt := f.env.Merge.StartedAt
	return startedAt != 0 && f.env.Now()-startedAt < time.Duration(heartbeatCount)*f.env.Tuning.HeartbeatInterval
}

func (f *forkGuard) extendMerge(stage machine.MergeStage, heartbeatCount int) {
	deadline := &f.env.Merge.Deadlines[stage]
	*deadline = max(*deadline, f.env.Now()+time.Duration(heartbeatCount)*f.env.Tuning.HeartbeatInterval)
}

func (f *forkGuard) startMerge() {
	f.env.Merge.StartedAt = max(f.env.Now(), 1)
	f.extendMerge(machine.MergingOutcomes, moveHeartbeats)
}

// observeContact starts or extends the merge after a notice of other, and passes the notice to the leader.
func (f *forkGuard) observeContact(other *otherHistory) {
	switch {
	case f.env.View.Policy.FindFork(other.forkID) < 0, other.HasMajority && !f.isMergeRecent(maxMergeHeartbeats):
		f.startMerge()
	case f.isMergeRecent(maxContactHeartbeats):
		f.extendMerge(machine.MergingOutcomes, moveHeartbeats)
	case !other.HasMajority:
		return
	}
	if now := f.env.Now(); now >= f.nextForwardAt {
		f.nextForwardAt = now + reportHeartbeats*f.env.Tuning.HeartbeatInterval
		f.forwardNotice(other)
	}
}

// exchangeMergeStage learns the stage of a heartbeat, and returns this device's for the reply.
func (f *forkGuard) exchangeMergeStage(heartbeat *wire.Call) model.Extensions {
	stage := decodeMergeStage(heartbeat.Extensions)
	if stage != machine.MergeFinished && !f.env.IsMerging() {
		f.env.Merge.StartedAt = f.env.Now()
	}
	f.env.Merge.AnnouncedStage = stage
	if stage == machine.MergeFinished {
		return ""
	}
	return encodeMergeStage(f.env.LocalMergeStage)
}

// updateMergeStage follows the end of a heartbeat of this device.
func (f *forkGuard) updateMergeStage(findings *wire.Findings) {
	if f.isMergeRecent(maxMergeHeartbeats) {
		f.extendMerge(decodeMergeStage(findings.Extensions), reportHeartbeats)
	}
	f.env.Merge.AnnouncedStage = machine.MergeFinished
}
