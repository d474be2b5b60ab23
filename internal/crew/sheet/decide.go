package sheet

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
)

// anySheet stands for the sheets that a request cannot see: a lost one, or those in a sum of some prefix.
const anySheet = "*"

// Get returns the state of the sheet that job id holds.
func (s *Service) Get(ctx context.Context, id string) (client.Sheet, error) {
	return s.newRequest(ctx).openSheet(id).finish()
}

// Confirm says that a sheet adds to otherIDs. Without any, it says that the sheet counts despite its open question.
func (s *Service) Confirm(ctx context.Context, id string, otherIDs []string) (client.Sheet, error) {
	r := s.newRequest(ctx).openSheet(id)
	sheet, err := r.finish()
	if err != nil {
		return sheet, err
	}
	switch v := r.getSheet(); {
	case len(otherIDs) > 0:
		r.confirmAddition(otherIDs)
	case len(sheet.Others) > 0:
		for _, other := range sheet.Others {
			otherIDs = append(otherIDs, other.ID)
		}
		r.confirmAddition(otherIDs)
	case sheet.Question != "":
		r.appendToSheet(r.id, r.makeDecision(actionConfirm, sheet.Question))
	case sheet.State == client.SheetUndecided || !isDay(v.day):
		r.confirmAddition([]string{anySheet})
	}
	return r.finish()
}

func (r *request) confirmAddition(otherIDs []string) {
	if v := r.getSheet(); slices.ContainsFunc(otherIDs, func(id string) bool { return !v.addsTo[id] }) {
		r.appendToSheet(r.id, r.makeDecision(actionConfirm, client.QuestionSameSite, otherIDs...))
	}
}

// Withdraw removes a sheet from the sum. A sheet that it has replaced counts again.
func (s *Service) Withdraw(ctx context.Context, id string) (client.Sheet, error) {
	r := s.newRequest(ctx).openSheet(id)
	switch v := r.getSheet(); {
	case r.err != nil || v.isWithdrawn:
	case v.head != nil || r.id != id:
		r.err = newError(client.CodeInvalidRequest, "sheet %q is now %q; to withdraw that version, name it", id, cmp.Or(v.head, v).id)
	default:
		r.appendToSheet(r.id, r.makeDecision(actionWithdraw, ""))
	}
	return r.finish()
}

// Replace makes a sheet count instead of otherIDs.
func (s *Service) Replace(ctx context.Context, id string, otherIDs []string) (client.Sheet, error) {
	r := s.newRequest(ctx).openSheet(id)
	var targetIDs []string
	for _, otherID := range otherIDs {
		targetID := r.findSheet(otherID)
		if r.err == nil && (targetID == r.id || r.versions[targetID].day != r.getSheet().day) {
			r.err = newError(client.CodeInvalidRequest, "sheet %q cannot replace %q; expected another sheet of the same day", id, otherID)
		}
		targetIDs = append(targetIDs, targetID)
	}
	if len(targetIDs) == 0 {
		r.err = newError(client.CodeInvalidRequest, "parameter other_id is missing; expected the sheets that %q replaces", id)
	}
	r.replaceSheets(targetIDs, func(*version) bool { return true })
	return r.finish()
}

// replaceSheets records the intent first, so the sheet is undecided while a target still counts.
// It leaves a target that another sheet has replaced meanwhile, or that isAllowed refuses.
func (r *request) replaceSheets(targetIDs []string, isAllowed func(target *version) bool) {
	if r.err != nil {
		return
	}
	own := r.getSheet()
	isDone := func(id string) bool {
		target := r.versions[id]
		return slices.Contains(own.targetIDs, id) && (target.head != nil || own.state == client.SheetRejected && slices.Contains(target.successorIDs, r.id))
	}
	if len(slices.DeleteFunc(slices.Clone(targetIDs), isDone)) == 0 {
		return
	}
	// A failed correction stands for the sheet that it was meant to replace, and the reverse.
	for index := 0; index < len(targetIDs); index++ {
		target := r.versions[targetIDs[index]]
		for _, id := range slices.Concat(target.targetIDs, target.successorIDs) {
			other := r.versions[id]
			isRelated := other != nil && (!target.isLive() && slices.Contains(target.targetIDs, id) || other.state == client.SheetRejected && other.head == nil)
			if isRelated && id != r.id && !slices.Contains(targetIDs, id) {
				targetIDs = append(targetIDs, id)
			}
		}
	}
	replacedIDs := slices.DeleteFunc(slices.Clone(targetIDs), func(id string) bool { return r.versions[id].head != nil || !isAllowed(r.versions[id]) })
	r.linkTargets(targetIDs)
	entry := r.makeDecision(actionReplace, "", targetIDs...)
	r.appendToSheet(r.id, entry)
	if r.err != nil || !hasToken(listEffective(r.getSheet().entries), entry.Token) {
		return // it was undone before the request was repeated
	}
	entry.Action, entry.Others = actionReplaced, []string{r.id}
	for _, id := range replacedIDs {
		r.appendToSheet(id, entry)
	}
}

// linkTargets must precede any entry that names targetIDs, so that a request finds all versions from any of them.
func (r *request) linkTargets(targetIDs []string) {
	for _, id := range targetIDs {
		r.appendToSheet(id, record{Action: actionName, Token: hashKey(r.id), Others: []string{r.id}})
	}
}

// Assign puts a sheet, with all its versions, in the sum of day, which may be [client.NoDay].
func (s *Service) Assign(ctx context.Context, id, day string) (client.Sheet, error) {
	r := s.newRequest(ctx)
	if day != client.NoDay {
		_, r.err = FormatDayPrefix(day)
	}
	r.isListingReused = true // a sum reports a revision that is added later
	r.findSheet(id)
	ids := slices.Sorted(maps.Keys(r.versions))
	for _, versionID := range ids {
		r.err = cmp.Or(r.err, r.announceDay(versionID, day))
	}
	entry := r.makeDecision(actionAssign, "")
	entry.Day = day
	for _, versionID := range ids {
		if v := r.versions[versionID]; v.day != day || !v.isDated {
			r.appendToSheet(versionID, entry)
		}
		r.updateIndex(versionID)
	}
	return r.openSheet(id).finish()
}

// announceDay tells every sum that day has sheets, and under which day's prefix.
func (r *request) announceDay(id, day string) error {
	if r.err != nil {
		return r.err
	}
	prefix := dayPattern.FindString(id)
	return r.appendEntry(r.ctx, assignmentPrefix+hashKey(day, prefix)+"/", &record{ID: prefix, Day: day}, 0)
}

// Undo cancels a decision about a sheet, in every log that has it. Only an owner may cancel an assignment.
func (s *Service) Undo(ctx context.Context, id, token string, isOwner bool) (client.Sheet, error) {
	r := s.newRequest(ctx)
	r.id = r.findSheet(id)
	if r.err == nil && !hasToken(r.getSheet().entries, token) {
		r.err = newError(client.CodeNotFound, "sheet %q has no decision with the ID %q", id, token)
	}
	if r.err == nil && !isOwner && hasEntry(r.getSheet().entries, record{Action: actionAssign, Token: token}) {
		r.err = newError(client.CodeForbidden, "undoing an assignment needs the node's own token, not a guest token")
	}
	// A replacement's intent is cancelled last, so that an interruption leaves a question.
	for _, isIntent := range []bool{false, true} {
		for _, v := range slices.SortedFunc(maps.Values(r.versions), compareOrder) {
			if hasToken(v.entries, token) && hasEntry(v.entries, record{Action: actionReplace, Token: token}) == isIntent {
				r.appendToSheet(v.id, record{Action: actionUndo, Token: token})
				r.updateIndex(v.id)
			}
		}
	}
	return r.openSheet(id).finish()
}
