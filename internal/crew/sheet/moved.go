package sheet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
)

// A day has one log for each content, which a sheet keeps when it is assigned to another day. The same content
// may then arrive for the first day again: as a late repetition, or as an equal delivery that only a person can tell from one.

// hasLeftDay reports whether v, which has the content of the request, was assigned to another day than that of id.
func (r *sending) hasLeftDay(v *version, id string) bool {
	day := GetDay(id)
	return r.Replaces == "" && day != "" && isDay(v.day) && v.day != day && v.state == client.SheetCounted
}

// checkMovedDelivery refuses a request that equals both a repetition of the one that sent the sheet and another delivery of the day of id.
// Success would drop the latter, and saving it would let the former change a sum.
func (r *sending) checkMovedDelivery(id string) {
	v := r.getSheet()
	if r.err != nil || r.isQueued || v.isWithdrawn || !r.hasLeftDay(v, id) || !v.isDelivery && !r.IsDelivery && v.kind != supply.KindReceived {
		return
	}
	r.err = newError(client.CodeInvalidRequest, "the same file is saved as the delivery %q, which was assigned to %s; nothing is needed if this is that delivery, "+
		"but if it is another one of %s, send it with --again or under another file name", v.id, v.day, GetDay(id))
}

// isSentAfterMove reports whether v has left the day of id, and the request may be more than a repetition of the one that sent v.
func (r *sending) isSentAfterMove(v *version, id string) bool {
	if !r.hasLeftDay(v, id) || r.hasSaved(v) {
		return false
	}
	hasOtherName := id != v.id && cleanName(r.Name) != cleanName(v.sent.Name)
	// Only one device's times compare. A lost stock count leaves its site silent, but nothing would report a lost delivery.
	isQueuedEarlier := r.isQueued && slices.ContainsFunc(listEffective(v.entries), func(entry *record) bool {
		return entry.Action == actionAssign && !entry.Time.Before(r.startTime) && (!v.isDelivery || entry.Device == r.getShortDeviceID())
	})
	return r.CountsAgain || hasOtherName || r.isQueued && !isQueuedEarlier
}

// isCorrectedFromOtherDay reports whether v has the content of the correction id, but is no version of the target and in another day.
// A repetition finds its copy even if an assignment has since brought the two into one day.
func (r *sending) isCorrectedFromOtherDay(v *version, id string) bool {
	if !r.isCorrection || r.isNew {
		return false
	}
	target := r.versions[r.Replaces]
	_, copyID := r.deriveCopy(id)
	hasCopy := len(r.records.logs[formatSheetLog(copyID)]) > 0
	if !hasCopy && v.isWithdrawn && v.targetIDs == nil && v.successorIDs == nil { // such a sheet can change its day without a loss
		return false
	}
	return v.findFamily() != target.findFamily() && v.day != target.day || slices.Contains(target.successorIDs, copyID)
}

// deriveCopy returns the fingerprint and the ID of the copy of the sheet id.
func (r *sending) deriveCopy(id string) (fingerprint, copyID string) {
	fingerprint = hashKey(r.fingerprint, actionAssign)
	stem, _ := cutFingerprint(id)
	return fingerprint, stem + "@" + fingerprint[:idFingerprintSize]
}

// sendAfterMove saves sent as another sheet than the one that has its content. It is undecided until it is confirmed.
func (r *sending) sendAfterMove(sent record) (client.Sheet, error) {
	queuedID := sent.ID
	r.movedID = r.id
	r.fingerprint, sent.ID = r.deriveCopy(queuedID)
	if r.isQueued {
		r.linkQueuedCopy(r.movedID, queuedID, sent.ID)
	}
	return r.saveSheet(sent)
}

func formatCopyToken(queuedID string) string { return hashKey("copy", queuedID) }

// linkQueuedCopy records that the sender knows the sheet copyID as queuedID, which would otherwise name the sheet firstID.
func (r *request) linkQueuedCopy(firstID, queuedID, copyID string) {
	r.appendToSheet(firstID, record{Action: actionName, Token: formatCopyToken(queuedID), Others: []string{copyID}})
	r.isLoaded[firstID] = false // the link may follow entries that the request has not read
	r.loadSheets(firstID)
	r.repeatOnConflict(func() { r.questionCorrections(firstID, queuedID, copyID) })
}

// questionCorrections asks about the corrections of firstID between its assignment and the link to the copy.
// Their requests may have named queuedID, unless they preceded the queueing. Only one device's times compare.
// Each later version gets the question too, because it may have an earlier confirmation, and 0.2.0 inherits no question.
func (r *request) questionCorrections(firstID, queuedID, copyID string) {
	if r.err != nil {
		return
	}
	question := makeQuestion(fmt.Sprintf("it corrects a sheet that was assigned to %s, but may be meant for the equal queued sheet %s; if so, withdraw it and correct that one",
		r.versions[firstID].day, copyID))
	question.Token = formatCopyToken(firstID)
	isAssigned := false
	for _, entry := range listEffective(r.versions[firstID].entries) {
		if entry.Token == formatCopyToken(queuedID) && entry.Action == actionName {
			return
		}
		isAssigned = isAssigned || entry.Day != "" // of actionAssign, or of the actionSend of a correction of an assigned sheet
		successor := r.versions[cmp.Or(entry.Others...)]
		isEarlier := entry.Device == r.getShortDeviceID() && entry.Time.Before(r.startTime)
		if !isAssigned || isEarlier || successor == nil || successor.correctedID != firstID || hasEntry(successor.entries, *question) {
			continue
		}
		// An undecided correction has only the entry of linkTargets.
		if entry.Action == actionReplaced || entry.Action == actionName && entry.Token == hashKey(successor.id) {
			// successor is last, so its question shows a retry that this loop has finished.
			for _, id := range slices.Backward(r.listDerivedIDs(successor.id, firstID)) {
				if id != firstID && r.versions[id] != nil {
					r.appendToSheet(id, *question)
				}
			}
		}
	}
}

// listDerivedIDs is listLaterIDs, followed by the corrections of those sheets that have not replaced them, except for those of excludedID.
func (r *Resolution) listDerivedIDs(id, excludedID string) []string {
	ids, versions := r.listLaterIDs(id), slices.SortedFunc(maps.Values(r.versions), compareOrder)
	for index := 0; index < len(ids); index++ {
		for _, v := range versions {
			if v.correctedID == ids[index] && v.correctedID != excludedID && !slices.Contains(ids, v.id) {
				ids = append(ids, v.id)
			}
		}
	}
	return ids
}

// copyStoredQuestion stores the open question of questionCorrections about targetID for the request's sheet, if that corrects it.
func (r *request) copyStoredQuestion(targetID string) {
	if asked := r.versions[targetID].question; asked != nil && asked.isDecision() && r.getSheet().correctedID == targetID {
		r.appendToSheet(r.id, record{Action: actionAsk, Reason: asked.Reason, Token: asked.Token})
	}
}

// hasAmbiguousTarget reports whether a flush has linked a copy to the ID that the sender has named, since the request has resolved that ID to target.
func (r *sending) hasAmbiguousTarget(target *version) bool {
	return r.namedTargetID != "" && !strings.HasSuffix(r.namedTargetID, movedSuffix) &&
		cmp.Or(findCopyID(target.entries, r.namedTargetID), findCopyID(target.entries, deriveUndatedID(r.namedTargetID))) != ""
}

// findQueuedCopy returns the sheet that linkQueuedCopy has linked to queuedID, or "". The log of queuedID must be loaded.
func (r *request) findQueuedCopy(queuedID string) string {
	return findCopyID(r.records.logs[formatSheetLog(queuedID)], queuedID)
}

func findCopyID(entries []*record, queuedID string) string {
	for _, entry := range entries {
		if entry.Action == actionName && entry.Token == formatCopyToken(queuedID) {
			return cmp.Or(entry.Others...)
		}
	}
	return ""
}

// A queued copy can have the printed ID of the sheet that has left the day. No command accepts that ID,
// whatever has become of the copy. The copy has its own, and the ID with movedSuffix names the other sheet.

// FormatCommandID returns the ID under which commands accept the sheet with id and origin.
func FormatCommandID(id string, origin client.SheetOrigin) string {
	if origin.HasSharedID && !strings.HasSuffix(id, movedSuffix) {
		return id + movedSuffix
	}
	return id
}

// findNamedSheet is findSheet for the sheet that a command changes.
func (r *request) findNamedSheet(name string) string {
	unsentIDs := r.ListUnsentIDs() // before the log is read, because a flush links the copy first
	id := r.findSheet(name)
	if r.err != nil || strings.HasSuffix(name, movedSuffix) {
		return id
	}
	v := r.versions[id]
	isUnsent := func(queuedID string) bool { return queuedID == name || deriveUndatedID(queuedID) == id }
	if copyID := r.findSavedCopy(id); copyID != "" {
		r.err = newAmbiguityError(id, copyID)
	} else if v.day != GetDay(id) && slices.ContainsFunc(unsentIDs, isUnsent) {
		r.err = newError(client.CodeInvalidRequest, "the ID %q was also printed for a sheet that is still in this device's outbox; "+
			"repeat the command once that is sent, or name the earlier sheet as %q", name, id+movedSuffix)
	}
	return id
}

func newAmbiguityError(id, copyID string) error {
	return newError(client.CodeInvalidRequest, "the ID %q was printed for two sheets; name the queued one as %q, or the earlier one as %q", id, copyID, id+movedSuffix)
}

// findSavedCopy is findQueuedCopy with the ID of the copy's job, which has the name under which the content first arrived.
func (r *request) findSavedCopy(queuedID string) string {
	copyID := r.findQueuedCopy(queuedID)
	if copyID == "" {
		return ""
	}
	return cmp.Or(cmp.Or(r.records.getLastEntry(formatSheetLog(copyID)), notSent).ID, copyID)
}

// checkCopyIsSettled fails a read of the sheet while a copy that was queued under the same ID is unsettled, which its sender would take for counted.
func (r *request) checkCopyIsSettled() {
	copyID := r.findSavedCopy(r.id)
	if r.err != nil || r.records.logs[formatSheetLog(copyID)] == nil {
		return
	}
	queued, err := r.newRequest(r.ctx).openSheet(copyID).finish()
	if err == nil && (!queued.State.IsSettled() || queued.Day == "" && queued.State == client.SheetCounted) {
		err = newAmbiguityError(r.id, queued.ID)
	}
	r.err = err
}
