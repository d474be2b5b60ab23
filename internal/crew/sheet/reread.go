package sheet

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

// A listing is no snapshot: it may have a record that a request wrote, and lack one that the request wrote earlier.

// rereadLogs reads the logs of sheets again from which the listings have missed an entry.
// What a failed shard or a recovery has removed stays missing, so each log is read once.
func (c *collector) rereadLogs(ctx context.Context) error {
	isRead := map[string]bool{}
	for len(c.failures) == 0 {
		logs := slices.DeleteFunc(c.records.listIncompleteLogs(), func(log string) bool { return isRead[log] })
		err := runConcurrently(logs, func(_ int, log string) error {
			entries, err := c.readLog(ctx, log, 0)
			c.records.addEntries(log, entries...)
			return err
		})
		if err != nil || len(logs) == 0 {
			return err
		}
		for _, log := range logs {
			isRead[log] = true
		}
	}
	return nil
}

// listIncompleteLogs returns the logs that lack the first entry of a job, have a gap, or disagree about a replacement.
func (r *Records) listIncompleteLogs() (logs []string) {
	for id, job := range r.jobs {
		if _, fingerprint := cutFingerprint(id); fingerprint != "" && !job.isLegacy() && r.needsImport(id) {
			logs = append(logs, formatSheetLog(id))
		}
	}
	for log, entries := range r.logs {
		if !strings.HasSuffix(log, sheetLogSuffix) {
			continue
		}
		if entries[len(entries)-1].index != len(entries)-1 {
			logs = append(logs, log)
		}
		for _, entry := range entries {
			if entry.Action != actionReplaced {
				continue
			}
			if other := formatSheetLog(cmp.Or(entry.Others...)); hasToken(listEffective(entries), entry.Token) != hasToken(listEffective(r.logs[other]), entry.Token) {
				logs = append(logs, log, other)
			}
		}
	}
	slices.Sort(logs)
	return slices.Compact(logs)
}
