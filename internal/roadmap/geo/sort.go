package geo

import "sort"

// SortFunc is slices.SortFunc without a copy of the algorithm for each element type.
// Each copy would take 20 KB from the largest input of a job.
func SortFunc[T any](items []T, compare func(a, b T) int) {
	sort.Slice(items, func(i, j int) bool { return compare(items[i], items[j]) < 0 })
}
