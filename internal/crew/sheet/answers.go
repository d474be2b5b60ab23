package sheet

import (
	"cmp"
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// The options of a sending are answers in advance. Each takes effect once, and covers only what its sender
// can have known, because the same file may be sent again, or leave an outbox, at any later time.

// separateEntry says that IsSeparate has found no sheet to add to. Every release ignores an actionName without Others.
var separateEntry = record{Action: actionName, Token: "separate"}

func (v *version) hasAction(action string) bool {
	return slices.ContainsFunc(v.entries, func(entry *record) bool { return entry.Action == action })
}

// wasSentWith reports whether the request that first sent v has stored entry, which therefore answers no question that a person saw.
func (v *version) wasSentWith(entry *record) bool {
	return entry.Device == v.sent.Device && entry.Time.Truncate(time.Microsecond).Equal(v.sent.Time)
}

// hasConfirmation includes one that is undone.
func (v *version) hasConfirmation(question client.Question) bool {
	return slices.ContainsFunc(v.entries, func(entry *record) bool { return entry.Action == actionConfirm && entry.Question == question })
}

func (r *sending) needsDeliveryKind() bool {
	return r.IsDelivery && !r.getSheet().isDelivery && r.getSheet().kind != supply.KindStock
}

// applyKind turns a stock count into a delivery only for a correction, which names its sheet. A batch has one kind for all files.
// A late correction may be older than an undo of that change.
func (r *sending) applyKind() {
	if r.isCorrection && r.needsDeliveryKind() && (!r.isLate() || !r.getSheet().hasAction(actionDelivery)) {
		r.appendToSheet(r.id, r.makeDecision(actionDelivery, ""))
	}
}

// checkCorrection refuses a correction that would only put its file in question, if that counts beside the target. It is probably the wrong file.
func (r *sending) checkCorrection() {
	if r.err != nil || !r.isCorrection || r.isNew || r.isQueued || r.ChangesSites || r.keepsTotals(r.versions[r.Replaces]) {
		return
	}
	r.loadNeighbors()
	isCounted := func(id string) bool { return r.describeState(r.versions[id], 1).State == client.SheetCounted }
	if r.err == nil && isCounted(r.id) && isCounted(r.Replaces) {
		r.err = newError(client.CodeInvalidRequest, "the file already counts as sheet %q, and lacks totals of %q; nothing was changed: send the right file, or let the first sheet replace the second", r.id, r.Replaces)
	}
}

func (r *sending) applyAnswers() {
	if r.Replaces != "" {
		r.applyCorrection()
	}
	if own := r.getSheet(); r.CountsAgain && r.movedID == "" && own.findRepetition() != nil && !own.hasConfirmation(client.QuestionOtherDay) {
		r.appendToSheet(r.id, r.makeDecision(actionConfirm, client.QuestionOtherDay))
	}
	if own := r.getSheet(); r.IsSeparate && own.isLive() && own.head == nil &&
		!own.hasAction(actionUndo) && !own.hasConfirmation(client.QuestionSameSite) && !hasEntry(own.entries, separateEntry) {
		if ids := r.listSeparateIDs(); ids != nil {
			r.confirmAddition(r.makeDecision(actionConfirm, client.QuestionSameSite, ids...))
		} else {
			r.appendToSheet(r.id, separateEntry)
		}
	}
}

func (r *sending) applyCorrection() {
	own := r.getSheet()
	if target := r.versions[r.Replaces]; r.isQueued && own != target && own.head != nil && r.isReplacedByRerun(target) {
		r.Replaces = target.head.id
	}
	isRepetition := r.Replaces == r.id || own.isDecidedSinceCorrecting(r.Replaces)
	if target := r.versions[r.Replaces]; target.head != nil || target.isWithdrawn { // a sender who restores a file names the current version
		isRepetition = isRepetition || slices.ContainsFunc(r.listLaterIDs(target.id), own.isDecidedSinceCorrecting)
	}
	// A late repetition and the wish to restore this version look the same. So finishCommand refuses the sender, and for an outbox the sum asks.
	isReverted := r.versions[r.Replaces].head == nil && own.head != nil && !own.isWithdrawn
	if isRepetition && (!r.isQueued || !isReverted) {
		return
	}
	// A late correction may be older than what has since been decided about its content. Only one device's times compare, and a delayed request has none.
	isOutdated := r.isLate() && slices.ContainsFunc(own.entries, func(entry *record) bool {
		isEarlier := !r.IsDelayed && entry.Device == r.getShortDeviceID() && entry.Time.Before(r.startTime)
		return !isEarlier && entry.overridesCorrection()
	})
	intent := r.makeDecision(actionReplace, "", r.Replaces)
	intent.IsImplicit = true
	r.replaceSheets(intent, func(target *version) bool {
		return !isOutdated && !r.hasAmbiguousTarget(target) && (r.ChangesSites || r.keepsTotals(target))
	})
}

// listLaterIDs returns id and the sheets that have replaced it, directly or not. A correction's first sending may have named any of them.
func (r *Resolution) listLaterIDs(id string) []string {
	ids := []string{id}
	for index := 0; index < len(ids); index++ {
		for _, successorID := range cmp.Or(r.versions[ids[index]], &version{}).successorIDs {
			if !slices.Contains(ids, successorID) {
				ids = append(ids, successorID)
			}
		}
	}
	return ids
}

// overridesCorrection reports whether the entry decides if its sheet counts, or beside which sheets.
func (e *record) overridesCorrection() bool {
	return e.Action == actionWithdraw || e.Action == actionReplaced || e.Action == actionUndo || e.Action == actionConfirm && e.Others != nil
}

// isDecidedSinceCorrecting reports whether v was meant to replace targetID, and a decision has overridden that or built on it.
func (v *version) isDecidedSinceCorrecting(targetID string) bool {
	isDecided := false
	for _, entry := range slices.Backward(v.entries) {
		if (entry.Action == actionSend || entry.Action == actionReplace) && slices.Contains(entry.Others, targetID) {
			return isDecided
		}
		isDecided = isDecided || entry.overridesCorrection()
	}
	return false
}

// listSeparateIDs returns the sheets to which IsSeparate makes the sheet add. They include no version or copy of it.
func (r *sending) listSeparateIDs() (ids []string) {
	own := r.getSheet()
	rivals, asked := r.listRivals(own), r.listConflicts(own, math.MaxInt, false)
	for _, other := range r.listConflicts(own, math.MaxInt, true) {
		// A job with its own ID has no fingerprint, so it may be the same file with other line endings.
		isVersion := slices.Contains(rivals, other) || isMeantToReplace(other, own) || slices.ContainsFunc(other.lineage, func(member *version) bool {
			return haveSameContent(own, member) || member.isImported() && member.outputDigest == own.outputDigest
		})
		if !isVersion && r.isCoveredBySeparate(other, slices.Contains(asked, other)) {
			ids = append(ids, other.id)
		}
	}
	if own.question != nil {
		ids = append(ids, own.question.Others...)
	}
	return ids
}

// isCoveredBySeparate reports whether the sender can have meant other. isAsked means that the sheet's open question names other.
func (r *sending) isCoveredBySeparate(other *version, isAsked bool) bool {
	own, answerTime := r.getSheet(), r.startTime
	switch {
	case r.isNew && !r.isQueued:
		return true
	case !r.isNew && !isAsked && other.hasAction(actionUndo):
		return false
	case own.sent.IsSeparate && other.sent.IsSeparate:
		return true
	case own.sent.IsSeparate:
		answerTime = own.sent.Time
	case !isAsked:
		return false
	case !r.isLate(): // the sender answers the question by sending the file again
		return true
	}
	return other.order < answerTime.UnixMicro()
}
