package sheet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/protocol/model"
)

// A listing asks every device, and transfers the whole day. So a request about a few sheets looks them up in the index, and
// lists the day only if that cannot answer. The index lacks jobs with their own IDs, and some kinds of evidence.
// A sum therefore compares its questions with the index, and marks each sheet for which the two differ.

const (
	// maxIndexRequests bounds the lists and jobs that one lookup reads, and the entries that one request writes.
	maxIndexRequests = 512
	// concurrentJobTimeout is how long a sender waits for the job of another, which has reached the index first.
	concurrentJobTimeout = 500 * time.Millisecond
	// maxCheckedQuestions bounds the sheets that one sum compares with the index.
	maxCheckedQuestions = 32
)

// lookup is the reading of one query. Its first step starts at once, so that a sender overlaps it with its job.
type lookup struct {
	*Service
	query   resolver.IndexQuery
	lists   resolver.Index
	records *Records
	// isSending makes it wait for jobs that are under way.
	isSending bool

	hints       sync.WaitGroup
	hasSiteList bool
	lastOldDay  string
}

func (s *Service) startLookup(ctx context.Context, query resolver.IndexQuery) *lookup {
	l := &lookup{Service: s, query: query, lists: resolver.Index{}, records: NewRecords(false)}
	l.hints.Go(func() { l.hasSiteList, _ = s.hasHint(ctx, siteListHint) }) // without it, only the sum asks about a site
	l.hints.Go(func() { l.lastOldDay = s.findLastOldDay(ctx) })
	return l
}

// finish returns nil if the index cannot answer.
func (l *lookup) finish(ctx context.Context) *snapshot {
	defer l.hints.Wait()
	isRead := map[string]bool{}
	for {
		plan := l.records.parsed.Clone().Resolve("").PlanReads(l.query, l.lists)
		ids := slices.DeleteFunc(plan.JobIDs, func(id string) bool {
			wasRead := isRead[id] || l.records.jobIDs[id]
			isRead[id] = true
			return wasRead
		})
		if plan.NeedsListing || len(plan.Keys)+len(isRead) > maxIndexRequests || slices.ContainsFunc(ids, isUnreadableID) {
			return nil
		}
		keys := slices.DeleteFunc(plan.Keys, func(key string) bool { _, isKnown := l.lists[key]; return isKnown })
		if len(keys)+len(ids) == 0 {
			return l.makeSnapshot(ctx, plan)
		}
		err := runConcurrently([]func() error{
			func() error { return l.readLists(ctx, l.lists, keys, 2) },
			func() error { return runConcurrently(ids, func(id string) error { return l.addJob(ctx, id) }) },
		}, func(read func() error) error { return read() })
		if err != nil {
			return nil
		}
	}
}

func isUnreadableID(id string) bool {
	return strings.HasPrefix(id, resolver.ConvertedPrefix) || model.ValidateJobID(id) != nil
}

func (l *lookup) addJob(ctx context.Context, id string) error {
	job, err := l.readIndexedJob(ctx, id, 0)
	if isDecision := strings.HasPrefix(id, eventPrefix); l.isSending && !isDecision && err == nil && (job == nil || job.Outcome == nil) {
		if job == nil {
			time.Sleep(concurrentJobTimeout)
		}
		job, err = l.readIndexedJob(ctx, id, concurrentJobTimeout)
	}
	if job != nil {
		l.records.AddJob(job)
	}
	return err
}

func (l *lookup) makeSnapshot(ctx context.Context, plan resolver.IndexPlan) *snapshot {
	l.hints.Wait()
	if slices.ContainsFunc(plan.Days, func(day string) bool { return day <= l.lastOldDay }) || l.hasSiteList && !l.areListed(ctx, plan.SiteNames) {
		return nil
	}
	if l.records.usesAnswers {
		answers, err := l.Templates.LoadAnswersOf(ctx, l.records.parsed.ListArguments())
		if err != nil {
			return nil
		}
		l.records.parsed.CheckArguments = answers.Check
	}
	loaded := &snapshot{Resolution: l.records.parsed.Resolve(""), isIndexed: true}
	if loaded.DependsOnAllDays(l.query.IDs) {
		return nil
	}
	return loaded
}

// loadSheets returns all that the states of the queried sheets depend on.
func (s *Service) loadSheets(ctx context.Context, query resolver.IndexQuery) (*snapshot, error) {
	if loaded := s.startLookup(ctx, query).finish(ctx); loaded != nil {
		return loaded, nil
	}
	return s.listSheets(ctx, query)
}

func (s *Service) listSheets(ctx context.Context, query resolver.IndexQuery) (*snapshot, error) {
	requested := makeSheetScope(query.IDs[0])
	requested.otherDay = query.OtherDay
	return s.loadWhole(ctx, requested)
}

// indexChecks holds the states from sums that Run compares with the index.
type indexChecks struct {
	mutex sync.Mutex
	// queued is by sheet ID, and checked has the values of formatCheckKey.
	queued  map[string]client.Sheet
	checked map[string]bool
}

func formatCheckKey(state *client.Sheet) string {
	return resolver.HashKey(state.ID, fmt.Sprint(state.State, state.Question, state.Reason, state.OtherID, state.DecisionCount))
}

// requestIndexChecks selects the sheets that have a question, or that a revision has replaced.
func (s *Service) requestIndexChecks(sum *client.Sum) {
	c := &s.indexChecks
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.checked == nil || len(c.checked) > maxCachedLists {
		c.queued, c.checked = map[string]client.Sheet{}, map[string]bool{}
	}
	for _, state := range sum.Sheets {
		isSelected := state.State == client.SheetUndecided && state.Day != "" || strings.Contains(state.OtherID, resolver.RevisionSeparator)
		if isSelected && state.Device != "" && len(c.queued) < maxCheckedQuestions && !c.checked[formatCheckKey(&state)] {
			c.queued[state.ID] = state
			s.Wake()
		}
	}
}

func (c *indexChecks) hasRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.queued) > 0
}

// checkIndex may fail, because the next sum requests it again.
func (s *Service) checkIndex(ctx context.Context) {
	c := &s.indexChecks
	c.mutex.Lock()
	queued := c.queued
	c.queued = map[string]client.Sheet{}
	c.mutex.Unlock()
	const maxConcurrentChecks = 4
	var group errgroup.Group
	group.SetLimit(maxConcurrentChecks)
	for _, listed := range queued {
		group.Go(func() (err error) {
			if loaded := s.startLookup(ctx, resolver.IndexQuery{IDs: []string{listed.ID}}).finish(ctx); loaded != nil {
				// With more decisions, the index is only newer than the sum.
				if state, _ := loaded.GetSheet(listed.ID); state.DecisionCount <= listed.DecisionCount && formatCheckKey(&state) != formatCheckKey(&listed) {
					_, err = s.appendEntries(ctx, loaded.ListContentEntries(resolver.ListingMark, listed.ID))
				}
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.checked[formatCheckKey(&listed)] = cmp.Or(err, ctx.Err()) == nil
			return nil
		})
	}
	_ = group.Wait() // no function returns an error
}
