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

// storedDoubts holds what earlyLog puts in doubt, by day and by job ID or device.
type storedDoubts map[[2]string]bool

func (d storedDoubts) hasSheet(v *version) bool {
	return slices.ContainsFunc(v.lineage, func(member *version) bool { return d[[2]string{v.day, member.id}] })
}

func (d storedDoubts) hasSender(v *version) bool {
	return slices.ContainsFunc(v.lineage, func(member *version) bool { return d[[2]string{v.day, member.sent.Device}] })
}

// getStoredDoubts omits a device once a person has assigned one of its sheets to the day that the device chose.
func (r *Resolution) getStoredDoubts(day string) storedDoubts {
	doubts := storedDoubts{}
	for _, entry := range r.records.listEarlyEntries(day) {
		doubts[[2]string{entry.Day, entry.Device}] = entry.Device != ""
		for _, id := range entry.Others {
			doubts[[2]string{entry.Day, id}] = true
		}
	}
	for _, v := range r.versions {
		if key := [2]string{v.day, v.sent.Device}; doubts[key] && v.day == GetDay(v.id) &&
			slices.ContainsFunc(listEffective(v.entries), func(entry *record) bool { return entry.Action == actionAssign }) {
			delete(doubts, key)
		}
	}
	return doubts
}

// makeDoubtTest returns a function that reports whether the sum of day must ask for the day of a sheet.
func (r *Resolution) makeDoubtTest(day, clockDay string) func(*version) bool {
	earlyDays, doubts := listEarlyDays(listDays(r.records.logs[dayLog]), day, clockDay), r.getStoredDoubts(day)
	return func(v *version) bool {
		return v.day == "" || !v.isDated && (slices.Contains(earlyDays, v.day) || doubts.hasSheet(v) || doubts.hasSender(v))
	}
}

// storeDoubts stores the questions of sum that depend on the node's clock or on the doubt about a device, so that each needs its own answer.
func (s *Service) storeDoubts(ctx context.Context, resolution *Resolution, sum *client.Sum) error {
	doubts := resolution.getStoredDoubts(sum.Day)
	revertedDays := listEarlyDays(listDays(resolution.records.logs[dayLog]), sum.Day, "")
	var sheets []*version
	var ids []string
	for _, sheet := range sum.Sheets {
		if !isDay(sum.Day) || !isDay(sheet.Day) || slices.Contains(revertedDays, sheet.Day) {
			continue
		}
		if v := resolution.versions[sheet.ID]; !v.isDated && !doubts.hasSheet(v) && (v.day != sum.Day || doubts.hasSender(v)) {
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
