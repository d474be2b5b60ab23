package sheet

import (
	"slices"

	"cepheid.example/ceres/client"
)

// A day has one log for each content, which a sheet keeps when it is assigned to another day. The same content
// may then arrive for the first day again: as a late repetition, or as an equal delivery that only a person can tell from one.

// isSentAfterMove reports whether v has left the day of id, and the request is more than a repetition of the one that sent v.
func (r *sending) isSentAfterMove(v *version, id string) bool {
	day := GetDay(id)
	if r.Replaces != "" || day == "" || !isDay(v.day) || v.day == day || v.state != client.SheetCounted || r.hasSaved(v) {
		return false
	}
	hasOtherName := id != v.id && cleanName(r.Name) != cleanName(v.sent.Name)
	isQueuedLater := r.isQueued && !slices.ContainsFunc(listEffective(v.entries), func(entry *record) bool {
		return entry.Action == actionAssign && !entry.Time.Before(r.startTime)
	})
	return r.CountsAgain || hasOtherName || isQueuedLater
}

// sendAfterMove saves the content as another sheet of the day of id, which is undecided until it is confirmed.
func (r *sending) sendAfterMove(id string) (client.Sheet, error) {
	r.movedID, r.fingerprint = r.id, hashKey(r.fingerprint, actionAssign)
	stem, _ := cutFingerprint(id)
	return r.saveSheet(record{ID: stem + "@" + r.fingerprint[:idFingerprintSize]})
}
