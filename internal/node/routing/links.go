package routing

import (
	"slices"
	"time"
)

const (
	// A device probes each of its uplinks every keepaliveInterval. Either end drops a link after linkTimeout without that.
	keepaliveInterval = 4 * time.Second
	linkTimeout       = 14 * time.Second

	// A device keeps openUplinkCount uplinks to open devices, minUplinkCount to any, and one to each other site up to
	// diverseUplinkCount. It exceeds those, up to maxUplinkCount, only to join two parts of the overlay.
	minUplinkCount     = 2
	openUplinkCount    = 3
	diverseUplinkCount = 5
	maxUplinkCount     = 24
	maxLinkCount       = 8192

	// Each exploration probes up to exploredCount recently heard devices, and as many of sampledCount random members.
	exploredCount = 3
	sampledCount  = 32
	// Explorations are a tick apart, doubling up to maxExplorationDoublings times while nothing changes.
	maxExplorationDoublings = 4
)

// link is a path that keepalives hold open, and over which advertisements spread.
type link struct {
	// isUplink means that this device has chosen the link, sends its keepalives and advertises it.
	isUplink bool
	cost     uint8
	// renewedAt is the time of the latest keepalive, or of its reply.
	renewedAt time.Duration
	// The peer's table with tableID has this device's table up to acknowledgedVersion.
	tableID             uint32
	acknowledgedVersion uint64
}

type explorer struct {
	nextAt        time.Duration
	doublingCount int
}

func (e *explorer) resetBackoff() { *e = explorer{} }

// computeCost counts a hop like 20 ms of round trip.
func computeCost(roundTrip time.Duration) uint8 {
	return uint8(min(1+roundTrip/(20*time.Millisecond), 100))
}

func (r *Router) addLink(p *path, isUplink bool, now time.Duration) {
	p.link = &link{isUplink: isUplink, cost: computeCost(p.roundTrip), renewedAt: now}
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
	previousCount := len(r.links)
	r.links = slices.DeleteFunc(r.links, func(p *path) bool {
		age := now - p.link.renewedAt
		switch {
		case age > linkTimeout:
			p.link = nil
		case p.isFailed && now < p.nextCheckAt:
		case p.isFailed, p.link.isUplink && age > keepaliveInterval, age > 2*keepaliveInterval:
			r.startCheck(p, checkQuietly, now)
		}
		return p.link == nil
	})
	if len(r.links) != previousCount {
		r.recordLinkChange(now)
	}
}

// uplinkCounts summarizes the uplinks. All but the total count only working ones.
type uplinkCounts struct{ total, working, open int }

func (r *Router) countUplinks() (counts uplinkCounts) {
	for _, p := range r.links {
		if !p.link.isUplink {
			continue
		}
		counts.total++
		if !p.isFailed {
			counts.working++
			if r.isOpen(p.id) {
				counts.open++
			}
		}
	}
	return counts
}

// needsUplink reports whether a link to id, which has none, would connect the overlay or add needed redundancy.
func (r *Router) needsUplink(id NodeID) bool { return r.isUplinkUseful(id, r.countUplinks()) }

func (r *Router) isUplinkUseful(id NodeID, counts uplinkCounts) bool {
	member := findMember(r.members, id)
	switch {
	case counts.total >= maxUplinkCount:
		return false
	case counts.working < minUplinkCount || !r.isConnected(id):
		return true
	case member == nil:
		return false
	case r.isOpen(id) && counts.open < openUplinkCount:
		return true
	}
	site := member.GetSiteID()
	return counts.working < diverseUplinkCount && !slices.ContainsFunc(r.links, func(p *path) bool {
		neighbor := findMember(r.members, p.id)
		return !p.isFailed && neighbor != nil && neighbor.GetSiteID() == site
	})
}

// explore probes candidates for uplinks. handleReply adds those that answer.
func (r *Router) explore(now time.Duration) {
	if now < r.explorer.nextAt {
		return
	}
	r.explorer.nextAt = now + tickInterval<<r.explorer.doublingCount
	r.explorer.doublingCount = min(r.explorer.doublingCount+1, maxExplorationDoublings)
	counts, budget := r.countUplinks(), exploredCount
	probeCandidate := func(id NodeID) {
		if p := r.paths[id]; budget == 0 || id == r.id || p != nil && (p.link != nil || now < p.nextCheckAt && p.isFailed) {
			return
		}
		if r.isUplinkUseful(id, counts) {
			budget--
			r.startCheck(r.getPath(id, now), checkQuietly, now)
		}
	}
	for _, index := range r.random.Perm(recentPathCount) {
		if p := r.recent[index]; p != nil && now-p.heardAt < proofLifetime {
			probeCandidate(p.id)
		}
	}
	if len(r.members) == 0 {
		return
	}
	// Members are in the order of their random IDs, so a run of them is a random sample. Open ones are likely to answer.
	first := r.random.IntN(len(r.members))
	for _, isOpen := range [...]bool{true, false} {
		budget = exploredCount
		for offset := range min(sampledCount, len(r.members)) {
			if id := GetNodeID(r.members[(first+offset)%len(r.members)].Device); r.isOpen(id) == isOpen {
				probeCandidate(id)
			}
		}
	}
}

// fillUpdate adds the oldest changes that the other end of l has not acknowledged.
func (r *Router) fillUpdate(request *probe, l *link, now time.Duration) {
	request.version = r.table.version
	size := 0
	for _, entry := range r.table.listChanges(l.acknowledgedVersion) {
		if entry.sourceTableID == l.tableID && l.tableID != 0 || entry.expiresAt <= now {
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
	if p.link != nil {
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
	if !reply.isActive {
		return
	}
	if p.link.isUplink {
		p.link.renewedAt = now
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
	if p.isFailed {
		return
	}
	for _, entry := range r.table.listChanges(p.link.acknowledgedVersion) {
		if entry.sourceTableID != p.link.tableID || entry.sourceTableID == 0 {
			r.startCheck(p, checkQuietly, now)
			return
		}
		p.link.acknowledgedVersion = entry.version
	}
}
