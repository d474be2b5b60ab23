package machine

import (
	"errors"
	"fmt"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Storage is an ordered key-value store. Reads see all earlier writes. A crash
// loses a suffix of the steps since the last completed Sync, each step whole.
// A driver that cannot read or write must stop the state machines before any
// further output of the current step leaves the process.
type Storage interface {
	// Get returns the value of key, or nil. The caller does not modify it.
	Get(key []byte) []byte
	// Set stores a nonempty value. It copies both arguments.
	Set(key, value []byte)
	Delete(key []byte)
	// Scan calls visit for each key in [start, end) in ascending order until it
	// returns false. The arguments are valid only during the call, and visit
	// does not write.
	Scan(start, end []byte, visit func(key, value []byte) bool)
	// Sync calls done once all earlier writes are durable. Callbacks run in the
	// order of the Sync calls.
	Sync(done func())
}

// ErrDeferred reports a job that Host.Execute did not start, because an earlier one took too long or failed.
var ErrDeferred = errors.New("execution was deferred")

// UnconfirmedFailureError reports a failure of a job that a faster or a healthier device might not have had.
type UnconfirmedFailureError struct {
	Outcome *model.Outcome
	// NeedsWitness is set if damage could be the cause. Otherwise only the interpreter could be.
	NeedsWitness bool
}

func (e *UnconfirmedFailureError) Error() string {
	return fmt.Sprintf("the job or the device failed: %.200s", e.Outcome.Stderr)
}

// MaxFetchRank is the highest rank of a background fetch.
const MaxFetchRank = 15

// Host provides everything but storage.
type Host interface {
	// Now returns the time on a monotonic clock with an arbitrary origin.
	Now() time.Duration
	// Send transmits envelope without any delivery guarantee, to the process that
	// currently runs to.Device, even if that is a later incarnation. Both
	// arguments are immutable. The destination is never this device.
	Send(to *model.Peer, envelope wire.Envelope)

	// HasBlob reports whether the blob is on the local disk, synced.
	HasBlob(ref model.BlobRef) bool
	// HasBlobFile is like HasBlob, but also true for a file that this process has not verified yet.
	HasBlobFile(ref model.BlobRef) bool
	// VerifyBlobs reads the files of refs. Before it calls done, HasBlob becomes false for each that is missing or damaged.
	VerifyBlobs(refs []model.BlobRef, done func())
	// FetchBlobs makes HasBlob true for all refs, or fails. It prefers earlier sources.
	// Calling cancel may make it fail early; done is called in any case.
	FetchBlobs(refs []model.BlobRef, sources []model.Peer, done func(error)) (cancel func())
	// FetchRelayedBlob is like FetchBlobs, but its transfer leaves a source only if that fails, and never for a faster one.
	FetchRelayedBlob(ref model.BlobRef, sources []model.Peer, done func(error))
	// FetchBlobsInBackground is like FetchBlobs, for blobs that no job waits for. Sources serve the other fetches first,
	// and then for up to 60 s those of a lower rank. The rank, from 0 to MaxFetchRank, is about the number of copies that exist.
	FetchBlobsInBackground(refs []model.BlobRef, sources []model.Peer, rank int, done func(error)) (cancel func())
	// GetUploadProgress returns the largest share of the blob, from 0 to 1, that a current receiver has acknowledged.
	GetUploadProgress(ref model.BlobRef) float64
	// HasDiskSpace reports whether the device can store new jobs.
	HasDiskSpace() bool
	// IsDiskLow reports whether HasDiskSpace is false or about to be after pendingSize further bytes, so that optional data must go.
	IsDiskLow(pendingSize int) bool
	// GetDiskHeadroom returns the space that is left until IsDiskLow, in multiples of the disk's reserve.
	GetDiskHeadroom() float64
	// ClaimRepairSpace reports whether repair may store further records, and then accounts for size bytes.
	// It becomes false after IsDiskLow becomes true, and before HasDiskSpace becomes false unless canUseReserve.
	ClaimRepairSpace(size int, canUseReserve bool) bool

	// CompileProgram compiles a local program, unless its machine code is cached. It occupies no worker.
	CompileProgram(program model.BlobRef, done func(error))
	// Execute runs jobs, whose blobs are local, one after another on one worker, and
	// calls done once for each, in any order. They have the same program, and inline
	// inputs if there are several. An outcome has all fields set but Worker and
	// Sequence, and a blob output is stored and synced. An error means that this
	// device failed, not the job, or is a *UnconfirmedFailureError, or is ErrDeferred for
	// any job but the first. At most Member.Workers calls are in progress. Calling
	// cancel may make the remaining jobs fail early.
	Execute(jobs []*model.Job, done func(index int, outcome *model.Outcome, err error)) (cancel func())
	// ExecuteAttached is Execute for one job on an attached device, which fetches any missing blob from this one.
	// It fails within seconds if that device is busy or silent. It occupies no worker here.
	ExecuteAttached(worker *model.Peer, job *model.Job, done func(*model.Outcome, error)) (cancel func())
	// Rerun is Execute for one job that runs without a lease. It stores a blob output only if that is keptOutput.
	Rerun(job *model.Job, purpose model.RerunPurpose, keptOutput model.BlobRef, done func(*model.Outcome, error)) (cancel func())

	// PreloadProgram announces an Execute on a free worker, which may load program meanwhile.
	PreloadProgram(program model.BlobRef)
	// GetRunQueueLength returns the number of threads per core, of all processes, that are runnable now, or 0 if it is unknown.
	GetRunQueueLength() float64

	// KeepSuperseded saves for the operator a committed record whose job the mesh has given another outcome (C7).
	KeepSuperseded(record *model.Record, done func(error))
	// KeepSupersededOutput is KeepSuperseded for an output that store format 3 has kept without its record. It fails unless it has saved the file.
	KeepSupersededOutput(jobID string, output model.BlobRef, done func(error))

	// OnViewInstalled announces each view, including the stored one at start.
	OnViewInstalled(view *placement.View)
	// OnIncarnationChanged announces the incarnation of all later messages.
	OnIncarnationChanged(incarnation model.Incarnation)
	// OnDeviceCloned reports that another live process uses this device ID. The
	// driver restarts the state machines on the same storage as a new device.
	OnDeviceCloned()
	// OnForkReported precedes the first status of these state machines that reports a peer of another history.
	// It is called again for the first such peer after OnForkResolved.
	OnForkReported()
	// OnForkResolved reports that a resize has followed both OnForkReported and the record of a fork.
	OnForkResolved()
	// OnHistoryLost reports that another history goes on, and that Ledger.PutLostFork is durable. The driver stops the
	// state machines. Whenever it finds that value, it calls Ledger.LeaveHistory and starts them as a new device.
	OnHistoryLost()
	// OnAbandonmentChanged reports the value that the configuration of this device's next process must have.
	OnAbandonmentChanged(isAbandoned bool)
}
