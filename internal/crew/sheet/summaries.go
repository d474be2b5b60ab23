package sheet

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/node"
)

// A sum needs the sites and the files of all other days. So that it need not list them, a large past day has a stored summary,
// which holds for one version of that day. The version changes with each decision about it, and with each late sheet:
//
//  1. A node that summarizes the day first writes ceres/hint/summary/DAY/N, where N counts the day's changes, and then lists it.
//  2. The sender of a sheet for a past day reads that hint after saving the sheet. If it exists, the sender writes the change N.
//
// So a sheet is in the listing, or ends the version. A job with its own ID writes no change; the next sum of its day does.
// A summary decides only questions about other days. The totals of a day always come from its own listing.

const (
	summaryHeaderPrefix = eventPrefix + "summary/"
	changePrefix        = eventPrefix + "change/"
	summaryPrefix       = reservedPrefix + "summary/"
	summaryHintPrefix   = hintPrefix + "summary/"
	// summarizedHintPrefix and a day name the days that had summaries then.
	summarizedHintPrefix = summaryHintPrefix + "days/"
	// minSummarizedSheets is the number of sheets from which listing a day costs more than keeping its summary.
	minSummarizedSheets = 50
)

// dayIndex is what one listing shows about the versions of the days.
type dayIndex struct {
	// groups maps a day to all that decisions connect with it, which are summarized or listed together. "" stands for IDs without a day.
	groups       map[string][]string
	versions     map[string]string
	changeCounts map[string]int
	summaryIDs   map[string]string // of the current versions
	excluded     []string          // from the listing
}

// listNamedDays returns the days in the IDs of the sheets that an event names, and that of an assignment.
func listNamedDays(named *resolver.Event) (days []string) {
	for _, id := range named.ListNamedIDs() {
		if !strings.HasPrefix(id, eventPrefix) && !strings.HasPrefix(id, resolver.ConvertedPrefix) {
			days = append(days, GetDay(id))
		}
	}
	if days != nil && named.Action == resolver.ActionSend {
		days = append(days, GetDay(named.ID))
	} else if named.Action == resolver.ActionAssign && resolver.IsDay(named.Day) {
		days = append(days, named.Day)
	}
	slices.Sort(days)
	return slices.Compact(days)
}

func (d *dayIndex) getGroup(day string) []string {
	if group := d.groups[day]; group != nil {
		return group
	}
	return []string{day}
}

func (s *Service) indexDays(records *Records, conversionID string) dayIndex {
	index := dayIndex{groups: map[string][]string{}, versions: map[string]string{}, changeCounts: map[string]int{}, summaryIDs: map[string]string{}}
	changeIDs := map[string][]string{}
	for _, known := range records.parsed.ListEvents() {
		var group []string
		for _, day := range listNamedDays(known) {
			group = append(group, index.getGroup(day)...)
			if strings.HasPrefix(known.ID, decisionPrefix) {
				changeIDs[day] = append(changeIDs[day], known.ID)
			}
		}
		slices.Sort(group)
		group = slices.Compact(group)
		for _, day := range group {
			index.groups[day] = group
		}
	}
	days := map[string]bool{}
	for _, id := range slices.Sorted(maps.Keys(records.values)) {
		if rest, isChange := strings.CutPrefix(id, changePrefix); isChange {
			day, number, _ := strings.Cut(rest, "/")
			count, _ := strconv.Atoi(number)
			index.changeCounts[day], changeIDs[day] = max(index.changeCounts[day], count+1), append(changeIDs[day], id)
		} else if rest, isHeader := strings.CutPrefix(id, summaryHeaderPrefix); isHeader {
			day, _, _ := strings.Cut(rest, "/")
			days[day] = true
		}
	}
	for id := range records.jobIDs {
		days[GetDay(id)] = true
	}
	for day := range index.groups {
		days[day] = true
	}
	generation := s.getGeneration()
	for day := range days {
		keys := []string{conversionID, generation}
		for _, member := range index.getGroup(day) {
			keys = append(keys, changeIDs[member]...)
		}
		index.versions[day] = resolver.HashKey(keys...)[:16]
		if id := records.values[index.formatHeaderID(day)]; id != nil {
			index.summaryIDs[day] = string(id)
		}
	}
	return index
}

func (d *dayIndex) formatHeaderID(day string) string {
	return summaryHeaderPrefix + day + "/" + d.versions[day]
}

// listSummarized returns the days whose whole groups have current summaries, and are outside of requested. The result is not nil.
func (d *dayIndex) listSummarized(requested scope) []string {
	days := []string{}
	for day := range d.summaryIDs {
		if !slices.ContainsFunc(d.getGroup(day), func(member string) bool { return d.summaryIDs[member] == "" || requested.needsDay(member) }) {
			days = append(days, day)
		}
	}
	return days
}

type summaryCache struct {
	mutex sync.Mutex
	byDay map[string]cachedSummary
	// requestedDay is that of a sum that has listed days that should have summaries.
	requestedDay string
	// checkedHour is that of the latest request without a sum. Only Run uses it.
	checkedHour  time.Time
	changeCounts sync.Map // from a day to the number of its changes that this node knows
}

type cachedSummary struct {
	id string
	*resolver.Summary
}

// readSummaries omits the groups of the days whose summaries cannot be read.
func (s *Service) readSummaries(ctx context.Context, index dayIndex, days []string) map[string]*resolver.Summary {
	cache, summaries := &s.summaries, map[string]*resolver.Summary{}
	_ = runConcurrently(days, func(day string) error {
		cache.mutex.Lock()
		cached := cache.byDay[day]
		cache.mutex.Unlock()
		if cached.id != index.summaryIDs[day] {
			cached = cachedSummary{index.summaryIDs[day], &resolver.Summary{}}
			if stored, _ := s.events.Read(ctx, cached.id); stored == nil || json.Unmarshal(stored.Value, cached.Summary) != nil {
				return nil // the day is listed instead
			}
		}
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if cache.byDay == nil {
			cache.byDay = map[string]cachedSummary{}
		}
		cache.byDay[day], summaries[day] = cached, cached.Summary
		return nil
	})
	for _, day := range days {
		if slices.ContainsFunc(index.getGroup(day), func(member string) bool { return summaries[member] == nil }) {
			delete(summaries, day)
		}
	}
	return summaries
}

// encodeSummaries returns the summaries of the large past days that loaded has in full, and whose stored ones are missing or differ.
func (s *Service) encodeSummaries(loaded *snapshot) map[string][]byte {
	values, today := map[string][]byte{}, formatDate(s.getTime().Add(-maxClockSkew))
	for day := range loaded.days.versions {
		group := loaded.days.getGroup(day)
		if day != group[0] || day == "" || group[len(group)-1] >= today || slices.Contains(loaded.days.excluded, day) || len(loaded.failures) > 0 {
			continue
		}
		summaries, sheetCount := map[string]*resolver.Summary{}, 0
		for _, member := range group {
			if summary := loaded.Summarize(member); summary != nil {
				summaries[member], sheetCount = summary, sheetCount+len(summary.Evidence)
			}
		}
		for _, member := range group {
			storedID := loaded.days.summaryIDs[member]
			if len(summaries) == len(group) && sheetCount >= minSummarizedSheets {
				if value := encodeJSON(summaries[member]); event.DeriveID(summaryPrefix, value) != storedID {
					values[member] = value
				}
			} else if storedID != "" {
				values[member] = nil
			}
		}
	}
	if len(values) > maxUnsummarizedDays {
		s.loader.expectsSummaries.Store(true)
	}
	return values
}

func (c *summaryCache) hasRequest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.requestedDay != ""
}

// requestSummaries ends the versions whose summaries the sum of day has found to be wrong, and lets Run store the missing ones.
func (s *Service) requestSummaries(ctx context.Context, day string, loaded *snapshot) {
	values := s.encodeSummaries(loaded)
	for other := range values {
		if loaded.days.summaryIDs[other] != "" {
			_ = s.appendChange(ctx, other, loaded.days.changeCounts[other]) // the next sum tries again
		}
	}
	if len(values) > 0 {
		s.summaries.mutex.Lock()
		defer s.summaries.mutex.Unlock()
		s.summaries.requestedDay = day
		s.Wake()
	}
}

// requestHourlySummaries lets one member store conversions and summaries before a sum needs them.
func (s *Service) requestHourlySummaries(ctx context.Context) {
	now := s.getTimeInKnownZone().Add(-maxClockSkew)
	hour := time.Date(now.Year(), now.Month(), now.Day(), now.Hour(), 0, 0, 0, time.UTC)
	if hour.Equal(s.summaries.checkedHour) || !s.device.GetStatus().HasMajority || !s.isFirstMember() {
		return
	}
	if s.sender.get().IsAwaited || s.sender.isMeshInUse.Load() || s.findLastOldDay(ctx) != "" {
		s.summaries.mutex.Lock()
		defer s.summaries.mutex.Unlock()
		s.summaries.requestedDay, s.summaries.checkedHour = formatDate(now), hour
	}
}

func (s *Service) appendChange(ctx context.Context, day string, number int) error {
	_, err := s.events.Append(ctx, fmt.Sprint(changePrefix, day, "/", number), []byte(day))
	return err
}

// storeSummaries may fail, because the next sum requests it again.
func (s *Service) storeSummaries(ctx context.Context) {
	s.summaries.mutex.Lock()
	requested := scope{day: s.summaries.requestedDay}
	s.summaries.requestedDay = ""
	s.summaries.mutex.Unlock()
	if requested.day == "" {
		return
	}
	before, err := s.loadWhole(ctx, requested)
	if err != nil {
		return
	}
	days := slices.Collect(maps.Keys(s.encodeSummaries(before)))
	err = runConcurrently(days, func(day string) error {
		_, err := s.events.Append(ctx, fmt.Sprint(summaryHintPrefix, day, "/", before.days.changeCounts[day]), []byte(day))
		return err
	})
	summarized := before.days.listSummarized(scope{})
	if err == nil && len(days) > 0 {
		err = s.storeDays(ctx, requested, before, days)
	}
	if summarized = append(summarized, days...); err == nil && len(summarized) > maxUnsummarizedDays {
		slices.Sort(summarized)
		_, _ = s.events.Append(ctx, summarizedHintPrefix+formatDate(s.getTimeInKnownZone()), encodeJSON(slices.Compact(summarized)))
	}
}

// guessSummarizedDays spares a node's first load the listing that finds them. It returns nil without a hint of today or yesterday.
func (s *Service) guessSummarizedDays(ctx context.Context, today string) (days []string) {
	for _, day := range []string{today, resolver.AddDays(today, -1)} {
		if hint, _ := s.events.Read(node.ReadHints(ctx), summarizedHintPrefix+day); hint != nil && json.Unmarshal(hint.Value, &days) == nil {
			return days
		}
	}
	return nil
}

// storeDays follows the hints of days, which were written after the load before.
func (s *Service) storeDays(ctx context.Context, requested scope, before *snapshot, days []string) error {
	after, err := s.loadWhole(ctx, requested)
	if err != nil {
		return err
	}
	values := s.encodeSummaries(after)
	return runConcurrently(days, func(day string) error {
		if values[day] == nil || after.days.changeCounts[day] != before.days.changeCounts[day] {
			return nil
		}
		id := event.DeriveID(summaryPrefix, values[day])
		_, err := s.events.Append(ctx, id, values[day])
		if err == nil {
			_, err = s.events.Append(ctx, after.days.formatHeaderID(day), []byte(id))
		}
		return err
	})
}

// noteLateSheet follows the saving of a job whose ID names day.
func (s *Service) noteLateSheet(ctx context.Context, day string) error {
	if day == "" || day >= formatDate(s.getTime().Add(maxClockSkew)) {
		return nil
	}
	known, _ := s.summaries.changeCounts.Load(day)
	for count, _ := known.(int); ; count++ {
		hint, err := s.events.ReadJob(ctx, fmt.Sprint(summaryHintPrefix, day, "/", count), 0)
		if hint == nil {
			s.summaries.changeCounts.Store(day, count)
			return err
		}
		if err := s.appendChange(ctx, day, count); err != nil {
			return err
		}
	}
}
