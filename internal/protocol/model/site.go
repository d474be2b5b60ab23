package model

import (
	"encoding/binary"
	"net/netip"
)

// SiteID identifies the members that are assumed to share a backhaul, and to fail together.
type SiteID uint64

// The upper half of the SiteID of a label or of an IPv4 subnet. Both lie in ::/8, which has no IPv6 unicast subnet.
const (
	labelSiteTag SiteID = 1 << 32
	ipv4SiteTag  SiteID = 2 << 32
)

// GetSiteID returns the site of the member's label or, without one, of its IPv4 /24 or IPv6 /64 subnet.
// All host names have site 0. The result depends on no other member, so churn moves nobody to another site.
// It parses Address, so callers that need it often should store it.
func (m *Member) GetSiteID() SiteID {
	if m.Site != 0 {
		return labelSiteTag | SiteID(m.Site)
	}
	address, err := netip.ParseAddrPort(m.Address)
	if err != nil {
		return 0
	}
	octets := address.Addr().As16()
	if address.Addr().Unmap().Is4() {
		return ipv4SiteTag | SiteID(binary.BigEndian.Uint32(octets[12:])>>8)
	}
	return SiteID(binary.BigEndian.Uint64(octets[:]))
}
