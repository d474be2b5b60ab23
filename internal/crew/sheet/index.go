package sheet

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// A sender finds the other sheets of a site in the site index, because a listing reads every job of the mesh.
// The index has one record for a site's first sheet of a day, and a log each for its later stock counts and deliveries.

const indexRepairTimeout = 3 * time.Second

func formatFirstSheetID(scope, site string) string {
	return firstSheetPrefix + hashKey(scope) + "/" + hashKey(site)
}

func formatSiteLog(key siteKey) string {
	return siteIndexPrefix + hashKey(key.scope, key.site, strconv.FormatBool(key.isDelivery)) + "/"
}

// indexSheet reports whether v is the first sheet of all its sites. isNew means that no log can have it yet.
func (s *Service) indexSheet(ctx context.Context, v *version, isNew bool) (isFirst bool, err error) {
	var hasEarlier atomic.Bool
	err = runConcurrently(v.sites, func(_ int, site string) error {
		entry, log := record{ID: v.id}, formatSiteLog(siteKey{v.scope, site, v.isDelivery})
		first, err := s.writeRecord(ctx, formatFirstSheetID(v.scope, site), record{ID: v.id, Day: v.day, Sites: []string{site}})
		if err != nil || first.ID == v.id {
			return err
		}
		hasEarlier.Store(true)
		var entries []record
		if isNew {
			entry.index, err = s.findLogEnd(ctx, log)
		} else {
			entries, err = s.readLog(ctx, log, 0)
			entry.index = len(entries)
		}
		if err == nil && !slices.ContainsFunc(entries, func(other record) bool { return other.ID == v.id }) {
			_, err = s.appendEntry(ctx, log, entry, 0)
		}
		return err
	})
	return !hasEarlier.Load(), err
}

// findNeighbors returns the IDs of the indexed sheets with which v may be in conflict.
func (s *Service) findNeighbors(ctx context.Context, v *version) (ids []string, err error) {
	found := make([][3][]record, len(v.sites))
	err = runConcurrently(v.sites, func(index int, site string) error {
		return runSteps(func() error {
			saved, err := s.readJob(ctx, formatFirstSheetID(v.scope, site), 0)
			if saved != nil {
				found[index][0] = make([]record, 1)
				found[index][0][0], err = s.decodeRecord(ctx, saved)
			}
			return err
		}, func() (err error) {
			found[index][1], err = s.readLog(ctx, formatSiteLog(siteKey{v.scope, site, false}), 0)
			return err
		}, func() (err error) {
			if !v.isDelivery {
				found[index][2], err = s.readLog(ctx, formatSiteLog(siteKey{v.scope, site, true}), 0)
			}
			return err
		})
	})
	for _, parts := range found {
		for _, entry := range slices.Concat(parts[:]...) {
			ids = append(ids, entry.ID)
		}
	}
	return ids, err
}

// repairIndex indexes the sheets of a sum's questions, so that a request that answers one finds the same question.
// The index lacks the jobs with their own IDs, and a sheet whose request was interrupted.
func (s *Service) repairIndex(ctx context.Context, resolution *Resolution, sheets []client.Sheet) {
	ctx, cancel := context.WithTimeout(ctx, indexRepairTimeout)
	defer cancel()
	var ids []string
	for _, sheet := range sheets {
		for _, other := range sheet.Others {
			ids = append(ids, other.ID, sheet.ID)
		}
	}
	ids = ids[:min(len(ids), 2*maxDetailedQuestions)]
	slices.Sort(ids)
	_ = runConcurrently(slices.Compact(ids), func(_ int, id string) error { // the next sum tries again
		_, err := s.indexSheet(ctx, resolution.versions[id], false)
		return err
	})
}

// importCache holds the imported jobs of each day, which only a listing finds. Those of earlier releases never change.
type importCache struct {
	mutex sync.Mutex
	byDay map[string]*importedDay
}

type importedDay struct {
	entries    map[string][]record    // by job ID
	idsBySite  map[[2]string][]string // by scope and site
	idsByLog   map[string]string
	isComplete bool
}

// loadImports lists day, which may be [client.NoDay], unless isCurrent accepts the cached result.
func (s *Service) loadImports(ctx context.Context, day string, isCurrent func(*importedDay) bool) (*importedDay, error) {
	s.imports.mutex.Lock()
	defer s.imports.mutex.Unlock()
	if cached := s.imports.byDay[day]; cached != nil && cached.isComplete && isCurrent(cached) {
		return cached, nil
	}
	c := &collector{Service: s, records: NewRecords()}
	err := c.addDays(ctx, []string{day})
	if err != nil {
		return nil, err
	}
	imported := &importedDay{entries: c.records.importJobs(""), idsBySite: map[[2]string][]string{}, idsByLog: map[string]string{}, isComplete: len(c.failures) == 0}
	for id, v := range c.records.resolveWithImports(imported.entries, "").versions {
		if v.isImported() {
			imported.idsByLog[formatSheetLog(id)] = id
			imported.isComplete = imported.isComplete && (v.state != client.SheetPending || v.legacyGroup == "")
			for _, site := range v.sites {
				imported.idsBySite[[2]string{v.scope, site}] = append(imported.idsBySite[[2]string{v.scope, site}], id)
			}
		}
	}
	s.imports.byDay[day] = imported
	if len(c.failures) > 0 {
		err = &UnavailableError{model.Answer{Cause: c.failures[0].Cause, AwaitedDevices: c.failures[0].AwaitedDevices}}
	}
	return imported, err
}
