package resolver

import (
	"math"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// maxSeenSize, in bytes of IDs, keeps the event of a correction within a job's parameters.
const maxSeenSize = 600

// PrepareCorrection completes the event of a file that corrects sent.Sheet, whose job will have arguments.
// If the file would only repeat an earlier correction, it returns the ID of that instead, and nothing must be written.
// A delayed request may be older than any decision, and so has seen none.
func (r *Resolution) PrepareCorrection(sent *Event, contentKey string, arguments []string, isDelayed bool) (repeatedID string, err error) {
	target := r.findSheet(sent.Sheet)
	switch {
	case target == nil:
		return "", MakeNotFoundError(sent.Sheet)
	case target.State == client.SheetRejected && target.OutputDigest != "":
		return "", newError(client.CodeInvalidRequest, "job %q is not a sheet: %s", target.ID, target.Reason)
	}
	sent.Sheet = r.chooseName(sent.Sheet)
	sheets := []*sheet{target}
	if known := r.findEqualSheet(sent, contentKey, target); known != nil {
		isRepetition := known == target && (!sent.IsDelivery || known.isDelivery || known.Report.Kind != "" && !known.files[0].isReceived()) ||
			r.repeatsCorrection(sent, known, target)
		switch {
		case isRepetition && known.State == client.SheetCounted && slices.Equal(known.Arguments, arguments) && known != target && !sent.NeedsVerification:
			return known.ID, nil
		case isRepetition: // it runs again, and says nothing new
			sent.Sheet, sent.IsWhole, sent.IsDelivery = known.files[0].ID, false, false
		case !sent.IsWhole && !isDelayed && known != target && known.DropsTotals(target.Result) && r.isCounted(known) && r.isCounted(target):
			return "", newError(client.CodeInvalidRequest, "the file already counts as sheet %q, and lacks totals of %q; nothing was changed: "+
				"send the right file, or let the first sheet replace the second", known.ID, target.ID)
		}
		sheets = append(sheets, known)
	}
	if !isDelayed {
		sent.Seen = r.limitSeen(r.listSeen(sheets), sheets[len(sheets)-1], sent)
	}
	return "", nil
}

func (r *Resolution) isCounted(s *sheet) bool { return s.isCurrent() && r.findQuestion(s, 1) == nil }

// findEqualSheet returns the sheet of which the correction will be a copy, or nil.
func (r *Resolution) findEqualSheet(sent *Event, contentKey string, target *sheet) *sheet {
	for _, s := range slices.Concat([]*sheet{target}, r.sheets) {
		hasContent := func(f *file) bool { return f.ContentKey == contentKey || f.sent.Fingerprint == sent.Fingerprint }
		if s.scope == target.scope && slices.ContainsFunc(s.files, hasContent) && r.isCopy(&file{Result: s.Result, sent: sent}, s) {
			return s
		}
	}
	return nil
}

// repeatsCorrection reports whether known was already meant to replace target, and the request answers no question.
// Such a request may be an old command that is run again, so only a replacement restores known.
func (r *Resolution) repeatsCorrection(sent *Event, known, target *sheet) bool {
	if intended := known.findLink(target); intended != nil && intended.isActive && !intended.isEffective && !known.isWithdrawn && sent.IsWhole && !intended.isWhole {
		return false
	}
	if !slices.ContainsFunc(known.files, func(f *file) bool { return f.sent.Sheet != "" && !isSavedAgain(sent, f.sent) }) {
		return false // a person has written the file anew
	}
	return slices.ContainsFunc(known.files, func(f *file) bool {
		named := r.findSheet(f.sent.Sheet)
		return named != nil && named != known && (named == target || !target.isCurrent() && slices.Contains(named.listVersions(), target))
	})
}

// limitSeen keeps the IDs that fit maxSeenSize: first the decisions about s, latest first. The files that sent corrects are implied.
func (r *Resolution) limitSeen(ids []string, s *sheet, sent *Event) (kept []string) {
	var preferred []string
	for _, event := range slices.Backward(r.sortDecisions(s)) {
		preferred = append(preferred, event.ID)
	}
	size := 0
	for _, id := range slices.Concat(preferred, ids) {
		isImplied := r.files[id] != nil && r.hasSeen(sent, r.files[id].sent)
		if !isImplied && !slices.Contains(kept, id) && size+len(id)+3 <= maxSeenSize {
			kept, size = append(kept, id), size+len(id)+3
		}
	}
	return kept
}

// MakeFollowEvent returns an event that makes the new file id the one that is asked about although its sender's clock is behind, or nil.
// With isCopy it also leaves the sheet the ID of an earlier copy.
func (r *Resolution) MakeFollowEvent(id string, isCopy bool) *Event {
	f := r.files[id]
	if f != f.sheet.files[0] || slices.ContainsFunc(f.sheet.events, func(event *Event) bool { return event.Action == ActionFollow && event.Sheet == id }) {
		return nil
	}
	var earlier []*file
	if len(f.sheet.files) > 1 && isCopy {
		earlier = f.sheet.files[1:]
	} else if len(f.sheet.files) == 1 && f.sheet.isCurrent() && len(f.sheet.origins) == 1 {
		for _, other := range r.listConflicts(f.sheet, math.MaxInt, true) {
			earlier = append(earlier, other.files[0])
		}
	}
	order := f.order
	for _, other := range earlier {
		if other.order != ownIDOrder {
			order = max(order, other.order+1)
		}
	}
	if order == f.order {
		return nil
	}
	return &Event{Action: ActionFollow, Sheet: id, Order: order}
}

// AdvanceAnswers are those that a sender gives with the file.
type AdvanceAnswers struct {
	IsSeparate, CountsAgain bool
	// IsDelayed means that the file has waited in an outbox or a client, so that its sender knew no later sheet.
	IsDelayed bool
}

// MakeAdvanceEvents returns the confirmations that came with the file id. Each takes effect once
// for its sheet, because the same file may be sent again, or leave an outbox, at any later time.
func (r *Resolution) MakeAdvanceEvents(id string, answers AdvanceAnswers) (events []*Event) {
	f, s := r.files[id], r.files[id].sheet
	isOpen := func(question client.Question) bool {
		return s.isCurrent() && !slices.ContainsFunc(s.decisions, func(event *Event) bool {
			return event.Action == ActionUndo || event.Action == ActionConfirm && event.Question == string(question)
		})
	}
	add := func(question client.Question, others []*sheet) {
		events = append(events, &Event{
			Action: ActionConfirm, Sheet: s.files[0].ID, Question: string(question), IsInAdvance: true, Others: listNames(others), Seen: r.listSeen(append(others, s)),
		})
	}
	mayRepeatRows := s.isUndatedDelivery() && len(s.files) == 1 // the index lacks single rows
	if answers.CountsAgain && isOpen(client.QuestionOtherDay) && (mayRepeatRows || r.findRepetitionQuestion(s) != nil) {
		add(client.QuestionOtherDay, nil)
	}
	if !answers.IsSeparate || !isOpen(client.QuestionSameSite) {
		return events
	}
	asked, versions := r.listConflicts(s, math.MaxInt, false), s.listVersions()
	others := slices.DeleteFunc(r.listConflicts(s, math.MaxInt, true), func(other *sheet) bool {
		first := other.files[0]
		isUndone := slices.ContainsFunc(other.decisions, func(event *Event) bool { return event.Action == ActionUndo })
		isKnown := slices.Contains(asked, other) && (!answers.IsDelayed || first.sent.Time.Before(f.sent.Time)) ||
			first.sent.IsSeparate && s.files[0].sent.IsSeparate && !isUndone || first.hasOwnID && f == s.files[0]
		return !isKnown || slices.Contains(versions, other) || s.mayRepeat(other)
	})
	if len(others) > 0 {
		add(client.QuestionSameSite, others)
	}
	return events
}

// mayRepeat reports whether s has the totals of a version of other, and no file name tells them apart as deliveries.
func (s *sheet) mayRepeat(other *sheet) bool {
	first := s.files[0]
	return slices.ContainsFunc(listReachable(other, (*sheet).listReplaced), func(version *sheet) bool {
		return slices.ContainsFunc(version.files, func(f *file) bool {
			isSame := f.ContentKey == first.ContentKey || f.sent.Fingerprint == first.sent.Fingerprint || f.sent.Fingerprint == "" && f.OutputDigest == s.OutputDigest
			areNamed := first.isReceived() && f.isReceived() && f.sent.Name != "" && CleanName(f.sent.Name) != CleanName(first.sent.Name)
			return isSame && !areNamed
		})
	})
}

// IsCopy reports whether the sheet of the file id had been sent before it, and that has not only failed.
func (r *Resolution) IsCopy(id string) bool {
	s := r.files[id].sheet
	return s.ID != id || slices.ContainsFunc(s.files, func(f *file) bool { return f.ID != id && f.State != client.SheetRejected })
}

// ListExpectationIDs returns the Seen of an event that closes sites.
func (r *Resolution) ListExpectationIDs(sites []string) (ids []string) {
	isClosed := map[string]bool{}
	for _, name := range sites {
		isClosed[supply.FoldSite(name)] = true
	}
	for _, event := range r.byAction[ActionExpectSites] {
		if slices.ContainsFunc(event.Sites, func(name string) bool { return isClosed[supply.FoldSite(name)] }) {
			ids = append(ids, event.ID)
		}
	}
	return ids
}

// FindSiteDecision returns the decision about sites or devices with the key token, even if it is undone, or nil.
func (r *Resolution) FindSiteDecision(token string) *Event {
	for _, event := range r.events {
		if event.Action != ActionUndo && event.Sheet == "" && event.Token == token {
			return event
		}
	}
	return nil
}
