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
// or a question about the day that options name. A repetition with equal options changes nothing.
func (o *Outbox) AddSheet(options client.SheetOptions, content []byte) (client.Sheet, error) {
	day, dated := o.sheets.GuessDay(options), options
	dated.Day = day.Day
	sheetID, err := sheet.DeriveID(dated, content)
	if err != nil || options.Day != "" && options.Replaces == "" && day.Doubt != "" {
		return client.Sheet{ID: sheetID, State: client.SheetUndecided, Question: client.QuestionUnknownDay, Reason: day.Doubt}, err
	}
	options.ConfirmsDay = options.Day != "" // that day may be long past when the mesh returns
	queued := client.Sheet{ID: sheetID, State: client.SheetQueued, Reason: "it is queued on this device, and not saved"}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	id := sheetID
	switch existing := o.entries[id]; {
	case existing == nil:
	case existing.Sheet == nil:
		return queued, fmt.Errorf("%w: %q", ErrSpecMismatch, id)
	case options == client.SheetOptions{Name: options.Name}, options == *existing.Sheet && (options.Replaces == "" || existing.sequence == o.lastSequence):
		return queued, nil
	default:
		// The content is queued again with an answer, or as a correction that restores it.
		id = fmt.Sprintf("%s+%d", id, o.lastSequence)
	}
	o.lastSequence++
	entry := &Entry{
		ID: id, Spec: model.Spec{Input: model.MakeBlobRef(content)}, Sheet: &options, fileName: formatJobFileName(id), sequence: o.lastSequence, queueTime: time.Now(),
	}
	_, err = o.storeEntry(entry, nil, content)
	return queued, err
}

// flushSheets sends the sheets with one name, and their corrections, in the order in which they were queued.
func (o *Outbox) flushSheets(ctx context.Context, includesUnsettled bool) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSubmissions)
	for _, entries := range o.groupSheets(includesUnsettled) {
		group.Go(func() error {
			for _, entry := range entries {
				hasResult, err := o.flushSheet(ctx, entry)
				if !hasResult {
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
		queued := sheet.Queued{ID: entry.ID, Token: fmt.Sprint(entry.ID, entry.queueTime.UnixMicro()), Time: entry.queueTime}
		result, err = o.sheets.SendQueued(ctx, client.SheetSubmission{SheetOptions: *entry.Sheet, Content: content, Wait: sheetWait}, queued)
	}
	unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err)
	switch {
	case isUnavailable:
		return false, checkCause(unavailable.Answer.Cause)
	case errors.Is(err, client.CodeTimeout), errors.Is(err, node.ErrOutputUnavailable), result.State == client.SheetPending:
		return false, nil
	case errors.Is(err, errCorrupt), errors.Is(err, node.ErrTooLarge), errors.Is(err, client.CodeNotFound), errors.Is(err, client.CodeInvalidRequest):
		o.rejectEntry(entry, err.Error())
	case err != nil:
		return false, err
	case result.State.IsSettled(), result.Day == client.NoDay:
		err = o.finishEntry(entry)
		return err == nil, err
	default:
		o.rejectEntry(entry, result.ID+": "+result.Reason)
	}
	return true, nil
}
