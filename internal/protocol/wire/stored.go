package wire

import "cepheid.example/ceres/internal/protocol/model"

// The formats of stored values. Their layouts are fixed, and only the tagged fields of fields.go extend them.
var (
	RecordFormat          = Format[model.Record]{"record", codeRecord}
	BlobRefFormat         = Format[model.BlobRef]{"blob reference", codeBlobRef}
	SequenceFormat        = Format[uint64]{"sequence", codeUint[uint64]}
	SnapshotFormat        = Format[model.Snapshot]{"view snapshot", codeSnapshot}
	ViewChangeFormat      = Format[model.ViewChange]{"view change", codeViewChange}
	DecisionFormat        = Format[model.Decision]{"view decision", codeDecision}
	ViewVoteFormat        = Format[ViewVote]{"view vote", codeViewVote}
	StoredMarksFormat     = Format[StoredMarks]{"marks", codeStoredMarks}
	ShardStateFormat      = Format[ShardState]{"shard state", codeStoredShardState}
	ShardSummaryFormat    = Format[ShardSummary]{"shard summary", codeShardSummary}
	LostForkFormat        = Format[model.LostFork]{"lost fork", codeLostFork}
	BranchProcessesFormat = Format[[]BranchProcess]{"branch processes", codeBranchProcesses}
	FormerDeviceFormat    = Format[StoredFormerDevice]{"former device", codeStoredFormerDevice}
	CoveredPrefixesFormat = Format[[]CoveredPrefix]{"covered prefixes", codeCoveredPrefixes}
	VersionFormat         = Format[StoredVersion]{"record version", codeStoredVersion}
)

func codeMissingDevices(c *coder, missing *model.MissingDevices) {
	codeUint(c, &missing.Epoch)
	codeList(c, &missing.Devices, func(c *coder, device *model.MissingDevice) {
		codeDevice(c, &device.Device)
		codeUint(c, &device.Incarnation)
		codeUint(c, &device.AbsentSince)
	})
	codeBool(c, &missing.IsPartial)
}

func codeLostFork(c *coder, fork *model.LostFork) {
	codeUint(c, &fork.SharedEpoch)
	codeRequired(c, &fork.Snapshot, codeSnapshot)
	codeList(c, &fork.Addresses, codeString)
}

// ViewVote is a member's Paxos acceptor state for the successor of the installed view (V1).
type ViewVote struct {
	Promised model.Ballot
	Accepted model.Ballot
	Change   *model.ViewChange // the value of Accepted
}

func codeViewVote(c *coder, vote *ViewVote) {
	codeBallot(c, &vote.Promised)
	codeBallot(c, &vote.Accepted)
	codeOptional(c, &vote.Change, codeViewChange)
}

// StoredMarks is what a member has recorded for the barriers of Epoch, so that it can report it after a restart (V5).
type StoredMarks struct {
	Epoch model.Epoch
	Marks model.Marks
	// IsIncomplete means that the member may have confirmed barriers with further marks, under disk format 1 or 2.
	IsIncomplete bool
	// WitnessedMarks were requested in Epoch, and may belong to the closing marks of the next one (B5).
	WitnessedMarks model.Marks
}

func codeStoredMarks(c *coder, stored *StoredMarks) {
	codeUint(c, &stored.Epoch)
	codeMarks(c, &stored.Marks)
	// Earlier releases stored only the lowest bit.
	var flags uint8
	if stored.IsIncomplete {
		flags |= 1
	}
	if len(stored.WitnessedMarks) > 0 {
		flags |= 2
	}
	codeUint(c, &flags)
	c.require(flags < 4, "known flags of stored marks")
	if c.isDecoding {
		stored.IsIncomplete = flags&1 != 0
	}
	if flags&2 != 0 {
		codeMarks(c, &stored.WitnessedMarks)
	}
}

// ShardState is what a device knows about the completeness of its copy of a shard.
type ShardState struct {
	Coverage model.EpochSet
	// InSyncSince, if nonzero, extends Coverage by all epochs from this one up to
	// the stored view's. It lets a view be installed without rewriting every shard (C1).
	InSyncSince model.Epoch
	// DroppedBefore is the first epoch after the last drop of this copy (C4).
	DroppedBefore model.Epoch
	// Gaps holds the known groups of epochs that are not covered (C5).
	Gaps []model.PastInterval
	// Claims holds the uncovered epochs whose confirmed writes this copy has, unless it is an old disk (C3).
	Claims model.EpochSet
	// VerifiedEpoch is the latest View.GetVerificationEpoch for which this copy is verified (C7), or 0.
	VerifiedEpoch model.Epoch
}

func codeShardState(c *coder, state *ShardState) {
	codeShardCoverage(c, state)
	codeShardEvidence(c, state)
}

// codeStoredShardState also reads store format 1, whose values end before Claims.
func codeStoredShardState(c *coder, state *ShardState) {
	codeShardCoverage(c, state)
	if !c.isDecoding || len(c.data) > 0 {
		codeShardEvidence(c, state)
	}
}

func codeShardEvidence(c *coder, state *ShardState) {
	codeList(c, &state.Claims, codeEpochRange)
	codeUint(c, &state.VerifiedEpoch)
}

func codeShardCoverage(c *coder, state *ShardState) {
	codeList(c, &state.Coverage, codeEpochRange)
	codeUint(c, &state.InSyncSince)
	codeUint(c, &state.DroppedBefore)
	codeList(c, &state.Gaps, codePastInterval)
}

// ShardSummary describes the committed records of a shard that are below NextSequence.
type ShardSummary struct {
	NextSequence uint64       // above every Outcome.Sequence
	Fingerprint  model.JobKey // XOR of all keys and execution IDs
	// LacksExecutions means that Fingerprint is the XOR of the keys alone, as in disk formats 1 and 2.
	LacksExecutions bool
}

func codeShardSummary(c *coder, summary *ShardSummary) {
	codeUint(c, &summary.NextSequence)
	codeJobKey(c, &summary.Fingerprint)
	if c.isDecoding && len(c.data) == 0 {
		summary.LacksExecutions = true
		return
	}
	codeBool(c, &summary.LacksExecutions)
}
