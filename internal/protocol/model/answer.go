package model

// JobState is what the mesh can prove about a job ID.
type JobState uint8

// The values of JobState.
const (
	// StateUnavailable proves nothing: the job may or may not be saved.
	StateUnavailable JobState = iota
	StateNotFound
	StateSaved
	StateCommitted
)

// Cause is the reason for StateUnavailable.
type Cause uint8

// The values of Cause.
const (
	CauseNone           Cause = iota
	CauseNotMember            // this device has not joined yet
	CauseNoMajority           // no majority of the view answers
	CauseShardBlocked         // the shard waits for Answer.AwaitedDevices
	CauseTimeout              // the group did not answer in time
	CauseOverloaded           // refused by admission control, for Answer.RefusalReason
	CauseDiskFull             // refused because this device has no disk space
	CauseGroupFull            // Answer.AwaitedDevices have no disk space, and the rest of the group is no majority
	CausePayloadLost          // the job is not committed, and no reachable device has a blob that it needs
	CauseNoWorker             // refused because no device accepts jobs, and enough saved ones wait for one
	CauseSlowWorker           // the job runs unsaved on a slow worker
	CauseMerging              // the job may belong to another history, whose records are still being merged (V7)
	CauseNoSecondWorker       // refused because the job asks for verification, and fewer than two devices accept jobs
	CauseCount                // the number of causes
)

// Answer is the reply to a submission or a read.
type Answer struct {
	State JobState
	// Spec is set for StateSaved and StateCommitted. If it differs from the
	// submitted spec, the ID belongs to another job.
	Spec           Spec
	Receipt        *Receipt // set for StateSaved
	Outcome        *Outcome // set for StateCommitted
	Origin         Origin   // set for StateCommitted
	Holders        []Peer   // for StateCommitted with a blob output: devices to fetch it from
	Shard          Shard    // set with Holders
	Cause          Cause
	RefusalReason  RefusalReason // set for CauseOverloaded
	AwaitedDevices []DeviceID
	// Phases is set for StateCommitted if this submission started the job.
	Phases *PhaseTimes
	// JobID is set only on an attached device, whose proxy may need it to fetch the output. It is not encoded.
	JobID string
}

// Status is a device's health.
type Status struct {
	Device      DeviceID
	Epoch       Epoch
	MemberCount int // present members
	AbsentCount int // members that only vote on the next view
	FieldSize   int // jobs commit only with more than half of this number
	IsMember    bool
	IsReady     bool // a member that is a voter in all its groups that are not blocked, and has copied their blobs
	HasQuorum   bool // the view can change
	HasMajority bool // jobs can commit too
	IsLeader    bool // runs the heartbeat rounds and proposes views
	HasFork     bool // a peer presented another history
	HasDisputes bool // records from before a recovery or from a lost fork have not committed again yet (C7)
	IsCopy      bool // the data directory was restored or copied, and no view has admitted it since
	IsAbandoned bool // a recovery gave up this device
	// AwaitsForkedDevices means that another history's devices are still joining or merging their records.
	AwaitsForkedDevices bool
	// HasLostPayload means that a disputed record, which may have been confirmed, lacks the blobs to commit again. HasDisputes excludes it.
	HasLostPayload bool
	// DisputingDevice is one of the members that have HasDisputes, HasLostPayload or superseded jobs, or zero.
	DisputingDevice DeviceID
	// LowDiskDevice is one of the members that lack the space for a shard in which no other has replaced them, or zero.
	LowDiskDevice DeviceID
	// HeldShards counts the groups that this device belongs to. UnsyncedShards of
	// them lack coverage or are copying blobs, and BlockedShards of those cannot obtain coverage.
	HeldShards     int
	UnsyncedShards int
	BlockedShards  []Shard
	// ShardsAwaitingSpace counts the shards of this device's share that do not fit on its disk.
	ShardsAwaitingSpace int
	// MissingOutputs counts the committed outputs of held shards that this device has failed to fetch. OutputsAwaitingSpace of them do not fit on its disk.
	MissingOutputs, OutputsAwaitingSpace int
	// MeanHeldSize estimates the bytes of the blobs that a member should hold on average.
	MeanHeldSize int64
	// HasLeft means that this process has left the view permanently. DepartingShards counts the shards that its departure waits for (C8).
	HasLeft         bool
	DepartingShards int
	// DepartureLowDiskDevices holds the members without space of one group that cannot approve the departure without them.
	DepartureLowDiskDevices []DeviceID
	// MeshBlockedShards holds those of all members, as of the latest heartbeats.
	MeshBlockedShards []Shard
	// AwaitedDevices must return to restore the majority or to unblock a shard.
	AwaitedDevices []DeviceID
	RepairedBytes  uint64 // of the records that repair has added
	CommitCount    uint64 // commits in this device's groups that it has been notified of; repair adds none
	PendingRecords int    // uncommitted records on this device
	LostOutputs    int    // those of them whose output it has failed to fetch
	ActiveTasks    int    // jobs that this device drives
	// Congestion limits this device to RateLimit jobs and reads per second, and to JobLimit unsaved jobs. 0 is no limit.
	RateLimit float64
	JobLimit  int
}
