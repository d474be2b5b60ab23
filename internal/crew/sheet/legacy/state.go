package legacy

import (
	"cmp"
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/supply"
)

// findOpenQuestion returns the question about a live sheet that is not replaced. Without one, reason is empty.
func (r *Resolution) findOpenQuestion(v *version) (question client.Question, reason string, others []*version) {
	if other := r.findVersionInOtherDay(v); other != nil {
		return client.QuestionUnassigned, fmt.Sprintf("its day is %s, but that of its version %s is %s", v.day, other.id, other.day), nil
	}
	return r.findQuestion(v, r.listConflicts(v, false))
}

// findVersionInOtherDay returns the head of v, a sheet that v replaces or a rival, if both have days and these differ.
func (r *Resolution) findVersionInOtherDay(v *version) *version {
	isInOtherDay := func(other *version) bool { return v.day != other.day && v.day != "" && other.day != "" }
	others := v.lineage[1:]
	if v.head != nil {
		others = v.head.lineage[:1]
	}
	if index := slices.IndexFunc(others, isInOtherDay); index >= 0 {
		return others[index]
	}
	if !v.isLive() || v.head != nil {
		return nil
	}
	for _, other := range r.families[v.findFamily()] {
		if isInOtherDay(other) && (slices.Contains(r.listRivals(v), other) || slices.Contains(r.listRivals(other), v)) {
			return other
		}
	}
	return nil
}

// findUnanswered returns v or an earlier version for which raisesQuestion is true, unless question is confirmed for that or a later version.
func (v *version) findUnanswered(question client.Question, raisesQuestion func(*version) bool) *version {
	isConfirmed := func(member *version) bool {
		isAboutEarlier := question == client.QuestionWithdrawnVersion && raisesQuestion(member) // its answer precedes its own withdrawal
		return !isAboutEarlier && slices.Contains(member.confirmedQuestions, question)
	}
	for _, member := range v.ancestors {
		if isConfirmed(member) {
			return nil
		}
		if raisesQuestion(member) {
			return member
		}
	}
	for _, member := range v.lineage[1:] {
		if raisesQuestion(member) && !isConfirmed(member) {
			return member
		}
	}
	return nil
}

// findRepetition returns the version of v whose content another day has too, if nobody has confirmed that. A stock
// count is asked about only while it is current. One that was sent without FirstID and Fingerprint is from a release
// that needed no answer, unless a sum has stored the question.
func (v *version) findRepetition() *version {
	return v.findUnanswered(client.QuestionOtherDay, func(member *version) bool {
		return member.repetition != nil && (member.isDelivery || member.repetition.IsDelivery || member == v && (v.isImported() || v.repetition.Question != "" || cmp.Or(v.sent.FirstID, v.sent.Fingerprint) != ""))
	})
}

func (v *version) hasWithdrawnTotals() bool { return v.isWithdrawn && v.State == client.SheetCounted }

// findMissingSuccessor returns the ID of a later version that may count instead of v, and of which the sum has no job and no pending sheet, or "".
func (r *Resolution) findMissingSuccessor(v *version, visited map[*version]bool) string {
	visited[v] = true
	for _, id := range v.successorIDs {
		successor := r.versions[id]
		if successor == nil {
			return id
		}
		if visited[successor] {
			continue
		}
		if missingID := r.findMissingSuccessor(successor, visited); missingID != "" {
			return missingID
		}
	}
	return ""
}

// findImportedQuestion returns the unanswered question that importJobs has derived for one of the origins of v, or nil.
// One that names a live sheet needs an answer about that sheet.
func (r *Resolution) findImportedQuestion(v *version) *record {
	isConfirmed := false
	for _, member := range v.origins {
		question := member.importedQuestion
		isAskedLater := question != nil && question.isDecision() && member.question == question // it follows the confirmations of member
		isConfirmed = isConfirmed || !isAskedLater && slices.Contains(member.confirmedQuestions, client.QuestionSameSite)
		if question == nil {
			continue
		}
		isOpen := member.question == question && !isConfirmed
		if other := r.versions[cmp.Or(question.Others...)]; other != nil && other.getCurrent().isLive() {
			isOpen = other.getCurrent() != v && !isConfirmedBeside(v, other.getCurrent())
		}
		if isOpen {
			return question
		}
	}
	return nil
}

// isConfirmedBeside reports whether a stored confirmation lets an origin of v count beside a version of other.
func isConfirmedBeside(v, other *version) bool {
	return slices.ContainsFunc(v.origins, func(a *version) bool {
		return a.addsTo[anySheet] || slices.ContainsFunc(other.lineage, func(b *version) bool { return a.addsTo[b.id] || b.addsTo[a.id] })
	})
}

// findQuestion returns the first open question about a live sheet, and the sheets that it refers to. Without one, reason is empty.
func (r *Resolution) findQuestion(v *version, conflicts []*version) (question client.Question, reason string, others []*version) {
	if asked := cmp.Or(v.question, r.findImportedQuestion(v)); asked != nil {
		if other := r.versions[cmp.Or(asked.Others...)]; other != nil {
			other = other.getCurrent()
			if other != v && other.isLive() && !slices.Contains(conflicts, other) {
				conflicts = slices.Insert(conflicts, 0, other)
			}
		}
		if len(conflicts) > 0 {
			question = client.QuestionSameSite
		}
		return question, asked.Reason, conflicts
	}
	if id := r.findMissingSuccessor(v, map[*version]bool{}); id != "" && !v.addsTo[anySheet] {
		return "", "it was replaced by " + id + ", which is missing", nil
	}
	if repeated := v.findRepetition(); repeated != nil {
		subject, otherID := "the same file", cmp.Or(repeated.repetition.Others...)
		if repeated != v {
			subject = "its version " + repeated.id
		}
		if repeated.repetition.HasOnlySameTotals {
			return client.QuestionOtherDay, repeated.id + " has the same totals as " + otherID + " of another day, and may be the same file, because one of them has its own job ID", nil
		}
		return client.QuestionOtherDay, subject + " was sent as " + otherID + ", and counts on one day unless that is confirmed", nil
	}
	if withdrawn := v.findUnanswered(client.QuestionWithdrawnVersion, (*version).hasWithdrawnTotals); withdrawn != nil {
		return client.QuestionWithdrawnVersion, "it is a later version of " + withdrawn.id + ", which was withdrawn", nil
	}
	if len(conflicts) > 0 {
		question, reason = r.explainConflict(v, conflicts[0])
		return question, reason, conflicts
	}
	return "", "", nil
}

func (r *Resolution) explainConflict(v, other *version) (client.Question, string) {
	switch isRival := slices.Contains(r.listRivals(v), other); {
	case !isRival && v.isDelivery && other.isDelivery:
		return client.QuestionSameSite, "there already is a delivery with the same file name or half of the same totals"
	case !isRival:
		sharedSites := slices.DeleteFunc(slices.Clone(other.SiteNames), func(name string) bool { return !v.HasSite(supply.FoldSite(name)) })
		kind := map[bool]string{false: "a stock count", true: "a delivery"}[other.isDelivery]
		return client.QuestionSameSite, fmt.Sprintf("there already is %s for %s", kind, resolver.JoinSites(sharedSites))
	case !slices.Contains(v.targetIDs, other.id):
		return client.QuestionAlreadyCorrected, "the current version of the sheet that it corrects is " + other.id
	case v.DropsTotals(other.Result):
		return client.QuestionOtherSites, "it lacks totals of " + other.id + ", which would leave the sum"
	}
	return client.QuestionSameSite, "it was sent as a correction of " + other.id + ", and has not replaced that sheet"
}
