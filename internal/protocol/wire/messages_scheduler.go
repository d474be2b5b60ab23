package wire

import "cepheid.example/ceres/internal/protocol/model"

// Load is a worker's capacity at the time of sending.
type Load struct {
	IsAccepting bool
	WaitMillis  uint32 // expected time until a new job starts
	// CompiledPrograms holds the first four digest bytes of the large programs that the worker has used last.
	CompiledPrograms []uint32
}

func codeLoad(c *coder, load *Load) {
	codeBool(c, &load.IsAccepting)
	codeUint(c, &load.WaitMillis)
	codeList(c, &load.CompiledPrograms, codeUint)
}

// Witness reports that a job failed on Device in a way that the job and the device can both cause.
type Witness struct {
	Device   model.DeviceID
	Spec     model.Spec
	Limit    model.Limit
	ExitCode uint32
	IsSlow   bool // the device may interpret, so its failure confirms nothing
}

func codeWitness(c *coder, witness *Witness) {
	codeDevice(c, &witness.Device)
	codeSpec(c, &witness.Spec)
	codeUint(c, &witness.Limit)
	codeUint(c, &witness.ExitCode)
	codeFlags(c, &witness.IsSlow)
}

// Dispatch asks a worker to take a job's lease, run it and commit it.
type Dispatch struct {
	ID            uint64
	Job           *model.Job
	Predecessor   model.Ballot // the sender's lease, which it gives up
	MaxWaitMillis uint32       // the worker declines if the job would wait longer
	IsHedging     bool         // the sender's own run goes on, and it moves the job if the worker is overdue
	// DeadlineMillis is how much longer the client waits for the outcome, or 0. If the sender
	// (IsOverloaded) or the worker is overloaded, the worker declines a job that would be late.
	DeadlineMillis uint32
	IsOverloaded   bool
	// RecentJobCount is a decaying count of the sender's jobs that workers have taken, or 0 if the job may be saved.
	RecentJobCount uint32
	// RunTimeMicros is the usual run time of the job's program on the sender, or 0.
	RunTimeMicros uint32
	Witness       *Witness
}

func (m *Dispatch) code(c *coder) {
	codeUint(c, &m.ID)
	codeRequired(c, &m.Job, codeJob)
	codeBallot(c, &m.Predecessor)
	codeUint(c, &m.MaxWaitMillis)
	codeBool(c, &m.IsHedging)
	codeUint(c, &m.DeadlineMillis)
	codeBool(c, &m.IsOverloaded)
	codeUint(c, &m.RecentJobCount)
	codeUint(c, &m.RunTimeMicros)
	codeOptional(c, &m.Witness, codeWitness)
}

// DispatchPoll asks whether the worker still drives a dispatched job.
type DispatchPoll struct {
	Key         model.JobKey
	ID          uint64
	IsHedging   bool // as in Dispatch
	IsAbandoned bool // the sender's client has gone, and it expects no reply
}

func (m *DispatchPoll) code(c *coder) {
	codeJobKey(c, &m.Key)
	codeUint(c, &m.ID)
	codeBool(c, &m.IsHedging)
	codeBool(c, &m.IsAbandoned)
}

// DispatchState is a worker's relation to a dispatched job.
type DispatchState uint8

// The values of DispatchState.
const (
	DispatchDeclined DispatchState = iota
	DispatchRunning                // the worker drives the job for this dispatch
	DispatchObserved               // the job was in progress before this dispatch
)

// DispatchStatus answers Dispatch and DispatchPoll, and announces that the job is saved.
type DispatchStatus struct {
	Key     model.JobKey
	ID      uint64
	State   DispatchState
	Load    Load
	Receipt *model.Receipt // of a write that began after the dispatch
	Spec    model.Spec     // the spec that Receipt is for
	Witness *Witness       // only with DispatchDeclined
	// ExceedsShare means that the worker declines because its own clients have had less worker time.
	ExceedsShare bool
	// IsGroupFull means that the group refused the job for disk space, as it would any other worker.
	IsGroupFull bool
}

func (m *DispatchStatus) code(c *coder) {
	codeJobKey(c, &m.Key)
	codeUint(c, &m.ID)
	codeUint(c, &m.State)
	codeLoad(c, &m.Load)
	codeBool(c, &m.ExceedsShare)
	codeBool(c, &m.IsGroupFull)
	codeOptional(c, &m.Witness, codeWitness)
	codeOptional(c, &m.Receipt, codeReceipt)
	if m.Receipt != nil {
		codeSpec(c, &m.Spec)
	}
}

// LoadQuery measures a worker's round trip and load.
type LoadQuery struct{ SentAt uint64 }

func (m *LoadQuery) code(c *coder) { codeUint(c, &m.SentAt) }

// LoadReply answers a LoadQuery.
type LoadReply struct {
	SentAt uint64
	Load   Load
}

func (m *LoadReply) code(c *coder) {
	codeUint(c, &m.SentAt)
	codeLoad(c, &m.Load)
}

// CompileRequest asks a worker to fetch and compile a new program, and then to send a LoadReply with SentAt 0.
type CompileRequest struct {
	Program model.BlobRef
	// Predecessors fetch the program too, and forward it, so that the sender uploads it once.
	Predecessors []model.DeviceID
}

func (m *CompileRequest) code(c *coder) {
	codeBlobRef(c, &m.Program)
	codeList(c, &m.Predecessors, codeDevice)
}
