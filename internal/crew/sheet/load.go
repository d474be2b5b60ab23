package sheet

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// anyDay, in a filter, matches every date.
	anyDay = "####-##-##"
	// maxUnsummarizedDays is the number of large days whose listing costs about as much as one that only finds the summaries.
	maxUnsummarizedDays = 3
)

// scope is what a load must have in full. It has every other day in full too, or else that day's summary.
type scope struct {
	// day may be client.NoDay, which needs all days.
	day, prefix string
	// otherDay is the day to which a sheet moves, and ownID a job that may run another program than tally.
	otherDay, ownID string
	awaitsSenders   bool
}

func makeSheetScope(id string) scope {
	if day := GetDay(id); day != "" {
		return scope{day: day}
	}
	return scope{ownID: id}
}

func (c scope) needsDay(day string) bool {
	return day == c.day || day == c.otherDay || c.day == client.NoDay ||
		c.prefix != "" && (GetDay(c.prefix) == day || strings.HasPrefix(resolver.FormatDayPrefix(day), c.prefix))
}

// snapshot has every event of a scope that was saved before its load began, except in the failed shards.
type snapshot struct {
	*resolver.Resolution
	failures []model.ShardFailure
	days     dayIndex
	// isIndexed means that it has only what the index has about a query.
	isIndexed bool
}

// loader runs one load at a time, which bounds its memory. Requests that wait for the same scope share the next one.
type loader struct {
	slot                    chan struct{}
	startCount, waiterCount atomic.Int64

	// expectsSummaries means that the last load has listed more than maxUnsummarizedDays days that should have one.
	expectsSummaries atomic.Bool

	// The holder of slot owns these.
	results map[scope]loadResult
	// summarizedDays is nil if the next load must find them first.
	summarizedDays []string
	loadTime       time.Time
	// knownSettlements holds the IDs of the finish and retire events that an earlier listing has found.
	knownSettlements sync.Map
}

type loadResult struct {
	*snapshot
	startCount int64
}

func (s *Service) load(ctx context.Context, requested scope) (*snapshot, error) {
	l := &s.loader
	initialCount := l.startCount.Load()
	l.waiterCount.Add(1)
	select {
	case l.slot <- struct{}{}:
	case <-ctx.Done():
		l.waiterCount.Add(-1)
		return nil, context.Cause(ctx)
	}
	defer func() {
		if l.waiterCount.Add(-1) == 0 {
			l.results = nil
		}
		<-l.slot
	}()
	if shared := l.results[requested]; shared.startCount > initialCount {
		return shared.snapshot, nil
	}
	startCount := l.startCount.Add(1)
	loaded, err := s.readScope(ctx, requested)
	if err == nil {
		const maxSharedResults = 4
		if l.results == nil || len(l.results) >= maxSharedResults {
			l.results = map[scope]loadResult{}
		}
		l.results[requested] = loadResult{loaded, startCount}
	}
	return loaded, err
}

// loadWhole fails unless every shard has answered.
func (s *Service) loadWhole(ctx context.Context, requested scope) (*snapshot, error) {
	loaded, err := s.load(ctx, requested)
	if err != nil {
		return nil, err
	}
	return loaded, event.ConvertFailures(loaded.failures)
}

// readScope lists all that is not summarized. It repeats that with fewer exclusions if the listing shows a summary to be outdated.
func (s *Service) readScope(ctx context.Context, requested scope) (*snapshot, error) {
	now := s.getTimeInKnownZone().Round(0)
	if s.loader.expectsSummaries.Swap(false) {
		s.loader.summarizedDays = nil
	} else if now.Sub(s.loader.loadTime) > maxUnsummarizedDays*24*time.Hour {
		s.loader.summarizedDays = s.guessSummarizedDays(ctx, formatDate(now))
	}
	s.loader.loadTime = now
	excluded := slices.DeleteFunc(slices.Clone(s.loader.summarizedDays), requested.needsDay)
	if s.loader.summarizedDays == nil && requested.day != client.NoDay {
		excluded = []string{anyDay} // the first listing only finds the summaries
	}
	for isRepeated := false; ; isRepeated = true {
		records, failures, hasNewSettlements, err := s.listRecords(ctx, requested, excluded)
		if err != nil {
			return nil, err
		}
		isListed := func(day string) bool {
			return day == "" || !slices.Contains(excluded, day) && !slices.Contains(excluded, anyDay)
		}
		current := records.findConversion(s.conversion.Load())
		if current == nil && len(excluded) > 0 {
			excluded = nil
			continue
		}
		if current == nil {
			current = records.convert()
			if len(failures) == 0 {
				s.conversion.Store(current)
			}
		}
		if current == s.conversion.Load() && records.values[current.id] == nil {
			s.unstoredConversion.Store(current)
			s.Wake()
		}
		records.applyConversion(current, isListed)
		days := s.indexDays(records, current.id)
		s.loader.summarizedDays = days.listSummarized(scope{})
		summaries := s.readSummaries(ctx, days, days.listSummarized(requested))
		if slices.Contains(excluded, anyDay) {
			excluded = slices.Sorted(maps.Keys(summaries))
			continue
		}
		if valid := slices.DeleteFunc(slices.Clone(excluded), func(day string) bool { return summaries[day] == nil }); len(valid) < len(excluded) ||
			hasNewSettlements && !isRepeated {
			excluded = valid
			continue
		}
		for _, day := range excluded {
			records.parsed.AddSummary(summaries[day])
		}
		if len(failures) == 0 {
			err = s.addNamedJobs(ctx, records, requested, isListed)
		}
		if err == nil && records.usesAnswers {
			answers, answersErr := s.Templates.LoadAnswers(ctx)
			records.parsed.CheckArguments = answers.Check
			if len(failures) == 0 {
				err = answersErr
			}
		}
		days.excluded = excluded
		s.hints.lastOldDay.Store(new(current.findLastDay()))
		return &snapshot{Resolution: records.parsed.Resolve(requested.prefix), failures: failures, days: days}, err
	}
}

// listRecords omits a finish or retire event that no earlier listing has found, and reports that.
// A listing is no snapshot, so it may have such an event, and lack a sheet that its device sent before.
func (s *Service) listRecords(ctx context.Context, requested scope, excluded []string) (_ *Records, _ []model.ShardFailure, hasNewSettlements bool, _ error) {
	var newIDs sync.Map
	records := NewRecords(false)
	records.acceptsSettlement = func(id string) bool {
		_, isKnown := s.loader.knownSettlements.Load(id)
		if !isKnown {
			newIDs.Store(id, true)
		}
		return isKnown
	}
	failures, err := s.events.VisitJobs(ctx, s.makeFilter(requested, excluded), records.AddJob)
	for id := range newIDs.Range {
		s.loader.knownSettlements.Store(id, true)
		hasNewSettlements = requested.awaitsSenders
	}
	return records, failures, hasNewSettlements, err
}

func (s *Service) makeFilter(requested scope, excluded []string) model.ListFilter {
	filter := model.ListFilter{
		Prefix: cmp.Or(requested.prefix, decisionPrefix), Programs: []model.Digest{event.ProgramDigest}, ExcludedPrefixes: legacy.ListOtherPrefixes(),
	}
	if resolver.IsDay(requested.day) && !slices.Contains(excluded, anyDay) {
		filter.Prefix = resolver.FormatDayPrefix(requested.day)
	}
	for _, text := range tallyPrograms {
		digest, _ := model.ParseDigest(text) // the list is embedded
		filter.Programs = append(filter.Programs, digest)
	}
	for _, day := range excluded {
		filter.ExcludedPrefixes = append(filter.ExcludedPrefixes, resolver.FormatDayPrefix(day))
	}
	if !requested.awaitsSenders {
		filter.ExcludedPrefixes = append(filter.ExcludedPrefixes, finishPrefix)
		return filter
	}
	// Only a declaration about this day or a later one settles a sender. These prefixes cover the earlier dates of its decade.
	for index := len("202"); index < len(requested.day); index++ {
		for digit := byte('0'); digit < requested.day[index] && requested.day[index] != '-'; digit++ {
			filter.ExcludedPrefixes = append(filter.ExcludedPrefixes, finishPrefix+requested.day[:index]+string(digit))
		}
	}
	return filter
}

// addNamedJobs reads what the listed sheets and their events name, and the listing lacks:
// a job of another program, or one that was saved in a shard that the listing had already read.
func (s *Service) addNamedJobs(ctx context.Context, records *Records, requested scope, isListed func(day string) bool) error {
	isRead := map[string]bool{"": true}
	for ids := []string{requested.ownID}; ; ids = nil {
		for _, known := range records.parsed.ListEvents() {
			named := known.ListNamedIDs()
			isSheet := func(id string) bool { return records.jobIDs[id] && !isOwnEventID(id) }
			if known.Action == resolver.ActionAssign && resolver.IsDay(known.Day) && isListed(known.Day) || isSheet(known.ID) || slices.ContainsFunc(named, isSheet) {
				ids = append(ids, named...)
			}
		}
		ids = slices.DeleteFunc(ids, func(id string) bool {
			isNeeded := !isRead[id] && !records.jobIDs[id] && records.parsed.GetEvent(id) == nil && isListed(GetDay(id)) &&
				!strings.HasPrefix(id, resolver.ConvertedPrefix) && model.ValidateJobID(id) == nil
			isRead[id] = true
			return !isNeeded
		})
		if len(ids) == 0 {
			return nil
		}
		err := runConcurrently(ids, func(id string) error {
			saved, err := s.events.ReadJob(ctx, id, 0)
			if saved != nil {
				records.AddJob(new(s.events.LoadOutput(ctx, id, saved)))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
}
