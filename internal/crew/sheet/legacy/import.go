package legacy

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// A job that was not sent as a sheet under the later releases has no log of how it was sent: it has an ID that its
// submitter chose, or is from an earlier release. importJobs derives the first entries of its log, and stores nothing.

// The suffixes of the records that the first two releases wrote about a job.
const (
	undecidedSuffix = "/undecided"
	confirmedSuffix = "/confirmed"
	datedSuffix     = "/dated"
	movedSuffix     = "/moved"
)

// misspeltRevisionPattern matches the end of an ID that was probably meant as a revision.
var misspeltRevisionPattern = regexp.MustCompile(`(?i)/\s*revis[a-z]*[ _.-]*\d+\s*$`)

func getRevisionNumbers(job *tallyJob) []uint64 {
	_, numbers := resolver.SplitRevisions(job.id)
	return numbers
}

// chain is an original job with its revisions. Earlier releases stored a withdrawal as a revision.
type chain struct {
	originalID, scope string
	jobs              []*tallyJob
	rank              int      // see rankChain
	totalHashes       []uint64 // see computeProfile
}

func (c *chain) getLatest() *tallyJob { return c.jobs[len(c.jobs)-1] }

// getLastEntry returns nil for a record or log that does not exist.
func (r *Records) getLastEntry(log string) *record {
	if entries := r.logs[log]; len(entries) > 0 {
		return entries[len(entries)-1]
	}
	return nil
}

func (r *Records) isConfirmed(job *tallyJob) bool { return r.logs[job.id+confirmedSuffix] != nil }

func (r *Records) needsImport(id string) bool {
	return r.jobs[id] != nil &&
		(r.jobs[id].isLegacy() || !slices.ContainsFunc(r.logs[formatSheetLog(id)], func(entry *record) bool { return entry.ID == id && entry.Action == actionSend }))
}

// importer is one call of importJobs.
type importer struct {
	*Records
	entries      map[string][]*record // by job ID
	isMoveTarget map[string]bool
	earlier      map[[2]string][]*chain // by scope, and by each key with which a later chain is compared
}

func (m *importer) addEntry(id string, entry *record) { m.entries[id] = append(m.entries[id], entry) }

// importJobs returns the entries of each imported job, by its ID.
func (r *Records) importJobs() map[string][]*record {
	m := &importer{r, map[string][]*record{}, map[string]bool{}, map[[2]string][]*chain{}}
	var chains []*chain
	for id, jobs := range r.groupRevisions() {
		if moved := r.getLastEntry(id + movedSuffix); moved != nil && len(jobs) == 1 && (r.jobs[moved.ID] != nil || strings.HasPrefix(id, undatedPrefix)) {
			m.addEntry(id, &record{Action: actionMove, Others: []string{moved.ID}})
		} else {
			chains = append(chains, m.importChain(id, jobs))
		}
	}
	for log, entries := range r.logs {
		if strings.HasSuffix(log, movedSuffix) {
			m.isMoveTarget[entries[0].ID] = true
		}
	}
	slices.SortFunc(chains, compareChains)
	for _, c := range chains {
		if verdict := cmp.Or(m.findDuplicate(c), m.checkRevisions(c)); verdict != nil {
			m.addEntry(c.getLatest().id, verdict)
		} else {
			m.compareWithEarlier(c)
		}
	}
	return m.entries
}

// groupRevisions returns the imported jobs by their original IDs, in the order of their revisions.
func (r *Records) groupRevisions() map[string][]*tallyJob {
	groups := map[string][]*tallyJob{}
	for id, job := range r.jobs {
		if originalID, _ := resolver.SplitRevisions(id); r.needsImport(id) {
			groups[originalID] = append(groups[originalID], job, cmp.Or(r.jobs[originalID], job)) // the original may be a sent sheet
		}
	}
	for id, jobs := range groups {
		slices.SortFunc(jobs, func(left, right *tallyJob) int {
			return cmp.Or(slices.Compare(getRevisionNumbers(left), getRevisionNumbers(right)), strings.Compare(left.id, right.id))
		})
		groups[id] = slices.Compact(jobs)
	}
	return groups
}

// importChain translates revisions, and the stored assignment and withdrawal, into decisions.
func (m *importer) importChain(originalID string, jobs []*tallyJob) *chain {
	assignedDay := cmp.Or(m.getLastEntry(assignmentPrefix+resolver.HashKey(originalID)+"/"), &record{}).Day
	c := &chain{originalID: originalID, jobs: jobs, scope: resolver.FindScope(originalID, cmp.Or(assignedDay, resolver.GetDay(originalID)), "")}
	c.rank = m.rankChain(c)
	previousID := ""
	for _, job := range jobs {
		m.entries[job.id] = nil
		if job.isLegacy() {
			m.addEntry(job.id, &record{Action: actionImport, Others: []string{previousID}, legacyGroup: c.scope, IsDated: m.logs[originalID+datedSuffix] != nil})
		}
		if job.State == client.SheetWithdrawn {
			m.addEntry(job.id, &record{Action: actionMove, Others: []string{cmp.Or(previousID, originalID)}})
			continue
		}
		if assignedDay != "" {
			m.addEntry(job.id, &record{Action: actionAssign, Token: resolver.HashKey(actionAssign, originalID), Day: assignedDay})
		}
		if previousID != "" {
			token := resolver.HashKey(actionReplace, job.id)
			m.addEntry(previousID, &record{Action: actionReplaced, Token: token, Others: []string{job.id}})
			m.addEntry(job.id, &record{Action: actionReplace, Token: token, Others: []string{previousID}})
		}
		previousID = job.id
	}
	for _, job := range jobs {
		if c.getLatest().State == client.SheetWithdrawn {
			m.addEntry(job.id, &record{Action: actionWithdraw, Token: resolver.HashKey(actionWithdraw, originalID)})
		}
	}
	return c
}

// formatInputKey is equal for the byte-identical jobs of one day or directory.
func (c *chain) formatInputKey(job *tallyJob) string {
	return resolver.FindScope(job.id, c.scope, "") + job.ContentKey
}

// findDuplicate returns an entry if the latest job of c is a copy of a job in a counted chain.
func (m *importer) findDuplicate(c *chain) *record {
	latest := c.getLatest()
	for _, other := range m.earlier[[2]string{c.scope, c.formatInputKey(latest)}] {
		for _, job := range slices.Backward(other.jobs) {
			if job.ContentKey == latest.ContentKey && (len(c.jobs) == 1 || job == other.getLatest()) {
				return &record{Action: actionDuplicate, Others: []string{job.id}}
			}
		}
	}
	return nil
}

func makeQuestion(reason string, otherIDs ...string) *record {
	return &record{Action: actionAsk, Reason: reason, Others: otherIDs}
}

// checkRevisions returns a question if the latest revision may not be meant to replace the earlier ones.
func (m *importer) checkRevisions(c *chain) *record {
	latest := c.getLatest()
	switch {
	case latest.State != client.SheetCounted || m.isConfirmed(latest):
		return nil
	case c.jobs[0].id != c.originalID && !m.isConfirmed(c.jobs[0]):
		return makeQuestion("it corrects " + c.originalID + ", which does not exist")
	case len(c.jobs) == 1 && misspeltRevisionPattern.MatchString(latest.id):
		return makeQuestion("its ID looks like a correction, but does not end in " + resolver.RevisionSeparator + "N")
	case len(c.jobs) == 1:
		return nil
	}
	previous := c.jobs[len(c.jobs)-2]
	earlier, later := getRevisionNumbers(previous), getRevisionNumbers(latest)
	skipsNumber := len(earlier) == len(later) && later[len(later)-1] != earlier[len(later)-1]+1
	if len(earlier) > len(later) || slices.Equal(earlier, later) || skipsNumber && (m.isMoveTarget[previous.id] || previous.State == client.SheetWithdrawn) {
		return makeQuestion("it and " + previous.id + " are two corrections of one sheet")
	}
	var baseline *tallyJob
	for _, job := range c.jobs {
		if job.State == client.SheetCounted && (baseline == nil || m.isConfirmed(job)) {
			baseline = job
		}
	}
	if !slices.Equal(listComparedSites(latest, latest.isLegacy()), listComparedSites(baseline, latest.isLegacy())) {
		return makeQuestion("it covers other sites than " + baseline.id + ", which it replaces")
	}
	return nil
}
