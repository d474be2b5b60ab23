package wire

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// HeartbeatState is what members report in their replies to a heartbeat, and the leader announces in the next one.
type HeartbeatState struct {
	MergeStage   uint8 // a machine.MergeStage
	UnmergedJobs model.UnmergedJobs
	// Each of these names one member with the condition of machine.Env's field of the same name, or is zero.
	DisputingDevice, LowDiskDevice model.DeviceID
}

// Merge adds the report of another member. It keeps the highest stage, all jobs, and the greatest of each ID.
func (s *HeartbeatState) Merge(other *HeartbeatState) {
	s.MergeStage = max(s.MergeStage, other.MergeStage)
	if len(other.UnmergedJobs.Shards) > 0 {
		s.UnmergedJobs = s.UnmergedJobs.Union(other.UnmergedJobs)
	}
	keepGreaterDevice(&s.DisputingDevice, other.DisputingDevice)
	keepGreaterDevice(&s.LowDiskDevice, other.LowDiskDevice)
}

func keepGreaterDevice(device *model.DeviceID, other model.DeviceID) {
	if other.Compare(*device) > 0 {
		*device = other
	}
}

// QueryFindings answers a call with a Query.
type QueryFindings struct {
	ObjectorIndexes []uint32 // of members, ascending
	HasRefusedFork  bool     // see machine.Env.HasRefusedFork
}

// Merge adds the findings of another member.
func (f *QueryFindings) Merge(other *QueryFindings) {
	f.HasRefusedFork = f.HasRefusedFork || other.HasRefusedFork
	if len(other.ObjectorIndexes) > 0 {
		indexes := slices.Concat(f.ObjectorIndexes, other.ObjectorIndexes)
		slices.Sort(indexes)
		f.ObjectorIndexes = slices.Compact(indexes)
	}
}

// Every round has these fields and few set any, so they are tagged.

func codeCallFields(c *coder, call *Call) {
	codeHeartbeatFields(c, &call.State)
	codeStringField(c, 16, &call.Query)
}

func codeFindingsFields(c *coder, findings *Findings) {
	codeHeartbeatFields(c, &findings.State)
	codeListField(c, 16, &findings.Query.ObjectorIndexes, codeUint)
	codeFlagField(c, 18, &findings.Query.HasRefusedFork)
}

// codeHeartbeatFields has the tags below 16.
func codeHeartbeatFields(c *coder, state *HeartbeatState) {
	codeField(c, 1, &state.MergeStage, codeUint)
	codeFieldIf(c, 2, len(state.UnmergedJobs.Shards) > 0, (*ShardSet)(&state.UnmergedJobs.Shards), codeShardSet)
	codeField(c, 3, &state.UnmergedJobs.PrefixMask, codeUint)
	codeField(c, 5, &state.DisputingDevice, codeDevice)
	codeField(c, 6, &state.LowDiskDevice, codeDevice)
}
