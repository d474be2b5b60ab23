package routing

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"net/netip"
	"slices"
	"time"
)

const (
	// maxLocalRoundTrip separates a local network from a private one that spans sites.
	maxLocalRoundTrip = 20 * time.Millisecond
	// splitDelay is how long a device is apart from the first gateway of its site before it starts another.
	splitDelay = 10 * time.Second
	// minAddressLifetime is how long after a publication this device keeps its public address.
	minAddressLifetime = 2 * time.Second
	// MaxContactCount bounds the result of ListContacts.
	MaxContactCount = 8
)

// location is what this device has learned of the network around it. It ends with the device's address.
//
// Behind a NAT, a subnet says nothing about the site, because many camps use the same. There the site is a token.
// It starts as a hash of the public address, so that a camp agrees without a message, and it outlives that address.
// Local neighbors with different tokens adopt the more common one. Camps that share a public address, and so a
// token, split it, because their devices are no local neighbors.
type location struct {
	// publicAddress is the source address of this device behind a NAT, or invalid.
	publicAddress netip.AddrPort
	// isForwarded means that the NAT forwards the advertised address to this device.
	isForwarded bool
	// addressProbeCount is the number of peers that were asked for the public address.
	addressProbeCount int

	// token is 0 without a NAT. listedToken is the site that a view has listed at this address, and
	// rejectedToken the one that a split has replaced.
	token, listedToken, rejectedToken uint32
	missesFirstGateway                bool // as of the last tick
	// apartSince is when the condition for a split began to hold, or 0.
	apartSince time.Duration
}

// siteClaim is the part of a probe that describes the location of its sender.
type siteClaim struct {
	token, rejectedToken uint32
	publicAddress        netip.AddrPort
	// isAtOwnAddress, in a reply, means that no NAT or other interface stood between the request and the device.
	isAtOwnAddress bool
	// reachesFirstGateway means that the sender is the first gateway of its site, or a local neighbor of it.
	reachesFirstGateway bool
}

func (r *Router) makeSiteClaim() siteClaim {
	claim := siteClaim{publicAddress: r.publicAddress}
	if r.label == 0 && r.token != 0 {
		claim.token, claim.rejectedToken, claim.reachesFirstGateway = r.token, r.rejectedToken, !r.missesFirstGateway
	}
	return claim
}

// isOwnAddress reports whether a peer that knows this device as observed, and has sent to local, is on its own network.
func (r *Router) isOwnAddress(observed netip.AddrPort, local netip.Addr) bool {
	advertised, _ := netip.ParseAddrPort(r.self.Address)
	ip := observed.Addr()
	return ip.IsPrivate() && (ip == advertised.Addr() || ip == local && !advertised.Addr().IsPrivate())
}

// recordObservedAddress compares the address under which a peer knows this device with local, at which its datagram has arrived.
func (r *Router) recordObservedAddress(observed netip.AddrPort, local netip.Addr, now time.Duration) {
	advertised, err := netip.ParseAddrPort(r.self.Address)
	ip := observed.Addr()
	isForwarded := ip == advertised.Addr()
	switch {
	case err != nil || !ip.IsValid() || ip.IsLoopback() || ip == local.WithZone(""):
	case isForwarded && (!r.isActive || !local.IsPrivate()):
		// A mesh in which every device has a forwarded port needs no overlay.
	case ip == r.publicAddress.Addr():
		// A NAT may give each peer another port. The first one serves as well as any.
	case r.publicAddress.IsValid() && ip.IsPrivate() && !r.publicAddress.Addr().IsPrivate():
		// The camp sees a hotspot's client at the hotspot's address, which is of no use to other sites.
	case r.publicAddress.IsValid() && now < r.publisher.publishedAt+minAddressLifetime:
		// Behind two NATs, peers disagree.
	default:
		r.setPublicAddress(observed, isForwarded, 0, now)
	}
}

// setPublicAddress takes token, if that is not 0 and the device has none.
func (r *Router) setPublicAddress(address netip.AddrPort, isForwarded bool, token uint32, now time.Duration) {
	r.publicAddress, r.isForwarded = address, isForwarded
	r.setToken(cmp.Or(r.token, token, r.listedToken, hashToken(0, address.Addr().AsSlice())), now)
	if r.IsClosed(now) {
		r.announceClosure(now)
	}
}

func hashToken(previous uint32, data []byte) uint32 {
	return max(crc32.Update(previous, crc32.IEEETable, data), 1)
}

func (r *Router) setToken(token uint32, now time.Duration) {
	r.token, r.apartSince = token, 0
	if r.label == 0 && r.self.Site != token {
		r.self.Site = token
		r.host.SetSite(token)
		r.updateListing(now)
	}
}

// recordSiteClaim processes a reply that took roundTrip.
func (r *Router) recordSiteClaim(p *path, reply *probe, local netip.Addr, roundTrip, now time.Duration) {
	claim := &reply.siteClaim
	// A queue delays single replies, so only another address ends the relation.
	p.isLocal = (p.isLocal || roundTrip <= maxLocalRoundTrip) && claim.isAtOwnAddress && r.isOwnAddress(reply.observed, local)
	p.isNearFirstGateway = claim.reachesFirstGateway && claim.token == r.token
	switch {
	case !p.isLocal || !claim.publicAddress.IsValid():
	case !r.publicAddress.IsValid():
		// A device that talks only to its neighbors would never learn of the NAT.
		advertised, _ := netip.ParseAddrPort(r.self.Address)
		r.setPublicAddress(netip.AddrPortFrom(claim.publicAddress.Addr(), advertised.Port()),
			advertised.Addr() == claim.publicAddress.Addr(), claim.token, now)
	case claim.token == 0 || claim.token == r.token || claim.token == r.rejectedToken:
	case claim.rejectedToken == r.token:
		r.rejectedToken = r.token
		r.setToken(claim.token, now)
	case cmp.Or(cmp.Compare(r.countMembers(claim.token), r.countMembers(r.token)), cmp.Compare(claim.token, r.token)) > 0:
		r.setToken(claim.token, now)
	}
}

func (r *Router) countMembers(token uint32) (count int) {
	for _, member := range r.members {
		if member.Site == token {
			count++
		}
	}
	return count
}

// reachesFirstGateway is also true while the site has none.
func (r *Router) reachesFirstGateway() bool {
	for _, gateway := range r.listGateways(r.site) {
		if gateway.origin == r.id {
			return true
		}
		if r.isConnected(gateway.origin) && !r.getIndex().isSuspected[gateway.origin] {
			p := r.paths[gateway.origin]
			return p != nil && p.isLocal && !p.isFailed
		}
	}
	return true
}

// splitSiteIfApart starts a new site if this device has local neighbors, and none of them reaches the first gateway.
// Isolated clients do not split, because they have either no local neighbor or one that reaches all.
func (r *Router) splitSiteIfApart(now time.Duration) {
	lowest, hasNeighbor := r.id, false
	r.missesFirstGateway = r.label == 0 && r.token != 0 && r.site == r.self.GetSiteID() && !r.reachesFirstGateway()
	isApart := r.missesFirstGateway
	for _, p := range r.links {
		if isApart && p.isLocal && !p.isFailed {
			lowest, hasNeighbor, isApart = min(lowest, p.id), true, !p.isNearFirstGateway
		}
	}
	if !isApart || !hasNeighbor {
		r.apartSince = 0
		return
	}
	r.apartSince = cmp.Or(r.apartSince, now)
	if now-r.apartSince >= splitDelay {
		r.rejectedToken = r.token
		r.setToken(hashToken(r.token, binary.BigEndian.AppendUint64(nil, uint64(lowest))), now)
	}
}

// mayBeLocal reports whether id is a gateway of another site behind the same public address.
func (r *Router) mayBeLocal(subject *advertisement) bool {
	return r.label == 0 && r.publicAddress.IsValid() && subject.role == roleGateway && subject.site != r.site &&
		subject.publicAddress.Addr() == r.publicAddress.Addr()
}

// ListContacts returns public addresses of other sites that the view does not list, for the next start.
// They answer if their ports are forwarded, or if both sites try at once.
func (r *Router) ListContacts() (addresses []string) {
	for _, e := range r.table.entries {
		member, ip := findMember(r.members, e.origin), e.publicAddress.Addr()
		if member == nil || e.role != roleGateway || !e.isClosed || !ip.IsValid() || ip == r.publicAddress.Addr() {
			continue
		}
		if listed, err := netip.ParseAddrPort(member.Address); err == nil {
			addresses = append(addresses, netip.AddrPortFrom(ip, cmp.Or(e.mappedPort, listed.Port())).String())
		}
	}
	// The order depends on this device, and not on the age of the advertisements.
	slices.SortFunc(addresses, func(left, right string) int {
		return cmp.Compare(hashToken(uint32(r.id), []byte(left)), hashToken(uint32(r.id), []byte(right)))
	})
	addresses = slices.Compact(addresses)
	return addresses[:min(len(addresses), MaxContactCount)]
}

// updateListing derives what depends on this device's entry in the view.
func (r *Router) updateListing(now time.Duration) {
	member, site, wasListed := findMember(r.members, r.id), r.self.GetSiteID(), r.isListed
	if member != nil && member.Address == r.self.Address {
		r.listedToken = member.Site
	}
	r.isListed = member != nil && member.Incarnation == r.self.Incarnation
	if r.isListed {
		site = member.GetSiteID()
	}
	if site != r.site {
		r.election = election{isolatedUntil: r.isolatedUntil}
		if r.isActive && r.table.find(r.id) == nil {
			r.role = roleWaiting
		}
	}
	if site != r.site || r.isListed != wasListed {
		r.site, r.listedAt, r.routes.isStale = site, now, true
		r.requestPublication(now)
	}
	r.siteMembers = nil
}
