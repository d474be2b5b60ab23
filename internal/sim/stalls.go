package sim

import (
	"slices"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/placement"
)

// The functions of this file decide whether destroyed or unreachable devices
// make progress impossible. They restate V5, C2 and C3 from the simulator's own
// knowledge of the devices, and never ask a core whether it is blocked.

// findReachableProcess returns the reachable process of a device ID, or nil.
func (s *simulation) findReachableProcess(id model.DeviceID) *process {
	for _, d := range s.devicesByID[id] {
		if isReachable(d.process) {
			return d.process
		}
	}
	return nil
}

func (s *simulation) listReachableProcesses() []*process {
	var processes []*process
	for _, d := range s.listDevices() {
		if isReachable(d.process) {
			processes = append(processes, d.process)
		}
	}
	return processes
}

// getRestartedQuorumSize returns the votes that a view change needs if it counts restarted devices (V5).
func getRestartedQuorumSize(view *placement.View) int {
	return min(len(view.Members), view.GetMajoritySize()+max(1, len(view.Members)/20))
}

func (s *simulation) hasViewQuorum(view *placement.View) bool {
	reachableCount, originalCount := 0, 0
	for _, member := range view.Members {
		if p := s.findReachableProcess(member.Device); p != nil {
			reachableCount++
			if p.peer.Incarnation == member.Incarnation {
				originalCount++
			}
		}
	}
	return originalCount >= view.GetMajoritySize() || reachableCount >= getRestartedQuorumSize(view)
}

// isMajorityLost reports whether the reachable devices lack a worker, a quorum of the
// newest view that they have installed, or one of a later view that they must decide again.
func (s *simulation) isMajorityLost() bool {
	installedEpoch, hasWorker := model.Epoch(0), false
	for _, p := range s.listReachableProcesses() {
		workerCount, _ := s.executor.getCapacity(p.device.slot)
		if hasWorker = hasWorker || workerCount > 0; isJoined(p) {
			installedEpoch = max(installedEpoch, p.core.GetView().Epoch)
		}
	}
	return !hasWorker || installedEpoch == 0 || slices.ContainsFunc(s.recentViews, func(view *placement.View) bool {
		return view.Epoch >= installedEpoch && !s.hasViewQuorum(view)
	})
}

// isCopyIsolated reports whether a partition leaves repair no address by which to reach the copies
// on p: p knows no reachable peer, and no reachable member with another ID has p as a contact.
func (s *simulation) isCopyIsolated(p *process) bool {
	if len(s.partitions) == 0 || !s.knowsNoReachablePeer(p) {
		return false
	}
	hasSameAddress := func(contact model.Peer) bool { return contact.Address == p.device.address }
	return !slices.ContainsFunc(s.listReachableProcesses(), func(other *process) bool {
		return other.isMember() && other.device.id != p.device.id && slices.ContainsFunc(other.contacts, hasSameAddress)
	})
}

// findConnectedProcess returns a reachable process of a device ID whose copies are not isolated, or nil.
func (s *simulation) findConnectedProcess(id model.DeviceID) *process {
	for _, d := range s.devicesByID[id] {
		if isReachable(d.process) && !s.isCopyIsolated(d.process) {
			return d.process
		}
	}
	return nil
}

// isShardLost reports whether shard has a closed epoch that no reachable device
// covers (C2), and of whose group too few copies are reachable (C3).
func (s *simulation) isShardLost(shard model.Shard) bool {
	var coverage model.EpochSet
	for _, p := range slices.DeleteFunc(s.listReachableProcesses(), s.isCopyIsolated) {
		for _, covered := range p.core.GetCoverage(shard) {
			coverage = coverage.Add(covered)
		}
	}
	for _, missing := range coverage.FindMissing(model.EpochRange{From: 1, To: s.latestView.GetGroup(shard).IntervalStart}) {
		for epoch := missing.From; epoch < missing.To; epoch++ {
			if !s.canMergeMajority(shard, epoch) {
				return true
			}
		}
	}
	return false
}

// canMergeMajority reports whether C3 can be met for epoch. It is true whenever
// the whole group is reachable, so that a dropped copy alone excuses nothing.
func (s *simulation) canMergeMajority(shard model.Shard, epoch model.Epoch) bool {
	group, _ := s.findInterval(shard, epoch)
	reachableCount, copyCount, originalCount := 0, 0, 0
	for _, member := range group.Members {
		p := s.findConnectedProcess(member.Device)
		if p == nil {
			continue
		}
		if reachableCount++; p.device.readDropEpoch(shard) > epoch {
			continue
		}
		if copyCount++; p.firstEpoch != 0 && p.firstEpoch <= epoch || s.isInSameInterval(shard, p.formerMemberEpoch, group) {
			originalCount++
		}
	}
	size := len(group.Members)
	return reachableCount == size || originalCount > size/2 || copyCount >= min(size, size/2+2)
}

// isInSameInterval reports whether epoch, which may be 0, lies in the interval of group.
func (s *simulation) isInSameInterval(shard model.Shard, epoch model.Epoch, group *placement.Group) bool {
	if epoch == 0 {
		return false
	}
	other, _ := s.findInterval(shard, epoch)
	return other.IntervalStart == group.IntervalStart
}
