package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/export"
)

const (
	minFollowInterval = time.Second
	maxFollowInterval = time.Minute
	// followPauseFactor is the pause between two listings, as a multiple of the last one's duration. It bounds their load on the mesh.
	followPauseFactor = 4
)

// meshExport exports from a running mesh.
type meshExport struct {
	*session
	console        *Console
	waits, follows bool

	mutex       sync.Mutex
	exportedIDs map[string]bool
	// unsavedCount counts the outbox entries under the prefix that the mesh lacks. It is set only if an entry is rejected.
	unsavedCount int
}

// Export implements exportSource.
func (e *meshExport) Export(ctx context.Context, prefix string, writer *export.Writer) ([]export.Gap, []string, error) {
	e.exportedIDs = map[string]bool{}
	if slices.ContainsFunc(e.status.Problems, func(problem client.Problem) bool { return problem.Code == "outbox_rejected" }) {
		unsaved, err := (&listRun{session: e.session}).listUnsavedJobs(ctx, prefix)
		if err != nil {
			return nil, e.listProblems(), fmt.Errorf("read this device's outbox: %w", err)
		}
		e.unsavedCount = len(unsaved)
	}
	for {
		startTime := time.Now()
		gaps, err := e.exportListing(ctx, prefix, writer)
		switch {
		case !e.follows && client.IsRetryable(err):
			return gaps, e.listProblems(), fmt.Errorf("%w\n  %s", err, offlineExportHint)
		case !e.follows || ctx.Err() != nil || err != nil && !client.IsRetryable(err):
			return gaps, e.listProblems(), cmp.Or(err, ctx.Err())
		case err != nil:
			e.console.printNotice("retrying: %s", escapeLine(err.Error()))
		case len(gaps) > 0:
			e.console.printNotice("retrying:%s", describeReport(&export.Report{MissingShards: gaps}))
		}
		select {
		case <-ctx.Done():
			return gaps, e.listProblems(), ctx.Err()
		case <-time.After(min(max(minFollowInterval, followPauseFactor*time.Since(startTime)), maxFollowInterval)):
		}
	}
}

// SumDay implements exportSource.
func (e *meshExport) SumDay(ctx context.Context, day string) (*client.Sum, error) {
	return e.getSum(ctx, day, "")
}

// listProblems names the jobs that this device knew at the start and a listing may lack.
func (e *meshExport) listProblems() (problems []string) {
	if count := max(e.status.QueuedJobs, e.unsavedCount); count > 0 {
		problems = append(problems, fmt.Sprintf("this device's outbox held %d jobs that were not saved; see `ceres outbox`", count))
	}
	if e.status.HasFork {
		problems = append(problems, "this device reports a fork, so another history may have further outcomes; once all devices are members, restart this node")
	}
	for _, problem := range e.status.Problems {
		if slices.Contains([]string{"merging", "fork_refused", "payload_lost", "superseded", "unlisted_jobs"}, problem.Code) {
			problems = append(problems, problem.Cause)
		}
	}
	return problems
}

// exportListing exports the listed jobs that it has not exported before.
func (e *meshExport) exportListing(ctx context.Context, prefix string, writer *export.Writer) ([]export.Gap, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(export.MaxConcurrentOutputs)
	e.transferCount = export.MaxConcurrentOutputs
	run := &listRun{session: e.session, failures: map[int]client.ShardFailure{}}
	var pendingIDs []string
	listErr := run.visitJobs(groupContext, client.ListOptions{Prefix: prefix}, func(job *client.ListedJob) error {
		switch {
		case e.isExported(job.ID):
		case job.State == client.StateCommitted:
			group.Go(func() error { return e.exportJob(groupContext, job.ID, writer) })
		case !e.follows:
			pendingIDs = append(pendingIDs, job.ID)
		}
		return groupContext.Err()
	})
	if e.waits && len(pendingIDs) > 0 {
		e.console.printNotice("waiting for %d jobs", len(pendingIDs))
	}
	for _, id := range pendingIDs {
		group.Go(func() error { return e.exportJob(groupContext, id, writer) })
	}
	jobErr := group.Wait()
	var gaps export.GapSet
	for shard, failure := range run.failures {
		cause := string(failure.Code)
		if failure.IsMerging {
			cause = export.CauseFork
		}
		gaps.Add(shard, cause, failure.AwaitedDevices)
	}
	return gaps.ListGaps(), cmp.Or(jobErr, listErr)
}

func (e *meshExport) isExported(id string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.exportedIDs[id]
}

// exportJob reads the job again, because a listing omits part of its outcome.
func (e *meshExport) exportJob(ctx context.Context, id string, writer *export.Writer) error {
	job, err := e.getJob(ctx, id, 0)
	for err == nil && e.waits && job.State != client.StateCommitted {
		job, err = e.getJob(ctx, id, pollDuration)
	}
	if err != nil {
		return fmt.Errorf("read job %q: %w", id, err)
	}
	entry := export.Entry{Job: *job}
	var output []byte
	if job.Outcome != nil {
		output, err = e.readOutput(ctx, job)
	}
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return ctx.Err()
	case e.follows:
		e.console.printNotice("retrying the output of job %q: %s", id, escapeLine(err.Error()))
		return nil
	default:
		entry.Error = err.Error()
	}
	e.mutex.Lock()
	e.exportedIDs[id] = true
	e.mutex.Unlock()
	return writer.Add(entry, output)
}
