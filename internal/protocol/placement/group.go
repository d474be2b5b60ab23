package placement

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Group is the set of members that holds a shard during one interval. Views
// share a Group for as long as the interval lasts, so two views are in the same
// interval of a shard if their IntervalStart is equal.
type Group struct {
	Members       []*model.Member // an index is a position
	IntervalStart model.Epoch
	// minScore is the weighted score below which no member affects the group.
	minScore uint64
	// ranking holds the members with at least minScore, and up to reserveCount of the next ones.
	ranking []scoredMember
	// firstBytes holds the first byte of each member's device ID. Every device looks for
	// itself in every changed group, and this avoids a cache miss for each member.
	firstBytes [model.MaxGroupSize]byte
}

// FindDevice returns the position of device, or -1.
func (g *Group) FindDevice(device model.DeviceID) int {
	for position := range g.Members {
		if g.firstBytes[position] == device[0] && g.Members[position].Device == device {
			return position
		}
	}
	return -1
}

// FindProcess returns the position of peer's device if the group lists peer's incarnation, or -1.
func (g *Group) FindProcess(peer *model.Peer) int {
	position := g.FindDevice(peer.Device)
	if position < 0 || g.Members[position].Incarnation != peer.Incarnation {
		return -1
	}
	return position
}

// GetFullMask returns the set of all positions.
func (g *Group) GetFullMask() model.GroupMask { return model.MakeFullMask(len(g.Members)) }

// IsMajority reports whether positions holds more than half of the group.
func (g *Group) IsMajority(positions model.GroupMask) bool {
	return 2*positions.Count() > len(g.Members)
}

// ListDevices returns the members' device IDs by position.
func (g *Group) ListDevices() []model.DeviceID {
	devices := make([]model.DeviceID, len(g.Members))
	for position, member := range g.Members {
		devices[position] = member.Device
	}
	return devices
}

func (g *Group) hasSameProcesses(other *Group) bool {
	return slices.EqualFunc(g.Members, other.Members, func(left, right *model.Member) bool {
		return left.IsSameProcess(&right.Peer)
	})
}
