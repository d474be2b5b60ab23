package model

// Activity is what a device is doing for a job.
type Activity uint8

// The values of Activity.
const (
	ActivityNone       Activity = iota
	ActivityWaiting             // for a lease
	ActivityDispatched          // has sent the job to a worker
	ActivityUnplaced            // holds the lease, cannot run the job and has found no worker
	ActivityFetching            // the program or the input
	ActivityQueued              // for a free worker
	ActivityRunning
	ActivityCommitting
)

// Takeover is the passing of a job's lease from one process to another, as one voter saw it.
type Takeover struct {
	Previous  Ballot
	Successor DeviceID
	HasLapsed bool // the holder stopped renewing the lease; otherwise it gave the lease up
	AgeMillis uint64
}

// JobReport is one device's own knowledge of a job. It proves nothing.
type JobReport struct {
	IsVoter        bool
	AwaitedDevices []DeviceID // if the shard is blocked
	Stage          RecordStage
	Promised       Ballot
	LeaseMillis    uint32 // the remaining lease of Promised's proposer
	Takeovers      []Takeover
	Activity       Activity
	Phases         *PhaseTimes // nil unless the device drives the job, or has lately
	Worker         DeviceID    // of a committed record
}

// DeviceReport is the reply of one device to a request for a JobReport.
type DeviceReport struct {
	Peer      Peer
	IsInGroup bool
	Report    *JobReport // nil if the device did not reply
}

// JobDescription holds the reports of a job's group, by position, then those of
// this device and of the lease holders. It is empty before the first view.
type JobDescription struct {
	Epoch         Epoch
	IntervalStart Epoch
	Devices       []DeviceReport
}
