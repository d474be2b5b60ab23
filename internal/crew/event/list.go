package event

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxConcurrentPages is half of what a node admits.
	maxConcurrentPages = 2
	maxConcurrentReads = 32
	// pendingValueTimeout is how long one page of a listing waits for the values of large events.
	pendingValueTimeout = 2 * time.Second
)

// Job is a saved job with all that the mesh has of its result.
type Job struct {
	ID     string
	Spec   model.Spec
	Origin model.Origin
	// Outcome is nil until the job has committed. Its Output is set even for a blob, unless LacksOutput.
	Outcome     *model.Outcome
	LacksOutput bool
}

// GetValue returns the value of a job with ProgramDigest. isKnown is false while a large one is not readable.
func (j *Job) GetValue() (value []byte, isKnown bool) {
	if arguments := j.Spec.Parameters.Decode().Arguments; len(arguments) == 1 {
		return []byte(arguments[0]), true
	}
	if j.Outcome == nil || j.LacksOutput {
		return nil, false
	}
	return j.Outcome.Output, true
}

// isComplete reports whether a read can add nothing to a listed job.
func (j *Job) isComplete() bool {
	if j.Outcome == nil {
		_, isKnown := j.GetValue()
		return isKnown || j.Spec.Program.Digest != ProgramDigest
	}
	return j.Outcome.ExitCode == 0 && j.Outcome.OutputRef.IsInline()
}

// completeJob reads what a listing omits: the message of a failure, a large output, or a value that is about to commit.
func (s *Store) completeJob(ctx context.Context, job *Job, wait time.Duration) {
	saved, _ := s.ReadJob(ctx, job.ID, wait) // LacksOutput reports the failure
	if saved == nil || saved.Outcome == nil {
		job.LacksOutput = job.Outcome != nil && !job.Outcome.OutputRef.IsInline()
		return
	}
	*job = s.LoadOutput(ctx, job.ID, saved)
}

// LoadOutput returns the job of an answer.
func (s *Store) LoadOutput(ctx context.Context, id string, saved *model.Answer) Job {
	job := Job{ID: id, Spec: saved.Spec, Origin: saved.Origin, Outcome: saved.Outcome}
	if saved.Outcome == nil || saved.Outcome.OutputRef.IsInline() {
		return job
	}
	job.Outcome = new(*saved.Outcome)
	reader, err := s.device.OpenOutput(ctx, saved)
	if err == nil {
		defer reader.Close()
		job.Outcome.Output, err = io.ReadAll(reader)
	}
	job.LacksOutput = err != nil
	return job
}

// List returns the events under prefix, sorted by ID. It has every event that was stored before the call, or fails.
// A listing asks every device, so a frequent request should use Read.
func (s *Store) List(ctx context.Context, prefix string) ([]Event, error) {
	var mutex sync.Mutex
	var events []Event
	var valueErr error
	failures, err := s.VisitJobs(ctx, model.ListFilter{Prefix: prefix}, func(job *Job) {
		mutex.Lock()
		defer mutex.Unlock()
		switch value, isKnown := job.GetValue(); {
		case job.Spec.Program.Digest != ProgramDigest:
		case isKnown:
			events = append(events, Event{job.ID, value, job.Origin})
		default:
			valueErr = makeTimeoutError()
		}
	})
	if err = cmp.Or(err, ConvertFailures(failures), valueErr); err != nil {
		return nil, err
	}
	slices.SortFunc(events, func(left, right Event) int { return strings.Compare(left.ID, right.ID) })
	return events, nil
}

// ConvertFailures returns an *UnavailableError for the first of failures, or nil.
func ConvertFailures(failures []model.ShardFailure) error {
	if len(failures) == 0 {
		return nil
	}
	return &UnavailableError{model.Answer{Cause: failures[0].Cause, AwaitedDevices: failures[0].AwaitedDevices}}
}

// VisitJobs calls visit, concurrently, once for each job that filter selects. It returns the shards that it lacks, in order.
func (s *Store) VisitJobs(ctx context.Context, filter model.ListFilter, visit func(*Job)) ([]model.ShardFailure, error) {
	filter.IncludesOutputs = true
	l := &listing{Store: s, filter: filter, visit: visit}
	next, err := l.visitPage(ctx, model.JobKey{}, model.JobKey{})
	if err == nil && next != (model.JobKey{}) {
		// The rest is read in concurrent ranges of keys. A zero key ends the last.
		bounds := slices.DeleteFunc([]model.JobKey{{0x55}, {0xaa}}, func(key model.JobKey) bool { return key.Compare(next) <= 0 })
		bounds = slices.Concat([]model.JobKey{next}, bounds, []model.JobKey{{}})
		group, ctx := errgroup.WithContext(ctx)
		for index, from := range bounds[:len(bounds)-1] {
			group.Go(func() (err error) {
				for end := bounds[index+1]; err == nil && from != (model.JobKey{}) && isBefore(from, end); {
					from, err = l.visitPage(ctx, from, end)
				}
				return err
			})
		}
		err = group.Wait()
	}
	slices.SortFunc(l.failures, func(left, right model.ShardFailure) int { return cmp.Compare(left.Shard, right.Shard) })
	return slices.CompactFunc(l.failures, func(left, right model.ShardFailure) bool { return left.Shard == right.Shard }), err
}

// isBefore takes a zero end for the end of all keys.
func isBefore(key, end model.JobKey) bool { return end == model.JobKey{} || key.Compare(end) < 0 }

type listing struct {
	*Store
	filter model.ListFilter
	visit  func(*Job)

	mutex    sync.Mutex
	failures []model.ShardFailure
}

// visitPage visits the jobs of one page that precede end, and returns the start of the next page.
func (l *listing) visitPage(ctx context.Context, from, end model.JobKey) (model.JobKey, error) {
	select {
	case l.pageSlots <- struct{}{}:
	case <-ctx.Done():
		return from, context.Cause(ctx)
	}
	page, err := l.device.ListPage(ctx, l.filter, from)
	<-l.pageSlots
	if err != nil || page.Cause != model.CauseNone {
		return from, cmp.Or[error](err, &UnavailableError{model.Answer{Cause: page.Cause}})
	}
	l.mutex.Lock()
	l.failures = append(l.failures, page.Failures...)
	l.mutex.Unlock()
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	deadline := time.Now().Add(pendingValueTimeout)
	for _, listed := range page.Jobs {
		switch job := (&Job{ID: listed.ID, Spec: listed.Spec, Origin: listed.Origin, Outcome: listed.Outcome}); {
		case !isBefore(model.HashJobID(job.ID), end):
		case job.isComplete():
			l.visit(job)
		default:
			reads.Go(func() error {
				l.completeJob(ctx, job, max(0, time.Until(deadline)))
				l.visit(job)
				return ctx.Err()
			})
		}
	}
	return page.Next, reads.Wait()
}
