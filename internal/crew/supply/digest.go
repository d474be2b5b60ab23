package supply

import "slices"

// Digest stands for a set of rows. It is linear: the digest of two sets is the sum of theirs, and that of
// a sheet's rows equals that of its totals. So a running log can be compared with the sheets of earlier days.
type Digest uint64

// ComputeDigest returns the digest of one row. key is a result of [Name.Fold].
func ComputeDigest(key Name, quantity Quantity) Digest {
	const offsetBasis, prime = 14695981039346656037, 1099511628211 // FNV-1a
	hash := uint64(offsetBasis)
	for _, text := range [...]string{key.Site, key.Item, key.Unit} {
		for index := range len(text) {
			hash = (hash ^ uint64(text[index])) * prime
		}
		hash = (hash ^ hash>>32) * prime
	}
	return Digest((hash | 1) * uint64(quantity))
}

// Shorten returns the half that depends on all bits of the quantities. A collision only causes or spares a question.
func (d Digest) Shorten() uint32 { return uint32(d >> 32) }

// InsertRowDigest returns digests, which has the form of Report.RowDigests, with that of one more row.
func InsertRowDigest(digests []uint32, row Digest) []uint32 {
	index, isFound := slices.BinarySearch(digests, row.Shorten())
	if isFound || index == MaxRowDigests || row.Shorten() == 0 {
		return digests
	}
	return slices.Insert(digests[:min(len(digests), MaxRowDigests-1)], index, row.Shorten())
}
