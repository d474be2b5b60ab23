package model

import (
	"bytes"
	"slices"
)

// CompareKeys orders public keys by their bytes.
func CompareKeys(left, right PublicKey) int { return bytes.Compare(left[:], right[:]) }

// MergeSorted returns the sorted union of left and right, in a new slice.
func MergeSorted[T comparable](left, right []T, compare func(T, T) int) []T {
	merged := slices.Concat(left, right)
	slices.SortFunc(merged, compare)
	return slices.Compact(merged)
}

// ListIdentities returns the keys and the IDs of members, both sorted.
func ListIdentities(members []*Member) (keys []PublicKey, devices []DeviceID) {
	for _, member := range members {
		keys, devices = append(keys, member.Key), append(devices, member.Device)
	}
	return MergeSorted(keys, nil, CompareKeys), devices
}
