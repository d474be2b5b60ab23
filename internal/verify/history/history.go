package history

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"time"
)

// Fingerprint is a 128-bit hash. The zero value means "not known".
type Fingerprint [16]byte

// MakeFingerprint hashes parts, with their boundaries.
func MakeFingerprint(parts ...[]byte) Fingerprint {
	encoded := make([]byte, 0, 512)
	for _, part := range parts {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(part))), part...)
	}
	digest := sha256.Sum256(encoded)
	return Fingerprint(digest[:16])
}

// IsKnown reports whether f is not the zero value.
func (f Fingerprint) IsKnown() bool { return f != Fingerprint{} }

func (f Fingerprint) String() string { return hex.EncodeToString(f[:4]) }

// DeviceID is a device's ID as it appears in a receipt.
type DeviceID [16]byte

// Kind is the type of a request.
type Kind uint8

// The values of Kind.
const (
	KindSubmit Kind = iota
	KindRead
)

func (k Kind) String() string { return [...]string{"submit", "read"}[k] }

// Status is the type of an answer.
type Status uint8

// The values of Status. Those below StatusNotFound prove nothing about the job.
const (
	StatusNoAnswer    Status = iota // the connection failed or timed out
	StatusUnavailable               // 503
	StatusBlocked                   // 503 that names a blocked shard
	StatusOverloaded                // 429
	StatusNotFound                  // 404
	StatusSaved                     // 202, or 409 without an outcome
	StatusCommitted                 // 200, or 409 with an outcome
)

func (s Status) String() string {
	return [...]string{"no answer", "unavailable", "blocked", "overloaded", "not found", "saved", "committed"}[s]
}

// Receipt is the evidence that a job was saved.
type Receipt struct {
	Epoch    uint64
	Group    []DeviceID
	StoredBy []DeviceID
}

// Outcome identifies a committed outcome.
type Outcome struct {
	// Whole covers every field of the outcome, the worker and execution ID included.
	Whole Fingerprint
	// Result covers the fields that the spec determines. It is compared with
	// Operation.ExpectedResult.
	Result Fingerprint
}

// Operation is one request and its answer. A retry is a new operation. A
// request that is unanswered when the run ends is recorded with StatusNoAnswer.
type Operation struct {
	JobID string
	Kind  Kind
	// Node is the recorder's index of the device that received the request.
	Node int
	// Start is taken before the request is sent, End after the answer has arrived.
	Start, End time.Duration

	// Spec identifies the submitted program and input. Required for KindSubmit.
	Spec Fingerprint
	// ExpectedResult is the Outcome.Result that Spec must produce, if known.
	ExpectedResult Fingerprint
	// MinRunTime is a lower bound on the time that Spec takes to execute.
	MinRunTime time.Duration

	Status Status
	// IsMismatch is set if the answer says that the ID belongs to another spec.
	IsMismatch bool
	// ReportedSpec is the spec that the answer shows, if it shows one.
	ReportedSpec Fingerprint
	Receipt      *Receipt
	Outcome      Outcome // set for StatusCommitted
	// Failure describes an outcome that is a limit or has a nonzero exit code. No check reads it.
	Failure string
}

// Interval is a closed range of time.
type Interval struct{ Start, End time.Duration }

// Forever is the End of an interval that outlasts the run. A deadline can be added to it without overflow.
const Forever = time.Duration(math.MaxInt64 / 2)

// Process is the period in which the recorder knows that a device ran on a node.
type Process struct {
	Interval
	Node   int
	Device DeviceID
}

// Partition is a cut that was fully in effect from Start to End.
type Partition struct {
	Interval
	// Minority lists the nodes that cannot exchange messages with a majority of the
	// devices, those started during the cut included. In an even split it lists all.
	Minority []int
	// IsOneWay is set if messages still cross the cut in one direction. The minority
	// may then learn of jobs that the majority committed, so only jobs submitted
	// exclusively through the minority are judged.
	IsOneWay bool
}

// History is the record of one run.
type History struct {
	Operations []Operation
	Partitions []Partition
	// Outages are the periods with no stable majority-connected region. The
	// deadline of P4 restarts after each.
	Outages []Interval
	// Processes let the checker confirm a "shard blocked" answer. A device without any counts as present.
	Processes []Process
	// ExecutionCount is the number of sandbox runs started on all devices under a lease, and SpotCheckCount that of
	// the runs that have checked one of them. Verifications and recomputations, which a client has asked for, are in neither.
	ExecutionCount, SpotCheckCount uint64
	// HasFaults is set if any fault was injected. P5 is then reported but not judged.
	HasFaults bool
}

// Merge adds the records of other, whose clock and node indexes must be those of h.
func (h *History) Merge(other *History) {
	h.Operations = append(h.Operations, other.Operations...)
	h.Partitions = append(h.Partitions, other.Partitions...)
	h.Outages = append(h.Outages, other.Outages...)
	h.Processes = append(h.Processes, other.Processes...)
	h.ExecutionCount += other.ExecutionCount
	h.SpotCheckCount += other.SpotCheckCount
	h.HasFaults = h.HasFaults || other.HasFaults
}
