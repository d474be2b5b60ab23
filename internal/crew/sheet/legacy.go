package sheet

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// The first two releases stored no state: their sums compared file names and totals. This file
// repeats those comparisons among the sheets of those releases only, so that each keeps its state.

// maxComparedSheets bounds the earlier sheets of a site that those releases compared a sheet with.
const maxComparedSheets = 1000

var (
	legacyPrograms = append(tallyPrograms[:2:2], recordProgram)
	copyPattern    = regexp.MustCompile(`(?:\.(?:csv|tsv|txt|xlsx)|\s*\(\d+\)|[/ _.-]+(?:copy|corrected|correction|fixed|final|new|rev[a-z]{0,6}|v)[ _.-]*\d*|[\s/]+)+$`)
)

func (j *tallyJob) isLegacy() bool { return slices.Contains(legacyPrograms, j.spec.Program) }

// listComparedSites returns the keys of the job's sites. In the legacy ones, spaces and punctuation are significant.
func listComparedSites(job *tallyJob, isLegacy bool) (sites []string) {
	if !isLegacy {
		return job.sites
	}
	for _, name := range job.siteNames {
		sites = append(sites, supply.FoldText(name))
	}
	slices.Sort(sites)
	return sites
}

// legacyComparer judges the chains of one scope, each against those that it has counted before.
type legacyComparer struct {
	*Records
	scope          string
	isMoveTarget   map[string]bool
	withdrawnInput map[string]string   // the original IDs of withdrawn chains
	counted        map[string][]*chain // by input digest, output digest, name key and site
	rows           map[*chain][]row    // nonzero, sorted, and with one name index for all spellings
	nameIndexes    map[supply.Name]int
	foldedIndexes  map[int]int
}

// newLegacyComparer also sorts chains, so that the first of two similar ones is the one that counts.
func newLegacyComparer(records *Records, scope string, chains []*chain) *legacyComparer {
	l := &legacyComparer{records, scope, map[string]bool{}, map[string]string{}, map[string][]*chain{}, map[*chain][]row{}, map[supply.Name]int{}, map[int]int{}}
	for log, entries := range records.logs {
		if strings.HasSuffix(log, movedSuffix) {
			l.isMoveTarget[entries[0].ID] = true
		}
	}
	ranks := map[*chain]int{}
	for _, c := range chains {
		switch latest := c.getLatest(); {
		case latest.state == client.SheetWithdrawn:
			for _, job := range c.jobs {
				l.withdrawnInput[l.getInputKey(job)] = c.originalID
			}
		case latest.state != client.SheetCounted || !latest.isLegacy():
			ranks[c] = 2
		case l.hasAnswer(c):
			ranks[c] = -1
		case len(c.jobs) == 1 && l.logs[c.originalID+undecidedSuffix] != nil:
			ranks[c] = 1
		}
	}
	slices.SortFunc(chains, func(left, right *chain) int {
		return cmp.Or(ranks[left]-ranks[right], len(right.jobs)-len(left.jobs), len(left.originalID)-len(right.originalID), strings.Compare(left.originalID, right.originalID))
	})
	return l
}

// getInputKey is equal for the byte-identical jobs of one day or directory.
func (l *legacyComparer) getInputKey(job *tallyJob) string {
	return findScope(job.id, l.scope, "") + job.spec.InputSHA256
}

// hasAnswer reports whether c is confirmed because of a question to its sender, and not one of the sum.
func (l *legacyComparer) hasAnswer(c *chain) bool {
	return slices.ContainsFunc(c.jobs, func(job *tallyJob) bool {
		return l.isConfirmed(job) && (l.getLastEntry(job.id+confirmedSuffix).Question != "" || l.logs[job.id+undecidedSuffix] != nil)
	})
}

// judgeChain returns the entry that keeps the latest job of c from counting, or nil.
func (l *legacyComparer) judgeChain(c *chain) *record {
	latest := c.getLatest()
	for _, other := range l.counted[l.getInputKey(latest)] {
		for _, job := range slices.Backward(other.jobs) {
			if job.spec.InputSHA256 == latest.spec.InputSHA256 && (len(c.jobs) == 1 || job == other.getLatest()) {
				return &record{Action: actionDuplicate, Others: []string{job.id}}
			}
		}
	}
	if latest.state != client.SheetCounted {
		return nil
	}
	// A version without rows or of other sites, which a later one has reverted, is not compared.
	jobs := slices.DeleteFunc(slices.Clone(c.jobs), func(job *tallyJob) bool {
		return len(job.rows) == 0 || job != c.jobs[0] && !slices.ContainsFunc(job.sites, latest.hasSite)
	})
	isCompared := latest.isLegacy() && !slices.ContainsFunc(c.jobs, l.isConfirmed)
	question := l.checkRevisions(c, l.isMoveTarget)
	var keys []string
	if question == nil && isCompared {
		nameKeys := l.listNameKeys(c)
		question, keys = l.compareChain(c, jobs, nameKeys), slices.Concat(nameKeys, listComparedSites(latest, true))
	}
	if question != nil {
		return question
	}
	for _, job := range jobs {
		keys = append(keys, l.getInputKey(job))
		if isCompared || l.hasAnswer(c) {
			keys = append(keys, job.outputDigest)
		}
	}
	for _, key := range keys {
		l.counted[key] = append(l.counted[key], c)
	}
	return nil
}

func (l *legacyComparer) compareChain(c *chain, jobs []*tallyJob, nameKeys []string) *record {
	latest := c.getLatest()
	if question := l.getLastEntry(c.originalID + undecidedSuffix); question != nil && len(c.jobs) == 1 {
		return makeQuestion(question.Reason, question.ID)
	}
	if withdrawnID := l.withdrawnInput[l.getInputKey(latest)]; withdrawnID != "" && len(c.jobs) == 1 && len(latest.rows) > 0 {
		return makeQuestion("it is a copy of a version of " + withdrawnID + ", which was withdrawn")
	}
	keys := slices.Clone(nameKeys)
	for _, job := range jobs {
		keys = append(keys, job.outputDigest)
	}
	for _, key := range keys {
		if others := l.counted[key]; others != nil {
			return makeQuestion("it has the name or the totals of a version of "+others[0].originalID, others[0].getLatest().id)
		}
	}
	rows := l.foldRows(latest)
	l.rows[c] = rows
	for _, site := range listComparedSites(latest, true) {
		others := l.counted[site]
		for _, other := range others[max(0, len(others)-maxComparedSheets):] {
			if haveHalfInCommon(rows, l.rows[other]) {
				return makeQuestion("it may be an edit or a part of "+other.getLatest().id+", with which it shares totals", other.getLatest().id)
			}
		}
	}
	return nil
}

// listNameKeys combines the file's name with each of its sites, and with its totals without their sites.
func (l *legacyComparer) listNameKeys(c *chain) (keys []string) {
	stem, fingerprint := cutFingerprint(c.originalID)
	var totals []string
	for _, row := range c.getLatest().rows {
		totals = append(totals, l.keys[row.nameIndex].Item+"\x00"+l.keys[row.nameIndex].Unit+"\x00"+row.quantity.String())
	}
	if totals == nil || fingerprint != "" && stem == getDirectory(c.originalID) {
		return nil
	}
	slices.Sort(totals)
	name := copyPattern.ReplaceAllString(supply.FoldText(stem), "")
	for _, part := range append(listComparedSites(c.getLatest(), true), hashKey(totals...)) {
		keys = append(keys, name+"\x00"+part)
	}
	return keys
}

func (l *legacyComparer) foldRows(job *tallyJob) []row {
	rows := slices.DeleteFunc(slices.Clone(job.rows), func(row row) bool { return row.quantity == 0 })
	for index, row := range rows {
		if l.foldedIndexes[row.nameIndex] == 0 {
			name := l.names[row.nameIndex]
			key := supply.Name{Site: supply.FoldText(name.Site), Item: supply.FoldText(name.Item), Unit: supply.FoldText(name.Unit)}
			l.nameIndexes[key] = cmp.Or(l.nameIndexes[key], len(l.nameIndexes)+1)
			l.foldedIndexes[row.nameIndex] = l.nameIndexes[key]
		}
		rows[index].nameIndex = l.foldedIndexes[row.nameIndex]
	}
	slices.SortFunc(rows, func(left, right row) int { return left.nameIndex - right.nameIndex })
	return rows
}

// haveHalfInCommon reports whether at least half of the shorter of two sorted lists is in both.
func haveHalfInCommon(left, right []row) bool {
	equalCount, index := 0, 0
	for _, row := range left {
		for index < len(right) && right[index].nameIndex < row.nameIndex {
			index++
		}
		if index < len(right) && right[index] == row {
			equalCount++
		}
	}
	return equalCount > 0 && 2*equalCount >= min(len(left), len(right))
}
