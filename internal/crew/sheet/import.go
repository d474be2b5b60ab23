package sheet

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/client"
)

// A job that was not sent as a sheet under this release has no log of how it was sent: it has an ID that its
// submitter chose, or is from an earlier release. importJobs derives the first entries of its log, and stores nothing.

// The suffixes of revisions, and of the records that earlier releases wrote about a job.
const (
	revisionSeparator = "/revision-"
	undecidedSuffix   = "/undecided"
	confirmedSuffix   = "/confirmed"
	datedSuffix       = "/dated"
	movedSuffix       = "/moved"
)

// misspeltRevisionPattern matches the end of an ID that was probably meant as a revision.
var misspeltRevisionPattern = regexp.MustCompile(`(?i)/\s*revis[a-z]*[ _.-]*\d+\s*$`)

// splitRevisions splits "ID/revision-N", which may have several such suffixes.
func splitRevisions(id string) (originalID string, numbers []uint64) {
	index := strings.LastIndex(id, revisionSeparator)
	if index < 0 {
		return id, nil
	}
	number, err := strconv.ParseUint(id[index+len(revisionSeparator):], 10, 64)
	if err != nil {
		return id, nil
	}
	originalID, numbers = splitRevisions(id[:index])
	return originalID, append(numbers, number)
}

func getRevisionNumbers(job *tallyJob) []uint64 {
	_, numbers := splitRevisions(job.id)
	return numbers
}

// chain is an original job with its revisions. Earlier releases stored a withdrawal as a revision.
type chain struct {
	originalID, assignedDay string
	jobs                    []*tallyJob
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.jobs[id] != nil &&
		(r.jobs[id].isLegacy() || !slices.ContainsFunc(r.logs[formatSheetLog(id)], func(entry *record) bool { return entry.ID == id && entry.Action == actionSend }))
}

// importJobs returns the entries of each imported job, by its ID. prefix is that of Resolve.
func (r *Records) importJobs(prefix string) map[string][]*record {
	imported, chains, scopes := map[string][]*record{}, map[string]*chain{}, map[string][]*chain{}
	for id, job := range r.jobs {
		if originalID, _ := splitRevisions(id); r.needsImport(id) {
			chains[originalID] = cmp.Or(chains[originalID], &chain{originalID: originalID})
			chains[originalID].jobs = append(chains[originalID].jobs, job)
		}
	}
	for id, c := range chains {
		if original := r.jobs[id]; original != nil && !slices.Contains(c.jobs, original) {
			c.jobs = append(c.jobs, original) // a sent sheet with a revision
		}
		slices.SortFunc(c.jobs, func(left, right *tallyJob) int {
			return cmp.Or(slices.Compare(getRevisionNumbers(left), getRevisionNumbers(right)), strings.Compare(left.id, right.id))
		})
		if moved := r.getLastEntry(id + movedSuffix); moved != nil && len(c.jobs) == 1 && (r.jobs[moved.ID] != nil || strings.HasPrefix(id, undatedPrefix)) {
			imported[id] = []*record{{Action: actionMove, Others: []string{moved.ID}}}
			continue
		}
		c.assignedDay = cmp.Or(r.getLastEntry(assignmentPrefix+hashKey(id)+"/"), &record{}).Day
		scope := findScope(id, cmp.Or(c.assignedDay, GetDay(id)), prefix)
		scopes[scope] = append(scopes[scope], c)
	}
	for scope, chains := range scopes {
		comparer := newLegacyComparer(r, scope, chains)
		for _, c := range chains {
			r.importChain(imported, c, scope)
			if verdict := comparer.judgeChain(c); verdict != nil {
				imported[c.getLatest().id] = append(imported[c.getLatest().id], verdict)
			}
		}
	}
	return imported
}

func (r *Records) importChain(imported map[string][]*record, c *chain, scope string) {
	previousID := ""
	for _, job := range c.jobs {
		var entries []*record
		if job.isLegacy() {
			entries = append(entries, &record{Action: actionImport, Others: []string{previousID}, legacyGroup: scope, IsDated: r.logs[c.originalID+datedSuffix] != nil})
		}
		if job.state == client.SheetWithdrawn {
			imported[job.id] = append(entries, &record{Action: actionMove, Others: []string{cmp.Or(previousID, c.originalID)}})
			continue
		}
		if c.assignedDay != "" {
			entries = append(entries, &record{Action: actionAssign, Token: hashKey(actionAssign, c.originalID), Day: c.assignedDay})
		}
		if previousID != "" {
			token := hashKey(actionReplace, job.id)
			imported[previousID] = append(imported[previousID], &record{Action: actionReplaced, Token: token, Others: []string{job.id}})
			entries = append(entries, &record{Action: actionReplace, Token: token, Others: []string{previousID}})
		}
		imported[job.id], previousID = entries, job.id
	}
	for _, job := range c.jobs {
		if c.getLatest().state == client.SheetWithdrawn {
			imported[job.id] = append(imported[job.id], &record{Action: actionWithdraw, Token: hashKey(actionWithdraw, c.originalID)})
		}
	}
}

func makeQuestion(reason string, otherIDs ...string) *record {
	return &record{Action: actionAsk, Reason: reason, Others: otherIDs}
}

// checkRevisions returns a question if the latest revision may not be meant to replace the earlier ones.
func (r *Records) checkRevisions(c *chain, isMoveTarget map[string]bool) *record {
	latest := c.getLatest()
	switch {
	case r.isConfirmed(latest):
		return nil
	case c.jobs[0].id != c.originalID && !r.isConfirmed(c.jobs[0]):
		return makeQuestion("it corrects " + c.originalID + ", which does not exist")
	case len(c.jobs) == 1 && misspeltRevisionPattern.MatchString(latest.id):
		return makeQuestion("its ID looks like a correction, but does not end in " + revisionSeparator + "N")
	case len(c.jobs) == 1:
		return nil
	}
	previous := c.jobs[len(c.jobs)-2]
	earlier, later := getRevisionNumbers(previous), getRevisionNumbers(latest)
	skipsNumber := len(earlier) == len(later) && later[len(later)-1] != earlier[len(later)-1]+1
	if len(earlier) > len(later) || slices.Equal(earlier, later) || skipsNumber && (isMoveTarget[previous.id] || previous.state == client.SheetWithdrawn) {
		return makeQuestion("it and " + previous.id + " are two corrections of one sheet")
	}
	var baseline *tallyJob
	for _, job := range c.jobs {
		if job.state == client.SheetCounted && (baseline == nil || r.isConfirmed(job)) {
			baseline = job
		}
	}
	if !slices.Equal(listComparedSites(latest, latest.isLegacy()), listComparedSites(baseline, latest.isLegacy())) {
		return makeQuestion("it covers other sites than " + baseline.id + ", which it replaces")
	}
	return nil
}
