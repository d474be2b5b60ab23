package legacy

import (
	"slices"

	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// A node whose clock shows the day before the mesh's has evidence that lasts only until its
// midnight. So its sum stores the question, which from then on only an assignment answers.

// earlyLog has the sheets (Others) that were in Day while a node's clock showed the day before, and the Device that sent the first.
const earlyLog = indexPrefix + "early/"

// listEarlyEntries returns the entries of earlyLog that concern the sum of day.
func (r *Records) listEarlyEntries(day string) []*record {
	return slices.DeleteFunc(slices.Clone(r.logs[earlyLog]), func(entry *record) bool {
		return !resolver.IsDay(entry.Day) || entry.Day != day && entry.Day != resolver.AddDays(day, 1)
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
		if key := [2]string{v.day, v.sent.Device}; doubts[key] && v.day == resolver.GetDay(v.id) &&
			slices.ContainsFunc(listEffective(v.entries), func(entry *record) bool { return entry.Action == actionAssign }) {
			delete(doubts, key)
		}
	}
	return doubts
}

// makeDoubtTest returns a function that reports whether the sum of day must ask for the day of a sheet.
func (r *Resolution) makeDoubtTest(day string) func(*version) bool {
	earlyDays, doubts := r.records.listRevertedDays(day), r.getStoredDoubts(day)
	return func(v *version) bool {
		return v.day == "" || !v.isDated && (slices.Contains(earlyDays, v.day) || doubts.hasSheet(v) || doubts.hasSender(v))
	}
}

// listRevertedDays returns the days from which a sender went back, as far as they concern the sum of day.
func (r *Records) listRevertedDays(day string) (revertedDays []string) {
	entries := slices.DeleteFunc(slices.Clone(r.logs[DayLog]), func(entry *record) bool { return !resolver.IsDay(entry.ID) })
	for index := 1; index < len(entries); index++ {
		if begun, next := entries[index-1].ID, entries[index].ID; next < begun && (day == begun || day == next) {
			revertedDays = append(revertedDays, begun)
		}
	}
	return revertedDays
}
