package routing

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Choice is the path of a datagram that this device originates.
type Choice struct {
	// IsRelayed means that the datagram goes to SelectNextHop, behind MakeHeader.
	IsRelayed bool
	// Address, unless empty, is where a direct datagram reaches the device, whatever the view lists.
	Address string
}

// SelectPath chooses the path of one message to device, and probes the direct one if that is in doubt.
func (r *Router) SelectPath(device model.DeviceID, now time.Duration) Choice {
	id := GetNodeID(device)
	if id == r.id {
		return Choice{}
	}
	p := r.getPath(id, now)
	hop := r.findHop(p, now)
	if hop != p {
		r.probeShortcut(p, now)
		return Choice{IsRelayed: true}
	}
	r.recordDirectSend(p, now)
	if r.isActive && p.isProven(now) {
		return Choice{Address: p.peer.Address}
	}
	return Choice{}
}

// IsRelayed returns what SelectPath would choose, and changes nothing.
func (r *Router) IsRelayed(device model.DeviceID, now time.Duration) bool {
	hop := r.findNextHop(GetNodeID(device), now)
	return hop != nil && hop.id != GetNodeID(device)
}

// MakeHeader returns the header of a relayed datagram from this device.
func (r *Router) MakeHeader(destination NodeID) Header {
	return Header{Source: r.id, Destination: destination, HopLimit: MaxHopCount - 1}
}

// AcceptRelayed processes the header of a datagram that the adjacent device from has passed on, after RecordData.
// The datagram is either for this device, or goes on to nextHop with the modified header, or is dropped.
func (r *Router) AcceptRelayed(from model.DeviceID, header *Header, now time.Duration) (isLocal bool, nextHop *model.Peer) {
	if previous := GetNodeID(from); previous != header.Source && header.Source != r.id {
		source := r.getPath(header.Source, now)
		source.reverseHop, source.relayedAt = r.getPath(previous, now), now
	}
	if header.Destination == r.id || header.HopLimit == 0 {
		return header.Destination == r.id, nil
	}
	header.HopLimit--
	return false, r.SelectNextHop(header.Destination, now)
}

// SelectNextHop returns the device to which a relayed datagram for destination is sent directly, or nil.
func (r *Router) SelectNextHop(destination NodeID, now time.Duration) *model.Peer {
	if destination == r.id {
		return nil
	}
	hop := r.findHop(r.getPath(destination, now), now)
	peer := r.findPeer(hop, now)
	switch {
	case peer == nil:
	case hop.id == destination && hop.link == nil:
		r.recordDirectSend(hop, now)
	default:
		r.watchRelay(hop, now)
	}
	return peer
}

// probeShortcut tries to shorten the path to the device of p, for which a datagram is being relayed.
func (r *Router) probeShortcut(p *path, now time.Duration) {
	r.startOptionalCheck(p, now)
}

// findNextHop is findHop for a device that may have no path yet. It returns nil for this device.
func (r *Router) findNextHop(id NodeID, now time.Duration) *path {
	if id == r.id {
		return nil
	}
	p := r.paths[id]
	if p == nil {
		p = &path{id: id}
	}
	return r.findHop(p, now)
}

// findHop returns the first hop towards the device of p. That is p if it is likely to work, or if no relay is known.
func (r *Router) findHop(p *path, now time.Duration) *path {
	switch {
	case p.isProven(now), !r.isActive && p.reverseHop == nil:
		return p
	case r.isActive && r.isPresumedOpen(p):
		return p
	}
	if relay := r.findRelay(p.id, now); relay != nil {
		return relay
	}
	return p
}

// isPresumedOpen reports whether a first datagram to the listed address of p is expected to arrive.
func (r *Router) isPresumedOpen(p *path) bool {
	return !p.isFailed && r.isOpen(p.id) && findMember(r.members, p.id) != nil
}

// isOpen reports whether nothing shows that members cannot contact id first.
func (r *Router) isOpen(id NodeID) bool {
	subject := r.table.find(id)
	return subject == nil || !subject.isClosed
}

// findRelay returns the first hop of the best known route to id, or nil. It may be the link to id itself.
func (r *Router) findRelay(id NodeID, now time.Duration) *path {
	var best route
	if r.isActive {
		best = r.findRoute(id)
		if hop := r.findShortcut(id, best, now); hop != nil {
			return hop
		}
	}
	if p := r.paths[id]; !best.isConnected() && p != nil && p.reverseHop != nil &&
		now-p.relayedAt < reversePathLifetime && p.reverseHop.isProven(now) {
		return p.reverseHop
	}
	return best.firstHop
}

// findShortcut returns a working path to an uplink of id, unless best is as short.
func (r *Router) findShortcut(id NodeID, best route, now time.Duration) *path {
	subject := r.table.find(id)
	if subject == nil || best.hopCount <= 2 && best.cost < suspicionCost && best.firstHop != nil {
		return nil
	}
	for _, uplink := range subject.uplinks {
		if p := r.paths[uplink.neighbor]; p != nil && p.isProven(now) && !r.routes.isSuspected[p.id] && !r.table.isLinkFailed(id, p.id) {
			return p
		}
	}
	return nil
}
