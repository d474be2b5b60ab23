package resolver

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// The index leads from a sheet to the events that its state depends on, so that a request about one sheet need not list its day.
// It consists of short append-only lists. That of a content has job IDs: the files with that fingerprint, and the events that name them.
// Each other list has the fingerprints of the sheets with one site on one day, one reference, or one digest of a running log.
// No sum reads it, and an event that lacks some knowledge can only cause a question.

const (
	contentKeyPrefix = "content/"
	// A site's deliveries with references need not find each other, and may be many. So its list only gets
	// ReferencesMark, and they go to one of referenceBucketCount further lists.
	referenceBucketCount = 8
	bucketKeyPrefix      = "bucket/"
	// ReferencesMark is the value that all such deliveries share.
	ReferencesMark = "references"
	// ListingMark, in any list, means that the index is known to lack something about its sheets.
	ListingMark = "*"
)

// Index holds the values of the lists that have been read, by key.
type Index map[string][]string

// IndexEntry is one value of one list.
type IndexEntry struct{ Key, Value string }

// FormatContentKey returns the key of the files with a fingerprint.
func FormatContentKey(fingerprint string) string { return contentKeyPrefix + fingerprint }

// GetMaxListLength returns the length at which a list takes no more values, and so proves nothing.
func GetMaxListLength(key string) int {
	if strings.HasPrefix(key, bucketKeyPrefix) {
		return 8
	}
	return 128
}

func formatSiteKey(day, site string) string { return "site/" + HashKey(day, site) }

func formatBucketKey(siteKey string, index uint32) string {
	return fmt.Sprint(bucketKeyPrefix, index%referenceBucketCount, "/", siteKey)
}

func (f *file) isIndexed() bool {
	return !f.hasOwnID && !f.sent.IsConverted && f.sent.Fingerprint != ""
}

func (s *sheet) hasReferences() bool { return s.isDelivery && len(s.Report.References) > 0 }

// listEvidenceKeys returns the keys under which a delivery meets those with its references or its totals, of any day.
func (s *sheet) listEvidenceKeys() (keys []string) {
	if digest := s.computeLogDigest(); digest != 0 && (!s.hasReferences() || s.Report.FirstDate != "") {
		keys = append(keys, formatLogKey(digest))
	}
	if s.isDelivery || s.files[0].isReceived() {
		for _, site := range s.Sites {
			for _, reference := range s.Report.References {
				keys = append(keys, "reference/"+HashKey(site, supply.JoinNumbers(reference)))
			}
		}
	}
	return keys
}

// ListIndexEntries returns the entries through which other sheets find the versions of the file id.
func (r *Resolution) ListIndexEntries(id string) (entries []IndexEntry) {
	for _, s := range r.findSheet(id).listVersions() {
		first := s.files[0]
		if !IsDay(s.day) || s.isWithdrawn || s.isReplaced {
			continue
		}
		fingerprint := first.sent.Fingerprint
		if !first.isIndexed() {
			fingerprint = ListingMark
		}
		for _, site := range s.Sites {
			if key := formatSiteKey(s.day, site); s.hasReferences() {
				entries = append(entries, IndexEntry{key, ReferencesMark}, IndexEntry{formatBucketKey(key, crc32.ChecksumIEEE([]byte(fingerprint))), fingerprint})
			} else {
				entries = append(entries, IndexEntry{key, fingerprint})
			}
		}
		for _, key := range s.listEvidenceKeys() {
			entries = append(entries, IndexEntry{key, fingerprint})
		}
	}
	return entries
}

// ListContentEntries returns the entries that add value to the lists of the files among ids.
func (r *Resolution) ListContentEntries(value string, ids ...string) (entries []IndexEntry) {
	for _, id := range ids {
		if f := r.files[id]; f != nil && f.isIndexed() && !slices.Contains(entries, IndexEntry{FormatContentKey(f.sent.Fingerprint), value}) {
			entries = append(entries, IndexEntry{FormatContentKey(f.sent.Fingerprint), value})
		}
	}
	return entries
}

// ListAffectedIDs returns the files of each sheet that the decision id names, or whose decision it cancels.
func (r *Resolution) ListAffectedIDs(id string) (ids []string) {
	for _, s := range r.sheets {
		if slices.Contains(s.events, r.records.events[id]) {
			for _, f := range s.files {
				ids = append(ids, f.ID)
			}
		}
	}
	return ids
}

// IndexQuery selects what a request needs.
type IndexQuery struct {
	// IDs name the sheets whose states it reads. OtherDay is one to which they may move.
	IDs      []string
	OtherDay string
	// Fingerprint is that of a file that it is about to send.
	Fingerprint string
}

// IndexPlan is what a query needs, as far as the events and lists at hand show.
type IndexPlan struct {
	Keys, JobIDs []string
	// Days and SiteNames are those of the queried sheets.
	Days, SiteNames []string
	// NeedsListing means that the index cannot answer the query.
	NeedsListing bool
}

// PlanReads includes what has already been read. The events of a query are complete once its plan has nothing else.
func (r *Resolution) PlanReads(query IndexQuery, index Index) IndexPlan {
	plan := IndexPlan{JobIDs: slices.Clone(query.IDs), NeedsListing: len(r.records.pendingIDs) > 0}
	isPlanned := map[string]bool{}
	var addKey func(key string)
	addKey = func(key string) {
		if isPlanned[key] {
			return
		}
		isPlanned[key] = true
		for _, value := range index[key] {
			switch {
			case value == ListingMark:
				plan.NeedsListing = true
			case strings.HasPrefix(key, contentKeyPrefix):
				plan.JobIDs = append(plan.JobIDs, value)
			case value != ReferencesMark:
				addKey(FormatContentKey(value))
			}
		}
	}
	if query.Fingerprint != "" {
		addKey(FormatContentKey(query.Fingerprint))
	}
	for _, f := range r.files {
		key := FormatContentKey(f.sent.Fingerprint)
		if values, isRead := index[key]; !f.isIndexed() || isRead && !slices.Contains(values, f.ID) {
			plan.NeedsListing = true
		}
		addKey(key)
	}
	for _, event := range r.events {
		plan.JobIDs = append(plan.JobIDs, event.ListNamedIDs()...)
	}
	for _, id := range query.IDs {
		if s := r.findSheet(id); s != nil {
			r.planSheet(&plan, s, query.OtherDay, index, addKey)
		}
	}
	plan.Keys = slices.Sorted(maps.Keys(isPlanned))
	return plan
}

func (r *Resolution) planSheet(plan *IndexPlan, s *sheet, otherDay string, index Index, addKey func(string)) {
	days := slices.DeleteFunc(slices.Concat([]string{s.day, otherDay}, s.files[0].allDays), func(day string) bool { return !IsDay(day) })
	plan.Days, plan.SiteNames = append(plan.Days, days...), append(plan.SiteNames, s.SiteNames...)
	staysDelivery := s.hasReferences() && s.files[0].sent.IsDelivery // whatever is undone
	for _, day := range days {
		for _, site := range s.Sites {
			key := formatSiteKey(day, site)
			addKey(key)
			for bucket := range uint32(referenceBucketCount) {
				if !staysDelivery && slices.Contains(index[key], ReferencesMark) {
					addKey(formatBucketKey(key, bucket))
				}
			}
		}
	}
	for _, origin := range s.origins {
		for _, key := range origin.listEvidenceKeys() {
			addKey(key)
		}
	}
	if digest := s.Report.EarlierDigest; digest != 0 {
		addKey(formatLogKey(digest.Shorten()))
	}
}

// DependsOnAllDays reports whether a file among ids has no day, or a question about a running log, whose reason names other days.
func (r *Resolution) DependsOnAllDays(ids []string) bool {
	return slices.ContainsFunc(ids, func(id string) bool {
		s := r.findSheet(id)
		return s == nil || s.day == "" || s.isCurrent() && IsDay(s.day) && r.checkLog(s) != ""
	})
}

// ListArguments returns those of each job.
func (r *Records) ListArguments() (lists [][]string) {
	for _, result := range r.results {
		lists = append(lists, result.Arguments)
	}
	return lists
}
