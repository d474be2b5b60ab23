package routing

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	gatewayCount = 3
	// promotionDelay is how long a candidate for a vacancy waits for each one that ranks before it.
	promotionDelay = 2 * time.Second
	// invitedCount is the number of members of its site without a link that a gateway probes in each tick.
	invitedCount = 16
)

// election is the state of this device's role. Each device decides for itself, from the view and the table.
type election struct {
	role role
	// isAttached means that this device is no gateway, and has had working links to all of its site's since attachedAt.
	isAttached bool
	attachedAt time.Duration
	// usesGateways means that it also has no other link, so they carry all its traffic to other sites.
	usesGateways bool
	// isNominated is set by the contact of a device that no view lists; see isNominee.
	isNominated bool
	// vacantSince is when the site came to lack a gateway, or 0.
	vacantSince time.Duration
	// isolatedUntil is set by the notices of a member of the same site, which a leaf's neighbors would not expect.
	isolatedUntil time.Duration

	siteMembers  []*model.Member // nil until it is needed after a change of the view
	invitedIndex int
}

// findEntry returns the present or absent member with id, or nil.
func (r *Router) findEntry(id NodeID) *model.Member {
	if member := findMember(r.members, id); member != nil || len(r.entries) <= len(r.members) {
		return member
	}
	return findMember(r.entries, id)
}

// findSite returns the site of a member, of a gateway, or of a neighbor.
func (r *Router) findSite(id NodeID) (site model.SiteID, isKnown bool) {
	if member := r.findEntry(id); member != nil {
		return member.GetSiteID(), true
	}
	if subject := r.table.find(id); subject != nil && subject.role == roleGateway {
		return subject.site, true
	}
	if p := r.paths[id]; p != nil && p.link != nil {
		return p.link.site, true
	}
	return 0, false
}

func (r *Router) isInOwnSite(id NodeID) bool {
	site, isKnown := r.findSite(id)
	return id == r.id || isKnown && site == r.site
}

// listGateways returns the advertisements of the gateways of site, by ID. They may be dead.
func (r *Router) listGateways(site model.SiteID) []*advertisement {
	return r.getIndex().gateways[site]
}

func (r *Router) isOwnGateway(id NodeID) bool {
	subject := r.table.find(id)
	return subject != nil && subject.role == roleGateway && subject.site == r.site
}

// listLiveGateways returns the other gateways of this site that are connected, and whose addresses are known.
func (r *Router) listLiveGateways() []*advertisement {
	return slices.DeleteFunc(slices.Clone(r.listGateways(r.site)), func(gateway *advertisement) bool {
		p := r.paths[gateway.origin]
		// In a large overlay the eviction of a dead one is known before the failure of its last link.
		isReachable := p != nil && p.peer != nil && (!p.isFailed || !r.isListed)
		return !isReachable && findMember(r.members, gateway.origin) == nil || !r.isConnected(gateway.origin)
	})
}

func (r *Router) listSiteMembers() []*model.Member {
	if r.siteMembers == nil {
		for _, member := range r.members {
			if member.GetSiteID() == r.site {
				r.siteMembers = append(r.siteMembers, member)
			}
		}
	}
	return r.siteMembers
}

// rank orders the candidates of a site, the best first.
type rank struct {
	flaws uint8
	id    NodeID
}

func (r rank) compare(other rank) int {
	return cmp.Or(cmp.Compare(r.flaws, other.flaws), cmp.Compare(r.id, other.id))
}

func (r *Router) getRank(id NodeID, isClosed bool) rank {
	member := findMember(r.members, id)
	isUnstable, isSlow := member == nil || !member.IsStable(), member == nil || member.IsSlow
	return rank{packFlags(&isUnstable, &isSlow, &isClosed), id}
}

// shouldBeGateway keeps a gateway until there are too many, because a change costs the site its punched holes.
func (r *Router) shouldBeGateway(others []*advertisement, now time.Duration) bool {
	// The isolated clients of an access point serve only while the site has no other gateway, and do not count against one.
	if isIsolated := func(other *advertisement) bool { return other.isIsolated }; now >= r.isolatedUntil {
		others = slices.DeleteFunc(slices.Clone(others), isIsolated)
	} else if slices.ContainsFunc(others, func(other *advertisement) bool { return !isIsolated(other) }) {
		return false
	}
	own, betterCount, closedCount := r.getRank(r.id, r.IsClosed(now)), 0, 0
	for _, other := range others {
		if r.getRank(other.origin, other.isClosed).compare(own) < 0 {
			betterCount++
		}
		if other.isClosed {
			closedCount++
		}
	}
	if r.role == roleGateway {
		return betterCount < gatewayCount
	}
	// A device that all can reach, such as that with a forwarded port, replaces one that they cannot.
	if r.isListed && r.isForwarded && closedCount > 0 && betterCount < gatewayCount {
		return true
	}
	if member := findMember(r.members, r.id); member == nil || member.GetSiteID() != r.site {
		return r.isNominated && len(others) == 0 && r.IsClosed(now) && len(r.listSiteMembers()) == 0
	}
	vacancyCount := gatewayCount - len(others)
	if vacancyCount <= 0 {
		r.vacantSince = 0
		return false
	}
	r.vacantSince = cmp.Or(r.vacantSince, now)
	position := 0
	for _, member := range r.listSiteMembers() {
		id := GetNodeID(member.Device)
		subject, isClosed := r.table.find(id), r.IsClosed(now) // A leaf is probably like this device.
		if subject != nil {
			isClosed = subject.isClosed
		}
		if id != r.id && (subject == nil || subject.role != roleGateway && !subject.isIsolated) && r.getRank(id, isClosed).compare(own) < 0 {
			position++
		}
	}
	// The first devices to become active must not wait for all the dormant ones, nor many of them give up at once.
	delay := min(time.Duration(position/vacancyCount)*promotionDelay, promotionDelay*time.Duration(2+r.id%8))
	return now-r.vacantSince >= delay && now-r.activeSince >= tickInterval
}

// inviteSiteMembers probes the members of the site that have no link, which activates their routers.
func (r *Router) inviteSiteMembers(now time.Duration) {
	members, budget := r.listSiteMembers(), invitedCount
	for range min(len(members), 8*invitedCount) {
		r.invitedIndex = (r.invitedIndex + 1) % len(members)
		id := GetNodeID(members[r.invitedIndex].Device)
		if p := r.paths[id]; id != r.id && budget > 0 && r.table.find(id) == nil && (p == nil || p.link == nil && now >= p.nextCheckAt) {
			budget--
			r.startCheck(r.getPath(id, now), checkQuietly, now)
		}
	}
}

// NeedsPortMapping reports whether this device is a gateway behind a NAT that does not forward its advertised address.
func (r *Router) NeedsPortMapping() bool {
	return r.role == roleGateway && r.publicAddress.IsValid() && !r.isForwarded
}

// SetMappedAddress sets the external address, or an invalid one, that the NAT has agreed to forward. The next tick
// publishes it if peers see the same host. Otherwise there is a second NAT beyond.
func (r *Router) SetMappedAddress(address netip.AddrPort) { r.mappedAddress = address }

// isSiteClosed reports whether the leaves of site must be reached through its gateways.
func (r *Router) isSiteClosed(site model.SiteID) bool {
	return slices.ContainsFunc(r.listGateways(site), func(gateway *advertisement) bool {
		return gateway.isClosed || gateway.publicAddress.IsValid()
	})
}

// isCovered reports whether links between gateways alone lead from this device's gateways to id.
func (r *Router) isCovered(id NodeID) bool {
	backbone, subject := r.getRoutes().backbone, r.table.find(id)
	site, isKnown := r.findSite(id)
	switch {
	case subject == nil:
		return isKnown && slices.ContainsFunc(r.listGateways(site), func(gateway *advertisement) bool { return backbone[gateway.origin] })
	case subject.role == roleGateway:
		return backbone[id]
	}
	// A device never drops the uplinks to its own gateways.
	return slices.ContainsFunc(r.listGateways(subject.site), func(gateway *advertisement) bool {
		return backbone[gateway.origin] && r.table.hasUplink(id, gateway.origin) && !r.table.isLinkFailed(id, gateway.origin)
	})
}

// scoreGateway gives each other site its own order of a site's gateways. Both sites then use one pair of them,
// since a NAT preserves a port for only one device and destination.
func scoreGateway(gateway NodeID, other model.SiteID) uint64 {
	hash := (uint64(gateway) ^ uint64(other)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	return (hash ^ hash>>31) * 0x94d049bb133111eb
}

// findEgress returns the link to the gateway of this site that carries its traffic to id, or nil if this device does.
func (r *Router) findEgress(id NodeID) (egress *path) {
	site, isKnown := r.findSite(id)
	isForSite := r.role == roleGateway && site != r.site && (r.publicAddress.IsValid() || r.isBehindNAT(site))
	if !isKnown || !r.usesGateways && !isForSite {
		return nil
	}
	bestScore := uint64(0)
	for _, gateway := range r.listGateways(r.site) {
		p := r.paths[gateway.origin]
		isUsable := gateway.origin == r.id || p != nil && p.link != nil && !p.isFailed
		if score := r.scoreForSite(gateway, site); isUsable && score >= bestScore {
			egress, bestScore = p, score
		}
	}
	return egress
}

// scoreForSite prefers a gateway that nobody suspects, and then an open one, which needs no hole.
func (r *Router) scoreForSite(gateway *advertisement, other model.SiteID) uint64 {
	isTrusted, isOpen := !r.getIndex().isSuspected[gateway.origin], !gateway.isClosed
	return uint64(packFlags(&isOpen, &isTrusted))<<62 | scoreGateway(gateway.origin, other)>>2
}

func (r *Router) isBehindNAT(site model.SiteID) bool {
	return slices.ContainsFunc(r.listGateways(site), func(gateway *advertisement) bool { return gateway.publicAddress.IsValid() })
}

// findIngress looks among the gateways that deliver to id, which is in another site. It returns a direct path to one
// that works or is likely to, or else nil and the one to which this site should punch a hole, or 0.
func (r *Router) findIngress(id NodeID, now time.Duration) (ingress *path, preferred NodeID) {
	site, isKnown := r.findSite(id)
	if !isKnown || site == r.site {
		return nil, 0
	}
	isLeaf, bestScore, ingressScore := r.table.find(id) == nil, uint64(0), uint64(0)
	for _, gateway := range r.listGateways(site) {
		if !isLeaf && gateway.origin != id && !r.table.isLinked(id, gateway.origin) {
			continue
		}
		score, p := r.scoreForSite(gateway, r.site), r.paths[gateway.origin]
		if score >= bestScore {
			preferred, bestScore = gateway.origin, score
		}
		isUsable := p != nil && p.isProven(now) ||
			r.isOpenToOtherSites(gateway.origin, site) && !r.getIndex().isSuspected[gateway.origin] && (p == nil || !p.isFailed) && findMember(r.members, gateway.origin) != nil
		if isUsable && score >= ingressScore {
			ingress, ingressScore = r.getPath(gateway.origin, now), score
		}
	}
	if ingress != nil {
		return ingress, 0
	}
	return nil, preferred
}
