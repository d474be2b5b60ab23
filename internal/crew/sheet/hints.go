package sheet

import (
	"context"
	"sync"
	"sync/atomic"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/legacy"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// A listing asks every device, so the sender of an ordinary sheet makes none. It claims the hints of its content and of its
// sites instead, where the first claim wins. If it loses one, the sheet may have a question, and the sender loads the day.
// A missing hint only moves a question from the sender to the sum, which is why the sender's state is provisional.

const (
	hintPrefix        = reservedPrefix + "hint/"
	contentHintPrefix = hintPrefix + "content/"
	siteHintPrefix    = hintPrefix + "site/"
	mixedHintSuffix   = "/mixed"
	// siteListHint exists once there is a list of sites, and listedHintPrefix starts one hint for each site on it.
	siteListHint     = hintPrefix + "site-list"
	listedHintPrefix = hintPrefix + "listed/"
	// usageHint exists once a device has sent a sheet.
	usageHint = hintPrefix + "usage"
	// maxHints bounds the hints of one sheet.
	maxHints = 256
)

type hintCache struct {
	existingIDs sync.Map
	// lacksOldRecords is set once the mesh is known to have no day log of an earlier release.
	lacksOldRecords atomic.Bool
	// lastOldDay is the latest day with sheets of an earlier release, which have no hints. It is nil before the first load.
	lastOldDay atomic.Pointer[string]
}

func (c *hintCache) setLastOldDay(current *conversion) {
	lastDay := ""
	for day := range current.Parts {
		lastDay = max(lastDay, day)
	}
	c.lastOldDay.Store(&lastDay)
}

// claimHint reports whether the hint has value. An error counts as another value.
func (s *Service) claimHint(ctx context.Context, id, value string) bool {
	isOwn, err := s.events.Append(ctx, id, []byte(value))
	return isOwn && err == nil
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

// mayHaveOldSheets reports whether day may have sheets of an earlier release.
func (s *Service) mayHaveOldSheets(ctx context.Context, day string) bool {
	if lastDay := s.hints.lastOldDay.Load(); lastDay != nil {
		return day <= *lastDay
	}
	if s.hints.lacksOldRecords.Load() {
		return false
	}
	exists, err := s.hasHint(ctx, legacy.DayLog+"0")
	s.hints.lacksOldRecords.Store(!exists && err == nil)
	return exists || err != nil
}

// claimSites reports whether the sheet is the first of day at each of its sites. Deliveries with references share
// the claim of a site, and each claims its references there. Any other sheet that loses to them leaves a mark for the next.
func (s *Service) claimSites(ctx context.Context, day string, state *client.Sheet, references []string) bool {
	var checks []func() bool
	for _, name := range state.Sites {
		site := supply.FoldSite(name)
		id := siteHintPrefix + resolver.HashKey(day, site)
		if !state.IsDelivery || len(references) == 0 {
			checks = append(checks, func() bool {
				isFirst := s.claimHint(ctx, id, state.ID)
				if !isFirst {
					s.claimHint(ctx, id+mixedHintSuffix, "")
				}
				return isFirst
			})
			continue
		}
		checks = append(checks, func() bool { return s.claimHint(ctx, id, "references") }, func() bool {
			mark, err := s.events.ReadJob(ctx, id+mixedHintSuffix, 0)
			return mark == nil && err == nil
		})
		for _, reference := range references[:min(len(references), max(0, maxHints+1-len(checks)))] {
			checks = append(checks, func() bool { return s.claimHint(ctx, siteHintPrefix+resolver.HashKey(site, reference), state.ID) })
		}
	}
	var hasLost atomic.Bool
	_ = runConcurrently(checks[:min(len(checks), maxHints)], func(check func() bool) error {
		hasLost.CompareAndSwap(false, !check())
		return nil
	})
	return !hasLost.Load() && len(checks) <= maxHints
}

// areListed reports whether the list of sites is known to have all of names.
func (s *Service) areListed(ctx context.Context, names []string) bool {
	var hasUnlisted atomic.Bool
	_ = runConcurrently(names[:min(len(names), maxHints)], func(name string) error {
		if exists, _ := s.hasHint(ctx, listedHintPrefix+resolver.HashKey(supply.FoldSite(name))); !exists {
			hasUnlisted.Store(true)
		}
		return nil
	})
	return !hasUnlisted.Load()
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
