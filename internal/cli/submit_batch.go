package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/api"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// queueRetryTimeout bounds the retries before --queue falls back to the outbox.
	queueRetryTimeout = 2 * time.Second
	// sheetWait is how long a sheet waits for tally, so that its sender learns whether it counts.
	sheetWait = 5 * time.Second
	// minUploadRetryTimeout makes the attempts that wait for an upload back off, even with --timeout 0s.
	minUploadRetryTimeout = 2 * time.Second
	// maxUploadByteTime is the time per byte on the slowest uplink that a batch waits for, 1 Mbit/s.
	maxUploadByteTime = 8 * time.Microsecond
)

// batch is the state that the jobs of one submit or correct command share.
type batch struct {
	console     *Console
	session     *session
	program     client.Program
	parameters  client.Parameters
	sharedNames []string // parameters.SharedInputs as they were given
	closures    string   // client.ClosuresVariable as it was given
	builtinName string
	queues      bool
	isSingle    bool
	// programErr is why the module of program could not be read. It matters only if the node lacks the module.
	programErr error
	// makeSheetOptions is set if the inputs are sheets.
	makeSheetOptions func(path string) client.SheetOptions
	// today is read once, so that all sheets of the batch have one day.
	today     *client.Today
	todayErr  error
	todayOnce sync.Once
	// commonErr is a failure that every further submission would repeat, each after its own timeout.
	commonErr atomic.Pointer[error]
	// progressTime is when the latest job was saved or queued, or the batch began.
	progressTime atomic.Pointer[time.Time]
	// maxInputSize is that of the submissions so far, in bytes.
	maxInputSize atomic.Int64
	// outboxUploads keeps the bytes of concurrent requests to the outbox within the node's buffer.
	outboxUploads *semaphore.Weighted
	// silentNodeErr is the latest errSilentNode of a request to the outbox. It also ends those that wait for outboxUploads.
	silentNodeErr atomic.Pointer[error]
}

func (b *batch) submitItems(ctx context.Context, items []batchItem, concurrency int) error {
	report := newSubmitReport(b.console, len(items), b.session.flags.JSON)
	var group errgroup.Group
	group.SetLimit(concurrency)
	b.session.transferCount = min(concurrency, len(items))
	b.outboxUploads = semaphore.NewWeighted(api.MaxBufferedBodySize)
	b.recordProgress()
	for _, item := range items {
		group.Go(func() error {
			result := submitResult{ID: item.id, File: item.path}
			err := b.submitItem(ctx, &result)
			return report.addResult(result, err)
		})
	}
	return errors.Join(group.Wait(), report.finishReport())
}

// submitItem fills in result for a job that is saved, committed or queued.
func (b *batch) submitItem(ctx context.Context, result *submitResult) error {
	if ctx.Err() != nil {
		return fmt.Errorf("not submitted: %w", context.Cause(ctx))
	}
	input, err := readInput(ctx, b.console, result.File, b.program)
	if err != nil {
		return err
	}
	if b.makeSheetOptions != nil {
		return b.submitSheet(ctx, result, client.SheetSubmission{SheetOptions: b.makeSheetOptions(result.File), Content: input, Wait: sheetWait})
	}
	if result.ID == "" {
		result.ID = b.parameters.DeriveJobID(b.program.Digest, input)
		if b.isSingle {
			b.console.printNotice("job ID: %s", result.ID)
		}
	}
	return b.submitJob(ctx, result, client.Submission{ID: result.ID, Program: b.program, Input: input, Parameters: b.parameters, FileName: getFileName(result.File)})
}

func (b *batch) submitJob(ctx context.Context, result *submitResult, submission client.Submission) error {
	job, err := saveItem(b, len(submission.Input), func(timeout time.Duration) (*client.Job, error) {
		// With --queue the names may be unresolved. All attempts and the outbox must get the same digests.
		var err error
		submission.Parameters, err = b.session.resolveParameters(ctx, submission.Parameters, timeout)
		if err != nil {
			return nil, err
		}
		return b.session.submitJob(ctx, submission, b.builtinName, timeout)
	})
	if b.queues && client.IsRetryable(err) {
		job, err = b.enqueueJob(ctx, submission)
	}
	if b.programErr != nil && errors.Is(err, client.CodeProgramMissing) {
		return b.programErr
	}
	if err != nil {
		return err
	}
	result.Job = job
	if job.State != client.StateQueued && job.Spec.Program != b.program.Digest {
		result.note = describeOtherRelease(b.builtinName, job)
	}
	if job.Outcome != nil {
		result.verdict = checkCounted(job.Outcome)
	}
	if result.verdict != nil && b.builtinName == sheet.ProgramName {
		result.verdict = checkSheet(&client.Sheet{ID: job.ID, State: client.SheetRejected, Reason: job.Outcome.DescribeFailure()}, result.File)
	}
	return nil
}

func (b *batch) enqueueJob(ctx context.Context, submission client.Submission) (*client.Job, error) {
	if b.closures == client.ClosuresLatest { // The route gets those of the time when it leaves the outbox.
		submission.Parameters = submission.WithClosures(b.closures)
	}
	// The outbox needs the names too, to recognize a repeated command that could not resolve them.
	named := submission
	named.RequestID = client.GenerateToken()
	named.SharedInputs = slices.Clone(submission.SharedInputs)
	for index, name := range b.sharedNames {
		if digest := submission.SharedInputs[index]; digest != name {
			named.SharedInputs[index] = name + "@" + digest
		}
	}
	entry, err := callOutbox(ctx, b, len(submission.Input), func(ctx context.Context, nodeClient *client.Client) (*client.OutboxEntry, error) {
		return nodeClient.Enqueue(ctx, named)
	})
	switch {
	case err != nil:
		return nil, err
	case entry.State == client.StateRejected:
		return nil, fmt.Errorf("the outbox has rejected this job: %s", entry.Reason)
	}
	return &client.Job{ID: entry.ID, State: entry.State, Spec: entry.Spec}, nil
}

func (b *batch) submitSheet(ctx context.Context, result *submitResult, submission client.SheetSubmission) (err error) {
	b.todayOnce.Do(func() { b.today, b.todayErr = b.session.getToday(ctx) })
	if b.todayErr != nil {
		return b.todayErr
	}
	if _, err = fixIdentity(&submission, b.today); err != nil {
		return err
	}
	isAnnounced := b.isSingle && submission.Replaces == ""
	sent, err := saveItem(b, len(submission.Content), func(timeout time.Duration) (*client.Sheet, error) {
		return b.session.sendSheet(ctx, submission, timeout)
	})
	// The sheet that a correction names may be in the outbox itself.
	if b.queues && (client.IsRetryable(err) || errors.Is(err, client.CodeNotFound) && b.session.isQueued(ctx, submission.Replaces)) {
		sent, err = callOutbox(ctx, b, len(submission.Content), func(ctx context.Context, nodeClient *client.Client) (*client.Sheet, error) {
			return nodeClient.EnqueueSheet(ctx, submission)
		})
	}
	if err != nil {
		return err
	}
	if isAnnounced {
		b.console.printNotice("job ID: %s", escapeLine(sent.ID))
	}
	result.ID, result.Sheet = sent.ID, sent
	switch {
	case sent.State == client.SheetQueued:
		result.Job = &client.Job{ID: sent.ID, State: client.StateQueued}
		return nil
	case sent.Question == client.QuestionUnknownDay:
		return checkSheet(sent, result.File)
	case sent.State != client.SheetPending:
		result.verdict = checkSheet(sent, result.File)
	}
	if sent.State == client.SheetPending || b.session.flags.JSON {
		result.Job, err = b.session.getJob(ctx, sent.ID, 0)
	}
	return err
}

func (b *batch) recordProgress() { b.progressTime.Store(new(time.Now())) }

// callOutbox uploads inputSize bytes with request. It repeats that only if the node is busy with other uploads,
// because a full outbox stays full: for --timeout, and then as long as other jobs of the batch were queued meanwhile.
func callOutbox[T any](ctx context.Context, b *batch, inputSize int, request func(context.Context, *client.Client) (*T, error)) (*T, error) {
	weight := min(int64(inputSize), api.MaxBufferedBodySize)
	initialErr := b.silentNodeErr.Load()
	if b.outboxUploads.Acquire(ctx, weight) != nil {
		return nil, fmt.Errorf("not queued: %w", context.Cause(ctx))
	}
	defer b.outboxUploads.Release(weight)
	if err := b.silentNodeErr.Load(); err != initialErr {
		return nil, *err
	}
	value, err := callMesh(ctx, b.session, 0, request)
	for hasProgress := true; hasProgress && errors.Is(err, client.CodeOverloaded); {
		initialProgress := b.progressTime.Load()
		value, err = callMesh(ctx, b.session, b.session.flags.Timeout, request)
		hasProgress = b.progressTime.Load() != initialProgress
	}
	if err == nil {
		b.recordProgress()
	} else if errors.Is(err, errSilentNode) {
		b.silentNodeErr.Store(&err)
	}
	return value, err
}

// saveItem repeats a submission that busy workers have refused throughout its timeout,
// as long as other jobs of the batch were saved meanwhile: they took the free capacity, so the mesh is making progress.
// It also waits for the uploads of the batch's inputs, one of which has inputSize bytes.
func saveItem[T any](b *batch, inputSize int, submit func(timeout time.Duration) (*T, error)) (*T, error) {
	if err := b.commonErr.Load(); err != nil {
		return nil, *err
	}
	for size := b.maxInputSize.Load(); size < int64(inputSize); size = b.maxInputSize.Load() {
		b.maxInputSize.CompareAndSwap(size, int64(inputSize))
	}
	timeout := b.session.flags.getRetryTimeout(b.queues)
	for {
		initialProgress := b.progressTime.Load()
		value, err := submit(timeout)
		_, isUnreachable := errors.AsType[*client.ConnectionError](err)
		switch {
		case err == nil:
			b.recordProgress()
		case isUnreachable || errors.Is(err, client.CodeNoMajority) || errors.Is(err, client.CodeNotMember) || errors.Is(err, client.CodeInvalidProgram):
			b.commonErr.Store(&err)
		}
		isBusy := errors.Is(err, client.CodeOverloaded) || errors.Is(err, client.CodeTimeout)
		switch {
		case !isBusy || b.queues:
			return value, err
		case b.progressTime.Load() != initialProgress:
		case b.mayBeUploading(err):
			timeout = max(timeout, minUploadRetryTimeout)
		default:
			return value, err
		}
	}
}

// mayBeUploading reports whether err names an unfinished transfer, and a slow uplink explains the time without progress.
// The batch's concurrent inputs, taken to have maxInputSize bytes each, share that uplink, so all may end at once.
func (b *batch) mayBeUploading(err error) bool {
	isTransferring := slices.ContainsFunc([]model.RefusalReason{model.RefusalUploadBacklog, model.RefusalJobInProgress}, func(reason model.RefusalReason) bool {
		return strings.Contains(err.Error(), "("+reason.String()+")")
	})
	uploadTime := time.Duration(b.session.transferCount) * time.Duration(b.maxInputSize.Load()) * maxUploadByteTime
	return isTransferring && !b.isSingle && time.Since(*b.progressTime.Load()) < uploadTime
}
