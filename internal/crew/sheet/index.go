package sheet

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"cepheid.example/ceres/client"
)

// A sender finds the other sheets of a site in the site index, because a listing reads every job of the mesh.
// The index has a log for each siteKey, which may hold a sheet twice.

const (
	indexRepairTimeout = 3 * time.Second
	// maxLoadedDeliveries keeps the cost of a batch linear. Only the sum asks about a new delivery whose site has more.
	maxLoadedDeliveries = 10
)

func formatSiteLog(key siteKey) string {
	prefix := stockIndexPrefix
	if key.isDelivery {
		prefix = deliveryIndexPrefix
	}
	return prefix + hashKey(key.scope) + "/" + hashKey(key.site, "") + "/"
}

// indexSheet adds v to the index. isNew means that no log can have it yet.
// For such a sheet, it reports whether the index has another with which v may be in conflict.
func (s *Service) indexSheet(ctx context.Context, v *version, isNew bool) (bool, error) {
	addEntry := s.restoreIndexEntry
	if isNew {
		addEntry = s.appendToIndex
	}
	var hasNeighbors atomic.Bool
	err := runConcurrently(v.sites, func(_ int, site string) error {
		entry := &record{ID: v.id, Day: v.day, Sites: []string{site}}
		err := addEntry(ctx, formatSiteLog(siteKey{v.scope, site, v.isDelivery}), entry)
		if err != nil {
			return err
		}
		// The read follows the write, so of a concurrent stock count and delivery at least one finds the other.
		first, err := s.readJob(ctx, formatSiteLog(siteKey{v.scope, site, !v.isDelivery})+"0", 0)
		hasNeighbors.CompareAndSwap(false, first != nil || entry.index > 0 && (!v.isDelivery || entry.index <= maxLoadedDeliveries))
		return err
	})
	return hasNeighbors.Load(), err
}

// appendToIndex takes one request if the log is empty, or this node has written its last entry.
func (s *Service) appendToIndex(ctx context.Context, log string, entry *record) error {
	knownLength, _ := s.indexLengths.Load(log)
	entry.index, _ = knownLength.(int)
	for {
		_, isOwn, err := s.submitRecord(ctx, log+strconv.Itoa(entry.index), *entry, 0)
		if err == nil && !isOwn {
			entry.index, err = s.findLogEnd(ctx, log, entry.index+1)
		}
		if err != nil {
			return err
		}
		if isOwn {
			s.indexLengths.Store(log, entry.index+1)
			return nil
		}
	}
}

// restoreIndexEntry appends entry unless the log has its sheet.
func (s *Service) restoreIndexEntry(ctx context.Context, log string, entry *record) error {
	entries, err := s.readEntries(ctx, log, 0, 0)
	if err != nil || slices.ContainsFunc(entries, func(other *record) bool { return other.ID == entry.ID }) {
		return err
	}
	entry.index = len(entries)
	return s.appendEntry(ctx, log, entry, 0)
}

// repairIndex indexes the sheets of a sum's questions, so that a request that answers one finds the same question.
// The index lacks the jobs with their own IDs, and a sheet whose request was interrupted. It also restores lost announcements.
func (s *Service) repairIndex(ctx context.Context, resolution *Resolution, sheets []client.Sheet) {
	ctx, cancel := context.WithTimeout(ctx, indexRepairTimeout)
	defer cancel()
	unannounced := map[string]*version{}
	for _, v := range resolution.versions {
		if v.isDated && v.needsAnnouncement() && resolution.records.logs[formatAnnouncementLog(v.id, v.day)] == nil {
			unannounced[formatAnnouncementLog(v.id, v.day)] = v
		}
	}
	for _, v := range unannounced {
		_ = s.restoreAnnouncement(ctx, v) // the next sum tries again
	}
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
