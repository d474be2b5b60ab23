package outbox

import (
	"fmt"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// An interrupted flush may have saved the sheet of an entry that has no result. If that sheet has since been assigned to
// another day, an equal request may be another delivery. So the entry keeps the request until a result shows the sheet's day.

// repetition is a later request with the ID and the content of a sheet's entry.
type repetition struct {
	Options  client.SheetOptions
	DayDoubt string `json:",omitempty"`
	Time     time.Time
	Epoch    model.Epoch `json:",omitempty"`
}

// recordRepetition stores request in a copy of entry, which an attempt in progress cannot delete. It needs diskMutex.
func (o *Outbox) recordRepetition(entry *Entry, request repetition, content []byte) error {
	if entry.Repetition != nil && hasNoOptions(request.Options) {
		request.Options = entry.Repetition.Options
	}
	repeated := *entry
	repeated.Repetition = &request
	_, err := o.writeEntry(&repeated, nil, content)
	if _, isUnattempted := o.unattemptedIDs.Load(entry.ID); err == nil || isUnattempted {
		return nil // no flush has saved the sheet, so the entry has the whole effect of request
	}
	return fmt.Errorf("sheet %q is still queued, but its repetition was not stored, which matters only if that is another sheet with equal content: %w", entry.getQueuedID(), err)
}

// requeueRepetition replaces entry with one for entry.Repetition, and returns that.
// It keeps the sequence number, so that no queued correction of the new sheet precedes it.
func (o *Outbox) requeueRepetition(entry *Entry, content []byte) (*Entry, error) {
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	if o.entries[entry.ID] != entry {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, entry.ID)
	}
	request := entry.Repetition
	requeued := &Entry{
		ID: entry.ID, Spec: entry.Spec, Sheet: &request.Options, fileName: entry.fileName, sequence: entry.sequence,
		queueTime: request.Time, dayDoubt: request.DayDoubt, epoch: request.Epoch,
	}
	_, err := o.writeEntry(requeued, nil, content)
	return requeued, err
}

func hasNoOptions(options client.SheetOptions) bool {
	return options == client.SheetOptions{Name: options.Name, IsDelayed: options.IsDelayed}
}
