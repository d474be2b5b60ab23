package sheet

import (
	"cmp"
	"slices"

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

// sendAfterMove saves the content as another sheet of the day of id, which is undecided until it is confirmed.
func (r *sending) sendAfterMove(id string) (client.Sheet, error) {
	r.movedID, r.fingerprint = r.id, hashKey(r.fingerprint, actionAssign)
	stem, _ := cutFingerprint(id)
	copyID := stem + "@" + r.fingerprint[:idFingerprintSize]
	if r.isQueued {
		r.linkQueuedCopy(r.movedID, id, copyID)
	}
	return r.saveSheet(record{ID: copyID})
}

func formatCopyToken(queuedID string) string { return hashKey("copy", queuedID) }

// linkQueuedCopy records that the sender knows the sheet copyID as queuedID, which would otherwise name the sheet firstID.
func (r *request) linkQueuedCopy(firstID, queuedID, copyID string) {
	r.appendToSheet(firstID, record{Action: actionName, Token: formatCopyToken(queuedID), Others: []string{copyID}})
}

// findQueuedCopy returns the sheet that linkQueuedCopy has linked to queuedID, or "". The log of queuedID must be loaded.
func (r *request) findQueuedCopy(queuedID string) string {
	for _, entry := range r.records.logs[formatSheetLog(queuedID)] {
		if entry.Action == actionName && entry.Token == formatCopyToken(queuedID) {
			return cmp.Or(entry.Others...)
		}
	}
	return ""
}

// checkQueuedCopy refuses a command for the sheet id if a copy was queued under the same ID, which its sender may mean.
// Only a device that has withdrawn the copy is known to mean the other sheet.
func (r *request) checkQueuedCopy(id string) {
	v := r.versions[r.findQueuedCopy(id)]
	if r.err != nil || v == nil || v.isWithdrawn && slices.ContainsFunc(listEffective(v.entries), func(entry *record) bool {
		return entry.Action == actionWithdraw && entry.Device == r.getShortDeviceID()
	}) {
		return
	}
	r.err = newError(client.CodeInvalidRequest, "the ID %q was also printed for the queued sheet %q; name that sheet or, "+
		"to change the earlier one, withdraw it through this device first and undo that afterwards", id, v.id)
}

// checkCopyIsSettled fails a read of the sheet while a copy that was queued under the same ID is unsettled, which its sender would take for counted.
func (r *request) checkCopyIsSettled() {
	copyID := r.findQueuedCopy(r.id)
	if r.err != nil || r.versions[copyID] == nil {
		return
	}
	queued, err := r.newRequest(r.ctx).openSheet(copyID).finish()
	if err == nil && (!queued.State.IsSettled() || queued.Day == "" && queued.State == client.SheetCounted) {
		err = newError(client.CodeInvalidRequest, "the ID %q was also printed for the queued sheet %q, which is not counted yet; settle that sheet first, as `ceres sum` shows", r.id, queued.ID)
	}
	r.err = err
}
