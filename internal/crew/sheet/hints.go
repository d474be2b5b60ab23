package sheet

import (
	"context"
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// A hint is an event that spares a request a listing. No sum reads one.

const (
	hintPrefix = reservedPrefix + "hint/"
	// siteListHint exists once there is a list of sites, and listedHintPrefix starts one hint for each site on it.
	siteListHint     = hintPrefix + "site-list"
	listedHintPrefix = hintPrefix + "listed/"
	// lastOldDayHint holds the latest day in the IDs of the first conversion.
	lastOldDayHint = hintPrefix + "last-old-day"
	// usageHint exists once a device has sent a sheet.
	usageHint = hintPrefix + "usage"
)

type hintCache struct {
	existingIDs sync.Map
	// lacksOldRecords is set once the mesh is known to have neither a conversion nor a day log of an earlier release.
	lacksOldRecords atomic.Bool
	// lastOldDay is the latest day with sheets of an earlier release, which the index lacks. It is nil before the first load.
	lastOldDay atomic.Pointer[string]
}

// hasHint remembers a hint that exists, because none is ever deleted.
func (s *Service) hasHint(ctx context.Context, id string) (bool, error) {
	if _, exists := s.hints.existingIDs.Load(id); exists {
		return true, nil
	}
	saved, err := s.events.ReadJob(ctx, id, 0)
	if saved != nil {
		s.hints.existingIDs.Store(id, true)
	}
	return saved != nil, err
}

// findLastOldDay returns a day after which no sheet is of an earlier release, or "".
func (s *Service) findLastOldDay(ctx context.Context) string {
	if lastDay := s.hints.lastOldDay.Load(); lastDay != nil {
		return *lastDay
	}
	if s.hints.lacksOldRecords.Load() {
		return ""
	}
	var hasDayLog bool
	var logErr error
	var reading sync.WaitGroup
	reading.Go(func() { hasDayLog, logErr = s.hasHint(ctx, legacy.DayLog+"0") })
	stored, err := s.events.Read(ctx, lastOldDayHint)
	reading.Wait()
	switch {
	case stored != nil:
		s.hints.lastOldDay.Store(new(string(stored.Value)))
		return string(stored.Value)
	case hasDayLog || err != nil || logErr != nil:
		return "9999-12-31"
	}
	s.hints.lacksOldRecords.Store(true)
	return ""
}

// areListed reports whether the list of sites is known to have all of names.
func (s *Service) areListed(ctx context.Context, names []string) bool {
	return runConcurrently(names, func(name string) error {
		if exists, _ := s.hasHint(ctx, listedHintPrefix+resolver.HashKey(supply.FoldSite(name))); !exists {
			return errNeedsListing
		}
		return nil
	}) == nil
}

func (s *Service) hintListedSites(ctx context.Context, names []string) error {
	ids := []string{siteListHint}
	for _, name := range names {
		ids = append(ids, listedHintPrefix+resolver.HashKey(supply.FoldSite(name)))
	}
	return runConcurrently(ids, func(id string) error {
		_, err := s.events.Append(ctx, id, nil)
		return err
	})
}
