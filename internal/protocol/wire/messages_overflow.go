package wire

import "cepheid.example/ceres/internal/protocol/model"

// JobOutput is the blob output of a committed job.
type JobOutput struct {
	Key model.JobKey
	Ref model.BlobRef
}

// OverflowQuery asks any member for the records of outputs that the sender's store has kept without them, in format 3.
type OverflowQuery struct{ Outputs []JobOutput }

func (m *OverflowQuery) code(c *coder) {
	codeList(c, &m.Outputs, func(c *coder, output *JobOutput) {
		codeJobKey(c, &output.Key)
		codeBlobRef(c, &output.Ref)
	})
}

// OverflowReply has the verified records of the queried jobs, and the disputed ones that name the queried outputs (C7).
type OverflowReply struct{ Committed, Disputed []*model.Record }

func (m *OverflowReply) code(c *coder) {
	codeList(c, &m.Committed, codeRecordPointer)
	codeList(c, &m.Disputed, codeRecordPointer)
}
