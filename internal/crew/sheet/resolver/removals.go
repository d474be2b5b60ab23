package resolver

import (
	"slices"

	"cepheid.example/ceres/client"
)

// A person removes a sheet because it is wrong, and it may be wrong by having the site or the waybill number of another.
// That other sheet then has the same content. So a file of another source is no copy of a removed sheet, and is asked about.

// removalIndex is what folding needs to know of the decisions, which are linked only afterwards.
type removalIndex struct {
	*Resolution
	// byFile holds the withdrawals, replacements and corrections of each file ID.
	byFile  map[string][]*Event
	isNamed map[string]bool
}

func (r *Resolution) indexRemovals() *removalIndex {
	index := &removalIndex{r, map[string][]*Event{}, map[string]bool{}}
	for _, event := range r.events {
		removedIDs := []string{event.Sheet}
		switch event.Action {
		case ActionReplace:
			removedIDs = event.Others
		case ActionConfirm:
			removedIDs = nil
		case ActionSend, ActionWithdraw:
		default:
			continue
		}
		index.isNamed[event.Sheet] = true
		for _, id := range removedIDs {
			index.byFile[id] = append(index.byFile[id], event)
		}
	}
	return index
}

// mayBeGenuine reports whether f, which has the content of s, may be the sheet that s was mistaken for, or a new count.
func (x *removalIndex) mayBeGenuine(f *file, s *sheet) bool {
	isSameFile := func(other *file) bool {
		hasSameTime := f.sent.ModifiedMillis != 0 && other.sent.ModifiedMillis != 0 && !isSavedAgain(f.sent, other.sent)
		return !other.isIndexed() || hasSameTime || repeatsSource(f.sent, other.sent) && !isSavedAgain(f.sent, other.sent)
	}
	if !f.isIndexed() || f.sent.Sheet != "" || f.State != client.SheetCounted || slices.ContainsFunc(s.files, isSameFile) {
		return false
	}
	isNewFile := slices.ContainsFunc(s.files, func(other *file) bool { return isSavedAgain(f.sent, other.sent) })
	for _, other := range s.files {
		for _, removal := range x.byFile[other.ID] {
			// An answer about f outlasts the cancellation, and would otherwise apply to s.
			isInForce := !x.isUndone(removal) || x.isNamed[f.ID]
			if isInForce && !slices.Contains(removal.Seen, f.ID) && x.removesFile(removal, other, isNewFile) {
				return true
			}
		}
	}
	return false
}

// removesFile reports whether removal takes a site or a reference of removed out of the sum or, with includesTotals, changes anything.
func (x *removalIndex) removesFile(removal *Event, removed *file, includesTotals bool) bool {
	if removal.Action == ActionWithdraw {
		return removed.State == client.SheetCounted
	}
	successor := x.files[map[bool]string{true: removal.ID, false: removal.Sheet}[removal.Action == ActionSend]]
	if successor == nil || successor.State != client.SheetCounted || removed.State != client.SheetCounted || successor.sent.Fingerprint == removed.sent.Fingerprint {
		return false
	}
	lacksReference := func(reference string) bool { return !slices.Contains(successor.Report.References, reference) }
	return includesTotals || slices.ContainsFunc(removed.Report.References, lacksReference) ||
		slices.ContainsFunc(removed.Sites, func(site string) bool { return !successor.HasSite(site) })
}
