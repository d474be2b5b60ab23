package routing

import (
	"slices"
	"time"
)

const (
	// detachmentDelay outlasts the eviction of a dead gateway, so that its death makes no leaf advertise itself.
	detachmentDelay = 6 * time.Second
	// listingDelay lets the view that lists a device reach the others, which then know its site.
	listingDelay = 3 * time.Second
	// A device waits for gateways for minWaitTime and a share of waitSpread, so that few give up at once.
	minWaitTime, waitSpread = 5 * time.Second, 15 * time.Second
	// After a restart in a site of over largeSiteSize members behind a NAT, a device contacts no other site for
	// localStartStep for each member before it, up to maxLocalStartTime. By then it usually has a gateway.
	largeSiteSize                     = 32
	localStartStep, maxLocalStartTime = 250 * time.Millisecond, 6 * time.Second
	// The leader evicts a member that it cannot find, so that waits only closedWaitStep for each one before it in its site.
	closedWaitStep, maxClosedWaitTime = 50 * time.Millisecond, 1500 * time.Millisecond
)

// role is how the others find a device.
type role uint8

const (
	// roleRouter advertises its links, and stands only for itself.
	roleRouter role = iota
	// roleGateway also stands for the leaves of its site.
	roleGateway
	// roleLeaf has chosen links only to the gateways of its site, and has no advertisement.
	roleLeaf
	// roleWaiting is the first role. It has no advertisement, and one uplink until it finds the gateways of its site.
	// Every advertisement reaches every device, so those of all devices that start together would cost N² messages.
	roleWaiting
)

func (r role) isAdvertised() bool { return r < roleLeaf }

// updateRole runs in each tick.
func (r *Router) updateRole(now time.Duration) {
	gateways := r.listLiveGateways()
	isGateway := r.shouldBeGateway(gateways, now)
	workingCount := 0
	for _, gateway := range gateways {
		p := r.getPath(gateway.origin, now)
		if p.link != nil && !p.isFailed {
			workingCount++
		} else if now >= p.nextCheckAt {
			r.startCheck(p, checkQuietly, now)
		}
	}
	if !r.areLinked(gateways) {
		r.attachedAt = 0
	} else if workingCount > 0 && workingCount == len(gateways) {
		r.attachedAt = now
	}
	r.isAttached = !isGateway && now-r.attachedAt < detachmentDelay
	r.usesGateways = r.isAttached && !slices.ContainsFunc(r.links, func(p *path) bool { return !p.link.isToGateway && !p.link.isToLeaf })
	switch {
	case isGateway:
		r.setRole(roleGateway, now)
		r.inviteSiteMembers(now)
	case r.usesGateways && r.isFoundBySite(now) && now >= r.isolatedUntil &&
		(!r.IsClosed(now) || len(gateways) == 0 && r.role == roleLeaf || r.isSiteClosed(r.site)):
		r.setRole(roleLeaf, now)
	case r.role != roleWaiting || !r.canWait(now):
		r.setRole(roleRouter, now)
	}
}

// areLinked reports whether one of gateways has links to all others that are not suspected. If not, only this device may join them.
func (r *Router) areLinked(gateways []*advertisement) bool {
	gateways = slices.DeleteFunc(slices.Clone(gateways), func(gateway *advertisement) bool { return r.getIndex().isSuspected[gateway.origin] })
	return len(gateways) == 0 || slices.ContainsFunc(gateways, func(center *advertisement) bool {
		return !slices.ContainsFunc(gateways, func(other *advertisement) bool {
			return other != center && !r.table.isLinked(center.origin, other.origin)
		})
	})
}

func (r *Router) setRole(next role, now time.Duration) {
	if r.role == next {
		return
	}
	for _, p := range r.links {
		if r.role == roleLeaf && p.link.isToGateway {
			r.recordTableID(p, 0, now) // A leaf passes no advertisement on to its gateways, so they may lack some.
		}
	}
	r.role, r.routes.isStale = next, true
	r.explorer.resetBackoff()
}

// isFoundBySite reports whether the others' views lead them to this device's gateways. A device that they do not
// list is sent only replies, which follow the reverse path.
func (r *Router) isFoundBySite(now time.Duration) bool {
	entry := r.findEntry(r.id)
	return (entry == nil || entry.GetSiteID() == r.site) && (!r.role.isAdvertised() || now-r.listedAt >= listingDelay)
}

// canWait is false once the mesh may need this device as a relay, or may be unable to reach it.
func (r *Router) canWait(now time.Duration) bool {
	since, waitTime := max(r.activeSince, r.listedAt), minWaitTime+time.Duration(uint64(r.id)%uint64(waitSpread))
	if r.findEntry(r.id) == nil {
		since = max(since, r.viewInstalledAt) // A mesh that decides views will admit it.
	} else if r.isListed && (r.IsClosed(now) && (!r.isAttached || !r.isSiteClosed(r.site)) || r.missesGateway()) {
		waitTime = min(maxClosedWaitTime, time.Duration(r.findSitePosition())*closedWaitStep)
	}
	return now-since < waitTime && len(r.otherSubnets) == 0 && !slices.ContainsFunc(r.links, func(p *path) bool {
		return p.link.isPeersUplink && !p.link.isToLeaf && !p.link.isToGateway
	})
}

func (r *Router) missesGateway() bool {
	gateways := r.listLiveGateways()
	return !r.areLinked(gateways) && len(gateways) > gatewayCount || slices.ContainsFunc(gateways, func(gateway *advertisement) bool {
		p := r.paths[gateway.origin]
		return p != nil && p.isFailed
	})
}

// findSitePosition returns the number of this site's members that rank before this device.
func (r *Router) findSitePosition() (position int) {
	own := r.getRank(r.id, true)
	for _, member := range r.listSiteMembers() {
		if r.getRank(GetNodeID(member.Device), true).compare(own) < 0 {
			position++
		}
	}
	return position
}

// planLocalStart follows the first view. A stored one shows whether this device was behind a NAT at its present address.
func (r *Router) planLocalStart(now time.Duration) {
	if r.label != 0 || r.listedToken == 0 || r.isActive {
		return
	}
	if r.countMembers(r.listedToken) > largeSiteSize {
		r.setToken(r.listedToken, now)
		r.activate(now)
		r.localUntil = now + min(maxLocalStartTime, time.Duration(r.findSitePosition()/gatewayCount)*localStartStep)
	}
}

// isKeptLocal reports whether datagrams for other sites wait for a link. Each would take an entry in the NAT's table.
func (r *Router) isKeptLocal(now time.Duration) bool {
	return now < r.localUntil && r.role == roleWaiting
}

// hasWorkingLink ignores the links of leaves, which lead nowhere else.
func (r *Router) hasWorkingLink() bool {
	return slices.ContainsFunc(r.links, func(p *path) bool { return !p.isFailed && !p.link.isToLeaf })
}

// isNominee reports whether the peer of p is the first of its site to have linked to this device, and that site has no gateway.
// Devices that no view lists cannot rank each other, so their contact chooses their first gateway.
func (r *Router) isNominee(p *path) bool {
	return p.link != nil && p.link.isToLeaf && len(r.listGateways(p.link.site)) == 0 &&
		p == r.links[slices.IndexFunc(r.links, func(other *path) bool { return other == p || other.link.site == p.link.site && !other.isFailed })]
}
