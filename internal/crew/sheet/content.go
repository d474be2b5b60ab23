package sheet

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"cepheid.example/ceres/client"
)

// The content index names the first sheet of each fingerprint, and of each input digest.
// An imported job has no fingerprint, so sheets are compared with it by the digest.

func formatInputIndexID(inputDigest string) string {
	return contentIndexPrefix + hashKey(inputDigest, "input")
}

func (r *sending) computeInputDigest() string { return fmt.Sprintf("%x", sha256.Sum256(r.Content)) }

// indexContent returns the sheet of another day than that of id which had the content first, or "".
func (r *sending) indexContent(id string) (string, error) {
	if v := r.rerunOf; v != nil && v.findRepetition() == v { // the index knows the content by the fingerprint of v
		return cmp.Or(v.repetition.Others...), nil
	}
	return r.indexSentContent(id, r.fingerprint, r.computeInputDigest())
}

// indexSentContent is indexContent for a sheet that has a fingerprint.
func (r *request) indexSentContent(id, fingerprint, inputDigest string) (string, error) {
	var byFingerprint, byInput *record
	err := runSteps(func() (err error) {
		byFingerprint, err = r.writeRecord(r.ctx, contentIndexPrefix+hashKey(fingerprint, ""), record{ID: id})
		return err
	}, func() (err error) {
		byInput, err = r.writeRecord(r.ctx, formatInputIndexID(inputDigest), record{ID: id})
		return err
	})
	switch {
	case err != nil:
		return "", err
	case formatSheetLog(byFingerprint.ID) != formatSheetLog(id):
		return byFingerprint.ID, nil
	case byInput.Action == actionAssign:
		return byInput.ID, nil
	}
	return "", nil
}

// indexImportedContent returns the sent sheet that had the input of the imported job v first, or "".
func (r *request) indexImportedContent(v *version) (string, error) {
	first, err := r.writeRecord(r.ctx, formatInputIndexID(v.spec.InputSHA256), record{ID: v.id, Action: actionAssign})
	if err != nil || first.Action == actionAssign {
		return "", err
	}
	return first.ID, nil
}

// indexAssignedContent must precede the assignment of v to day, so that an interruption skips no question.
func (r *request) indexAssignedContent(v *version, day string) {
	var firstID string
	switch {
	case r.err != nil || !isDay(day):
	case v.sent.Fingerprint != "":
		firstID, r.err = r.indexSentContent(v.id, v.sent.Fingerprint, cmp.Or(v.spec.InputSHA256, v.sent.Fingerprint)) // an unfinished upload has no digest
	case v.isImported() && v.state != client.SheetRejected:
		firstID, r.err = r.indexImportedContent(v)
	}
	if firstID != "" {
		r.noteRepetition(v.id, firstID)
	}
}

// noteRepetition records that another day has the content of sheet id, before that can count.
func (r *request) noteRepetition(id, firstID string) {
	entries, err := r.readLog(r.ctx, formatSheetLog(firstID), 0)
	r.err = err
	wasDelivery := slices.ContainsFunc(listEffective(entries), func(entry *record) bool { return entry.IsDelivery || entry.Action == actionDelivery })
	r.appendToSheet(id, record{Action: actionRepeat, Others: []string{firstID}, IsDelivery: wasDelivery})
}

// repeatsImportOfSameDay reports whether v and the sheet that had its content first are now in one day, where only one copy counts, and either is imported.
func (r *Resolution) repeatsImportOfSameDay(v *version) bool {
	if v.repetition == nil {
		return false
	}
	first := r.versions[cmp.Or(v.repetition.Others...)]
	return first != nil && (first.isImported() || v.isImported()) && first.day == v.day
}
