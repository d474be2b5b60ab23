package legacy

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// The first two releases stored no state: their sums compared file names and totals. This file
// repeats those comparisons among the sheets of those releases only, so that each keeps its state.

// maxComparedSheets bounds the earlier sheets of a site that those releases compared a sheet with.
const maxComparedSheets = 1000

var legacyPrograms = append(tallyPrograms[:2:2], recordProgram)

func (j *tallyJob) isLegacy() bool { return slices.Contains(legacyPrograms, j.program) }

// listComparedSites returns the keys of the job's sites. In the legacy ones, spaces and punctuation are significant.
func listComparedSites(job *tallyJob, isLegacy bool) (sites []string) {
	if !isLegacy {
		return job.Sites
	}
	for _, name := range job.SiteNames {
		sites = append(sites, supply.FoldText(name))
	}
	slices.Sort(sites)
	return sites
}

// rankChain returns a lower rank for the one of two similar chains that counts.
func (r *Records) rankChain(c *chain) int {
	switch latest := c.getLatest(); {
	case latest.State == client.SheetWithdrawn:
		return -2
	case latest.State != client.SheetCounted || !latest.isLegacy():
		return 2
	case slices.ContainsFunc(c.jobs, r.hasAnswer):
		return -1
	case len(c.jobs) == 1 && r.logs[c.originalID+undecidedSuffix] != nil:
		return 1
	}
	return 0
}

func compareChains(left, right *chain) int {
	return cmp.Or(left.rank-right.rank, len(right.jobs)-len(left.jobs), len(left.originalID)-len(right.originalID), strings.Compare(left.originalID, right.originalID))
}

// hasAnswer reports whether job is confirmed because of a question to its sender, and not one of the sum.
func (r *Records) hasAnswer(job *tallyJob) bool {
	return r.isConfirmed(job) && (r.getLastEntry(job.id+confirmedSuffix).Question != "" || r.logs[job.id+undecidedSuffix] != nil)
}

// trimToLegacy returns c without the revisions that later releases have added, or nil if its last job then has no totals.
func (c *chain) trimToLegacy() *chain {
	part := *c
	for len(part.jobs) > 0 && !part.getLatest().isLegacy() {
		part.jobs = part.jobs[:len(part.jobs)-1]
	}
	if len(part.jobs) == 0 || part.getLatest().State != client.SheetCounted {
		return nil
	}
	return &part
}

// compareWithEarlier adds the question that those releases asked about c. Without one, it enters c in m.earlier.
func (m *importer) compareWithEarlier(c *chain) {
	latest := c.getLatest()
	var keys, outputKeys []string
	for _, job := range c.jobs {
		switch {
		case latest.State == client.SheetWithdrawn:
			keys = append(keys, actionWithdraw+c.formatInputKey(job))
		// A version without rows or of other sites, which a later one has reverted, is not compared.
		case latest.State == client.SheetCounted && len(job.Sites) > 0 && (job == c.jobs[0] || slices.ContainsFunc(job.Sites, latest.HasSite)):
			keys, outputKeys = append(keys, c.formatInputKey(job)), append(outputKeys, job.OutputDigest)
		}
	}
	if slices.ContainsFunc(c.jobs, m.hasAnswer) {
		keys = append(keys, outputKeys...)
	} else if part := c.trimToLegacy(); part != nil && latest.State == client.SheetCounted && !slices.ContainsFunc(c.jobs, m.isConfirmed) {
		similarityKeys := append(part.computeProfile(), outputKeys...)
		c.totalHashes = part.totalHashes
		if question := m.findLegacyQuestion(part, similarityKeys); question != nil {
			m.addEntry(part.getLatest().id, question)
			return
		}
		keys = slices.Concat(keys, similarityKeys, listComparedSites(part.getLatest(), true))
	}
	for _, key := range keys {
		m.earlier[[2]string{c.scope, key}] = append(m.earlier[[2]string{c.scope, key}], c)
	}
}

func (m *importer) findLegacyQuestion(c *chain, keys []string) *record {
	latest := c.getLatest()
	if question := m.getLastEntry(c.originalID + undecidedSuffix); question != nil && len(c.jobs) == 1 {
		return makeQuestion(question.Reason, question.ID)
	}
	if others := m.earlier[[2]string{c.scope, actionWithdraw + c.formatInputKey(latest)}]; others != nil && len(c.jobs) == 1 && len(latest.Sites) > 0 {
		return makeQuestion("it is a copy of a version of " + others[0].originalID + ", which was withdrawn")
	}
	for _, key := range keys {
		if others := m.earlier[[2]string{c.scope, key}]; others != nil {
			return makeQuestion("it has the name or the totals of a version of "+others[0].originalID, others[0].getLatest().id)
		}
	}
	for _, site := range listComparedSites(latest, true) {
		others := m.earlier[[2]string{c.scope, site}]
		for _, other := range others[max(0, len(others)-maxComparedSheets):] {
			if haveHalfInCommon(c.totalHashes, other.totalHashes) {
				return makeQuestion("it may be an edit or a part of "+other.getLatest().id+", with which it shares totals", other.getLatest().id)
			}
		}
	}
	return nil
}

// computeProfile sets c.totalHashes to the sorted hashes of the nonzero totals. It returns the
// keys that combine the file's name with each of its sites, and with its totals without their sites.
func (c *chain) computeProfile() (nameKeys []string) {
	var hashWithoutSites uint64
	for _, row := range c.getLatest().ListTotals() {
		name := row.Name
		total := supply.Total{Name: supply.Name{Item: supply.FoldText(name.Item), Unit: supply.FoldText(name.Unit)}, Quantity: row.Quantity}
		hashWithoutSites += maphash.Comparable(hashSeed, total)
		total.Site = supply.FoldText(name.Site)
		if total.Quantity != 0 {
			c.totalHashes = append(c.totalHashes, maphash.Comparable(hashSeed, total))
		}
	}
	slices.Sort(c.totalHashes)
	stem, fingerprint := cutFingerprint(c.originalID)
	if len(c.getLatest().Sites) == 0 || fingerprint != "" && stem == resolver.GetDirectory(c.originalID) {
		return nil
	}
	name := foldFileName(stem)
	for _, part := range append(listComparedSites(c.getLatest(), true), strconv.FormatUint(hashWithoutSites, 16)) {
		nameKeys = append(nameKeys, name+"\x00"+part)
	}
	return nameKeys
}
