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

// ListBlobs returns the blobs that a holder of the record must store with it.
func (r *Record) ListBlobs() []BlobRef {
	switch {
	case !r.IsDone():
		return r.Job.ListBlobs()
	case r.Outcome.OutputRef.IsInline():
		return nil
	}
	return []BlobRef{r.Outcome.OutputRef}
}
