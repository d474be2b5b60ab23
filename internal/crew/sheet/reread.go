package sheet

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

// A listing is no snapshot: it may have a record that a request wrote, and lack one that the request wrote earlier.

// CompleteLogs calls readLogs, which adds their entries to r, with the sorted logs of sheets from which the listings have missed an entry.
// What a failed shard or a recovery has removed stays missing, so each log is read once.
func (r *Records) CompleteLogs(readLogs func(logs []string) error) error {
	isRead := map[string]bool{}
	for {
		logs := slices.DeleteFunc(r.listIncompleteLogs(), func(log string) bool { return isRead[log] })
		if len(logs) == 0 {
			return nil
		}
		if err := readLogs(logs); err != nil {
			return err
		}
		for _, log := range logs {
			isRead[log] = true
		}
	}
}

func (c *collector) rereadLogs(ctx context.Context) error {
	if len(c.failures) > 0 {
		return nil
	}
	return c.records.CompleteLogs(func(logs []string) error {
		return runConcurrently(logs, func(_ int, log string) error {
			entries, err := c.readLog(ctx, log, 0)
			c.records.addEntries(log, entries...)
			return err
		})
	})
}

// addReplacements reads the jobs that replace a sheet and that no listing has, so that a day's sum asks the same question as a request.
func (c *collector) addReplacements(ctx context.Context) error {
	var ids []string
	for _, entries := range c.records.logs {
		for _, entry := range entries {
			if id := cmp.Or(entry.Others...); entry.Action == actionReplaced && c.records.jobs[id] == nil && c.records.logs[formatSheetLog(id)] != nil {
				ids = append(ids, id)
			}
		}
	}
	if len(c.failures) > 0 {
		return nil
	}
	slices.Sort(ids)
	return runConcurrently(slices.Compact(ids), func(_ int, id string) error {
		saved, err := c.readJob(ctx, id, 0)
		if saved == nil {
			return err
		}
		return c.addJob(ctx, c.records, id, saved)
	})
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
