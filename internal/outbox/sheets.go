package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// unsettledRetryInterval separates the checks of the sheets that a person may have settled on another node.
	unsettledRetryInterval = time.Minute
	// sheetWait is how long one attempt waits for tally's outcome.
	sheetWait = 5 * time.Second
	// senderFileName holds whether the sums of other devices wait for this one.
	senderFileName = "sender.json"
)

// GetSheetService returns the service that sends the queued sheets.
func (o *Outbox) GetSheetService() *sheet.Service { return o.sheets }

// AddSheet is Add for a sheet. It returns the state queued with the ID of the sheet's job, or a
// question about the day that the submission names. It adds no entry if an unsent one says the same.
func (o *Outbox) AddSheet(submission client.SheetSubmission) (client.Sheet, error) {
	draft, question, err := o.sheets.MakeDraft(submission)
	if err != nil || question != nil {
		return *cmp.Or(question, &client.Sheet{}), err
	}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	entry := &Entry{
		ID: draft.ID, Spec: model.Spec{Input: model.MakeBlobRef(submission.Content)}, Sheet: &draft,
		fileName: formatJobFileName(draft.ID), sequence: o.lastSequence + 1, queueTime: draft.Event.Time,
	}
	queued := client.Sheet{ID: draft.ID, State: client.SheetQueued, Reason: "it is queued on this device, and not saved"}
	existing := cmp.Or(o.entries[draft.ID], o.findEqualEntry(entry))
	// An equal delivery may be another one if it is separate or has no name, or if the mesh
	// has an entry from before the start, and that was assigned to another day since.
	mayBeOther := existing != nil && existing.ID != draft.ID && draft.Event.IsDelivery &&
		(existing.sequence <= o.initialSequence || draft.Event.IsSeparate || draft.Event.Name == "")
	if existing == nil || mayBeOther {
		if err = o.checkRemoval(draft.ID, submission.IsDelayed); err == nil {
			o.lastSequence++
			_, err = o.storeEntry(entry, nil, submission.Content)
		}
		if existing == nil || !errors.Is(err, node.ErrDiskFull) {
			return queued, err
		}
	}
	if existing.Sheet == nil || existing.Spec.Input != entry.Spec.Input {
		return queued, fmt.Errorf("%w: %q", ErrSpecMismatch, draft.ID)
	}
	queued.ID, queued.Repeated = existing.Sheet.ID, existing.ID != draft.ID
	_, err = o.repairEntry(existing, nil, submission.Content)
	return queued, err
}

// findEqualEntry returns an unsent entry with the file, the day and the options of added, or nil.
// A correction may restore an earlier version, so it equals only the latest entry. It needs diskMutex.
func (o *Outbox) findEqualEntry(added *Entry) *Entry {
	for _, entry := range o.entries {
		if entry.Sheet != nil && !entry.IsSaved && entry.Spec.Input == added.Spec.Input && entry.Sheet.Event.Day == added.Sheet.Event.Day &&
			entry.Sheet.GetOptions() == added.Sheet.GetOptions() && (added.Sheet.Event.Sheet == "" || entry.sequence == o.lastSequence) {
			return entry
		}
	}
	return nil
}

// flushSheets sends the sheets with one name, and their corrections, in the order in which they were queued.
func (o *Outbox) flushSheets(ctx context.Context, includesUnsettled bool) {
	group, ctx := errgroup.WithContext(markSheetFlush(ctx))
	group.SetLimit(maxConcurrentSubmissions)
	for _, entries := range o.groupSheets(includesUnsettled) {
		group.Go(func() error {
			for _, entry := range entries {
				hasResult, err := o.flushSheet(ctx, entry)
				if err = o.recordAttempt(ctx, entry, err); !hasResult {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	if err != nil {
		o.logger.Debug("outbox flush interrupted", "error", err)
	}
}

func (o *Outbox) groupSheets(includesUnsettled bool) map[string][]*Entry {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	groups := map[string][]*Entry{}
	for _, entry := range slices.SortedFunc(maps.Values(o.entries), func(a, b *Entry) int { return cmp.Compare(a.sequence, b.sequence) }) {
		if entry.Sheet != nil && (entry.Rejection == "" || includesUnsettled) {
			name, _, _ := strings.Cut(entry.ID, "@")
			groups[name] = append(groups[name], entry)
		}
	}
	return groups
}

// sendSheet reads the state of a sheet that the entry has saved, and sends it if the mesh lacks it.
func (o *Outbox) sendSheet(ctx context.Context, entry *Entry) (id string, result client.Sheet, err error) {
	if entry.IsSaved {
		id = cmp.Or(entry.SavedID, entry.Sheet.ID)
		if result, err = o.sheets.Get(ctx, id); !errors.Is(err, client.CodeNotFound) {
			return id, result, err
		}
	}
	content, err := readBlob(filepath.Join(o.directory, entry.fileName), entry.Spec.Input)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return "", result, err
	}
	return o.sheets.SendDraft(ctx, *entry.Sheet, content, sheetWait)
}

// flushSheet deletes the entry only once its sheet is settled, so that the outbox shows every other result.
func (o *Outbox) flushSheet(ctx context.Context, entry *Entry) (hasResult bool, err error) {
	id, result, err := o.sendSheet(ctx, entry)
	unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err)
	switch {
	case isUnavailable:
		return false, checkCause(unavailable.Answer)
	case errors.Is(err, client.CodeTimeout), errors.Is(err, node.ErrOutputUnavailable), result.State == client.SheetPending:
		return false, nil
	case errors.Is(err, errCorrupt), errors.Is(err, node.ErrTooLarge), errors.Is(err, client.CodeInvalidRequest):
		err = o.rejectEntry(entry, progress{Rejection: err.Error(), IsCorrupt: errors.Is(err, errCorrupt)})
	case err != nil:
	case result.State.IsSettled(), result.Day == client.NoDay:
		err = o.finishEntry(entry)
	default:
		err = o.rejectEntry(entry, progress{Rejection: result.ID + ": " + result.Reason, IsSaved: true, SavedID: id})
	}
	return err == nil, err
}
