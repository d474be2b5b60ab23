// Package photo lists the results of triage, so that every device can show a flight.
//
// The jobs themselves are the only record: a listing finds them, whoever has sent them and under whichever ID. It
// carries no outputs. Each output is fetched once, and its scores are cached. A thumbnail stays in its job's output.
package photo

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	programName = "triage"
	// MaxJobCount bounds a listing, and the scores that are cached beside it.
	MaxJobCount = 20_000
	// unusedPrefix starts no job ID.
	unusedPrefix = "ceres/photos/"

	// A listing asks every member, so its result serves all requests for pauseFactor times its duration, or minPause.
	minPause    = 2500 * time.Millisecond
	pauseFactor = 2
	// maxListingCount is the number of prefixes whose results are kept.
	maxListingCount = 8
	// readTimeout bounds how long one listing reads new outputs. The next one continues.
	readTimeout        = 2 * time.Second
	maxConcurrentReads = 32
	// copiesPerRead members of a group answer a read with the output, where a listing gets it from one.
	copiesPerRead = 7
)

// Photo is a job of triage that has succeeded.
type Photo struct {
	ID     string
	Origin model.Origin
	Scores *client.PhotoScores
}

// Listing is the state of the photos under one prefix. It is immutable.
type Listing struct {
	// Photos are sorted by ID.
	Photos []Photo
	// PendingCount jobs have not committed or not been read yet, and FailedCount have no scores.
	PendingCount, FailedCount int
	FailedShardCount          int

	err       error
	expiresAt time.Time
}

// Service is safe for concurrent use.
type Service struct {
	device event.Device
	jobs   *event.Store
	// slot admits one request at a time, which alone accesses the fields below.
	slot     chan struct{}
	listings map[string]*Listing // by prefix
	// scores is indexed by the digest of an output.
	scores map[model.Digest]*client.PhotoScores
}

// NewService returns a service with empty caches.
func NewService(device event.Device) *Service {
	return &Service{
		device: device, jobs: event.NewStore(device), slot: make(chan struct{}, 1),
		listings: map[string]*Listing{}, scores: map[model.Digest]*client.PhotoScores{},
	}
}

func isPhoto(program model.Digest) bool { return programs.FindName(program.String()) == programName }

// List returns the photos whose IDs start with prefix, as of a few seconds ago.
func (s *Service) List(ctx context.Context, prefix string) (*Listing, error) {
	select {
	case s.slot <- struct{}{}:
		defer func() { <-s.slot }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if cached := s.listings[prefix]; cached != nil && time.Now().Before(cached.expiresAt) {
		return cached, cached.err
	}
	listing, startTime := &Listing{}, time.Now()
	jobs, err := s.listJobs(ctx, prefix, listing)
	pause := max(minPause, pauseFactor*time.Since(startTime))
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err == nil {
		s.readScores(ctx, prefix, jobs)
		s.addPhotos(listing, jobs)
	}
	if len(s.listings) == maxListingCount && s.listings[prefix] == nil {
		clear(s.listings)
	}
	listing.err, listing.expiresAt, s.listings[prefix] = err, time.Now().Add(pause), listing
	return listing, err
}

func makeFilter(prefix string) model.ListFilter {
	if prefix != "" {
		return model.ListFilter{Prefix: prefix}
	}
	filter := model.ListFilter{Prefix: unusedPrefix}
	for _, text := range programs.ListDigests(programName) {
		digest, _ := model.ParseDigest(text)
		filter.Programs = append(filter.Programs, digest)
	}
	return filter
}

// listJobs sets listing.FailedShardCount.
func (s *Service) listJobs(ctx context.Context, prefix string, listing *Listing) (jobs []model.ListedJob, _ error) {
	filter := makeFilter(prefix)
	for from := (model.JobKey{}); ; {
		page, err := s.device.ListPage(ctx, filter, from)
		if err != nil || page.Cause != model.CauseNone {
			return nil, cmp.Or[error](err, &event.UnavailableError{Answer: model.Answer{Cause: page.Cause}})
		}
		jobs, from, listing.FailedShardCount = append(jobs, page.Jobs...), page.Next, listing.FailedShardCount+len(page.Failures)
		// Keys are hashes, so the first page shows a listing that is far too long.
		isFarTooLong := from != model.JobKey{} && len(jobs)*model.ShardCount > 2*MaxJobCount*(int(from.GetShard())+1)
		if len(jobs) > MaxJobCount || isFarTooLong {
			return nil, &client.Error{Code: client.CodeTooLarge, Message: fmt.Sprintf(
				"over %d jobs have an ID that starts with %.80q; name a flight by the prefix of its job IDs", MaxJobCount, prefix)}
		}
		if from == (model.JobKey{}) {
			return slices.DeleteFunc(jobs, func(job model.ListedJob) bool { return !isPhoto(job.Spec.Program.Digest) }), nil
		}
	}
}

func hasSucceeded(job *model.ListedJob) bool {
	return job.Outcome != nil && job.Outcome.Limit == model.LimitNone && job.Outcome.ExitCode == 0
}

// readScores caches the scores of some jobs that lack them. A job that cannot be read now stays pending.
func (s *Service) readScores(ctx context.Context, prefix string, jobs []model.ListedJob) {
	if len(s.scores) > 2*MaxJobCount {
		clear(s.scores)
	}
	unread := slices.DeleteFunc(slices.Clone(jobs), func(job model.ListedJob) bool {
		return !hasSucceeded(&job) || s.scores[job.Outcome.OutputRef.Digest] != nil
	})
	if len(unread) > maxConcurrentReads && len(unread)*copiesPerRead > len(jobs) {
		s.listScores(ctx, prefix, unread)
	} else {
		s.readSingleScores(ctx, unread)
	}
}

// listScores repeats the listing with outputs, from the first key of unread.
func (s *Service) listScores(ctx context.Context, prefix string, unread []model.ListedJob) {
	filter, from := makeFilter(prefix), model.HashJobID(unread[0].ID)
	filter.IncludesOutputs = true
	for _, job := range unread {
		if key := model.HashJobID(job.ID); key.Compare(from) < 0 {
			from = key
		}
	}
	for deadline := time.Now().Add(readTimeout); from != (model.JobKey{}) && time.Now().Before(deadline); {
		page, _ := s.device.ListPage(ctx, filter, from) // After a failure, the page is empty and the last.
		for _, job := range page.Jobs {
			var scores *client.PhotoScores
			if isPhoto(job.Spec.Program.Digest) && hasSucceeded(&job) && json.Unmarshal(job.Outcome.Output, &scores) == nil {
				s.scores[job.Outcome.OutputRef.Digest] = scores
			}
		}
		from = page.Next
	}
}

// readSingleScores reads the newest jobs first.
func (s *Service) readSingleScores(ctx context.Context, unread []model.ListedJob) {
	slices.SortFunc(unread, func(left, right model.ListedJob) int {
		return cmp.Compare(right.Origin.UnixSeconds, left.Origin.UnixSeconds)
	})
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	results := make([]*client.PhotoScores, len(unread))
	for index := 0; index < len(unread) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			if saved, _ := s.jobs.ReadJob(ctx, unread[index].ID, 0); saved != nil && saved.Outcome != nil {
				_ = json.Unmarshal(s.jobs.LoadOutput(ctx, unread[index].ID, saved).Outcome.Output, &results[index])
			}
			return nil
		})
	}
	_ = group.Wait() // no function above fails
	for index, scores := range results {
		if scores != nil {
			s.scores[unread[index].Outcome.OutputRef.Digest] = scores
		}
	}
}

func (s *Service) addPhotos(listing *Listing, jobs []model.ListedJob) {
	for _, job := range jobs {
		switch {
		case job.Outcome != nil && !hasSucceeded(&job):
			listing.FailedCount++
		case job.Outcome == nil || s.scores[job.Outcome.OutputRef.Digest] == nil:
			listing.PendingCount++
		default:
			listing.Photos = append(listing.Photos, Photo{job.ID, job.Origin, s.scores[job.Outcome.OutputRef.Digest]})
		}
	}
	slices.SortFunc(listing.Photos, func(left, right Photo) int { return strings.Compare(left.ID, right.ID) })
}
