package proxy

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// The most referrals in the device's site, and in all. Those in other sites remain if the device's own loses its members.
const (
	maxNearReferrals = 8
	maxReferrals     = 16
)

// IsNear reports whether member is in the site of device, whose Address is the source of its datagrams.
func IsNear(member, device *model.Member) bool {
	if member.Site != 0 && device.Site != 0 {
		return member.Site == device.Site
	}
	memberSubnet, deviceSubnet := model.Member{Peer: member.Peer}, model.Member{Peer: device.Peer}
	return memberSubnet.GetSiteID() == deviceSubnet.GetSiteID()
}

// SelectReferrals returns the addresses of the present members that device should prefer, of which the first nearCount are
// in its site. Every member computes the same order for one device, and another for each, so devices spread evenly.
func SelectReferrals(members []*model.Member, device *model.Member) (addresses []string, nearCount int) {
	type candidate struct {
		member *model.Member
		weight uint64
	}
	var near, far []candidate
	// A member answers many pings in a morning, so it sorts only the candidates that it may return.
	insertCandidate := func(best []candidate, added candidate) []candidate {
		if len(best) == maxReferrals && added.weight >= best[maxReferrals-1].weight {
			return best
		}
		index, _ := slices.BinarySearchFunc(best, added, func(left, right candidate) int { return cmp.Compare(left.weight, right.weight) })
		return slices.Insert(best[:min(len(best), maxReferrals-1)], index, added)
	}
	for _, member := range members {
		weight := rand.NewPCG(binary.BigEndian.Uint64(device.Device[:]), binary.BigEndian.Uint64(member.Device[:])).Uint64() >> 1
		if member.IsSlow {
			weight |= 1 << 63
		}
		switch {
		case member.IsAbsent():
		case IsNear(member, device):
			near = insertCandidate(near, candidate{member, weight})
		default:
			far = insertCandidate(far, candidate{member, weight})
		}
	}
	nearCount = min(len(near), max(maxNearReferrals, maxReferrals-len(far)))
	for _, selected := range slices.Concat(near[:nearCount], far[:min(len(far), maxReferrals-nearCount)]) {
		addresses = append(addresses, selected.member.Address)
	}
	return addresses, nearCount
}
