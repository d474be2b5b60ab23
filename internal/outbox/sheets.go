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
)

// GetSheetService returns the service that sends the queued sheets.
func (o *Outbox) GetSheetService() *sheet.Service { return o.sheets }

// AddSheet is Add for a sheet. It returns the state queued with the ID that the sheet will have,
// or a question about the day that options name. A repetition with equal bytes and options adds no entry.
func (o *Outbox) AddSheet(options client.SheetOptions, content []byte, submittedOn string) (client.Sheet, error) {
	day, dated := o.sheets.GuessDay(options), options
	dated.Day = cmp.Or(options.Day, submittedOn, day.Day)
	sheetID, err := sheet.DeriveID(dated, content)
	if err != nil || options.Day != "" && options.Replaces == "" && day.Doubt != "" {
		return client.Sheet{ID: sheetID, State: client.SheetUndecided, Question: client.QuestionUnknownDay, Reason: day.Doubt}, err
	}
	options.ConfirmsDay = options.Day != "" // that day may be long past when the mesh returns
	queued := client.Sheet{ID: sheetID, State: client.SheetQueued, Reason: "it is queued on this device, and not saved"}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	ref := model.MakeBlobRef(content)
	if err := o.repairSheets(sheetID, ref, content); err != nil {
		return queued, err
	}
	equal := o.findEqualEntry(sheetID, ref, options)
	if equal != nil && equal.Sheet.Replaces != "" {
		return queued, nil
	}
	if equal != nil && !equal.IsSaved {
		return queued, o.recordRepetition(equal, repetition{options, day.Doubt, time.Now(), o.device.GetView().Epoch}, content)
	}
	if err := o.checkRemoval(sheetID, options.IsDelayed); err != nil {
		return queued, err
	}
	id := sheetID
	if existing := o.entries[id]; existing != nil && existing.Sheet == nil {
		return queued, fmt.Errorf("%w: %q", ErrSpecMismatch, id)
	} else if equal != nil { // Its sheet may have been assigned to another day since, and only a new entry can then be another sheet.
		id = equal.ID
	} else if existing != nil { // The content is queued again with an answer, as a repair, or as a correction that restores it.
		id = fmt.Sprintf("%s+%d", id, o.lastSequence)
	}
	o.lastSequence++
	entry := &Entry{
		ID: id, Spec: model.Spec{Input: ref}, Sheet: &options, fileName: formatJobFileName(id), sequence: o.lastSequence,
		queueTime: time.Now(), dayDoubt: day.Doubt, epoch: o.device.GetView().Epoch,
	}
	o.unattemptedIDs.Store(id, true)
	_, err = o.storeEntry(entry, nil, content)
	return queued, err
}

// findEqualEntry returns an entry that has the whole effect of queueing the input ref with options, or nil. It prefers one that is not saved.
// The ID does not prove that, because its fingerprint ignores empty lines, and tally does not. It needs diskMutex.
func (o *Outbox) findEqualEntry(sheetID string, ref model.BlobRef, options client.SheetOptions) (equal *Entry) {
	for _, entry := range o.entries {
		if entry.Sheet == nil || entry.Spec.Input != ref || entry.getQueuedID() != sheetID || equal != nil && entry.IsSaved {
			continue
		}
		queuedOptions := *entry.Sheet
		queuedOptions.IsDelayed = queuedOptions.IsDelayed || options.IsDelayed // a request that is not delayed may override more
		// A correction has the ID of its target's first day, but may count on another.
		if hasNoOptions(options) && queuedOptions.Replaces == "" || options == queuedOptions && (options.Replaces == "" || entry.sequence == o.lastSequence) {
			equal = entry
		}
	}
	return equal
}

// getQueuedID returns the ID that Add or AddSheet has returned for the entry.
func (e *Entry) getQueuedID() string {
	if index := strings.LastIndexAny(e.ID, "+@"); e.Sheet != nil && index >= 0 && e.ID[index] == '+' {
		return e.ID[:index]
	}
	return e.ID
}

// listUnsentSheetIDs returns the IDs that AddSheet has returned for the sheets that a flush has yet to save.
func (o *Outbox) listUnsentSheetIDs() (ids []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, entry := range o.entries {
		if entry.Sheet != nil && !entry.IsSaved {
			ids = append(ids, entry.getQueuedID())
		}
	}
	return ids
}

// repairSheets repairs the entries of a sheet, one for each time that it was queued with other options. It needs diskMutex.
func (o *Outbox) repairSheets(sheetID string, ref model.BlobRef, content []byte) error {
	for _, entry := range slices.Collect(maps.Values(o.entries)) {
		if entry.Sheet != nil && entry.Spec.Input == ref && entry.getQueuedID() == sheetID {
			if _, err := o.repairEntry(entry, nil, content); err != nil {
				return err
			}
		}
	}
	return nil
}

// flushSheets sends the sheets with one name, and their corrections, in the order in which they were queued.
func (o *Outbox) flushSheets(ctx context.Context, includesUnsettled bool) {
	group, ctx := errgroup.WithContext(markSheetFlush(ctx))
	group.SetLimit(maxConcurrentSubmissions)
	groups := o.groupSheets(includesUnsettled)
	o.unattemptedIDs.Clear() // after groupSheets, so that it keeps no entry of groups
	for _, entries := range groups {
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

// flushSheet deletes the entry only once its sheet is settled, so that the outbox shows every other result.
func (o *Outbox) flushSheet(ctx context.Context, entry *Entry) (hasResult bool, err error) {
	content, err := readBlob(filepath.Join(o.directory, entry.fileName), entry.Spec.Input)
	var result client.Sheet
	err = cmp.Or(ctx.Err(), err)
	if err == nil {
		queued := sheet.Queued{
			ID: entry.ID, Token: fmt.Sprint(entry.ID, entry.queueTime.UnixMicro()), Time: entry.queueTime, Doubt: entry.dayDoubt, Epoch: entry.epoch, SavedID: entry.SavedID,
		}
		result, err = o.sheets.SendQueued(ctx, client.SheetSubmission{SheetOptions: *entry.Sheet, Content: content, Wait: sheetWait}, queued)
	}
	unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err)
	switch {
	case isUnavailable:
		return false, checkCause(unavailable.Answer)
	case errors.Is(err, client.CodeTimeout), errors.Is(err, node.ErrOutputUnavailable), result.State == client.SheetPending:
		return false, nil
	case errors.Is(err, errCorrupt), errors.Is(err, node.ErrTooLarge), errors.Is(err, client.CodeNotFound), errors.Is(err, client.CodeInvalidRequest):
		err = o.rejectEntry(entry, progress{Rejection: err.Error(), IsCorrupt: errors.Is(err, errCorrupt)})
	case err != nil:
	case entry.Repetition != nil && result.AssignedDay != "":
		if entry, err = o.requeueRepetition(entry, content); err == nil {
			return o.flushSheet(ctx, entry)
		}
	case result.State.IsSettled(), result.Day == client.NoDay:
		err = o.finishEntry(entry)
	default:
		err = o.rejectEntry(entry, progress{Rejection: result.ID + ": " + result.Reason, IsSaved: true, SavedID: result.ID})
	}
	return err == nil, err
}
