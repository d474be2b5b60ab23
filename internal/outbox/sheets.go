package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/sheet"
)

const (
	// unsettledRetryInterval separates the checks of the sheets that a person may have settled on another node.
	unsettledRetryInterval = time.Minute
	// sheetWait is how long one attempt waits for tally's outcome.
	sheetWait = 5 * time.Second
)

// GetSheetService returns the service that sends the queued sheets.
func (o *Outbox) GetSheetService() *sheet.Service { return o.sheets }

// AddSheet is Add for a sheet, and returns the ID that the sheet will have. A
// repetition changes nothing, unless it brings an answer to a question.
func (o *Outbox) AddSheet(options client.SheetOptions, content []byte) (string, error) {
	dated := options
	dated.Day = cmp.Or(options.Day, o.sheets.GuessToday().Day)
	sheetID, err := sheet.DeriveID(dated, content)
	if err != nil {
		return "", err
	}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	id := sheetID
	if existing := o.entries[id]; existing != nil && existing.Sheet != nil && options.Replaces != "" && existing.Sheet.Replaces != options.Replaces {
		// The content is also queued for another purpose, as when a correction restores a queued original.
		id = fmt.Sprintf("%s+%08x", id, crc32.ChecksumIEEE([]byte(options.Replaces)))
	}
	o.lastSequence++
	entry := &Entry{ID: id, Spec: model.Spec{Input: model.MakeBlobRef(content)}, Sheet: &options, fileName: formatJobFileName(id), sequence: o.lastSequence}
	switch existing := o.entries[id]; {
	case existing == nil:
	case existing.Sheet == nil:
		return "", fmt.Errorf("%w: %q", ErrSpecMismatch, id)
	case options.IsSeparate || options.CountsAgain || options.ChangesSites || options.Day != existing.Sheet.Day:
		entry.sequence = existing.sequence
	default:
		return sheetID, nil
	}
	_, err = o.storeEntry(entry, nil, content)
	return sheetID, err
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
			name := sheet.FoldName(cmp.Or(entry.Sheet.Replaces, entry.ID))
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
		result, err = o.sheets.SendQueued(ctx, client.SheetSubmission{SheetOptions: *entry.Sheet, Content: content, Wait: sheetWait}, entry.ID)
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
	case result.State.IsSettled(), result.AssignedDay == client.NoDay:
		err = o.finishEntry(entry)
		return err == nil, err
	default:
		o.rejectEntry(entry, result.ID+": "+result.Reason)
	}
	return true, nil
}
