package wire

import "cepheid.example/ceres/internal/protocol/model"

// OutcomeID names one outcome of one job.
type OutcomeID struct {
	Key         model.JobKey
	ExecutionID [16]byte
}

// VerifyRequest asks which of the sender's committed records the receiver lacks (C7).
type VerifyRequest struct {
	ID    uint64
	Shard model.Shard
	// PrefixFingerprint summarizes the sender's outcomes below the sequence PrefixEnd.
	PrefixEnd         uint64
	PrefixFingerprint model.JobKey
	Outcomes          []OutcomeID
}

func (m *VerifyRequest) code(c *coder) {
	codeUint(c, &m.ID)
	codeShard(c, &m.Shard)
	codeUint(c, &m.PrefixEnd)
	codeOptionalKey(c, &m.PrefixFingerprint)
	codeList(c, &m.Outcomes, func(c *coder, outcome *OutcomeID) {
		codeJobKey(c, &outcome.Key)
		codeArray(c, outcome.ExecutionID[:])
	})
}

// VerifyReply comes from a verified copy, or from a group member that covers all closed epochs.
type VerifyReply struct {
	ID            uint64
	Shard         model.Shard
	VerifiedEpoch model.Epoch
	IsCovered     bool
	PrefixDiffers bool
	// MissingIndexes are those of the request's Outcomes that the sender has not committed.
	MissingIndexes []uint32
}

func (m *VerifyReply) code(c *coder) {
	codeUint(c, &m.ID)
	codeShard(c, &m.Shard)
	codeUint(c, &m.VerifiedEpoch)
	codeBool(c, &m.IsCovered)
	codeBool(c, &m.PrefixDiffers)
	codeList(c, &m.MissingIndexes, codeUint[uint32])
}
