package sheet

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
)

// anySheet stands for the sheets that a request cannot see: a lost one, or those in a sum of some prefix.
const anySheet = "*"

// Get returns the state of the sheet that job id holds. The ID of a queued sheet also finds it if it was saved without a day.
func (s *Service) Get(ctx context.Context, id string) (client.Sheet, error) {
	r := s.newRequest(ctx).openSheet(id)
	hasSuffix := strings.HasSuffix(id, movedSuffix)
	if !hasSuffix && !strings.HasPrefix(id, undatedPrefix) { // no outbox prints such an ID for a new sheet
		r.checkCopyIsSettled()
	}
	sheet, err := r.finish()
	if hasSuffix && err == nil { // a client passes it to its next command
		sheet.ID += movedSuffix
	}
	return sheet, err
}

// Answer names the question that Confirm answers. Without either field that is
// the open one, unless an earlier answer is in effect: a repetition, or another person's answer, must not answer the next question.
type Answer struct {
	OtherIDs []string         // the sheets that it adds to
	Question *client.Question // nothing changes if the open question is another one
}

// Confirm says that a sheet counts despite a question.
func (s *Service) Confirm(ctx context.Context, id string, seenCount int, answer Answer) (client.Sheet, error) {
	r := s.newRequest(ctx).openNamedSheet(id)
	answer.OtherIDs = slices.Clone(answer.OtherIDs)
	for index, otherID := range answer.OtherIDs {
		answer.OtherIDs[index] = strings.TrimSuffix(otherID, movedSuffix)
	}
	r.runCommand(seenCount, func() {
		v := r.getSheet()
		sheet := r.describeState(v, math.MaxInt)
		entry := r.makeDecision(actionConfirm, client.QuestionSameSite, answer.OtherIDs...)
		entry.IsImplicit = len(answer.OtherIDs) == 0 && answer.Question == nil
		switch {
		case sheet.State.IsSettled() && sheet.State != client.SheetCounted,
			r.findReplacedID(answer.OtherIDs) != "" && r.seenCount == sheet.DecisionCount, // with another count, the write fails
			answer.Question != nil && *answer.Question != sheet.Question,
			entry.IsImplicit && slices.ContainsFunc(listEffective(v.entries), func(other *record) bool {
				return other.Action == actionConfirm && (other.IsImplicit || sheet.State == client.SheetUndecided && !v.wasSentWith(other))
			}):
			return
		case len(entry.Others) > 0, sheet.Question == client.QuestionUnassigned:
		case len(sheet.Others) > 0:
			for _, other := range sheet.Others {
				entry.Others = append(entry.Others, other.ID)
			}
		case sheet.Question != "":
			entry.Question = sheet.Question
			r.appendToSheet(r.id, entry)
		case sheet.State == client.SheetUndecided || !isDay(v.day):
			entry.Others = []string{anySheet}
		}
		r.confirmAddition(entry)
	})
	return r.finishCommand(effect{isCounted: true, addedIDs: answer.OtherIDs})
}

func (r *request) confirmAddition(entry record) {
	v := r.getSheet()
	answersStoredQuestion := v.question != nil && v.question.isDecision() && slices.Contains(entry.Others, anySheet)
	if answersStoredQuestion || slices.ContainsFunc(entry.Others, func(id string) bool { return !slices.Contains(v.answeredIDs, id) }) {
		r.appendToSheet(r.id, entry)
	}
}

// Withdraw removes a sheet from the sum. A sheet that it has replaced counts again.
func (s *Service) Withdraw(ctx context.Context, id string, seenCount int) (client.Sheet, error) {
	r := s.newRequest(ctx).openNamedSheet(id)
	id = strings.TrimSuffix(id, movedSuffix)
	r.runCommand(seenCount, func() {
		switch v := r.getSheet(); {
		case v.isWithdrawn:
			r.checkRerun(r.id)
		case v.head != nil || r.id != id && r.id != deriveUndatedID(id):
			r.err = newError(client.CodeInvalidRequest, "sheet %q is now %q; to withdraw that version, name it", id, v.getCurrent().id)
		default:
			r.appendToSheet(r.id, r.makeDecision(actionWithdraw, ""))
		}
	})
	return r.finishCommand(effect{isWithdrawn: true})
}

// Replace makes a sheet count instead of otherIDs.
func (s *Service) Replace(ctx context.Context, id string, seenCount int, otherIDs []string) (client.Sheet, error) {
	r := s.newRequest(ctx).openNamedSheet(id)
	if len(otherIDs) == 0 {
		r.err = newError(client.CodeInvalidRequest, "parameter other_id is missing; expected the sheets that %q replaces", id)
	}
	var entry record
	r.runCommand(seenCount, func() {
		entry = r.makeDecision(actionReplace, "")
		for _, otherID := range otherIDs {
			targetID := r.findSheet(otherID)
			r.checkRerun(targetID)
			if r.err == nil && (targetID == r.id || r.versions[targetID].day != r.getSheet().day) {
				r.err = newError(client.CodeInvalidRequest, "sheet %q cannot replace %q; expected another sheet of the same day", id, otherID)
			}
			entry.Others = append(entry.Others, targetID)
		}
		r.replaceSheets(entry, func(target *version) bool { return slices.Contains(entry.Others, target.id) || r.keepsTotals(target) })
	})
	return r.finishCommand(effect{isCounted: true, replacedIDs: entry.Others})
}

// keepsTotals reports whether no total leaves the sum if the sheet replaces target.
func (r *request) keepsTotals(target *version) bool {
	own := r.getSheet()
	return own.state != client.SheetCounted || !target.isLive() || !r.records.dropsTotals(own.tallyJob, target.tallyJob)
}

// replaceSheets records the intent first, so the sheet is undecided while a target still counts.
// It leaves a target that another sheet has replaced meanwhile, or that isAllowed refuses.
func (r *request) replaceSheets(intent record, isAllowed func(target *version) bool) {
	r.loadOriginals(intent.Others)
	if r.err != nil {
		return
	}
	own := r.getSheet()
	isDone := func(id string) bool {
		target := r.versions[id]
		return slices.Contains(own.targetIDs, id) && (target.head != nil || own.state == client.SheetRejected && slices.Contains(target.successorIDs, r.id))
	}
	isNamedDone := !slices.ContainsFunc(intent.Others, func(id string) bool { return !isDone(id) })
	intent.Others = r.expandTargets(intent.Others)
	openIDs := slices.DeleteFunc(slices.Clone(intent.Others), isDone)
	if len(openIDs) == 0 {
		return
	}
	// A repetition continues the interrupted decision, so that one undo cancels all of it.
	if last := own.getLastStored(); last.Action == actionReplace && last.IsImplicit == intent.IsImplicit &&
		!slices.ContainsFunc(openIDs, func(id string) bool {
			return !slices.Contains(last.Others, id) || hasToken(r.versions[id].entries, last.Token)
		}) {
		intent.Token = last.Token
	} else if isNamedDone {
		return
	}
	replacedIDs := slices.DeleteFunc(openIDs, func(id string) bool { return r.versions[id].head != nil || !isAllowed(r.versions[id]) })
	r.linkTargets(intent.Others)
	r.appendToSheet(r.id, intent)
	if r.err != nil || !hasToken(listEffective(r.getSheet().entries), intent.Token) {
		return // it was undone before the request was repeated
	}
	if intent.IsImplicit {
		for _, id := range intent.Others { // also those that it does not replace yet
			r.copyStoredQuestion(id)
		}
	}
	for _, id := range replacedIDs {
		r.appendToSheet(id, record{Action: actionReplaced, Token: intent.Token, Others: []string{r.id}})
	}
}

// expandTargets adds the original of a copy among ids, the sheet that a failed correction was meant to replace, and the failed corrections of each.
func (r *request) expandTargets(ids []string) []string {
	ids = slices.Clone(ids)
	for index := 0; index < len(ids); index++ {
		target := r.versions[ids[index]]
		for _, id := range slices.Sorted(maps.Keys(r.versions)) {
			other := r.versions[id]
			isIntended := slices.Contains(target.targetIDs, id) && !slices.Contains(target.answeredIDs, id)
			isCorrection := other.correctedID == target.id && !other.isWithdrawn || slices.Contains(target.successorIDs, id)
			isRelated := id == target.copiedID || !target.isLive() && isIntended || (isIntended || isCorrection) && other.state == client.SheetRejected && other.head == nil
			if isRelated && id != r.id && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// linkTargets must precede any entry that names targetIDs, so that a request finds all versions from any of them.
func (r *request) linkTargets(targetIDs []string) {
	for _, id := range targetIDs {
		r.appendToSheet(id, record{Action: actionName, Token: hashKey(r.id), Others: []string{r.id}})
	}
}

// Assign puts a sheet, with all its versions, in the sum of day, which may be [client.NoDay].
func (s *Service) Assign(ctx context.Context, id string, seenCount int, day string) (client.Sheet, error) {
	r := s.newRequest(ctx)
	if day != client.NoDay {
		_, r.err = FormatDayPrefix(day)
	}
	r.isListingReused = true // a sum reports a revision that is added later
	r.id = r.findNamedSheet(id)
	r.checkRerun(r.id)
	r.runCommand(seenCount, func() {
		versions, entry := r.listVersions(r.getSheet()), r.makeDecision(actionAssign, "")
		entry.Day = day
		moved := slices.DeleteFunc(slices.Clone(versions), func(v *version) bool { return v.day == day && v.isDated })
		// A repetition continues the interrupted decision, so that one undo cancels all of it.
		if last := r.getSheet().getLastStored(); last.Action == actionAssign && last.Day == day &&
			!slices.ContainsFunc(moved, func(v *version) bool { return hasToken(v.entries, last.Token) }) {
			entry.Token = last.Token
		}
		for _, v := range versions {
			if r.err == nil {
				r.err = r.announceDay(ctx, v.id, day)
			}
			r.indexAssignedContent(v, day)
		}
		for _, v := range moved {
			r.appendToSheet(v.id, entry)
		}
		for _, v := range versions {
			r.updateIndex(v.id)
		}
	})
	return r.openSheet(r.id).finishCommand(effect{day: day})
}

// listVersions returns v, and then the sheets that are connected with it by replacements that are in effect or intended.
func (r *Resolution) listVersions(v *version) []*version {
	heads := []*version{v.getCurrent()}
	var others []*version
	for index := 0; index < len(heads); index++ {
		others = append(others, heads[index].lineage...)
		for _, other := range r.versions {
			if other.head == nil && !slices.Contains(heads, other) && (isMeantToReplace(heads[index], other) || isMeantToReplace(other, heads[index])) {
				heads = append(heads, other)
			}
		}
	}
	others = slices.DeleteFunc(others, func(other *version) bool { return other == v || other.aliasedID != "" })
	slices.SortFunc(others, compareOrder)
	return slices.Insert(others, 0, v)
}

// announceDay tells every sum that day has sheets, and under which day's prefix.
func (s *Service) announceDay(ctx context.Context, id, day string) error {
	return s.appendEntry(ctx, formatAnnouncementLog(id, day), &record{ID: dayPattern.FindString(id), Day: day}, 0)
}

func formatAnnouncementLog(id, day string) string {
	return assignmentPrefix + hashKey(day, dayPattern.FindString(id)) + "/"
}

// needsAnnouncement reports whether the sum of v's day finds v only through announceDay.
func (v *version) needsAnnouncement() bool {
	return isDay(v.day) && GetDay(v.id) != "" && GetDay(v.id) != v.day
}

// restoreAnnouncement repeats announceDay, whose record a recovery may have lost.
func (s *Service) restoreAnnouncement(ctx context.Context, v *version) error {
	if !v.needsAnnouncement() {
		return nil
	}
	return s.announceDay(ctx, v.id, v.day)
}

// Undo cancels a decision about a sheet, in every log that has it. Only an owner may cancel an assignment.
func (s *Service) Undo(ctx context.Context, id, token string, isOwner bool) (client.Sheet, error) {
	r := s.newRequest(ctx)
	r.id = r.findNamedSheet(id)
	if r.err == nil && !hasToken(r.getSheet().entries, token) {
		r.err = newError(client.CodeNotFound, "sheet %q has no decision with the ID %q", id, token)
	}
	if r.err == nil && !isOwner && hasEntry(r.getSheet().entries, record{Action: actionAssign, Token: token}) {
		r.err = newError(client.CodeForbidden, "undoing an assignment needs the node's own token, not a guest token")
	}
	// A replacement's intent is cancelled last, so that an interruption leaves a question.
	r.repeatOnConflict(func() {
		for _, isIntent := range []bool{false, true} {
			for _, v := range slices.SortedFunc(maps.Values(r.versions), compareOrder) {
				if hasToken(v.entries, token) && hasEntry(v.entries, record{Action: actionReplace, Token: token}) == isIntent {
					r.appendToSheet(v.id, record{Action: actionUndo, Token: token})
					r.updateIndex(v.id)
				}
			}
		}
	})
	return r.openSheet(r.id).finishCommand(effect{undoneToken: token})
}
