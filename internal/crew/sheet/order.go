package sheet

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// A severe recovery step can lose the last entries of a log, and new ones take their indexes. An abandoned
// device may then restore a lost entry at a higher index, so entries apply by record.Generation first.

// computeGeneration returns the Generation of an entry that follows entries.
// It never falls, although the winner of a fork may have a lower AbandonedBefore than the loser.
func (s *Service) computeGeneration(entries []*record) model.Epoch {
	generation := s.device.GetView().Policy.AbandonedBefore + 1
	for _, entry := range entries {
		generation = max(generation, entry.Generation)
	}
	return generation
}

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
