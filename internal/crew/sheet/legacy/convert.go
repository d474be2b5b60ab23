package legacy

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// maxAlignmentRounds exceeds the number of questions that one sheet can have.
const maxAlignmentRounds = 8

// Job is one for which [IsSource] is true.
type Job struct {
	resolver.Job
	Program string // the digest
}

// converter is one call of Convert.
type converter struct {
	*Resolution
	sorted []*version
	days   []string
	events map[string]*resolver.Event
}

// Convert is a pure function of jobs, in any order. The events are sorted by their IDs, which stay the same if jobs are added.
func Convert(jobs []*Job) []resolver.Event {
	records := &Records{parsed: resolver.NewRecords(), jobs: map[string]*tallyJob{}, logs: map[string][]*record{}}
	for _, job := range jobs {
		records.addJob(job)
	}
	c := &converter{Resolution: records.resolve(), events: map[string]*resolver.Event{}}
	c.listDays()
	c.addMissedRepetitions()
	c.sorted = slices.SortedFunc(maps.Values(c.versions), compareOrder)
	for _, v := range c.sorted {
		c.convertSheet(v)
	}
	c.addDoubts()
	c.convertForeignLogs()
	c.convertSiteDecisions()
	for round := 0; round < maxAlignmentRounds && c.alignStates(); round++ {
	}
	var events []resolver.Event
	for _, id := range slices.Sorted(maps.Keys(c.events)) {
		events = append(events, *c.events[id])
	}
	return events
}

// listDays finds the days whose sums may report a sheet.
func (c *converter) listDays() {
	days := map[string]bool{}
	for _, v := range c.versions {
		if resolver.IsDay(v.day) {
			days[v.day], days[resolver.AddDays(v.day, -1)] = true, true
		}
	}
	for _, entry := range c.records.logs[DayLog] {
		days[entry.ID] = true
	}
	c.days = slices.DeleteFunc(slices.Sorted(maps.Keys(days)), func(day string) bool { return !resolver.IsDay(day) })
}

// addMissedRepetitions adds the records that the next sum of each day would have stored.
func (c *converter) addMissedRepetitions() {
	for _, day := range slices.Backward(c.days) {
		for _, entry := range c.listMissedRepetitions(day) {
			c.versions[entry.ID].repetition = entry
		}
	}
}

// addEvent names the event by its action and key.
func (c *converter) addEvent(event resolver.Event, key ...string) *resolver.Event {
	event.ID = resolver.ConvertedPrefix + resolver.HashKey(append(key, string(event.Action))...)[:16]
	c.events[event.ID] = &event
	return &event
}

func (c *converter) convertSheet(v *version) {
	_, fingerprint := cutFingerprint(v.id)
	if v.isImported() && !v.isLegacy() {
		fingerprint = ""
	}
	sent := &resolver.Event{
		ID: v.id, Action: resolver.ActionSend, IsConverted: true, Day: resolver.GetDay(v.id), Order: v.order, Fingerprint: fingerprint,
		Name: v.sent.Name, Time: v.sent.Time, Device: v.sent.Device, DeviceName: v.sent.DeviceName, RecoveryEpoch: uint64(v.sent.RecoveryEpoch),
		IsDelivery: v.isDelivery || v.sent.IsDelivery, CopyOf: v.aliasedID, Aliases: listAliases(v),
	}
	c.events[v.id] = sent
	if v.aliasedID == "" && v.duplicatedID != "" && !v.isWithdrawn && v.head == nil {
		sent.CopyOf, sent.IsDuplicate = v.duplicatedID, true
		if c.versions[v.duplicatedID].day != v.day { // the original was withdrawn, and has left the day since
			c.addEvent(resolver.Event{Action: resolver.ActionWithdraw, Sheet: v.id}, v.id, "copy")
		}
	}
	if v.day == "" {
		sent.Reason = v.sent.Reason
	}
	if v.needsReassignment() {
		sent.Reason = unorderedReason
	}
	if v.aliasedID != "" {
		return
	}
	if c.versions[v.correctedID] != nil && !slices.Contains(v.answeredIDs, v.correctedID) {
		sent.Sheet = v.correctedID
	}
	for _, id := range v.targetIDs {
		if c.versions[id] != nil && id != sent.Sheet && !slices.Contains(v.answeredIDs, id) {
			c.addEvent(resolver.Event{Action: resolver.ActionReplace, Sheet: v.id, Others: []string{id}, IsIntent: true}, v.id, id, "intent")
		}
	}
	c.convertDecisions(v)
}

// listAliases returns the other names that the earlier release accepted for v.
func listAliases(v *version) (aliases []string) {
	if stem, fingerprint := cutFingerprint(v.id); fingerprint != "" && strings.HasPrefix(stem, undatedPrefix) {
		name := strings.TrimPrefix(stem, undatedPrefix)
		aliases = append(aliases, resolver.FormatAlias(resolver.FormatDayPrefix(name[:min(len(name), len("2027-01-08"))])+"@"+fingerprint))
	} else if fingerprint != "" {
		aliases = append(aliases, resolver.FormatAlias(v.id))
	}
	if v.day != resolver.GetDay(v.id) {
		aliases = append(aliases, v.id+movedSuffix)
	}
	return slices.DeleteFunc(aliases, func(alias string) bool { return alias == "" })
}

// listReplacedVersions returns the sheets that v replaces, or would if it counted, by the token of that decision.
func (c *converter) listReplacedVersions(v *version) map[string][]*version {
	targets := map[string][]*version{}
	for _, id := range slices.Concat(v.targetIDs, listIDs(v.lineage[1:])) {
		target := c.versions[id]
		if target == nil || !slices.Contains(target.successorIDs, v.id) || target.head == nil && (v.isLive() || !target.isLive() && !v.isWithdrawn) {
			continue
		}
		token := ""
		for _, entry := range listEffective(target.entries) {
			if entry.Action == actionReplaced && slices.Contains(entry.Others, v.id) {
				token = entry.Token
			}
		}
		if !slices.Contains(targets[token], target) {
			targets[token] = append(targets[token], target)
		}
	}
	return targets
}

func listIDs(versions []*version) (ids []string) {
	for _, v := range versions {
		ids = append(ids, v.id)
	}
	return ids
}

// convertDecisions keeps the tokens and the order of the decisions that are in effect, so that a person can still undo them.
func (c *converter) convertDecisions(v *version) {
	var seen []string
	add := func(event resolver.Event, key string) {
		event.Sheet, event.Seen = v.id, slices.Concat(seen, event.Seen)
		seen = append(seen, c.addEvent(event, v.id, key).ID)
	}
	replaced := c.listReplacedVersions(v)
	addReplacement := func(token string) {
		if ids := listIDs(replaced[token]); ids != nil {
			add(resolver.Event{Action: resolver.ActionReplace, Others: ids, Token: token, IsWhole: true, IsRevision: v.isImported()}, token)
			delete(replaced, token)
		}
	}
	entries := listEffective(v.entries)
	for _, token := range slices.Sorted(maps.Keys(replaced)) {
		if !slices.ContainsFunc(entries, func(entry *record) bool { return entry.Action == actionReplace && entry.Token == token }) {
			addReplacement(token)
		}
	}
	for index, entry := range entries {
		isLast := !slices.ContainsFunc(entries[index+1:], func(later *record) bool { return later.Action == entry.Action })
		switch {
		case entry.Day != "" && v.day != "" && entry.Action == actionAssign:
			add(resolver.Event{Action: resolver.ActionAssign, Others: []string{v.id}, Day: entry.Day, Token: entry.Token}, entry.Token)
		case entry.Day != "" && v.day != "":
			add(resolver.Event{Action: resolver.ActionAssign, Others: []string{v.id}, Day: entry.Day}, "")
		case entry.Action == actionReplace:
			addReplacement(entry.Token)
		case entry.Action == actionConfirm:
			add(c.convertConfirmation(v, entry), entry.Token)
		case entry.Action == actionWithdraw && isLast && v.isWithdrawn:
			token := entry.Token
			defer func() { add(resolver.Event{Action: resolver.ActionWithdraw, Token: token}, "") }() // it has seen all others
		}
	}
}

func (c *converter) convertConfirmation(v *version, entry *record) resolver.Event {
	event := resolver.Event{Action: resolver.ActionConfirm, Token: entry.Token, Question: entry.Question}
	for _, id := range entry.Others {
		other := c.versions[id]
		isVersion := other != nil && (slices.Contains(v.successorIDs, id) || slices.Contains(other.successorIDs, v.id) ||
			slices.Contains(v.targetIDs, id) && !slices.Contains(v.answeredIDs, id) || slices.Contains(other.targetIDs, v.id) && !slices.Contains(other.answeredIDs, v.id))
		if id == anySheet || other != nil && !isVersion {
			event.Others = append(event.Others, id)
		}
	}
	return event
}

// addDoubts keeps the questions about the days that a clock may have begun too early.
func (c *converter) addDoubts() {
	for _, day := range c.days {
		lacksDay := c.makeDoubtTest(day)
		for _, v := range c.sorted {
			if v.day != "" && lacksDay(v) {
				c.events[v.id].DoubtDays = append(c.events[v.id].DoubtDays, day)
			}
		}
	}
}

// convertForeignLogs keeps the withdrawals and assignments of the jobs of other programs.
func (c *converter) convertForeignLogs() {
	for log, entries := range c.records.logs {
		if id := entries[0].ID; strings.HasSuffix(log, sheetLogSuffix) && id != "" && c.versions[id] == nil {
			v := &version{tallyJob: &tallyJob{Result: &resolver.Result{}, id: id}, entries: entries, sent: notSent}
			for _, entry := range listEffective(entries) {
				v.applyEntry(entry)
			}
			v.lineage = []*version{v}
			c.convertDecisions(v)
		}
	}
}

func (c *converter) resolveEvents() *resolver.Resolution {
	records := c.records.parsed.Clone()
	for id, event := range c.events {
		records.AddEvent(id, *event)
	}
	return records.Resolve("")
}

// alignStates adds events where the rules of the two resolvers differ, and reports whether it has added any.
func (c *converter) alignStates() bool {
	resolution, eventCount := c.resolveEvents(), len(c.events)
	for _, v := range c.sorted {
		if c.events[v.id].CopyOf == "" {
			c.alignState(v, resolution)
		}
	}
	return len(c.events) > eventCount
}

func (c *converter) alignState(v *version, resolution *resolver.Resolution) {
	state, _ := resolution.GetSheet(v.id)
	if v.head != nil && !v.isWithdrawn && state.State != client.SheetReplaced {
		c.addEvent(resolver.Event{Action: resolver.ActionReplace, Sheet: v.head.id, Others: []string{v.id}, IsWhole: true, IsRevision: true}, v.head.id, v.id, "head")
	}
	if !v.isLive() || v.head != nil {
		return
	}
	// The earlier rule let more deliveries add without an answer.
	conflictIDs := listIDs(c.listConflicts(v, true))
	addedIDs := slices.DeleteFunc(resolution.ListConflictIDs(v.id), func(id string) bool {
		other := c.versions[id]
		return slices.Contains(conflictIDs, id) || other.head != nil || slices.Contains(c.listRivals(other), v)
	})
	if len(addedIDs) > 0 {
		c.addEvent(resolver.Event{Action: resolver.ActionConfirm, Sheet: v.id, Others: addedIDs}, append(addedIDs, v.id)...)
		return
	}
	question, reason, others := c.findOpenQuestion(v)
	// A stored question also holds in the sum of a prefix, which may lack the sheet that causes the day's question.
	isStored := cmp.Or(v.question, c.findImportedQuestion(v)) != nil
	switch {
	case reason != "" && question != client.QuestionUnassigned && (state.State == client.SheetCounted || state.Question != question || isStored):
		c.addEvent(resolver.Event{Action: resolver.ActionAsk, Sheet: v.id, Others: listIDs(others), Question: string(question), Reason: reason}, v.id)
	case reason != "" && state.State == client.SheetCounted:
		c.addEvent(resolver.Event{Action: resolver.ActionAsk, Sheet: v.id, Reason: reason}, v.id)
	case reason == "" && state.State == client.SheetUndecided && state.Question != client.QuestionUnknownSite:
		answer, _ := resolution.MakeEvent(resolver.Command{Action: resolver.ActionConfirm, ID: v.id, Question: &state.Question, SeenCount: resolver.AnyCount})
		if answer != nil {
			c.addEvent(*answer, v.id, answer.Question, strconv.Itoa(len(answer.Others)), cmp.Or(answer.Others...))
		}
	}
}
