package sheet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// A sum finds the stock counts of unlisted days in the site index, which lacks the jobs with their own IDs and the sheets of
// interrupted requests. So it lists each earlier day until a sum has added that day's missing entries, and has recorded that.

// auditPrefix starts the ID of the record which says that the index had every stock count of a past day.
const auditPrefix = indexPrefix + "audit/"

// formatAuditID changes with each recovery and fork, which may remove entries of the index, and with each job that day gets.
// The inventory precedes the listings, so an audit covers at least the jobs that its ID stands for.
func (c *collector) formatAuditID(day string) string {
	return fmt.Sprintf("%s%s-%d-%d-%s", auditPrefix, day, GetRecoveryEpoch(c.policy), len(c.policy.Forks), c.inventory.hashDay(day))
}

func (c *collector) isAudited(day string) bool { return c.records.logs[c.formatAuditID(day)] != nil }

// listUnauditedDays returns the days before day whose stock counts the index may lack.
func (c *collector) listUnauditedDays(day string) []string {
	days := slices.AppendSeq(c.records.ListDays(), maps.Keys(c.inventory))
	return slices.DeleteFunc(days, func(other string) bool { return !isDay(day) || other >= day || c.isAudited(other) })
}

// auditIndex indexes the stock counts of the listed days before clockDay. It may fail, because the next sum repeats it.
// The first listing omits the index of day, which is therefore read only if no later sum lists that day.
func (c *collector) auditIndex(ctx context.Context, resolution *Resolution, day, clockDay string) {
	ctx, cancel := context.WithTimeout(ctx, indexRepairTimeout)
	defer cancel()
	if len(c.failures) > 0 || len(c.records.pendingIDs) > 0 {
		return
	}
	for _, listedDay := range c.listedDays {
		index := c
		if !isDay(listedDay) || listedDay >= clockDay || listedDay == day && !c.isAudited(day) {
			continue
		}
		if listedDay == day {
			index = &collector{Service: c.Service, records: NewRecords()}
			_ = index.addListing(ctx, model.ListFilter{Prefix: stockIndexPrefix + hashKey(day)}) // indexSheet repeats no entry that it misses
		}
		sheets, isComplete := resolution.listUnindexedCounts(listedDay, index.records)
		err := runConcurrently(sheets, func(_ int, v *version) error {
			_, err := c.indexSheet(ctx, v, false)
			return err
		})
		if err == nil && isComplete && !c.isAudited(listedDay) {
			_, _, _ = c.submitRecord(ctx, c.formatAuditID(listedDay), record{}, indexRepairTimeout)
		}
	}
}

// listUnindexedCounts returns the stock counts of day that index lacks for some site. isComplete is false while a sheet of day is pending.
func (r *Resolution) listUnindexedCounts(day string, index *Records) (sheets []*version, isComplete bool) {
	isComplete = true
	for _, v := range r.versions {
		if v.day != day {
			continue
		}
		isComplete = isComplete && (v.state != client.SheetPending || v.isWithdrawn)
		if !v.isDelivery && v.aliasedID == "" && slices.ContainsFunc(v.sites, func(site string) bool {
			return !slices.ContainsFunc(index.logs[formatSiteLog(siteKey{scope: day, site: site})], func(entry *record) bool { return entry.ID == v.id })
		}) {
			sheets = append(sheets, v)
		}
	}
	return sheets, isComplete
}

// announceListedDays lets later sums find the listed days that have only jobs with their own IDs. It may fail, because the next sum repeats it.
func (c *collector) announceListedDays(ctx context.Context, resolution *Resolution) {
	ctx, cancel := context.WithTimeout(ctx, indexRepairTimeout)
	defer cancel()
	isKnown := map[string]bool{}
	for _, entry := range slices.Concat(c.records.logs[dayLog], c.records.listAssignments()) {
		isKnown[cmp.Or(entry.Day, entry.ID)] = true
	}
	for _, v := range resolution.versions {
		if len(c.failures) == 0 && isDay(v.day) && v.day == GetDay(v.id) && !isKnown[v.day] {
			isKnown[v.day] = true
			_ = c.announceDay(ctx, v.id, v.day)
		}
	}
}

// listPendingRecords returns the sorted IDs of the uncommitted records that may change a state. Those of auditIndex and
// announceListedDays only spare later sums a listing, and cannot commit while all workers are paused.
func (r *Resolution) listPendingRecords() []string {
	ids := slices.Compact(slices.Sorted(slices.Values(r.records.pendingIDs)))
	if len(ids) == 0 {
		return nil
	}
	isListedDayLog := map[string]bool{}
	for _, v := range r.versions {
		if isDay(v.day) && v.day == GetDay(v.id) {
			isListedDayLog[formatAnnouncementLog(v.id, v.day)] = true
		}
	}
	return slices.DeleteFunc(ids, func(id string) bool {
		log, _ := cutLogIndex(id)
		return isListedDayLog[log] || strings.HasPrefix(id, auditPrefix)
	})
}

// isIndexOfListedDay reports whether the record id is an entry of the site index that can name only a sheet that the listings have.
func (c *collector) isIndexOfListedDay(id string) bool {
	return strings.HasPrefix(id, stockIndexPrefix) && slices.ContainsFunc(c.listedDays, func(day string) bool { return strings.HasPrefix(id, stockIndexPrefix+hashKey(day)) })
}
