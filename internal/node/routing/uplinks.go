package routing

import (
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// Every device keeps uplinks to the gateways of its site. One that depends on no gateway also keeps openUplinkCount
	// to open devices, minUplinkCount to any, and one to each other site up to diverseUplinkCount.
	// It exceeds those, up to maxUplinkCount, only to join two parts of the overlay.
	minUplinkCount     = 2
	openUplinkCount    = 3
	diverseUplinkCount = 4
	maxUplinkCount     = 24

	// Each exploration probes up to exploredCount devices of each kind: heard ones, advertised ones and members.
	// It considers sampledCount of the last two.
	exploredCount = 3
	sampledCount  = 32
	// Explorations are a tick apart, doubling up to maxExplorationDoublings times while nothing changes.
	maxExplorationDoublings = 4
	// maxStreamRetryInterval bounds the backoff of a candidate for a stream, because the driver may skip a dial.
	maxStreamRetryInterval = 4 * time.Second
)

type explorer struct {
	nextAt        time.Duration
	doublingCount int
	// leafHeldUntil outlasts resetBackoff. In a large overlay something changes in every tick, and the gateways explore too.
	leafHeldUntil time.Duration
}

func (e *explorer) resetBackoff() { e.nextAt, e.doublingCount = 0, 0 }

// uplinkCounts has the total of uplinks. The others count working links of either end, except to leaves and to this site's gateways.
type uplinkCounts struct{ total, working, open, openGateways, otherSubnet int }

func (r *Router) countUplinks() (counts uplinkCounts) {
	for _, p := range r.links {
		if p.link.isUplink {
			counts.total++
		}
		if p.isFailed || p.link.isToGateway || p.link.isToLeaf {
			continue
		}
		counts.working++
		if r.isOnOtherSubnet(p.id) {
			counts.otherSubnet++
		}
		if subject := r.table.find(p.id); r.isOpen(p.id) {
			counts.open++
			if subject != nil && subject.role == roleGateway {
				counts.openGateways++
			}
		}
	}
	return counts
}

// SetSubnets sets those of this device's interfaces. With several, it keeps uplinks on each, so that it can replace
// another device that joins the same subnets without first searching for a path.
func (r *Router) SetSubnets(subnets []netip.Prefix) {
	advertised, _ := netip.ParseAddrPort(r.self.Address)
	r.otherSubnets = slices.DeleteFunc(slices.Clone(subnets), func(subnet netip.Prefix) bool { return subnet.Contains(advertised.Addr()) })
}

// isOnOtherSubnet reports whether id is a member of another site, on a subnet without this device's advertised address.
func (r *Router) isOnOtherSubnet(id NodeID) bool {
	member := findMember(r.members, id)
	if len(r.otherSubnets) == 0 || member == nil || member.GetSiteID() == r.site {
		return false
	}
	listed, _ := netip.ParseAddrPort(member.Address)
	return slices.ContainsFunc(r.otherSubnets, func(subnet netip.Prefix) bool { return subnet.Contains(listed.Addr()) })
}

// needsUplink reports whether a link to id, which has none, would connect the overlay or add needed redundancy.
func (r *Router) needsUplink(id NodeID, reply *probe) bool {
	counts, isLeaf := r.countUplinks(), reply.isLeaf
	switch {
	case r.role == roleWaiting:
		hasTable := !reply.isWaiting && reply.hasClosedDevice
		return r.isOwnGateway(id) || hasTable && (!r.hasWorkingLink() || !isLeaf && reply.site == r.site && !r.isConnected(id))
	case reply.isWaiting || isLeaf && r.findEntry(id) == nil:
		return r.role.isAdvertised() && !r.hasWorkingLink() // The link would make the peer advertise itself.
	case !isLeaf && r.table.find(id) == nil:
		// It advertises itself in another part of the overlay. If this part is large and has gateways for either site, its
		// advertisement is more likely on the way, and otherwise the other part adds the link.
		return counts.total < maxUplinkCount-gatewayCount && (!r.isOverlayLarge() || !r.isAttached && !r.isConnected(id))
	}
	return r.isUplinkUseful(id, counts) && (!isLeaf || len(r.links) == 0 || !r.isConnected(id))
}

// isNeedLasting waits for the advertisements that are still on their way, before a connected device adds a link to another site.
// Until they arrive, a new gateway looks like another part of the overlay, and each such link is one more advertisement.
func (r *Router) isNeedLasting(p *path, reply *probe, now time.Duration) bool {
	const hopCount, maxAge = 4, time.Minute
	if reply.site == r.site || !r.isAttached && r.countUplinks().working < minUplinkCount {
		return true
	}
	if now-p.neededAt > maxAge {
		p.neededAt = now
	}
	return now-p.neededAt >= hopCount*r.getFloodDelay()
}

func (r *Router) isUplinkUseful(id NodeID, counts uplinkCounts) bool {
	member, subject := findMember(r.members, id), r.table.find(id)
	isGateway := subject != nil && subject.role == roleGateway
	switch {
	case r.isOwnGateway(id):
		return counts.total < maxUplinkCount
	case counts.total >= maxUplinkCount-gatewayCount:
		return false
	case !r.isConnected(id), isGateway && r.isOnOtherSubnet(id) && counts.otherSubnet < minUplinkCount*len(r.otherSubnets):
		return true
	case member == nil, subject == nil, r.isAttached && r.isCovered(id):
		return false
	case r.role == roleGateway && isGateway && !subject.isClosed && counts.openGateways < openUplinkCount:
		return true
	case r.role == roleGateway && !isGateway && r.isCovered(id):
		return false
	case !r.isAttached && (counts.working < minUplinkCount || !subject.isClosed && counts.open < openUplinkCount):
		return true
	}
	return counts.working < diverseUplinkCount && !slices.ContainsFunc(r.links, func(p *path) bool {
		site, isKnown := r.findSite(p.id)
		return !p.isFailed && isKnown && site == subject.site
	})
}

// isUplinkRedundant reports whether the links between gateways make the uplink of p unnecessary.
// Those are dropped only when they fail, so devices that decide at the same time cannot split the overlay.
func (r *Router) isUplinkRedundant(p *path, counts uplinkCounts) bool {
	subject := r.table.find(p.id)
	switch {
	case p.link.isToGateway || !r.isCovered(p.id) || subject != nil && r.isOnOtherSubnet(p.id):
		return false
	case r.role == roleGateway:
		isSpare := r.isOpen(p.id) && !r.isInOwnSite(p.id) && counts.openGateways < minUplinkCount
		return (subject == nil || subject.role != roleGateway) && !isSpare
	}
	return r.isAttached
}

// considerStream follows a failed check. A stream is worth a try to an open member of another site that should be
// an uplink, if UDP is known to be blocked or reaches no such device.
func (r *Router) considerStream(p *path, now time.Duration) {
	member, counts := findMember(r.members, p.id), r.countUplinks()
	if member != nil && r.role.isAdvertised() && !r.isAttached && (r.expectsBlockedUDP(now) || counts.open == 0) && r.isOpen(p.id) && !r.isInOwnSite(p.id) &&
		(p.link != nil && p.link.isUplink || p.link == nil && r.isUplinkUseful(p.id, counts)) {
		r.host.OpenStream(member.Address)
		p.nextCheckAt = min(p.nextCheckAt, now+maxStreamRetryInterval)
	}
}

// explore probes candidates for uplinks. handleReply adds those that answer.
func (r *Router) explore(now time.Duration) {
	isWaiting := r.role == roleWaiting
	if now < r.explorer.nextAt && !isWaiting || r.role == roleLeaf && now < r.explorer.leafHeldUntil || isWaiting && r.hasWorkingLink() {
		return
	}
	r.explorer.nextAt = now + tickInterval<<r.explorer.doublingCount
	if r.role == roleLeaf && r.isOverlayLarge() {
		r.explorer.leafHeldUntil = now + tickInterval<<maxExplorationDoublings
	}
	r.explorer.doublingCount = min(r.explorer.doublingCount+1, maxExplorationDoublings)
	counts, budget, staysLocal := r.countUplinks(), exploredCount, false
	probeCandidate := func(id NodeID, isUseful bool) {
		p := r.paths[id]
		isDue := budget > 0 && id != r.id && (p == nil || p.link == nil && now >= p.nextCheckAt)
		if isDue && (!staysLocal || r.isOnOtherSubnet(id)) && (isUseful || r.isUplinkUseful(id, counts)) {
			budget--
			r.startCheck(r.getPath(id, now), checkQuietly, now)
		}
	}
	for _, index := range r.random.Perm(recentPathCount) {
		if p := r.recent[index]; p != nil && now-p.heardAt < proofLifetime {
			probeCandidate(p.id, false)
		}
	}
	if isWaiting {
		if budget = exploredCount; r.isKeptLocal(now) {
			forEachSample(r, r.listSiteMembers(), func(member *model.Member) { probeCandidate(GetNodeID(member.Device), true) })
		}
		return
	}
	// The probes of a thousand leaves would fill their NAT's table whenever a site is cut off.
	staysLocal = r.isAttached && r.publicAddress.IsValid()
	// Open devices are likely to answer, so they have a budget of their own.
	for _, isOpen := range [...]bool{true, false} {
		budget = exploredCount
		forEachSample(r, r.table.entries, func(e *entry) {
			if e.role != roleLeaf && e.isClosed != isOpen {
				probeCandidate(e.origin, r.mayBeLocal(e.advertisement))
			}
		})
	}
	budget = exploredCount
	forEachSample(r, r.members, func(member *model.Member) {
		if id := GetNodeID(member.Device); r.table.find(id) == nil {
			probeCandidate(id, false)
		}
	})
}

// forEachSample visits a run of up to sampledCount values from a random start.
func forEachSample[T any](r *Router, values []T, visit func(T)) {
	if len(values) == 0 {
		return
	}
	first := r.random.IntN(len(values))
	for offset := range min(sampledCount, len(values)) {
		visit(values[(first+offset)%len(values)])
	}
}
