package wire

import "cepheid.example/ceres/internal/protocol/model"

// RerunRequest asks a worker to run a job without a lease, and to report the result. The sender has the job's blobs.
type RerunRequest struct {
	ID      uint64
	Job     *model.Job
	Purpose model.RerunPurpose
	// KeptOutput is the only blob output that the worker stores. The sender then fetches it.
	KeptOutput model.BlobRef
	// IsUrgent means that a saved job waits for the result (P4).
	IsUrgent bool
}

func (m *RerunRequest) code(c *coder) {
	codeUint(c, &m.ID)
	codeRequired(c, &m.Job, codeJob)
	codeUint(c, &m.Purpose)
	c.require(m.Purpose < model.RerunPurposeCount, "a known purpose of a rerun")
	codeBlobRef(c, &m.KeptOutput)
	codeBool(c, &m.IsUrgent)
}

// RerunPoll asks for the status of a rerun, which its worker drops once the polls end.
type RerunPoll struct {
	ID       uint64
	IsUrgent bool // as in RerunRequest
}

func (m *RerunPoll) code(c *coder) {
	codeUint(c, &m.ID)
	codeBool(c, &m.IsUrgent)
}

// RunResult holds the fields of an outcome that every healthy worker of one platform computes alike.
type RunResult struct {
	Limit    model.Limit
	ExitCode uint32
	Output   model.BlobRef
	// IsInconclusive marks a time limit, a crash or a stack overflow, which another healthy worker need not have.
	IsInconclusive bool
}

func codeRunResult(c *coder, result *RunResult) {
	codeUint(c, &result.Limit)
	codeUint(c, &result.ExitCode)
	codeBlobRef(c, &result.Output)
	codeBool(c, &result.IsInconclusive)
}

// RerunStatus answers RerunRequest and RerunPoll, and announces the result.
type RerunStatus struct {
	ID         uint64
	IsDeclined bool
	Result     *RunResult // nil until the run has finished
}

func (m *RerunStatus) code(c *coder) {
	codeUint(c, &m.ID)
	codeBool(c, &m.IsDeclined)
	codeOptional(c, &m.Result, codeRunResult)
}

// OutputQuery asks a group member whether it can read the blob output of a committed job.
type OutputQuery struct {
	Key    model.JobKey
	Output model.BlobRef
	// IsOffer means that the sender has the output. A member that lacks it fetches it before it replies.
	IsOffer bool
}

func (m *OutputQuery) code(c *coder) {
	codeJobKey(c, &m.Key)
	codeBlobRef(c, &m.Output)
	codeBool(c, &m.IsOffer)
}

// OutputReply answers an OutputQuery.
type OutputReply struct {
	Key       model.JobKey
	Output    model.BlobRef
	HasOutput bool
}

func (m *OutputReply) code(c *coder) {
	codeJobKey(c, &m.Key)
	codeBlobRef(c, &m.Output)
	codeBool(c, &m.HasOutput)
}

func codeFaultyWorker(c *coder, worker *model.FaultyWorker) {
	codeDevice(c, &worker.Device)
	codeString(c, &worker.JobID)
	codeUint(c, &worker.Epoch)
}
