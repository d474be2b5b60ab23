package routing

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// A device probes each of its uplinks every keepaliveInterval. Either end drops a link after linkTimeout without that.
	keepaliveInterval = 4 * time.Second
	linkTimeout       = 14 * time.Second

	// Beyond largeOverlaySize advertisements, each adds floodDelayPerEntry to the time between two updates for another
	// site, and to the time for which a link to another site must have failed before that is published.
	largeOverlaySize                  = 40
	floodDelayPerEntry, maxFloodDelay = 40 * time.Millisecond, 2 * time.Second

	maxLinkCount = 8192
	// pushIntervalPerLink paces a gateway's updates to its leaves, of which it may have thousands.
	pushIntervalPerLink, minLeafPushInterval = 2 * time.Millisecond, 250 * time.Millisecond
)

// link is a path that keepalives hold open, and over which advertisements spread.
type link struct {
	// isUplink means that this device has chosen the link, sends its keepalives and advertises it.
	isUplink      bool
	isPeersUplink bool
	// isToGateway means that the peer has been a gateway of this site, and is not known to have resigned.
	isToGateway bool
	isToLeaf    bool
	// isMuted means that the peer, a leaf, gets the advertisements of other sites from another gateway.
	isMuted        bool
	hasAskedToMute bool // in this device's latest probe
	cost           uint8
	site           model.SiteID // as the peer claims
	// renewedAt is the time of the latest keepalive, or of its reply.
	renewedAt time.Duration
	// The peer's table with tableID has this device's table up to acknowledgedVersion.
	tableID             uint32
	acknowledgedVersion uint64
}

// computeCost counts a hop like 20 ms of round trip.
func computeCost(roundTrip time.Duration) uint8 {
	return uint8(min(1+roundTrip/(20*time.Millisecond), 100))
}

func (r *Router) addLink(p *path, isUplink bool, now time.Duration) {
	p.link = &link{isUplink: isUplink, isToGateway: r.isOwnGateway(p.id), cost: computeCost(p.roundTrip), renewedAt: now}
	r.links = append(r.links, p)
	r.recordLinkChange(now)
	r.startCheck(p, checkQuietly, now)
}

func (r *Router) addUplink(p *path, now time.Duration) {
	r.addLink(p, true, now)
	r.explorer.resetBackoff()
}

func (r *Router) recordLinkChange(now time.Duration) {
	r.routes.isStale = true
	r.requestPublicationIfChanged(now)
}

func (r *Router) maintainLinks(now time.Duration) {
	counts := r.countUplinks()
	var ended []*path
	for _, p := range r.links {
		l := p.link
		// The link to a dead gateway stays one to a gateway, or its leaves would advertise themselves until it ends.
		l.isToGateway = r.isOwnGateway(p.id) || l.isToGateway && p.isFailed
		l.isUplink = l.isUplink || l.isToGateway && r.role != roleGateway && counts.total < maxUplinkCount-gatewayCount
		age, isRedundant := now-l.renewedAt, l.isUplink && r.isUplinkRedundant(p, counts)
		switch {
		case isRedundant && l.isPeersUplink:
			l.isUplink = false
		case age > linkTimeout && (!p.isFailed || !r.table.hasUplink(p.id, r.id)), isRedundant:
			// While a silent peer's advertisement lists the link, this device must go on reporting its failure.
			ended = append(ended, p)
		case p.isFailed && now < p.nextCheckAt:
		case p.isFailed, l.isUplink && age > keepaliveInterval, age > 2*keepaliveInterval, l.hasAskedToMute != r.isMuted(p):
			r.startCheck(p, checkQuietly, now)
		default:
			r.pushChanges(p, now)
		}
	}
	for _, p := range ended {
		if p.link.isUplink && !p.isFailed {
			r.startCheck(p, checkQuietly, now) // The probe tells the peer.
		}
		r.removeLink(p, now)
	}
}

func (r *Router) removeLink(p *path, now time.Duration) {
	isToLeaf := p.link.isToLeaf
	p.link, r.links = nil, slices.DeleteFunc(r.links, func(other *path) bool { return other == p })
	if !isToLeaf {
		r.recordLinkChange(now)
	}
}

// recordLinkState processes what any probe or reply says of the link. It reports whether that still exists.
func (r *Router) recordLinkState(p *path, message *probe, now time.Duration) (isLinked bool) {
	switch {
	case p.link == nil:
		return false
	case !p.link.isUplink && !message.isUplink:
		r.removeLink(p, now)
		return false
	case p.link.isToLeaf != (message.isLeaf && message.isUplink):
		p.link.isToLeaf = !p.link.isToLeaf
		r.routes.isStale = true
	}
	if p.link.isMuted && !message.isMuted {
		p.link.tableID = 0 // The table is sent again.
	}
	p.link.isMuted, p.link.isPeersUplink, p.link.site = message.isMuted, message.isUplink, message.site
	return true
}

// fillUpdate adds the oldest changes that the other end of l has not acknowledged.
func (r *Router) fillUpdate(request *probe, l *link, now time.Duration) {
	request.version = r.table.version
	size := 0
	for _, entry := range r.table.listChanges(l.acknowledgedVersion) {
		if r.isKnownTo(l, entry) || entry.expiresAt <= now {
			continue
		}
		size += entry.getMaxSize()
		if size > maxUpdateSize {
			request.version = entry.version - 1
			break
		}
		request.updates = append(request.updates, update{entry.advertisement, entry.expiresAt})
	}
}

// handleUpdate processes the part of a probe that concerns links and advertisements.
func (r *Router) handleUpdate(p *path, request *probe, now time.Duration) {
	if request.isUplink {
		p.provenAt = now
		if p.link == nil && len(r.links) < maxLinkCount && r.paths[p.id] == p {
			r.addLink(p, false, now)
		} else if p.link != nil && !p.link.isUplink {
			p.link.renewedAt = now
		}
	}
	if r.recordLinkState(p, request, now) {
		r.recordTableID(p, request.tableID, now)
	}
	for _, change := range request.updates {
		r.applyUpdate(change, request.tableID, now)
	}
}

// recordTableID starts again with a peer that has lost its table. It reports whether the ID was already known.
func (r *Router) recordTableID(p *path, tableID uint32, now time.Duration) (isKnown bool) {
	if p.link.tableID == tableID {
		return true
	}
	p.link.tableID, p.link.acknowledgedVersion = tableID, 0
	r.startCheck(p, checkQuietly, now)
	return false
}

func (r *Router) recordAcknowledgment(p *path, reply *probe, now time.Duration) {
	if !reply.isActive || !r.recordLinkState(p, reply, now) {
		return
	}
	if p.link.isUplink {
		p.link.renewedAt, r.isNominated = now, r.isNominated || reply.isNominee
	} else {
		p.link.cost = computeCost(p.roundTrip)
	}
	if r.recordTableID(p, reply.tableID, now) && reply.version <= r.table.version {
		p.link.acknowledgedVersion = max(p.link.acknowledgedVersion, reply.version)
	}
	r.pushChanges(p, now)
}

// pushChanges sends the changes of the table over the link of p. A check retransmits them.
func (r *Router) pushChanges(p *path, now time.Duration) {
	if p.isFailed || now-p.startedAt < r.getPushInterval(p.link) {
		return
	}
	for _, entry := range r.table.listChanges(p.link.acknowledgedVersion) {
		if !r.isKnownTo(p.link, entry) {
			r.startCheck(p, checkQuietly, now)
			return
		}
		p.link.acknowledgedVersion = entry.version
	}
}

// getPushInterval returns the least time between two updates over l. A tick sends those that have waited.
func (r *Router) getPushInterval(l *link) time.Duration {
	switch {
	case l.isToLeaf:
		return max(minLeafPushInterval, time.Duration(len(r.links))*pushIntervalPerLink, r.getFloodDelay())
	case l.site != r.site:
		return r.getFloodDelay()
	}
	return 0
}

// isOverlayLarge reports whether the advertisements that every device receives would burden a narrow uplink.
func (r *Router) isOverlayLarge() bool { return len(r.table.entries) > largeOverlaySize }

// getFloodDelay grows with the overlay, as the number of its changes does.
func (r *Router) getFloodDelay() time.Duration {
	return min(maxFloodDelay, time.Duration(max(0, len(r.table.entries)-largeOverlaySize))*floodDelayPerEntry)
}

// isKnownTo reports whether the peer of l has supplied e, or gets it from another gateway.
func (r *Router) isKnownTo(l *link, e *entry) bool {
	return l.isMuted && e.site != l.site || e.sourceTableID != 0 && (e.sourceTableID == l.tableID || r.role == roleLeaf && l.isToGateway)
}

// isMuted reports whether this device has an earlier working link than p to a gateway of its site.
func (r *Router) isMuted(p *path) bool {
	if r.role.isAdvertised() || p.link == nil {
		return false
	}
	index := slices.IndexFunc(r.links, func(other *path) bool {
		return other.link.isToGateway && !other.isFailed && !r.getIndex().isSuspected[other.id]
	})
	return index >= 0 && r.links[index] != p
}
