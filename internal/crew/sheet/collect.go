package sheet

import (
	"cmp"
	"context"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// pendingRecordWait is how long one page of a listing waits for the values of saved records.
	pendingRecordWait = 2 * time.Second
	// maxConcurrentPages is half of what a node admits.
	maxConcurrentPages = 2
)

// indexPrefixes start the records that only help a sender find other sheets. No state depends on them.
var indexPrefixes = []string{contentIndexPrefix, deliveryIndexPrefix, indexPrefix + "name/"}

var tallyPrograms = programs.ListDigests(ProgramName)

// IsResolverInput reports whether the sum of some day may depend on a job, given the digest of its program.
func IsResolverInput(id, program string) bool {
	return GetDay(id) != "" || program == recordProgram || slices.Contains(tallyPrograms, program)
}

// ListInputPrefixes returns the ID prefixes of the jobs on which the states of the sheets under prefix depend.
func ListInputPrefixes(prefix string) []string {
	if strings.HasPrefix(prefix, ProgramName) {
		return []string{cmp.Or(dayPattern.FindString(prefix), prefix), siteDecisionLog}
	}
	return []string{prefix}
}

// collector fills Records from listings.
type collector struct {
	*Service
	records    *Records
	listedDays []string
	inventory  inventory            // only for the sum of a day
	policy     model.Policy         // when the sum began
	failures   []model.ShardFailure // guarded by records.mutex
}

// Sum returns the sum of day or, if that is empty, of the jobs under prefix. It lacks the jobs of the failed shards.
func (s *Service) Sum(ctx context.Context, day, prefix string) (sum *client.Sum, failures []model.ShardFailure, err error) {
	c := &collector{Service: s, records: NewRecords(), policy: s.device.GetView().Policy}
	if day == "" {
		sum, err = c.sumPrefix(ctx, prefix)
	} else {
		sum, err = c.sumDay(ctx, day)
	}
	slices.SortFunc(c.failures, func(left, right model.ShardFailure) int { return cmp.Compare(left.Shard, right.Shard) })
	return sum, slices.CompactFunc(c.failures, func(left, right model.ShardFailure) bool { return left.Shard == right.Shard }), err
}

func (c *collector) sumPrefix(ctx context.Context, prefix string) (*client.Sum, error) {
	err := runConcurrently(ListInputPrefixes(prefix), func(_ int, prefix string) error { return c.addListing(ctx, model.ListFilter{Prefix: prefix}) })
	if err == nil {
		err = c.rereadLogs(ctx)
	}
	if err != nil {
		return nil, err
	}
	resolution := c.records.Resolve(prefix)
	sum := &client.Sum{Prefix: prefix, Sheets: resolution.ListSheets(prefix)}
	c.repairIndex(ctx, resolution, sum.Sheets)
	return sum, resolution.addTotals(sum)
}

// sumDay lists day, earlier days until one of them has sheets, those that auditIndex has not finished, and those that may have a file of day.
func (c *collector) sumDay(ctx context.Context, day string) (*client.Sum, error) {
	conditions, err := c.readConditions(ctx)
	if err != nil {
		return nil, err
	}
	entries, err := c.refreshLog(ctx, &c.days)
	if ignoreBlockedShard(err) != nil {
		return nil, err
	}
	if isDay(day) {
		if err = c.loadInventory(ctx); err != nil {
			return nil, err
		}
	}

	days := []string{day, findDayBefore(listDays(entries), day), findDayBefore(slices.Collect(maps.Keys(c.inventory)), day)}
	for {
		err = c.addDays(ctx, days)
		if err != nil {
			return nil, err
		}
		resolution, knownDays := c.records.Resolve(""), c.records.ListDays()
		previousDay := resolution.findPreviousDay(day)
		days = listEarlyDays(listDays(c.records.logs[dayLog]), day, conditions.ClockDay)
		for _, entry := range c.records.listEarlyEntries(day) {
			days = append(days, entry.Day)
		}
		days = slices.Concat(days, c.listUnauditedDays(day), c.inventory.listDaysWithSameFile(resolution, day))
		if unlistedDay := findDayBefore(slices.DeleteFunc(knownDays, c.isListed), day); unlistedDay > previousDay || !c.isListed(previousDay) {
			days = append(days, unlistedDay)
		}
		days = slices.DeleteFunc(days, c.isListed)
		if len(days) == 0 {
			resolution, err = c.addAbsentSites(ctx, resolution, day)
			if err == nil {
				resolution, err = c.storeRepetitions(ctx, resolution, day)
			}
			if err != nil {
				return nil, err
			}
			sum, err := resolution.SumDay(day, conditions)
			if err == nil {
				err = c.storeDoubts(ctx, resolution, sum)
			}
			c.repairIndex(ctx, resolution, sum.Sheets)
			c.announceListedDays(ctx, resolution)
			c.auditIndex(ctx, resolution, day, conditions.ClockDay)
			return sum, err
		}
	}
}

// addAbsentSites reads the stock counts of unlisted days, for the open sites that have none on a listed one.
func (c *collector) addAbsentSites(ctx context.Context, resolution *Resolution, day string) (*Resolution, error) {
	expected, closingDays := resolution.findExpectedSites(day), resolution.getSiteList(day).closingDays
	var ids []string
	for log, entries := range c.records.logs {
		for _, entry := range entries {
			site := cmp.Or(entry.Sites...)
			if strings.HasPrefix(log, stockIndexPrefix) && entry.Day > closingDays[site] && entry.Day < day && !c.isListed(entry.Day) &&
				!expected[site].needsStockCount && !resolution.hasStockCount(day, site) {
				ids = append(ids, entry.ID)
			}
		}
	}
	if len(ids) == 0 || len(c.failures) > 0 || !isDay(day) {
		return resolution, nil
	}
	r := c.newRequest(ctx)
	r.records, r.isListingReused = c.records, true
	r.loadSheets(ids...)
	return c.records.Resolve(""), r.err
}

func findDayBefore(days []string, day string) (latestDay string) {
	for _, other := range days {
		if other < day && day != client.NoDay {
			latestDay = max(latestDay, other)
		}
	}
	return latestDay
}

func (c *collector) isListed(day string) bool { return day == "" || slices.Contains(c.listedDays, day) }

// addDays lists the sheets of days, and of the days from which sheets were assigned to them.
// The first listing includes the sheets and records whose IDs name no day.
func (c *collector) addDays(ctx context.Context, days []string) error {
	for len(days) > 0 {
		var filters []model.ListFilter
		for ; len(days) > 0; days = days[1:] {
			if len(c.listedDays) == 0 {
				filters, c.listedDays = append(filters, c.MakeDayFilter(days[0])), append(c.listedDays, days[0])
			} else if !c.isListed(days[0]) {
				filters, c.listedDays = append(filters, model.ListFilter{Prefix: ProgramName + "/" + days[0] + "/"}), append(c.listedDays, days[0])
			}
		}
		err := runConcurrently(filters, func(_ int, filter model.ListFilter) error { return c.addListing(ctx, filter) })
		if err != nil {
			return err
		}
		for _, assignment := range c.records.listAssignments() {
			if isDay(assignment.Day) && c.isListed(assignment.Day) && !c.isListed(GetDay(assignment.ID)) {
				days = append(days, GetDay(assignment.ID))
			}
		}
	}
	c.records.pendingIDs = slices.DeleteFunc(c.records.pendingIDs, c.isIndexOfListedDay)
	if err := c.rereadLogs(ctx); err != nil {
		return err
	}
	return c.addReplacements(ctx)
}

// MakeDayFilter selects the jobs of a day, which may be [client.NoDay], and the sheets and records whose IDs name no day.
func (s *Service) MakeDayFilter(day string) model.ListFilter {
	prefix, _ := FormatDayPrefix(day)
	tally, _ := s.tally.getReference() // the module is embedded
	filter := model.ListFilter{
		Prefix: cmp.Or(prefix, undatedPrefix), Programs: []model.Digest{tally.Digest, recordDigest},
		ExcludedPrefixes: append(slices.Clip(indexPrefixes), ProgramName+"/####-##-##/", stockIndexPrefix+hashKey(day)),
	}
	for _, text := range tallyPrograms {
		released, _ := hex.DecodeString(strings.TrimPrefix(text, "sha256:")) // the list is embedded
		filter.Programs = append(filter.Programs, model.Digest(released))
	}
	return filter
}

func (c *collector) addListing(ctx context.Context, filter model.ListFilter) error {
	filter.IncludesOutputs = true
	return c.visitPages(ctx, filter, c.addPage)
}

type pageVisitor func(context.Context, model.ListPage) error

// visitPages reads a listing of several pages in concurrent ranges of keys. The pages may overlap.
func (c *collector) visitPages(ctx context.Context, filter model.ListFilter, visitPage pageVisitor) error {
	next, err := c.listPage(ctx, filter, model.JobKey{}, visitPage)
	if err != nil || next == (model.JobKey{}) {
		return err
	}
	starts := slices.DeleteFunc([]model.JobKey{next, {0x55}, {0xaa}}, func(start model.JobKey) bool { return start.Compare(next) < 0 })
	return runConcurrently(starts, func(index int, from model.JobKey) (err error) {
		for err == nil && from != (model.JobKey{}) && (index+1 == len(starts) || from.Compare(starts[index+1]) < 0) {
			from, err = c.listPage(ctx, filter, from, visitPage)
		}
		return err
	})
}

// listPage returns the start of the next page.
func (c *collector) listPage(ctx context.Context, filter model.ListFilter, from model.JobKey, visitPage pageVisitor) (model.JobKey, error) {
	c.pageSlots <- struct{}{}
	page, err := c.device.ListPage(ctx, filter, from)
	<-c.pageSlots
	if err != nil || page.Cause != model.CauseNone {
		return from, cmp.Or[error](err, &UnavailableError{Answer: model.Answer{Cause: page.Cause}})
	}
	c.records.mutex.Lock()
	c.failures = append(c.failures, page.Failures...)
	c.records.mutex.Unlock()
	return page.Next, visitPage(ctx, page)
}

// addPage reads what a listing omits: the message of a failure, a large output, and the value of a record that is about to commit.
func (c *collector) addPage(ctx context.Context, page model.ListPage) error {
	var partialJobs []model.ListedJob
	for _, listed := range page.Jobs {
		switch outcome := listed.Outcome; {
		case outcome == nil && listed.Spec.Program.Digest != recordDigest:
			c.records.AddOutcome(listed.ID, listed.Spec, nil, nil)
		case outcome != nil && outcome.ExitCode == 0 && outcome.OutputRef.IsInline():
			c.records.AddOutcome(listed.ID, listed.Spec, outcome, outcome.Output)
		default:
			partialJobs = append(partialJobs, listed)
		}
	}
	deadline := time.Now().Add(pendingRecordWait)
	return runConcurrently(partialJobs, func(_ int, listed model.ListedJob) error {
		saved, err := c.readJob(ctx, listed.ID, max(0, time.Until(deadline)))
		if saved != nil {
			err = c.addJob(ctx, c.records, listed.ID, saved)
		}
		if saved == nil || err != nil {
			c.records.AddOutcome(listed.ID, listed.Spec, nil, nil)
		}
		return ctx.Err()
	})
}

func (s *Service) addJob(ctx context.Context, records *Records, id string, saved *model.Answer) error {
	output, err := s.readOutput(ctx, saved)
	if err == nil {
		records.AddOutcome(id, saved.Spec, saved.Outcome, output)
	}
	return err
}
