package sheet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
)

// The content index misses an assigned job if a sheet has its file with other bytes, or if 0.2.0 handled the first of the two.
// The mesh keeps no input, so a day's sum takes a job and a sheet for one file if a digest of the input or of the totals is equal.

// variantDigestSize is the number of hexadecimal digits of an entry of record.VariantDigests.
const variantDigestSize = 12

// computeVariantDigests hashes UTF-8 content with LF and CRLF, with and without a byte-order mark and a final line ending.
func computeVariantDigests(content []byte) (digests []string) {
	const byteOrderMark = "\ufeff"
	if bytes.IndexByte(content, 0) >= 0 {
		return nil
	}
	text := bytes.TrimRight(bytes.ReplaceAll(bytes.TrimPrefix(content, []byte(byteOrderMark)), []byte("\r\n"), []byte("\n")), "\n")
	for _, ending := range []string{"\n", "\r\n"} {
		body := bytes.ReplaceAll(text, []byte("\n"), []byte(ending))
		for _, start := range []string{"", byteOrderMark} {
			for _, end := range []string{"", ending} {
				digest := sha256.Sum256(slices.Concat([]byte(start), body, []byte(end)))
				digests = append(digests, hex.EncodeToString(digest[:])[:variantDigestSize])
			}
		}
	}
	return digests
}

func shortenDigest(digest string) string { return digest[:min(len(digest), variantDigestSize)] }

// isAssignedJob reports whether v has its own ID, totals, and a day that the ID does not name.
func (v *version) isAssignedJob() bool {
	return v.isImported() && v.isLive() && isDay(v.day) && v.day != GetDay(v.id)
}

// listFileDigests returns the digests of which v shares at least one with each job that has its file. That of its totals is last.
// It is omitted for a job that a sheet with the same bytes has corrected, because the content index has the fingerprint of that sheet.
func (v *version) listFileDigests() []string {
	digests := append([]string{shortenDigest(v.spec.InputSHA256)}, v.sent.VariantDigests...)
	hasFingerprint := v.isImported() && slices.ContainsFunc(v.getCurrent().lineage, func(member *version) bool {
		return !member.isImported() && member.contentKey == v.contentKey
	})
	if len(v.rows) == 0 || hasFingerprint {
		return digests
	}
	return append(digests, v.outputDigest)
}

// listDaysWithSameFile returns the days under whose prefixes listMissedRepetitions may find the file of a sheet or an assigned job of day.
func (i inventory) listDaysWithSameFile(resolution *Resolution, day string) (days []string) {
	isOfSheet, isOfJob := map[string]bool{}, map[string]bool{}
	for _, v := range resolution.versions {
		if v.day != day || !v.isLive() || v.repetition != nil {
			continue
		}
		for _, digest := range v.listFileDigests() {
			isOfSheet[digest], isOfJob[digest] = isOfSheet[digest] || !v.isImported(), isOfJob[digest] || v.isAssignedJob()
		}
	}
	hasAssignments := map[string]bool{}
	for _, assignment := range resolution.records.listAssignments() {
		hasAssignments[GetDay(assignment.ID)] = true
	}
	for other, jobs := range i {
		for _, job := range jobs {
			hasDigest := func(digests map[string]bool) bool {
				return digests[shortenDigest(job.inputDigest)] || digests[job.outputDigest]
			}
			if hasDigest(isOfJob) || !job.isSent && hasAssignments[other] && hasDigest(isOfSheet) {
				days = append(days, other)
				break
			}
		}
	}
	return days
}

// needsQuestion reports whether own, which is job or sheet, must be asked whether both count. A question about
// job covers the sheet that it names and those before the assignment, and the answer in advance of sheet an earlier job.
// A sheet has one such question. If that names a third sheet, it covers job only if that sheet is live and job is earlier.
func (r *Resolution) needsQuestion(own, job, sheet *version) bool {
	isSheetLater := compareOrder(job, sheet) < 0
	if job.findFamily() == sheet.findFamily() || sheet.sent.CountsAgain && isSheetLater {
		return false
	}
	if sheet.repetition != nil {
		first := r.versions[cmp.Or(sheet.repetition.Others...)]
		if own == sheet || first == job || isSheetLater && first != nil && first.isLive() {
			return false
		}
	}
	return job.repetition == nil || own == sheet && isSheetLater && !slices.Contains(job.repetition.Others, sheet.id)
}

// listMissedRepetitions returns an entry for each pair of a sent sheet and a job that may have one file in day and in
// another listed day, if neither is asked about that. The entry is for the one in day.
func (r *Resolution) listMissedRepetitions(day string) (entries []*record) {
	jobsByDigest, isAsked := map[string][]*version{}, map[*version]bool{}
	versions := slices.SortedFunc(maps.Values(r.versions), compareOrder)
	for _, v := range versions {
		if v.isAssignedJob() {
			for _, digest := range v.listFileDigests() {
				jobsByDigest[digest] = append(jobsByDigest[digest], v)
			}
		}
	}
	for _, v := range versions {
		if len(jobsByDigest) == 0 || !isDay(v.day) || v.isImported() || !v.isLive() {
			continue
		}
		for _, digest := range v.listFileDigests() {
			for _, job := range jobsByDigest[digest] {
				own, other := v, job
				if job.day == day {
					own, other = job, v
				}
				if own.day != day || other.day == day || isAsked[own] || !r.needsQuestion(own, job, v) {
					continue
				}
				entry := &record{ID: own.id, Action: actionRepeat, Question: client.QuestionOtherDay, Others: []string{other.id}, HasOnlySameTotals: digest == v.outputDigest}
				entries, isAsked[own] = append(entries, entry), true
			}
		}
	}
	return entries
}

// storeRepetitions stores the entries of listMissedRepetitions, so that a request finds the same questions, and returns a resolution with them.
func (c *collector) storeRepetitions(ctx context.Context, resolution *Resolution, day string) (*Resolution, error) {
	entries := resolution.listMissedRepetitions(day)
	if len(entries) == 0 || len(c.failures) > 0 || !isDay(day) {
		return resolution, nil
	}
	for _, entry := range entries {
		log := formatSheetLog(entry.ID)
		entry.index = cmp.Or(c.records.getLastEntry(log), &record{index: -1}).index + 1 // a job that 0.2.0 has assigned may have no log
		c.setOrder(entry, c.records.logs[log])
		if err := c.appendEntry(ctx, log, entry, outcomeTimeout); err != nil {
			return nil, err
		}
		c.records.addEntries(log, entry)
	}
	return c.records.Resolve(""), nil
}
