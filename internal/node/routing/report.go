package routing

import (
	"net/netip"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxCheckedLinkCount bounds the work of findSoleRelay. A device with more links is no edge of the overlay.
const maxCheckedLinkCount = 16

// Report describes the position of this device in the overlay. It is zero while the router is dormant.
type Report struct {
	IsGateway bool
	// IsUDPBlocked means that this device uses a stream.
	IsUDPBlocked bool
	// IsClosed means that some members cannot contact this device first.
	IsClosed bool
	// PublicAddress is valid behind a NAT.
	PublicAddress netip.AddrPort
	// SoleRelay, unless zero, is a neighbor without which this device would not reach DependentCount members.
	SoleRelay      model.DeviceID
	DependentCount int
	// LacksOpenDevice means that the members are behind several NATs, and none has an address that the others can contact.
	LacksOpenDevice bool
}

// GetReport takes time in proportion to the number of members while the router is active.
func (r *Router) GetReport(now time.Duration) Report {
	if !r.isActive {
		return Report{}
	}
	report := Report{
		IsGateway: r.role == roleGateway, IsUDPBlocked: r.isUDPBlocked, IsClosed: r.IsClosed(now),
		PublicAddress: r.publicAddress, LacksOpenDevice: r.lacksOpenDevice(),
	}
	report.SoleRelay, report.DependentCount = r.findSoleRelay(now)
	return report
}

func (r *Router) lacksOpenDevice() (hasSeveralNATs bool) {
	for _, member := range r.members {
		id := GetNodeID(member.Device)
		subject := r.table.find(id)
		if r.isOpen(id) || subject != nil && (!subject.publicAddress.IsValid() || subject.mappedPort != 0) {
			return false
		}
		hasSeveralNATs = hasSeveralNATs || subject != nil && subject.publicAddress.Addr() != r.publicAddress.Addr()
	}
	return hasSeveralNATs
}

// findSoleRelay returns the neighbor on which the most members depend, and their number.
func (r *Router) findSoleRelay(now time.Duration) (relay model.DeviceID, maxCount int) {
	neighbors := slices.DeleteFunc(slices.Clone(r.links), func(p *path) bool { return p.isFailed || p.link.isToLeaf })
	if len(neighbors) > maxCheckedLinkCount {
		return relay, 0
	}
	relayed := r.listRelayedMembers(now)
	for _, p := range neighbors {
		remaining, count := r.computeRoutes(p.id), 0
		for _, id := range relayed {
			if id != p.id && !r.findRouteIn(&remaining, id).isConnected() {
				count++
			}
		}
		if count > maxCount {
			relay, maxCount = p.peer.Device, count
		}
	}
	return relay, maxCount
}

func (r *Router) listRelayedMembers(now time.Duration) (ids []NodeID) {
	for _, member := range r.members {
		if r.IsRelayed(member.Device, now) {
			ids = append(ids, GetNodeID(member.Device))
		}
	}
	return slices.DeleteFunc(ids, func(id NodeID) bool { return !r.isConnected(id) })
}

// ListRelays returns the first relay towards each present member that is not reached directly. It is zero
// for a member whose direct path has failed, and to which no working route is known.
func (r *Router) ListRelays(now time.Duration) map[model.DeviceID]model.DeviceID {
	relays := map[model.DeviceID]model.DeviceID{}
	for _, member := range r.members {
		id := GetNodeID(member.Device)
		switch hop := r.findNextHop(id, r.id, now); {
		case hop == nil || hop.id == id && !hop.isFailed:
		case hop.id == id || hop.isFailed || hop.peer == nil:
			relays[member.Device] = model.DeviceID{}
		default:
			relays[member.Device] = hop.peer.Device
		}
	}
	return relays
}
