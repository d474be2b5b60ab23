package legacy

import (
	"cmp"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// The content index misses an assigned job if a sheet has its file with other bytes, or if 0.2.0 handled the first of the two.
// The mesh keeps no input, so a day's sum takes a job and a sheet for one file if a digest of the input or of the totals is equal.

// variantDigestSize is the number of hexadecimal digits of an entry of record.VariantDigests.
const variantDigestSize = 12

func shortenDigest(digest string) string { return digest[:min(len(digest), variantDigestSize)] }

// isAssignedJob reports whether v has its own ID, totals, and a day that the ID does not name.
func (v *version) isAssignedJob() bool {
	return v.isImported() && v.isLive() && resolver.IsDay(v.day) && v.day != resolver.GetDay(v.id)
}

// listFileDigests returns the digests of which v shares at least one with each job that has its file. That of its totals is last.
// It is omitted for a job that a sheet with the same bytes has corrected, because the content index has the fingerprint of that sheet.
func (v *version) listFileDigests() []string {
	digests := append([]string{shortenDigest(v.ContentKey)}, v.sent.VariantDigests...)
	hasFingerprint := v.isImported() && slices.ContainsFunc(v.getCurrent().lineage, func(member *version) bool {
		return !member.isImported() && member.ContentKey == v.ContentKey
	})
	if len(v.Sites) == 0 || hasFingerprint {
		return digests
	}
	return append(digests, v.OutputDigest)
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
		if len(jobsByDigest) == 0 || !resolver.IsDay(v.day) || v.isImported() || !v.isLive() {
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
				entry := &record{ID: own.id, Action: actionRepeat, Question: string(client.QuestionOtherDay), Others: []string{other.id}, HasOnlySameTotals: digest == v.OutputDigest}
				entries, isAsked[own] = append(entries, entry), true
			}
		}
	}
	return entries
}
