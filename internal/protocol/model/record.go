package model

import "cmp"

// Ballot orders the attempts to write one job or to decide one view.
type Ballot struct {
	Epoch       Epoch
	Round       uint64
	Device      DeviceID
	Incarnation Incarnation
}

// Compare orders ballots by epoch, round and proposer.
func (b Ballot) Compare(other Ballot) int {
	if order := cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Round, other.Round)); order != 0 {
		return order
	}
	return cmp.Or(b.Device.Compare(other.Device), cmp.Compare(b.Incarnation, other.Incarnation))
}

// GetPredecessor returns the ballot directly below b, which a member must have issued.
func (b Ballot) GetPredecessor() Ballot {
	b.Incarnation--
	return b
}

// GetTag returns a short identifier by which replies name the ballot. A process
// never reuses a round, and the incarnation separates the processes of a device.
func (b Ballot) GetTag() uint64 { return uint64(b.Incarnation) + b.Round }

// HasSameProposer reports whether one member issued both ballots.
func (b Ballot) HasSameProposer(other Ballot) bool {
	return b.Device == other.Device && b.Incarnation == other.Incarnation
}

// Receipt is the evidence that a job was saved.
type Receipt struct {
	Epoch    Epoch
	Group    []DeviceID
	StoredBy GroupMask
}

// ListStoredBy returns the group members that stored the job.
func (r *Receipt) ListStoredBy() []DeviceID { return r.StoredBy.SelectDevices(r.Group) }

// SelectDevices returns the devices at the positions of m in group.
func (m GroupMask) SelectDevices(group []DeviceID) []DeviceID {
	var devices []DeviceID
	for position, device := range group {
		if m.Contains(position) {
			devices = append(devices, device)
		}
	}
	return devices
}

// Record is one device's copy of a job: Saved(spec) while Outcome is nil, and
// Done(spec, outcome) otherwise.
type Record struct {
	Job
	Ballot  Ballot
	Outcome *Outcome
	// Receipt is the saved flag: non-nil if a write with this spec is known to be confirmed.
	Receipt     *Receipt
	IsCommitted bool
	// KeepsInput means that an uncommitted Done holds the program and input too, so that its blob output can be computed again.
	KeepsInput bool
}

// IsDone reports whether the record has an outcome. The record may be nil.
func (r *Record) IsDone() bool { return r != nil && r.Outcome != nil }

// Supersedes reports whether r has a higher version than other. Either may be nil.
func (r *Record) Supersedes(other *Record) bool {
	switch {
	case r == nil || other == nil:
		return r != nil
	case r.IsCommitted || other.IsCommitted:
		return !other.IsCommitted
	case r.Ballot != other.Ballot:
		return r.Ballot.Compare(other.Ballot) > 0
	}
	return r.IsDone() && !other.IsDone()
}

// HasInput reports whether the job can run from the record.
func (r *Record) HasInput() bool { return !r.IsDone() || r.KeepsInput }

// HasBlobOutput reports whether the record has an outcome whose output is a blob. The record may be nil.
func (r *Record) HasBlobOutput() bool { return r.IsDone() && !r.Outcome.OutputRef.IsInline() }

// Merge returns the higher version of r and other, which may be nil. If that is an uncommitted Done
// with a blob output, it keeps the input of the lower one. The result is r itself if other adds nothing.
func (r *Record) Merge(other *Record) *Record {
	higher, lower := r, other
	if other.Supersedes(r) {
		higher, lower = other, r
	}
	if lower == nil || higher.IsCommitted || !higher.HasBlobOutput() || higher.KeepsInput || !lower.HasInput() || lower.Spec != higher.Spec {
		return higher
	}
	merged := *higher
	merged.Input, merged.KeepsInput = lower.Input, true
	return &merged
}

// ListRequiredBlobs returns the blobs that suffice to commit the job: its program and input if the record has them, or else its output.
func (r *Record) ListRequiredBlobs() []BlobRef {
	if r.HasInput() {
		return r.Job.ListBlobs()
	}
	return r.ListBlobs()
}

// ListBlobs returns all blobs that a holder of the record stores with it.
func (r *Record) ListBlobs() (refs []BlobRef) {
	if r.HasInput() {
		refs = r.Job.ListBlobs()
	}
	if r.HasBlobOutput() {
		refs = append(refs, r.Outcome.OutputRef)
	}
	return refs
}
