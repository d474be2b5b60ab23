package outbox

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/closure"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

// maxConcurrentSubmissions also bounds the memory of a flush, at 8 MiB each.
const maxConcurrentSubmissions = 4

// maxPassDuration is how long other jobs may delay a sheet.
const maxPassDuration = 10 * time.Second

// errMeshUnavailable ends a flush early: the remaining entries would fail too.
var errMeshUnavailable = errors.New("mesh is unavailable")

// Run submits queued entries until ctx ends. It sets no timer while the outbox is empty.
func (o *Outbox) Run(ctx context.Context) {
	// The outbox may occupy all the space above the reserve, and each submission frees some.
	ctx = markFlush(node.AllowDiskReserve(ctx))
	var closures sync.WaitGroup
	defer closures.Wait()
	closures.Go(func() { o.runClosures(ctx) })
	for nextUnsettledTime := time.Now(); ; {
		if o.device.GetStatus().HasMajority {
			includesUnsettled := !time.Now().Before(nextUnsettledTime)
			if includesUnsettled {
				nextUnsettledTime = time.Now().Add(unsettledRetryInterval)
			}
			// Sums wait for sheets, so other jobs go last. A correction may name a job with its own ID.
			o.flushEntries(ctx, (*Entry).IsUnsentSheet)
			o.flushSheets(ctx, includesUnsettled)
			o.flushEntries(ctx, func(entry *Entry) bool { return !entry.IsUnsentSheet() && !entry.isClosure() })
		}
		o.reportQueuedSheets()
		var retry <-chan time.Time
		switch queuedCount, rejectedCount := o.CountEntries(); {
		case queuedCount > 0:
			retry = time.After(o.retryInterval)
		case rejectedCount > 0:
			retry = time.After(unsettledRetryInterval)
		}
		select {
		case <-retry:
		case <-o.added:
			nextUnsettledTime = time.Now()
		case <-ctx.Done():
			return
		}
	}
}

// reportQueuedSheets keeps the sums of other devices incomplete while a sheet waits here.
func (o *Outbox) reportQueuedSheets() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, entry := range o.entries {
		if entry.IsUnsentSheet() {
			o.hasUnsentSheets.Store(true)
			return
		}
	}
	if o.hasUnsentSheets.Swap(false) {
		o.sheets.Wake()
	}
}

func (o *Outbox) listQueuedEntries(isSelected func(*Entry) bool) []*Entry {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	var queued []*Entry
	for _, entry := range o.entries {
		if entry.Rejection == "" && entry.Sheet == nil && isSelected(entry) {
			queued = append(queued, entry)
		}
	}
	return queued
}

// flushEntries submits the selected jobs. It returns after maxPassDuration if an entry that it has not selected is a waiting sheet.
func (o *Outbox) flushEntries(ctx context.Context, isSelected func(*Entry) bool) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSubmissions)
	checkTime := time.Now().Add(maxPassDuration)
	for _, entry := range o.listQueuedEntries(isSelected) {
		if time.Now().After(checkTime) && !entry.isClosure() {
			if slices.ContainsFunc(o.List(), func(other Entry) bool { return other.Rejection == "" && other.IsUnsentSheet() && !isSelected(&other) }) {
				break
			}
			checkTime = time.Now().Add(maxPassDuration)
		}
		group.Go(func() error { return o.recordAttempt(ctx, entry, o.flushEntry(ctx, entry)) })
	}
	if err := group.Wait(); err != nil {
		o.logger.Debug("outbox flush interrupted", "error", err)
	}
}

func (o *Outbox) flushEntry(ctx context.Context, entry *Entry) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if entry.isClosure() {
		return o.flushClosure(ctx, entry)
	} else if o.awaitsClosure(entry) {
		return nil
	}
	// An earlier release may have queued a reserved ID.
	if err := sheet.CheckJobID(entry.ID); err != nil {
		return o.rejectEntry(entry, progress{Rejection: err.Error()})
	}
	submission, err := o.makeSubmission(ctx, entry)
	var answer model.Answer
	if err == nil {
		answer, err = o.submitEntry(ctx, entry, submission)
	}
	var reason string
	switch unavailable, isUnavailable := errors.AsType[*sheet.UnavailableError](err); {
	case errors.Is(err, errCorrupt), errors.Is(err, node.ErrInvalidModule), errors.Is(err, node.ErrTooLarge), errors.Is(err, client.CodeSharedMissing):
		reason = err.Error()
	case isUnavailable:
		return checkCause(unavailable.Answer)
	case errors.Is(err, node.ErrOutputUnavailable): // a shared input of this entry
		return nil
	case err != nil:
		return err
	case answer.State != model.StateSaved && answer.State != model.StateCommitted:
		return checkCause(answer)
	case answer.Spec.Input != entry.Spec.Input:
		reason = "the job ID is saved with another input"
	case closure.RemoveClosures(answer.Spec).Parameters != closure.RemoveClosures(model.Spec{Program: entry.Spec.Program, Parameters: submission.Parameters.Encode()}).Parameters:
		reason = "the job ID is saved with other arguments, environment variables or versions of its shared inputs"
	case closure.IsRoute(submission.Program) && !slices.Contains(entry.ClosureVersions, closure.GetVersion(answer.Spec)):
		reason = "the job ID is saved with other closures, so its route may use a closed road; send the route with a new ID"
	case !isSameProgram(answer.Spec.Program, entry.Spec.Program):
		reason = "the job ID is saved with this input and another program; if that is another release of the same program, nothing is missing"
	default:
		return o.finishEntry(entry)
	}
	return o.rejectEntry(entry, progress{Rejection: reason, IsCorrupt: errors.Is(err, errCorrupt)})
}

// makeSubmission returns the same spec for every attempt, also after a restart. Only the closures of a route are those of each attempt,
// and their version is durable before the attempt can save the job.
func (o *Outbox) makeSubmission(ctx context.Context, entry *Entry) (node.Submission, error) {
	submission := node.Submission{ID: entry.ID, Program: entry.Spec.Program.Digest, FileName: entry.FileName, Time: entry.queueTime}
	parameters := entry.Parameters
	if entry.SharedDigests != nil { // Only the entry's own attempts write it.
		parameters.SharedInputs = entry.SharedDigests
	}
	err := o.closures.SetParameters(ctx, &submission, &parameters)
	var digests []string
	for _, ref := range submission.Parameters.SharedInputs[:min(len(parameters.SharedInputs), len(submission.Parameters.SharedInputs))] {
		digests = append(digests, ref.Digest.String())
	}
	versions := appendClosureVersion(entry.ClosureVersions, &submission)
	if err != nil || slices.Equal(digests, parameters.SharedInputs) && slices.Equal(versions, entry.ClosureVersions) {
		return submission, err
	}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	return submission, o.saveProgress(entry, progress{SharedDigests: digests, ClosureVersions: versions})
}

// recordAttempt returns err only if the other entries would fail too. Any other error becomes the entry's Failure.
func (o *Outbox) recordAttempt(ctx context.Context, entry *Entry, err error) error {
	if ctx.Err() != nil || errors.Is(err, errMeshUnavailable) || errors.Is(err, node.ErrClosed) {
		return err
	}
	var failure string
	if err != nil {
		failure = err.Error()
	}
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	if err != nil && entry.Failure == "" && o.entries[entry.ID] == entry {
		o.logger.Error("cannot submit a queued job", "job_id", entry.ID, "error", err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	entry.Failure = failure
	return nil
}

// checkCause returns nil for a failure of one shard or job, which must not delay the other entries.
func checkCause(answer model.Answer) error {
	if slices.Contains([]model.Cause{model.CauseShardBlocked, model.CauseTimeout, model.CauseGroupFull, model.CausePayloadLost}, answer.Cause) ||
		answer.RefusalReason == model.RefusalJobInProgress {
		return nil
	}
	return errMeshUnavailable
}

func (o *Outbox) finishEntry(entry *Entry) error {
	o.logger.Info("queued job saved", "job_id", entry.ID)
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	// The entry may have been removed, and its ID queued again, during the submission.
	if o.entries[entry.ID] != entry {
		return nil
	}
	if entry.requestKey != "" {
		o.writeTombstone(entry.requestKey+tombstoneSuffix, entry.ID)
	}
	return o.deleteEntry(entry)
}

func (o *Outbox) submitEntry(ctx context.Context, entry *Entry, submission node.Submission) (model.Answer, error) {
	answer, err := o.submitInput(ctx, entry, submission)
	if !errors.Is(err, node.ErrUnknownProgram) {
		return answer, err
	}
	module, err := o.readProgram(entry.Spec.Program)
	if err != nil {
		return model.Answer{}, err
	}
	if _, err := o.device.PutProgram(ctx, bytes.NewReader(module)); err != nil {
		return model.Answer{}, err
	}
	return o.submitInput(ctx, entry, submission)
}

func (o *Outbox) submitInput(ctx context.Context, entry *Entry, submission node.Submission) (model.Answer, error) {
	input, err := readBlob(filepath.Join(o.directory, entry.fileName), entry.Spec.Input)
	if err != nil {
		return model.Answer{}, err
	}
	submission.Input, submission.InputSize = bytes.NewReader(input), int64(len(input))
	answer, _, err := o.device.Submit(ctx, submission)
	return answer, err
}

// rejectEntry shows a rejection only once it is durable, because the entry's owner may then submit the job under another ID.
func (o *Outbox) rejectEntry(entry *Entry, next progress) error {
	o.diskMutex.Lock()
	defer o.diskMutex.Unlock()
	if entry.Rejection == next.Rejection {
		return nil
	}
	next.SharedDigests, next.ClosureVersions = entry.SharedDigests, entry.ClosureVersions
	err := o.saveProgress(entry, next)
	if err == nil {
		o.logger.Error("queued job rejected", "job_id", entry.ID, "reason", next.Rejection)
	}
	return err
}
