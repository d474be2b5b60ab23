// Package placement computes, from an agreed view, the group and the interval of every shard.
package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

// maxAncestryLength bounds View.Ancestry, which grows by one with each restart of a lone founder.
const maxAncestryLength = 1024

// View is an agreed membership. It is immutable.
type View struct {
	Epoch     model.Epoch
	Hash      model.Digest
	Members   []*model.Member // sorted by Device
	GroupSize int
	PeakSize  int
	Policy    model.Policy
	Ancestry  []uint64
	// ChangedShards lists the shards whose interval starts in this epoch.
	ChangedShards []model.Shard
	groups        []*Group
}

// MakeFirstSnapshot returns view 1 of a new mesh.
func MakeFirstSnapshot(founder model.Member, groupSize int) *model.Snapshot {
	snapshot := &model.Snapshot{Epoch: 1, GroupSize: uint8(groupSize), PeakSize: 1, Members: []*model.Member{&founder}}
	snapshot.Hash = sha256.Sum256(wire.SnapshotFormat.Append(nil, snapshot))
	snapshot.Ancestry = []uint64{shortenHash(snapshot.Hash)}
	return snapshot
}

// BuildView computes the groups of the first shardCount shards.
func BuildView(snapshot *model.Snapshot, shardCount int) *View {
	view := &View{
		Epoch: snapshot.Epoch, Hash: snapshot.Hash, Members: snapshot.Members, GroupSize: int(snapshot.GroupSize),
		PeakSize: int(snapshot.PeakSize), Policy: snapshot.Policy, Ancestry: snapshot.Ancestry, groups: make([]*Group, shardCount),
	}
	selector := newSelector(view.Members, view.GroupSize)
	for shard := range view.groups {
		intervalStart := view.Epoch
		if shard < len(snapshot.IntervalAges) {
			intervalStart -= model.Epoch(snapshot.IntervalAges[shard])
		}
		view.groups[shard] = selector.selectGroup(model.Shard(shard), intervalStart)
		if intervalStart == view.Epoch {
			view.ChangedShards = append(view.ChangedShards, model.Shard(shard))
		}
	}
	return view
}

// MakeSnapshot returns the form from which BuildView restores the view.
func (v *View) MakeSnapshot() *model.Snapshot {
	ages := make([]uint64, len(v.groups))
	for shard, group := range v.groups {
		ages[shard] = uint64(v.Epoch - group.IntervalStart)
	}
	return &model.Snapshot{
		Epoch: v.Epoch, Hash: v.Hash, GroupSize: uint8(v.GroupSize), PeakSize: uint32(v.PeakSize),
		Members: v.Members, Policy: v.Policy, Ancestry: v.Ancestry, IntervalAges: ages,
	}
}

func shortenHash(hash model.Digest) uint64 { return binary.BigEndian.Uint64(hash[:]) >> 8 }

// GetShortHash returns the 56 bits of the hash that every envelope carries.
func (v *View) GetShortHash() uint64 { return shortenHash(v.Hash) }

// GetShardCount returns the number of shards that have a group.
func (v *View) GetShardCount() int { return len(v.groups) }

// GetGroup returns the group of shard.
func (v *View) GetGroup(shard model.Shard) *Group { return v.groups[shard] }

// GetMajoritySize returns the smallest number of members that is more than half of the view.
func (v *View) GetMajoritySize() int { return len(v.Members)/2 + 1 }

// FindMember returns the index and entry of device, or -1 and nil.
func (v *View) FindMember(device model.DeviceID) (int, *model.Member) {
	index, isFound := slices.BinarySearchFunc(v.Members, device, func(member *model.Member, device model.DeviceID) int {
		return member.Device.Compare(device)
	})
	if !isFound {
		return -1, nil
	}
	return index, v.Members[index]
}

// ListsProcess reports whether peer's incarnation is a member.
func (v *View) ListsProcess(peer *model.Peer) bool {
	_, member := v.FindMember(peer.Device)
	return member != nil && member.Incarnation == peer.Incarnation
}

func (v *View) hashSuccessor(change *model.ViewChange) model.Digest {
	return sha256.Sum256(wire.ViewChangeFormat.Append(slices.Clone(v.Hash[:]), change))
}

// ApplyChange returns the next view. It recomputes only the groups that a changed device scores into.
func (v *View) ApplyChange(change *model.ViewChange) *View {
	entries := make(map[model.DeviceID]*model.Member, len(change.Removed)+len(change.Admitted))
	for _, device := range change.Removed {
		entries[device] = nil
	}
	for _, member := range change.Admitted {
		entries[member.Device] = member
	}
	next := *v
	next.Epoch, next.Hash, next.ChangedShards = v.Epoch+1, v.hashSuccessor(change), nil
	next.Members = make([]*model.Member, 0, len(v.Members)+len(change.Admitted))
	remaining := v.Members
	var changedSeeds []uint64
	for _, device := range slices.SortedFunc(maps.Keys(entries), model.DeviceID.Compare) {
		changedSeeds = append(changedSeeds, getSeed(device))
		for ; len(remaining) > 0 && remaining[0].Device.Compare(device) <= 0; remaining = remaining[1:] {
			if remaining[0].Device != device {
				next.Members = append(next.Members, remaining[0])
			}
		}
		if member := entries[device]; member != nil {
			next.Members = append(next.Members, member)
		}
	}
	next.Members = append(next.Members, remaining...)
	if change.ResetsPeak || len(next.Members) > next.PeakSize {
		next.PeakSize = len(next.Members)
	}
	if change.Policy != nil {
		next.Policy = *change.Policy
	}
	if v.PeakSize == 1 && len(v.Ancestry) < maxAncestryLength && len(v.Ancestry) == int(v.Epoch) {
		next.Ancestry = append(slices.Clip(v.Ancestry), next.GetShortHash())
	}
	next.reselectGroups(changedSeeds)
	return &next
}

func (v *View) reselectGroups(changedSeeds []uint64) {
	if len(changedSeeds) == 0 {
		return
	}
	v.groups = slices.Clone(v.groups)
	selector := newSelector(v.Members, v.GroupSize)
	for index, previous := range v.groups {
		if !slices.ContainsFunc(changedSeeds, func(seed uint64) bool { return computeScore(seed, uint64(index)) >= previous.minScore }) {
			continue
		}
		shard := model.Shard(index)
		group := selector.selectGroup(shard, v.Epoch)
		if group.hasSameProcesses(previous) {
			group.IntervalStart = previous.IntervalStart
		} else {
			v.ChangedShards = append(v.ChangedShards, shard)
		}
		v.groups[shard] = group
	}
}
