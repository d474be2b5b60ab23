package resolver

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

const maxNamedSites = 3

// question is what a person must answer before a sheet counts.
type question struct {
	// name is a client.Question, questionStored or questionMissing.
	name, reason string
	others       []*sheet
	otherID      string
	storedName   client.Question
}

func makeQuestion(name client.Question, reason string) *question {
	return &question{name: string(name), reason: reason}
}

// hasAnswer reports whether a confirmation of s that is in effect names the question, and isMatch accepts it.
func (r *Resolution) hasAnswer(s *sheet, name string, isMatch func(*Event) bool) bool {
	return slices.ContainsFunc(s.events, func(event *Event) bool {
		return event.Action == ActionConfirm && event.Question == name && r.findSheet(event.Sheet) == s && !r.isUndone(event) && (isMatch == nil || isMatch(event))
	})
}

// findUnanswered returns the first question that ask finds for s or a version that it corrects, unless that or a later version has an answer.
func (r *Resolution) findUnanswered(s *sheet, ask func(origin *sheet) (asked *question, isMatch func(*Event) bool)) *question {
	for index, origin := range s.origins {
		asked, isMatch := ask(origin)
		if asked != nil && !slices.ContainsFunc(s.origins[:index+1], func(later *sheet) bool { return r.hasAnswer(later, asked.name, isMatch) }) {
			return asked
		}
	}
	return nil
}

// findQuestion returns the first open question about a current sheet, or nil. It names at most maxOtherCount other sheets.
func (r *Resolution) findQuestion(s *sheet, maxOtherCount int) *question {
	if asked := cmp.Or(r.findMissingEvent(s), r.findDayConflict(s)); asked != nil {
		return asked
	}
	if s.isContested {
		return makeQuestion(client.QuestionConflict, "one person has withdrawn it while another let it replace a sheet")
	}
	asked := cmp.Or(r.findStoredQuestion(s), r.findRepetitionQuestion(s), r.findLogQuestion(s),
		r.findWithdrawnVersion(s), r.findRemovedEqual(s), r.findReportQuestion(s))
	if asked != nil {
		return asked
	}
	if conflicts := r.listConflicts(s, maxOtherCount, false); len(conflicts) > 0 {
		asked = s.explainConflict(conflicts[0])
		asked.others, asked.otherID = conflicts, conflicts[0].ID
		return asked
	}
	if unknownSites := r.listUnknownSites(s); len(unknownSites) > 0 {
		return makeQuestion(client.QuestionUnknownSite, "the list of sites lacks "+JoinSites(unknownSites))
	}
	return nil
}

func (r *Resolution) isMissing(id string) bool {
	return r.records.events[id] == nil && r.files[id] == nil && !strings.HasPrefix(id, ConvertedPrefix)
}

func (r *Resolution) findMissingEvent(s *sheet) *question {
	return r.findUnanswered(s, func(origin *sheet) (*question, func(*Event) bool) {
		for _, event := range origin.events {
			isMatch := func(answer *Event) bool { return r.hasSeen(answer, event) }
			ids := event.ListNamedIDs()
			index := slices.IndexFunc(ids, r.isMissing)
			if index < 0 || r.isUndone(event) || r.hasAnswer(origin, questionMissing, isMatch) {
				continue
			}
			reason := "a decision about it depends on " + ids[index] + ", which is missing"
			if ids[index] == event.Sheet && event.Action == ActionSend {
				reason = "it corrects " + event.Sheet + ", which does not exist"
			} else if ids[index] == event.Sheet && event.Action == ActionReplace {
				reason = "it was replaced by " + event.Sheet + ", which is missing"
			}
			return &question{name: questionMissing, reason: reason}, isMatch
		}
		return nil, nil
	})
}

const disputedDayReason = "two assignments of it contradict each other, and neither sender had seen the other"

// findDayConflict asks about a sheet whose day is in doubt, or which has a version in another day.
func (r *Resolution) findDayConflict(s *sheet) *question {
	if root, _ := r.findRoot(s.files[0], nil); s.files[0].isDisputed || s.day == "" && root.sent.Reason != "" {
		return makeQuestion(client.QuestionUnassigned, r.explainMissingDay(s.files[0]))
	}
	for _, link := range slices.Concat(s.targets, s.sources) {
		other := map[bool]*sheet{true: link.to, false: link.from}[link.from == s]
		if link.crossesDays() && other.isLive() {
			asked := makeQuestion(client.QuestionUnassigned, fmt.Sprintf("its day is %s, but that of its version %s is %s",
				cmp.Or(s.day, "unknown"), other.ID, cmp.Or(other.day, "unknown")))
			asked.otherID = other.ID
			return asked
		}
	}
	return nil
}

// findStoredQuestion returns the question of a conversion, or that about the ID of a revision. A replacement by the sheet answers it too.
func (r *Resolution) findStoredQuestion(s *sheet) *question {
	return r.findUnanswered(s, func(origin *sheet) (*question, func(*Event) bool) {
		asked := &question{name: questionStored, reason: origin.files[0].idQuestion}
		for _, event := range origin.events {
			switch {
			case r.findSheet(event.Sheet) != origin || r.isUndone(event):
			case event.Action == ActionReplace && !event.isFromConversion():
				return nil, nil
			case event.Action == ActionAsk:
				asked.reason, asked.storedName = event.Reason, client.Question(event.Question)
				for _, id := range event.Others {
					if other := r.findSheet(id); other != nil {
						asked.others = append(asked.others, slices.DeleteFunc(other.listHeads(), func(head *sheet) bool { return head == s || !head.isLive() })...)
					}
				}
			}
		}
		if asked.reason == "" {
			return nil, nil
		}
		if len(asked.others) > 0 {
			asked.otherID = asked.others[0].ID
		} else if asked.storedName != client.QuestionOtherDay && asked.storedName != client.QuestionWithdrawnVersion {
			asked.storedName = ""
		}
		return asked, nil
	})
}

// findRepetitionQuestion asks about a stock count only while it is the current version.
func (r *Resolution) findRepetitionQuestion(s *sheet) *question {
	return r.findUnanswered(s, func(origin *sheet) (*question, func(*Event) bool) {
		if moved := r.findMovedRejection(origin); moved != nil {
			return makeQuestion(client.QuestionOtherDay, "it corrects the same file as "+moved.ID+", which was assigned to another day"), nil
		}
		first, hasOnlySameTotals := r.findRepetition(origin)
		switch {
		case first == nil || origin != s && (origin.isWithdrawn || !origin.isDelivery && !first.IsReceived):
			return nil, nil
		case hasOnlySameTotals:
			return makeQuestion(client.QuestionOtherDay, origin.ID+" has the same totals as "+first.ID+
				" of another day, and may be the same file, because one of them has its own job ID"), nil
		}
		subject := "the same file"
		if origin != s {
			subject = "its version " + origin.ID
		} else if len(s.Report.References) > 0 {
			subject = "the same file or waybill"
		}
		return makeQuestion(client.QuestionOtherDay, subject+" was sent as "+first.ID+", and counts on one day unless that is confirmed"), nil
	})
}

// findMovedRejection returns a file with the content of the rejected sheet s that was assigned away from the day of s, or nil.
// Such a file has no totals, and so is no [Evidence].
func (r *Resolution) findMovedRejection(s *sheet) *file {
	first := s.files[0]
	if s.State != client.SheetRejected || first.sent.Fingerprint == "" {
		return nil
	}
	for _, assignment := range r.byAction[ActionAssign] {
		for _, id := range assignment.Others {
			if f := r.files[id]; f != nil && f.sheet != s && f.sent.Fingerprint == first.sent.Fingerprint && slices.Contains(f.allDays, s.day) &&
				(f.day != s.day || f.sheet.isWithdrawn) && !slices.Contains(s.listVersions(), f.sheet) {
				return f
			}
		}
	}
	return nil
}

// findWithdrawnVersion asks if s replaces a withdrawn sheet, unless a person has done that or confirmed it knowing the withdrawal.
func (r *Resolution) findWithdrawnVersion(s *sheet) *question {
	for _, later := range listReachable(s, (*sheet).listReplaced) {
		for _, link := range later.targets {
			knowsWithdrawal := func(event *Event) bool {
				return event.Action != ActionSend && slices.ContainsFunc(link.to.withdrawals, func(withdrawal *Event) bool { return r.hasSeen(event, withdrawal) })
			}
			isAnswered := func(version *sheet) bool {
				return r.hasAnswer(version, string(client.QuestionWithdrawnVersion), knowsWithdrawal)
			}
			if link.to.isWithdrawn && link.to.State == client.SheetCounted && link.isActive && !later.isWithdrawn &&
				!slices.ContainsFunc(link.events, knowsWithdrawal) && !isAnswered(later) && !slices.ContainsFunc(s.origins, isAnswered) {
				return makeQuestion(client.QuestionWithdrawnVersion, "it is a later version of "+link.to.ID+", which was withdrawn")
			}
		}
	}
	return nil
}

// findRemovedEqual asks about a delivery that may be a renamed copy of one that is withdrawn or replaced.
func (r *Resolution) findRemovedEqual(s *sheet) *question {
	return r.findUnanswered(s, func(origin *sheet) (*question, func(*Event) bool) {
		sent := origin.files[0].sent
		for _, other := range origin.equals {
			isRemoved := other.isReplaced && compareSheets(other, origin) < 0
			if other.isWithdrawn {
				isRemoved = !slices.ContainsFunc(other.withdrawals, func(withdrawal *Event) bool { return r.hasSeen(withdrawal, sent) })
			}
			isSeparate := sent.IsSeparate && !origin.mayRepeat(other)
			if isRemoved && other.State == client.SheetCounted && !sent.IsConverted && !isSeparate && !origin.isWithdrawn &&
				!areAdded(origin, other, "") && !slices.Contains(origin.listVersions(), other) {
				return makeQuestion(client.QuestionWithdrawnVersion, "it may be a copy of "+other.ID+", which has the same rows and no longer counts"), nil
			}
		}
		return nil, nil
	})
}

// findReportQuestion asks about the dates of the rows, and about outdated arguments. An answer holds while the reason is the same.
func (r *Resolution) findReportQuestion(s *sheet) *question {
	var questions []*question
	if IsDay(s.day) {
		questions = append(questions, makeQuestion(client.QuestionRowDates, s.Report.CheckDay(s.day, s.isDelivery)))
		questions = append(questions, makeQuestion(client.QuestionRowDates, r.checkLog(s)))
	}
	if r.records.CheckArguments != nil {
		questions = append(questions, makeQuestion(client.QuestionChangedAnswer, r.records.CheckArguments(s.Arguments)))
	}
	for _, asked := range questions {
		if asked.reason != "" && !slices.ContainsFunc(s.origins, func(origin *sheet) bool {
			return r.hasAnswer(origin, asked.name, func(answer *Event) bool { return answer.Reason == asked.reason })
		}) {
			return asked
		}
	}
	return nil
}

func (s *sheet) explainConflict(other *sheet) *question {
	sharedSites := JoinSites(slices.DeleteFunc(slices.Clone(other.SiteNames), func(name string) bool { return !s.HasSite(supply.FoldSite(name)) }))
	switch isVersion, link := slices.Contains(s.listOtherVersions(), other), s.findLink(other); {
	case !isVersion && s.isDelivery && other.isDelivery && len(s.Report.References) > 0 && len(other.Report.References) > 0:
		return makeQuestion(client.QuestionSameSite, "there already is a delivery with the same or a similar waybill number for "+sharedSites)
	case !isVersion && s.isDelivery && other.isDelivery:
		return makeQuestion(client.QuestionSameSite, "there already is a delivery for "+sharedSites+", and no waybill numbers tell the two apart")
	case !isVersion:
		kind := map[bool]string{false: "a stock count", true: "a delivery"}[other.isDelivery]
		return makeQuestion(client.QuestionSameSite, "there already is "+kind+" for "+sharedSites)
	case link == nil:
		return makeQuestion(client.QuestionAlreadyCorrected, "the current version of the sheet that it corrects is "+other.ID)
	case s.DropsTotals(other.Result):
		return makeQuestion(client.QuestionOtherSites, "it lacks totals of "+other.ID+", which would leave the sum")
	}
	return makeQuestion(client.QuestionSameSite, "it is meant to replace "+other.ID+", and has not replaced that sheet")
}

// JoinSites returns the first few names, and the number of the others.
func JoinSites(names []string) string {
	if len(names) > maxNamedSites {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedSites], ", "), len(names)-maxNamedSites)
	}
	return strings.Join(names, ", ")
}
