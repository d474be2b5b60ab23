package sheet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"

	"cepheid.example/ceres/client"
)

// The content index misses an assigned job if a sheet has its file with other line endings, or if 0.2.0 handled the
// first of the two. But every day's sum lists the jobs whose IDs name no day, so it compares them with its sheets.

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

func (j *tallyJob) getShortInputDigest() string {
	return j.spec.InputSHA256[:min(len(j.spec.InputSHA256), variantDigestSize)]
}

// listMissedRepetitions returns an entry for each pair of a sent sheet and a job that have one file in day and in
// another listed day, if neither is asked about that. The entry is for the one in day.
func (r *Resolution) listMissedRepetitions(day string) (entries []*record) {
	jobsByDigest, isAsked := map[string][]*version{}, map[*version]bool{}
	for _, v := range r.versions {
		if v.isImported() && v.isLive() && v.repetition == nil && isDay(v.day) && v.day != GetDay(v.id) {
			jobsByDigest[v.getShortInputDigest()] = append(jobsByDigest[v.getShortInputDigest()], v)
		}
	}
	for _, v := range r.versions {
		if !isDay(v.day) || v.isImported() || !v.isLive() || v.repetition != nil {
			continue
		}
		for _, digest := range append([]string{v.getShortInputDigest()}, v.sent.VariantDigests...) {
			for _, job := range jobsByDigest[digest] {
				own, other := v, job
				if job.day == day {
					own, other = job, v
				}
				if own.day == day && other.day != day && !isAsked[own] && job.findFamily() != v.findFamily() {
					isAsked[own] = true
					entries = append(entries, &record{ID: own.id, Action: actionRepeat, Question: client.QuestionOtherDay, Others: []string{other.id}})
				}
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
