package sheet

import (
	"context"
	"slices"

	"cepheid.example/ceres/client"
)

// A node whose clock shows the day before the mesh's has evidence that lasts only until its
// midnight. So its sum stores the question, which from then on only an assignment answers.

// earlyLog has the sheets (Others) that were in Day while a node's clock showed the day before, and the Device that sent the first.
const earlyLog = indexPrefix + "early/"

// listEarlyEntries returns the entries of earlyLog that concern the sum of day.
func (r *Records) listEarlyEntries(day string) []*record {
	return slices.DeleteFunc(slices.Clone(r.logs[earlyLog]), func(entry *record) bool {
		return !isDay(entry.Day) || entry.Day != day && countDays(day, entry.Day) != 1
	})
}

// makeDoubtTest returns a function that reports whether the sum of day must ask for the day of a sheet.
func (r *Resolution) makeDoubtTest(day, clockDay string) func(*version) bool {
	earlyDays := listEarlyDays(listDays(r.records.logs[dayLog]), day, clockDay)
	isStored := map[[2]string]bool{} // by day, and by job ID or device
	for _, entry := range r.records.listEarlyEntries(day) {
		isStored[[2]string{entry.Day, entry.Device}] = entry.Device != ""
		for _, id := range entry.Others {
			isStored[[2]string{entry.Day, id}] = true
		}
	}
	return func(v *version) bool {
		return v.day == "" || !v.isDated && (slices.Contains(earlyDays, v.day) || slices.ContainsFunc(v.lineage, func(member *version) bool {
			return isStored[[2]string{v.day, member.id}] || isStored[[2]string{v.day, member.sent.Device}]
		}))
	}
}

// storeDoubts stores the questions of sum that depend on the node's clock.
func (s *Service) storeDoubts(ctx context.Context, resolution *Resolution, sum *client.Sum) error {
	isStored := resolution.makeDoubtTest(sum.Day, "")
	var sheets []*version
	var ids []string
	for _, sheet := range sum.Sheets {
		if v := resolution.versions[sheet.ID]; isDay(sum.Day) && isDay(sheet.Day) && sheet.Day != sum.Day && !isStored(v) {
			sheets, ids = append(sheets, v), append(ids, v.id)
		}
	}
	if sheets == nil {
		return nil
	}
	first := slices.MinFunc(sheets, compareOrder)
	entry := &record{Day: first.day, Device: first.sent.Device, Others: ids, index: len(resolution.records.logs[earlyLog])}
	return ignoreBlockedShard(s.appendEntry(ctx, earlyLog, entry, outcomeTimeout))
}
