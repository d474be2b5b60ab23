package sheet

import (
	"cmp"
	"slices"
	"sync"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// importCache holds the imported jobs of each day, which only a listing finds. Those of earlier releases never change.
type importCache struct {
	mutex sync.Mutex
	byDay map[string]importedDay
}

type importedDay struct {
	entries   map[string][]*record // by job ID
	idsByLog  map[string]string
	idsBySite map[siteKey][]string // the site index
}

// loadImports lists day, which may be [client.NoDay], unless isCurrent accepts the cached result.
func (r *request) loadImports(day string, isCurrent func(importedDay) bool) (importedDay, error) {
	r.imports.mutex.Lock()
	defer r.imports.mutex.Unlock()
	if cached, isCached := r.imports.byDay[day]; isCached && isCurrent(cached) {
		return cached, nil
	}
	delete(r.imports.byDay, day)
	c := &collector{Service: r.Service, records: NewRecords()}
	err := c.addDays(r.ctx, []string{day})
	if err == nil && len(c.failures) > 0 {
		err = &UnavailableError{Answer: model.Answer{Cause: c.failures[0].Cause, AwaitedDevices: c.failures[0].AwaitedDevices}}
	}
	imported, isComplete := importedDay{c.records.importJobs(""), map[string]string{}, map[siteKey][]string{}}, err == nil
	for id, v := range c.records.resolveWithImports(imported.entries, "").versions {
		if v.isImported() {
			isComplete = isComplete && (v.state != client.SheetPending || !v.isLegacy())
			imported.idsByLog[formatSheetLog(id)] = id
			for _, key := range v.listSiteKeys() {
				imported.idsBySite[key] = append(imported.idsBySite[key], id)
			}
		}
	}
	if isComplete {
		r.imports.byDay[day] = imported
	}
	return imported, err
}

// importJob takes the entries of job id from the listing of its day, which an earlier release may have assigned.
func (r *request) importJob(id, day string) {
	isReusable := r.isListingReused || r.records.jobs[id].isLegacy()
	listing, err := r.loadImports(day, func(cached importedDay) bool {
		_, hasJob := cached.entries[id]
		return r.isListed[day] || hasJob && isReusable
	})
	entries := listing.entries[id]
	r.err, r.imported[id], r.isListed[day] = err, entries, r.isListed[day] || !isReusable
	if originalID, _ := splitRevisions(id); len(listing.entries[originalID]) > 0 { // a sent sheet is not imported itself
		r.imported[originalID] = listing.entries[originalID]
	}
	if err == nil && len(entries) > 0 && isDay(entries[0].legacyGroup) && entries[0].legacyGroup != day {
		r.importJob(id, entries[0].legacyGroup)
	}
}

// getUnindexedSheets returns the imported jobs of a day that did not begin under this release.
func (r *request) getUnindexedSheets(day string) importedDay {
	entries, _ := r.days.getEntries()
	isEntry := func(entry *record) bool { return entry.ID == day }
	if !slices.ContainsFunc(entries, isEntry) && isDay(day) {
		entries, _ = r.refreshLog(r.ctx, &r.days) // without it, the day is listed
	}
	index := slices.IndexFunc(entries, isEntry)
	if r.err != nil || index >= 0 && entries[index].Action == actionOpen && !r.isListed[day] {
		return importedDay{}
	}
	imported, err := r.loadImports(cmp.Or(day, client.NoDay), func(importedDay) bool { return true })
	r.err = ignoreBlockedShard(err)
	return imported
}
