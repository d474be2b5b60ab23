package routing

import (
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Choice is the path of a datagram that this device originates.
type Choice struct {
	// IsRelayed means that the datagram goes to SelectFirstHop, behind MakeHeader.
	IsRelayed bool
	// Address, unless empty, is where a direct datagram reaches the device, whatever the view lists.
	Address string
}

// SelectPath chooses the path of one message to the device of to, and probes the direct one if that is in doubt.
func (r *Router) SelectPath(to *model.Peer, now time.Duration) Choice {
	id := GetNodeID(to.Device)
	if id == r.id {
		return Choice{}
	}
	p := r.getPath(id, now)
	if p.unansweredCount > 0 && (p.addressee == nil || *p.addressee != *to) {
		p.addressee = new(*to)
	}
	if hop, _ := r.findHop(p, r.id, now); hop != p || r.isHeldBack(p, now) {
		return Choice{IsRelayed: true}
	}
	r.recordDirectSend(p, now)
	if r.isActive && p.isProven(now) {
		return Choice{Address: p.peer.Address}
	}
	return Choice{}
}

// isHeldBack reports whether p would be a first contact with another site, which isKeptLocal postpones.
func (r *Router) isHeldBack(p *path, now time.Duration) bool {
	return r.isKeptLocal(now) && p.peer == nil && !r.isInOwnSite(p.id)
}

// SkipsContact reports whether a message for whichever device has address is dropped. Behind a NAT, only gateways try
// the listed addresses of other sites, or each device that waits for its admission would take several mappings.
func (r *Router) SkipsContact(address string, now time.Duration) bool {
	if r.role.isAdvertised() || r.token == 0 {
		return false
	}
	if index := slices.IndexFunc(r.members, func(member *model.Member) bool { return member.Address == address }); index >= 0 {
		return r.members[index].GetSiteID() != r.site && (r.hasWorkingLink() || r.isKeptLocal(now))
	}
	parsed, _ := netip.ParseAddrPort(address)
	return r.isKeptLocal(now) && !parsed.Addr().IsPrivate()
}

// IsRelayed returns what SelectPath would choose, and sends no probe.
func (r *Router) IsRelayed(device model.DeviceID, now time.Duration) bool {
	hop := r.findNextHop(GetNodeID(device), r.id, now)
	return hop != nil && hop.id != GetNodeID(device)
}

// MakeHeader returns the header of a relayed datagram from this device.
func (r *Router) MakeHeader(destination NodeID) Header {
	return Header{Source: r.id, Destination: destination, HopLimit: MaxHopCount - 1}
}

// SelectFirstHop returns the device to which this one sends its relayed datagram for destination, or nil.
func (r *Router) SelectFirstHop(destination NodeID, now time.Duration) *model.Peer {
	return r.selectHop(destination, r.id, now)
}

// AcceptRelayed processes the header of a datagram that the adjacent device from has passed on, after RecordData.
// The datagram is either for this device, or goes on to nextHop with the modified header, or is dropped.
func (r *Router) AcceptRelayed(from model.DeviceID, header *Header, now time.Duration) (isLocal bool, nextHop *model.Peer) {
	previous := GetNodeID(from)
	if previous != header.Source && header.Source != r.id {
		source := r.getPath(header.Source, now)
		source.reverseHop, source.relayedAt = r.getPath(previous, now), now
	}
	if header.Destination == r.id || header.HopLimit == 0 {
		return header.Destination == r.id, nil
	}
	header.HopLimit--
	return false, r.selectHop(header.Destination, previous, now)
}

// selectHop watches the hop that it returns, and tries to shorten the paths of this site's own traffic.
func (r *Router) selectHop(destination, previous NodeID, now time.Duration) *model.Peer {
	if destination == r.id {
		return nil
	}
	hop, shortcut := r.findHop(r.getPath(destination, now), previous, now)
	if shortcut != 0 && r.isInOwnSite(previous) {
		r.startOptionalCheck(r.getPath(shortcut, now), now)
	}
	if r.isHeldBack(hop, now) {
		return nil
	}
	peer := r.findPeer(hop, now)
	switch {
	case peer == nil:
	case hop.id == destination && (hop.link == nil || hop.link.isToLeaf):
		r.recordDirectSend(hop, now)
	default:
		r.watchRelay(hop, now)
	}
	return peer
}

// findNextHop is findHop for a device that may have no path yet. It returns nil for this device.
func (r *Router) findNextHop(id, previous NodeID, now time.Duration) *path {
	if id == r.id {
		return nil
	}
	p := r.paths[id]
	if p == nil {
		p = &path{id: id}
	}
	hop, _ := r.findHop(p, previous, now)
	return hop
}

// findHop returns the next hop towards the device of p, for a datagram from the adjacent device previous or from
// this one. That is p if it is likely to work, or if no relay is known. shortcut, unless 0, is worth a probe.
func (r *Router) findHop(p *path, previous NodeID, now time.Duration) (hop *path, shortcut NodeID) {
	switch {
	case !r.isActive && (p.reverseHop == nil || p.isProven(now)):
		return p, 0
	case r.isActive && (p.isProven(now) && !r.isLeftToGateways(p) || r.isPresumedReachable(p)):
		return p, 0
	}
	hop, shortcut = r.findRelay(p.id, previous, now)
	if hop == nil {
		return p, 0
	}
	return hop, shortcut
}

// ContactsFirst reports whether this device would ever send a first datagram to the listed address of device.
// If not, its failure to reach that address says nothing about it.
func (r *Router) ContactsFirst(device model.DeviceID) bool {
	return !r.isActive || r.isInOwnSite(GetNodeID(device)) || !r.isUDPBlocked && (!r.usesGateways || !r.isSiteClosed(r.site))
}

// isLeftToGateways reports whether p joins two sites and ends at a leaf of a closed one. Such a path remains from
// the leaf's start, and traffic would keep its mapping or stream open forever.
func (r *Router) isLeftToGateways(p *path) bool {
	if p.link != nil {
		return false
	}
	site, isKnown := r.findSite(p.id)
	return isKnown && site != r.site && (r.role == roleLeaf && r.isSiteClosed(r.site) || r.table.find(p.id) == nil && r.isSiteClosed(site))
}

// isPresumedReachable reports whether a first datagram for p should go to its listed address.
// A leaf behind a NAT sends none to another site, since each would take an entry in the NAT's table.
func (r *Router) isPresumedReachable(p *path) bool {
	member := findMember(r.members, p.id)
	if member == nil || p.isFailed {
		return false
	}
	if member.GetSiteID() == r.site {
		subject := r.table.find(p.id)
		return subject == nil || !subject.isIsolated && (subject.role == roleGateway || !subject.isClosed)
	}
	if r.role == roleWaiting && r.token != 0 {
		return false
	}
	return r.isOpenToOtherSites(p.id, member.GetSiteID()) && (r.role != roleGateway && !r.usesGateways || !r.isSiteClosed(r.site))
}

// isOpenToOtherSites doubts a device of a closed site that nobody has tried yet, unless its port is forwarded.
func (r *Router) isOpenToOtherSites(id NodeID, site model.SiteID) bool {
	subject := r.table.find(id)
	if r.isUDPBlocked {
		return false
	}
	if subject != nil && (subject.isClosed || subject.publicAddress.IsValid()) {
		return !subject.isClosed
	}
	return !r.isSiteClosed(site)
}

// isOpen reports whether nothing shows that members cannot contact id first.
func (r *Router) isOpen(id NodeID) bool {
	if subject := r.table.find(id); subject != nil {
		return !subject.isClosed
	}
	site, isKnown := r.findSite(id)
	return !isKnown || !r.isSiteClosed(site)
}

// findRelay is findHop without the direct path, except as a link or to a gateway. It may return nil.
func (r *Router) findRelay(id, previous NodeID, now time.Duration) (hop *path, shortcut NodeID) {
	var best route
	if r.isActive {
		isLocal := r.isInOwnSite(id)
		usesUplinks := r.usesGateways || r.role == roleWaiting
		if isLocal || !usesUplinks {
			shortcut = id
		}
		// Only the origin passes a datagram to another gateway of its site, so gateways that disagree cause no loop.
		if egress := r.findEgress(id); egress != nil && previous == r.id {
			if !isLocal {
				shortcut = 0
			}
			return egress, shortcut
		}
		ingress, preferred := r.findIngress(id, now)
		if ingress != nil && !usesUplinks {
			return ingress, 0
		}
		if preferred != 0 && shortcut != 0 {
			shortcut = preferred
		}
		if isLocal && r.table.find(id) == nil && previous != r.id && r.isOwnGateway(previous) {
			return nil, 0 // Two gateways have failed to reach a leaf.
		}
		best = r.findRouteOrGateway(id)
		if hop := r.findShortcut(id, best, now); hop != nil {
			return hop, shortcut
		}
	}
	if p := r.paths[id]; !best.isConnected() && p != nil && p.reverseHop != nil &&
		now-p.relayedAt < reversePathLifetime && p.reverseHop.isProven(now) {
		return p.reverseHop, shortcut
	}
	return best.firstHop, shortcut
}

// findShortcut returns a working path to an uplink of id, unless best is as short.
func (r *Router) findShortcut(id NodeID, best route, now time.Duration) *path {
	subject := r.table.find(id)
	if subject == nil || best.hopCount <= 2 && best.cost < suspicionCost && best.firstHop != nil {
		return nil
	}
	for _, uplink := range subject.uplinks {
		if p := r.paths[uplink.neighbor]; p != nil && p.isProven(now) && !r.getIndex().isSuspected[p.id] && !r.table.isLinkFailed(id, p.id) {
			return p
		}
	}
	return nil
}
