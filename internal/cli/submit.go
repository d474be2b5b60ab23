package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
)

// queueRetryTimeout bounds the retries before --queue falls back to the outbox.
const queueRetryTimeout = 2 * time.Second

type submitCommand struct {
	programArgument
	Inputs      []string `arg:"" optional:"" name:"input" help:"One file per job; - is stdin. The default is one job with empty input."`
	ID          jobID    `xor:"id" placeholder:"ID" help:"The job ID, for a single input. The default is a random ID, shown on stderr."`
	Prefix      *string  `xor:"id" placeholder:"PREFIX" help:"Make each ID from this prefix and the file's base name, so that a repeated command counts nothing twice."`
	Queue       bool     `help:"If the mesh is unavailable, keep the job in the node's outbox, which submits it later."`
	Concurrency uint8    `default:"8" help:"Jobs that are submitted at once."`
	meshFlags
}

func (*submitCommand) Help() string {
	return `A file that changed since it was saved under the same ID is reported as a mismatch and is not submitted again. Send a correction under a new ID.

Examples:

	ceres submit tally stock.csv --id tally/camp-7/0900
	ceres submit tally day-3/*.csv --prefix tally/camp-7/day-3/
	ceres submit tally day-3/*.csv --prefix tally/camp-7/day-3/ --queue`
}

// batchItem is one job of a submit command.
type batchItem struct {
	path string
	id   string
}

// listItems returns the jobs to submit. An empty ID is to be generated.
func (c *submitCommand) listItems() ([]batchItem, error) {
	paths := c.Inputs
	if len(paths) == 0 {
		paths = []string{""}
	}
	if c.ID != "" && len(paths) > 1 {
		return nil, newUsageError("--id names one job, but there are %d inputs; use --prefix", len(paths))
	}
	items := make([]batchItem, len(paths))
	pathsByName := map[string]string{}
	for index, path := range paths {
		items[index] = batchItem{path: path, id: string(c.ID)}
		name := filepath.Clean(path)
		if c.Prefix != nil {
			if path == "" || path == stdinPath {
				return nil, newUsageError("--prefix needs input files, whose names complete the IDs; use --id")
			}
			name = *c.Prefix + filepath.Base(path)
			if err := model.ValidateJobID(name); err != nil {
				return nil, newUsageError("%s: %v", path, err)
			}
			items[index].id = name
		}
		if other, isDuplicate := pathsByName[name]; isDuplicate {
			return nil, newUsageError("inputs %s and %s both have the name %q; list each input once, and give files with equal base names different prefixes", other, path, name)
		}
		pathsByName[name] = path
	}
	return items, nil
}

func (c *submitCommand) Run(ctx context.Context, console *Console) error {
	if c.Concurrency == 0 {
		return newUsageError("--concurrency is 0; expected at least 1")
	}
	program, err := c.loadProgram()
	if err != nil {
		return err
	}
	items, err := c.listItems()
	if err != nil {
		return err
	}
	session, err := c.openSession(ctx)
	if err != nil {
		return err
	}
	for index, item := range items {
		if item.id == "" {
			items[index].id = session.generateJobID(console, item.path)
		}
	}
	report := newSubmitReport(console, len(items), c.JSON)
	batch := &batch{command: c, console: console, session: session, program: program}
	var group errgroup.Group
	group.SetLimit(int(c.Concurrency))
	for _, item := range items {
		group.Go(func() error {
			job, err := batch.submitItem(ctx, item)
			return report.addResult(item, job, err)
		})
	}
	return errors.Join(group.Wait(), report.finishReport())
}

// batch is the state that the jobs of one submit command share.
type batch struct {
	command *submitCommand
	console *Console
	session *session
	program client.Program
	// commonErr is a failure that every further submission would repeat, each after its own timeout.
	commonErr  atomic.Pointer[error]
	savedCount atomic.Int64
}

// submitItem returns a job that is saved, committed or queued.
func (b *batch) submitItem(ctx context.Context, item batchItem) (*client.Job, error) {
	if ctx.Err() != nil {
		return nil, fmt.Errorf("not submitted: %w", context.Cause(ctx))
	}
	input, err := readInput(ctx, b.console, item.path, b.program)
	if err != nil {
		return nil, err
	}
	submission := client.Submission{ID: item.id, Program: b.program, Input: input}
	job, err := b.saveJob(ctx, submission)
	if !b.command.Queue || !client.IsRetryable(err) {
		return job, err
	}
	entry, err := callMesh(ctx, b.session, 0, func(ctx context.Context, nodeClient *client.Client) (*client.OutboxEntry, error) {
		return nodeClient.Enqueue(ctx, submission)
	})
	switch {
	case err != nil:
		return nil, err
	case entry.State == client.StateRejected:
		return nil, fmt.Errorf("the outbox has rejected this job: %s", entry.Reason)
	}
	return &client.Job{ID: entry.ID, State: entry.State, Spec: entry.Spec}, nil
}

func (b *batch) saveJob(ctx context.Context, submission client.Submission) (*client.Job, error) {
	if err := b.commonErr.Load(); err != nil {
		return nil, *err
	}
	timeout := b.command.Timeout
	if b.command.Queue {
		timeout = min(timeout, queueRetryTimeout)
	}
	job, err := b.submitWhileOthersProgress(ctx, submission, timeout)
	_, isUnreachable := errors.AsType[*client.ConnectionError](err)
	if isUnreachable || errors.Is(err, client.CodeNoMajority) || errors.Is(err, client.CodeNotMember) || errors.Is(err, client.CodeInvalidProgram) {
		b.commonErr.Store(&err)
	}
	return job, err
}

// submitWhileOthersProgress repeats a submission that busy workers have refused throughout timeout,
// as long as other jobs of the batch were saved meanwhile: they took the free capacity, so the mesh is making progress.
func (b *batch) submitWhileOthersProgress(ctx context.Context, submission client.Submission, timeout time.Duration) (*client.Job, error) {
	for {
		initialCount := b.savedCount.Load()
		job, err := b.session.submitJob(ctx, submission, timeout)
		if err == nil {
			b.savedCount.Add(1)
		}
		isBusy := errors.Is(err, client.CodeOverloaded) || errors.Is(err, client.CodeTimeout)
		if !isBusy || b.command.Queue || b.savedCount.Load() == initialCount {
			return job, err
		}
	}
}
