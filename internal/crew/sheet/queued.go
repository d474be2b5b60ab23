package sheet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// Queued identifies an entry of an outbox.
type Queued struct {
	ID    string // names the sheet's day
	Token string // calls with one token decide nothing twice
	Time  time.Time
	Doubt string      // about that day, when the sheet was queued
	Epoch model.Epoch // of the device's view, when the sheet was queued
	// SavedID is the sheet that an earlier call has returned, or "".
	SavedID string
}

// SendQueued is Send for a sheet whose sender may have left. A file that Send
// would not save is therefore saved without a day, which every sum reports.
func (s *Service) SendQueued(ctx context.Context, submission client.SheetSubmission, queued Queued) (client.Sheet, error) {
	r := s.newSending(ctx, submission)
	r.queued, r.isQueued, r.token, r.startTime = queued, true, queued.Token, cmp.Or(queued.Time, r.startTime)
	r.IsDelayed = r.IsDelayed || queued.Time.IsZero() // an entry from before 0.2.0 has no time to compare with that of a decision
	undatedID := r.chooseUndatedID()
	undated := r.versions[undatedID]
	if undated != nil && undated.correctedID != "" { // it corrects an undated sheet, and has no other ID
		undated = nil
	}
	if undated != nil && undated.decision != nil {
		return s.newRequest(ctx).openSheet(undatedID).finish()
	}
	if undated != nil && r.Replaces == "" { // a later attempt must not answer the question
		r.queued.Doubt = cmp.Or(undated.sent.Reason, queued.Doubt)
	} else if GetDay(queued.ID) == r.getTime().Format(time.DateOnly) { // openDay checks the same date
		r.queued.Doubt, r.queued.Epoch = "", 0
	}
	sheet, err := client.Sheet{Question: client.QuestionUnknownDay, Reason: r.explainAmbiguousTarget()}, error(nil)
	if sheet.Reason == "" {
		sheet, err = r.sendSheet()
	}
	switch {
	case errors.Is(err, client.CodeNotFound):
		sheet.Reason = "it was queued as a correction of " + r.Replaces + ", which does not exist"
	case err != nil || sheet.Question != client.QuestionUnknownDay:
		if err == nil && undated != nil && sheet.ID != undatedID {
			r.appendToSheet(undatedID, record{Action: actionMove, Others: []string{sheet.ID}})
		}
		return sheet, cmp.Or(err, r.err)
	}
	r.err, r.Replaces, r.isCorrection = nil, "", false
	if firstID := formatUndatedID(GetDay(queued.ID), r.Name, computeFingerprint(r.Content)); firstID != undatedID && r.versions[firstID] != nil && submission.Replaces == "" {
		r.linkQueuedCopy(firstID, firstID, undatedID)
	}
	_, err = r.saveSheet(record{ID: undatedID, Reason: sheet.Reason})
	return client.Sheet{ID: undatedID, State: client.SheetUndecided, Question: client.QuestionUnassigned, Reason: sheet.Reason}, err
}

func formatUndatedID(queuedDay, name, fingerprint string) string {
	return undatedPrefix + cleanName(queuedDay+" "+cmp.Or(cleanName(name), "unnamed")) + "@" + fingerprint[:idFingerprintSize]
}

// deriveUndatedID returns the ID of the sheet that was queued as queuedID if it is saved without a day, or "" if no sheet is queued under such an ID.
func deriveUndatedID(queuedID string) string {
	switch stem, fingerprint := cutFingerprint(queuedID); {
	case fingerprint == "":
		return ""
	case strings.HasPrefix(queuedID, undatedPrefix):
		return queuedID
	default:
		return formatUndatedID(GetDay(queuedID), stem, fingerprint)
	}
}

// chooseUndatedID loads and returns the ID under which the entry is saved if it gets no day. A wrong
// clock can show one date on several days, so another entry's sheet that has been given a day is another sheet.
func (r *sending) chooseUndatedID() string {
	for fingerprint := r.fingerprint; ; fingerprint = hashKey(fingerprint, actionAssign) {
		id := formatUndatedID(GetDay(r.queued.ID), r.Name, fingerprint)
		r.loadSheets(id)
		v := r.versions[id]
		if r.isCorrection && (v == nil || !r.hasSaved(v)) { // 0.2.0 names it after its own file, not after its target
			queuedID, _ := formatID(r.SheetOptions, fingerprint) // sendCorrection reports the error
			id = cmp.Or(deriveUndatedID(queuedID), id)
			r.loadSheets(id)
		}
		if r.err != nil || r.isCorrection || v == nil || !isDay(v.day) || v.isWithdrawn || r.hasSaved(v) {
			return id
		}
	}
}

// hasSaved reports whether an earlier attempt for the same outbox entry has saved v.
func (r *sending) hasSaved(v *version) bool {
	return r.isQueued && (v.id == r.queued.SavedID || v.sent.Device == r.getShortDeviceID() && v.sent.Time.Equal(r.startTime.Truncate(time.Microsecond)))
}

// explainAmbiguousTarget returns a reason if Replaces is both the ID of a sheet and the ID under which this device has queued another.
func (r *sending) explainAmbiguousTarget() string {
	if strings.HasSuffix(r.Replaces, movedSuffix) {
		return ""
	}
	undatedID := deriveUndatedID(r.Replaces)
	r.loadSheets(undatedID, r.Replaces)
	for _, id := range []string{r.Replaces, undatedID} {
		if copyID := r.findQueuedCopy(id); copyID != "" && r.versions[id] != nil {
			return fmt.Sprintf("it was queued as a correction of %s, which may mean %s", id, copyID)
		}
	}
	undated := r.versions[undatedID]
	if undated == nil || undated.sent.Device != r.getShortDeviceID() || undated.isWithdrawn || undated.aliasedID != "" {
		return ""
	}
	if id := r.findSheet(r.Replaces); r.err == nil && id != undatedID {
		return fmt.Sprintf("it was queued as a correction of %s, which may mean %s", id, undatedID)
	}
	return ""
}

// findQueuedDoubt returns why a sheet may not belong to the day of id. doubt is that of openDay.
// The day of a sheet that the entry has saved was checked then, whatever the clock shows now.
func (r *sending) findQueuedDoubt(id, doubt string) string {
	doubt = cmp.Or(r.queued.Doubt, r.explainLateClock(), doubt)
	if doubt == "" || !r.isQueued {
		return doubt
	}
	r.loadSheets(id)
	entries := r.records.logs[formatSheetLog(id)]
	if slices.ContainsFunc(entries, func(entry *record) bool { return r.versions[entry.ID] != nil && r.hasSaved(r.versions[entry.ID]) }) {
		return ""
	}
	return doubt
}

// explainLateClock returns a reason if the mesh had begun a later day than the clock showed when the sheet was queued. Epochs order
// the two events, so the device need not have read that day. Within one epoch, the day may have followed if the device has begun it or is among its Others.
// A day that 0.2.0 has begun has no epoch, and so may precede any entry that has one.
func (r *sending) explainLateClock() string {
	entries, _ := r.days.getEntries()
	for _, entry := range slices.Backward(entries) {
		mayFollow := entry.Epoch > r.queued.Epoch || entry.Epoch == r.queued.Epoch && slices.Contains(entry.Others, r.getShortDeviceID())
		if r.Day != "" || r.queued.Epoch == 0 || mayFollow || entry.Device == r.getShortDeviceID() {
			continue
		}
		if clockDay := r.startTime.Format(time.DateOnly); clockDay < entry.ID && GetDay(r.queued.ID) < entry.ID {
			verb := "had"
			if entry.Epoch == 0 {
				verb = "may have"
			}
			return fmt.Sprintf("it was queued when the node's clock said %s, but the mesh %s begun %s", clockDay, verb, entry.ID)
		}
		break
	}
	return ""
}
