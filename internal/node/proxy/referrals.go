package proxy

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// The most referrals in the device's site, and in all. Those in other sites remain if the device's own loses its members.
const (
	maxNearReferrals = 8
	maxReferrals     = 16
	// minOpenReferrals are reserved for public addresses, of which a mesh behind NATs may have only two.
	minOpenReferrals = 4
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
	var near, far, open []candidate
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
			if (len(open) < maxReferrals || weight < open[maxReferrals-1].weight) && isPublic(member.Address) {
				open = insertCandidate(open, candidate{member, weight})
			}
		}
	}
	nearCount = min(len(near), max(maxNearReferrals, maxReferrals-len(far)))
	// A device with a public address has crossed a NAT or has none, so it cannot reach the private addresses of other sites.
	farCount, keptCount := min(len(far), maxReferrals-nearCount), 0
	if !isPublic(device.Address) {
		keptCount = max(0, farCount-min(len(open), minOpenReferrals))
	}
	for _, selected := range slices.Concat(near[:nearCount], far[:keptCount], open, far[keptCount:]) {
		if len(addresses) < nearCount+farCount && (len(addresses) < nearCount || !slices.Contains(addresses[nearCount:], selected.member.Address)) {
			addresses = append(addresses, selected.member.Address)
		}
	}
	return addresses, nearCount
}

// isPublic takes a host name for public.
func isPublic(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err != nil || parsed.Addr().IsGlobalUnicast() && !parsed.Addr().IsPrivate()
}

// AddReferrals puts up to minOpenReferrals addresses that no view lists, such as forwarded ports, in place of the last private ones of other sites.
func AddReferrals(pong *wire.ProxyPong, addresses []string) {
	index := len(pong.Referrals) - 1
	for _, address := range addresses[:min(len(addresses), minOpenReferrals)] {
		for index >= int(pong.NearCount) && isPublic(pong.Referrals[index]) {
			index--
		}
		if index >= int(pong.NearCount) {
			pong.Referrals[index] = address
		}
	}
}
