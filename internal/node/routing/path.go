package routing

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// proofLifetime is below the 30 s for which a NAT keeps an idle UDP mapping.
	proofLifetime = 20 * time.Second
	// reversePathLifetime is how long the hop that delivered a device's datagram serves as a last resort towards it.
	reversePathLifetime = 10 * time.Second
	// A direct path is checked after maxUnansweredCount datagrams that span unansweredTimeout, with no pause of maxSendGap.
	// The last message of an exchange has no answer, so one or two prove nothing.
	maxUnansweredCount = 3
	unansweredTimeout  = 250 * time.Millisecond
	maxSendGap         = 2 * time.Second

	idlePathTimeout = 10 * time.Minute
	sweepInterval   = 30 * time.Second
	// maxNonmemberPaths is in addition to one path for each member.
	maxNonmemberPaths = 4096
	recentPathCount   = 16
	// maxAddressProbes is the number of peers that a dormant device asks for its source address.
	maxAddressProbes = 2
)

// path is what this device knows of the direct path to one other.
type path struct {
	id NodeID
	// peer has the source address of the latest direct datagram, which arrived at heardAt. It is nil without one.
	peer    *model.Peer
	heardAt time.Duration
	// addressee is the receiver of an unanswered message. It locates a device that is no present member.
	addressee *model.Peer
	// provenAt is the time of the latest datagram which showed that the peer, too, relies on this path.
	provenAt  time.Duration
	roundTrip time.Duration
	// isFailed is set from a failed check until a probe is answered.
	isFailed bool
	failedAt time.Duration
	// neededAt is when an uplink first seemed to be needed; see isNeedLasting.
	neededAt time.Duration
	usedAt   time.Duration
	// isLocal means that both ends use their own private addresses, with a short round trip.
	isLocal bool
	// isNearFirstGateway is the latest siteClaim.reachesFirstGateway of a peer with this device's token.
	isNearFirstGateway bool

	sentAt, unansweredSince time.Duration
	unansweredCount         int

	// reverseHop has delivered the latest relayed datagram from the peer, at relayedAt.
	reverseHop *path
	relayedAt  time.Duration

	check
	link *link // nil unless the path is part of the overlay
}

func (p *path) isProven(now time.Duration) bool { return !p.isFailed && now-p.provenAt < proofLifetime }

type pathTable struct {
	paths map[NodeID]*path
	// recent is a ring of paths that were heard.
	recent                   [recentPathCount]*path
	recentIndex, helperIndex int
	sweptAt                  time.Duration
}

// getPath returns the path to id. If the table is full, a new one is not kept.
func (r *Router) getPath(id NodeID, now time.Duration) *path {
	p := r.paths[id]
	if p == nil {
		p = &path{id: id}
		if len(r.paths) < len(r.members)+maxNonmemberPaths || findMember(r.members, id) != nil {
			r.paths[id] = p
		}
	}
	p.usedAt = now
	return p
}

func (r *Router) dropIdlePaths(now time.Duration) {
	if now-r.sweptAt < sweepInterval {
		return
	}
	r.sweptAt = now
	maps.DeleteFunc(r.paths, func(id NodeID, p *path) bool {
		if now-p.relayedAt > reversePathLifetime {
			p.reverseHop = nil
		}
		isIdle := now-p.usedAt > idlePathTimeout || now-p.usedAt > sweepInterval && findMember(r.members, id) == nil
		return isIdle && p.link == nil && p.nextProbeAt == 0
	})
}

// findPeer returns the record under which the device of p is most likely reached directly, or nil.
func (r *Router) findPeer(p *path, now time.Duration) *model.Peer {
	if p.peer == nil || now-p.heardAt > proofLifetime && p.link == nil {
		if member := findMember(r.members, p.id); member != nil {
			return &member.Peer
		}
	}
	return cmp.Or(p.peer, p.addressee)
}

// RecordData notes a direct, authenticated datagram other than a routing message. from has its source address,
// and is immutable.
func (r *Router) RecordData(from *model.Peer, now time.Duration) {
	id := GetNodeID(from.Device)
	if id == r.id {
		return
	}
	p := r.getPath(id, now)
	isNewSource := p.peer != from && (p.peer == nil || *p.peer != *from)
	r.recordSource(p, from, now)
	p.provenAt, p.unansweredCount = now, 0
	p.cancelWatch()
	if isNewSource && r.needsFirstProbe(p, now) {
		r.startCheck(p, checkQuietly, now)
	}
}

// needsFirstProbe reports whether either end of a path with a new source address may be behind a NAT
// or outside the overlay. Probes tell each end its source address.
func (r *Router) needsFirstProbe(p *path, now time.Duration) bool {
	if advertised, err := netip.ParseAddrPort(r.self.Address); !r.isListed && r.addressProbeCount < maxAddressProbes &&
		err == nil && !advertised.Addr().IsLoopback() {
		r.addressProbeCount++
		return true
	}
	if r.isActive {
		// A new process may be dormant, and in another camp than its entry says. Replies through that camp would not reach it.
		entry := r.findEntry(p.id)
		isNewProcess := entry != nil && entry.Incarnation != p.peer.Incarnation && r.isLeftToGateways(p)
		return (isNewProcess || !r.isConnected(p.id) && (r.role != roleWaiting || !r.hasWorkingLink()) || r.isPossibleNeighbor(p)) && r.takeCheckToken(now)
	}
	member := findMember(r.members, p.id)
	if member == nil || member.Address == p.peer.Address {
		return false
	}
	listed, err := netip.ParseAddrPort(member.Address)
	source, _ := netip.ParseAddrPort(p.peer.Address)
	return err == nil && listed.Addr() != source.Addr().WithZone("") && r.takeCheckToken(now)
}

// isPossibleNeighbor reports whether p, which has a source address, may be a local neighbor with another token.
func (r *Router) isPossibleNeighbor(p *path) bool {
	source, _ := netip.ParseAddrPort(p.peer.Address)
	return r.token != 0 && source.Addr().IsPrivate() && !r.isInOwnSite(p.id)
}

func (r *Router) recordSource(p *path, from *model.Peer, now time.Duration) {
	if p.isFailed && (now-p.heardAt > retryInterval || p.peer == nil || *p.peer != *from) {
		p.nextCheckAt = 0
	}
	if now.Truncate(time.Second) > p.heardAt && !slices.Contains(r.recent[:], p) {
		r.recent[r.recentIndex], r.recentIndex = p, (r.recentIndex+1)%recentPathCount
	}
	p.peer, p.heardAt = from, now
}

// countUnanswered counts a sent datagram, and returns the age of the first of the unanswered ones.
func (r *Router) countUnanswered(p *path, now time.Duration) time.Duration {
	if p.unansweredCount == 0 || now-p.sentAt > maxSendGap {
		p.unansweredSince, p.unansweredCount = now, 0
	}
	p.sentAt = now
	p.unansweredCount++
	return now - p.unansweredSince
}

// recordDirectSend starts a check if the peer's answers have stopped, or have not resumed.
func (r *Router) recordDirectSend(p *path, now time.Duration) {
	age := r.countUnanswered(p, now)
	if p.unansweredCount == maxUnansweredCount-1 {
		p.unansweredSince = now // The first has probably ended an exchange, and this one has had no time for an answer.
	} else if age > unansweredTimeout+2*p.roundTrip && p.unansweredCount >= maxUnansweredCount {
		r.startOptionalCheck(p, now)
	}
	if p.isFailed {
		r.startOptionalCheck(p, now)
	}
}
