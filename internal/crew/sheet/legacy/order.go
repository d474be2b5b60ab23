package legacy

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// A recovery can lose the last entries of a log, and new ones take their indexes. A returning
// device may then restore a lost entry at a higher index, so entries apply by record.Generation first.
// Indexes prove no order within a generation either, after a merge or across a gap. So a decision overrides
// only one that it is known to follow. Otherwise a site stays expected, and a sheet is asked about.

const unorderedReason = "two decisions about it contradict each other, and a recovery or a merge has left their order unknown"

// contradicts reports whether the entry, if it is applied after other, can cancel the effect of that without leaving a question.
func (e *record) contradicts(other *record) bool {
	switch e.Action {
	case string(client.SiteClose):
		return other.Action == string(client.SiteExpect)
	case actionAssign:
		return other.Action == actionAssign && other.Day != e.Day
	case actionReplace:
		return other.Action == actionWithdraw || other.Action == actionReplaced
	case actionWithdraw, actionReplaced:
		return other.Action == actionReplace
	}
	return false
}

// isUnorderedWith reports whether the entry contradicts other, which sortByGeneration puts before it, and may be the older one.
// An entry of an earlier release records no order, and is trusted until a recovery.
func (e *record) isUnorderedWith(other *record) bool {
	if e.Generation == 0 {
		return other.Generation > 1 && e.contradicts(other)
	}
	return other.Generation == e.Generation && e.contradicts(other) && !slices.Contains(e.SeenTokens, other.Token)
}

// applyUnordered applies a decision that may be older than one that it contradicts. The sheet stays in every sum that may have it.
func (v *version) applyUnordered(entry *record) {
	v.decision = entry
	switch entry.Action {
	case actionAssign:
		v.day, v.isDated, v.hasUnorderedAssignment = "", false, true
		return
	case actionReplace:
		v.applyDecision(entry)
	}
	v.question = makeQuestion(unorderedReason)
}

// needsReassignment reports whether no assignment has followed those whose order is unknown.
func (v *version) needsReassignment() bool { return v.hasUnorderedAssignment && v.day == "" }

// sortByGeneration returns entries, which are sorted by index and stay unchanged, in the order in which they were written.
// An entry without a Generation follows all entries with a lower index.
func sortByGeneration(entries []*record) []*record {
	if !slices.ContainsFunc(entries, func(entry *record) bool { return entry.Generation > 1 }) {
		return entries
	}
	generations, highest := make(map[*record]model.Epoch, len(entries)), model.Epoch(0)
	for _, entry := range entries {
		highest = max(highest, entry.Generation)
		generations[entry] = cmp.Or(entry.Generation, highest)
	}
	return slices.SortedStableFunc(slices.Values(entries), func(left, right *record) int { return cmp.Compare(generations[left], generations[right]) })
}
