package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// relayFanOut is the number of members of its site to which a device forwards a blob.
	relayFanOut = 3
	// maxRelayChainLength bounds the sites through which a blob passes. More sites form several chains.
	maxRelayChainLength = 8
)

// ListRelaySources returns the members through which receiver obtains a blob of origin, nearest first and without origin.
// The members of a site form a tree, and the roots of the trees form a chain from the site of origin. So the blob
// enters each site once. The result is empty unless both devices are present members.
func (v *View) ListRelaySources(blob model.Digest, receiver, origin model.DeviceID) (sources []*model.Member) {
	sites, ownSite, originSite := v.ListSites(), v.FindSiteOfDevice(receiver), v.FindSiteOfDevice(origin)
	if ownSite == nil || originSite == nil {
		return nil
	}
	// The order does not depend on the other members, so devices with different views agree on the root and form no cycle.
	compareRanks := func(left, right *model.Member) int {
		key := binary.BigEndian.Uint64(blob[:])
		return cmp.Compare(computeScore(getSeed(left.Device), key), computeScore(getSeed(right.Device), key))
	}
	ranked := slices.SortedStableFunc(slices.Values(ownSite.Members), compareRanks)
	if rank := slices.Index(ranked, v.FindPresentMember(receiver)); rank > 0 {
		for rank > 0 {
			rank = (rank - 1) / relayFanOut
			sources = append(sources, ranked[rank])
		}
	} else {
		getIndex := func(site *Site) int {
			return slices.IndexFunc(sites, func(other Site) bool { return other.ID == site.ID })
		}
		originIndex, chainCount := getIndex(originSite), (len(sites)+maxRelayChainLength-1)/maxRelayChainLength
		for distance := (getIndex(ownSite)-originIndex+len(sites))%len(sites) - chainCount; distance > 0; distance -= chainCount {
			sources = append(sources, slices.MinFunc(sites[(originIndex+distance)%len(sites)].Members, compareRanks))
		}
	}
	if index := slices.Index(sources, v.FindPresentMember(origin)); index >= 0 {
		return sources[:index]
	}
	return sources
}
