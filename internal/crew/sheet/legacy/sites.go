package legacy

import (
	"fmt"
	"maps"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// refusedForkAcceptance is among the senders of an acceptance that was made during a refused fork.
const refusedForkAcceptance = "fork_refused"

func (c *converter) convertSiteDecisions() {
	entries := listEffective(sortByGeneration(c.records.logs[SiteDecisionLog]))
	var resolution *resolver.Resolution
	ids := make([]string, len(entries))
	for index, entry := range entries {
		action, isKnown := resolver.SiteActions[client.SiteAction(entry.Action)]
		if !isKnown {
			continue
		}
		event := resolver.Event{Action: action, Token: entry.Token, Day: entry.Day, Sites: entry.Sites}
		for earlierIndex, earlier := range entries[:index] {
			if entry.contradicts(earlier) && !entry.isUnorderedWith(earlier) {
				event.Seen = append(event.Seen, ids[earlierIndex])
			}
		}
		if action == resolver.ActionAccept {
			if resolution == nil {
				resolution = c.resolveEvents()
			}
			event.Absences = c.listAbsences(entry, resolution)
			event.RecoveryEpoch, event.HasRefusedFork = uint64(entry.RecoveryEpoch), slices.Contains(entry.Others, refusedForkAcceptance)
		}
		ids[index] = c.addEvent(event, entry.Token).ID
	}
}

// listAbsences returns the devices that an acceptance still covers: all without a sheet of its day, and the senders that have sent none since.
func (c *converter) listAbsences(acceptance *record, resolution *resolver.Resolution) []resolver.Absence {
	sheetIDs, lacksDay := map[string][]string{}, c.makeDoubtTest(acceptance.Day)
	for _, id := range slices.Sorted(maps.Keys(c.versions)) {
		if v := c.versions[id]; v.aliasedID == "" && (v.day == acceptance.Day || lacksDay(v) && !v.isWithdrawn && v.head == nil) {
			sheetIDs[v.sent.Device] = append(sheetIDs[v.sent.Device], id)
		}
	}
	absences, senders := []resolver.Absence{{Device: resolver.AnySheet}}, resolution.ListSenders(acceptance.Day, resolver.Conditions{})
	for _, device := range slices.Sorted(maps.Keys(senders)) {
		ids := sheetIDs[device]
		if len(ids) == 0 || slices.Contains(acceptance.Others, device+"/"+resolver.HashKey(ids...)) ||
			acceptance.Generation == 0 && slices.Contains(acceptance.Others, fmt.Sprint(device, "/", len(ids))) {
			absences = append(absences, senders[device].Absence)
		}
	}
	return absences
}
