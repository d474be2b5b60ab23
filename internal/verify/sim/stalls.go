package sim

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// The functions of this file decide whether missing devices exempt a stall. They use
// the simulator's own knowledge of the devices, and never ask a core whether it is blocked.

// region is the set of reachable processes that no fault has touched after stableSince.
type region struct {
	*simulation
	stableSince time.Duration
}

// getReachableRegion returns the region of all reachable processes.
func (s *simulation) getReachableRegion() region { return region{s, never} }

func (r region) contains(p *process) bool {
	return isReachable(p) && max(p.clockStart, p.device.slot.impairedUntil, p.device.diskFullUntil) <= r.stableSince
}

// findDevice returns the process of a device ID in r, or nil.
func (r region) findDevice(id model.DeviceID) *process {
	for _, d := range r.devicesByID[id] {
		if r.contains(d.process) {
			return d.process
		}
	}
	return nil
}

func (r region) listProcesses() []*process {
	var processes []*process
	for _, d := range r.listDevices() {
		if r.contains(d.process) {
			processes = append(processes, d.process)
		}
	}
	return processes
}

// findReachableProcess returns the reachable process of a device ID, or nil.
func (s *simulation) findReachableProcess(id model.DeviceID) *process {
	return s.getReachableRegion().findDevice(id)
}

func (s *simulation) listReachableProcesses() []*process {
	return s.getReachableRegion().listProcesses()
}

// getClearMajoritySize returns how many of deviceCount restarted devices resume without a command (V5).
func getClearMajoritySize(deviceCount int) int {
	return min(deviceCount, deviceCount/2+1+max(1, deviceCount/20))
}

// findQuorumExemption returns why r cannot change view, or "".
func (r region) findQuorumExemption(view *placement.View) Exemption {
	presentCount, originalCount, copyCount := 0, 0, 0
	for _, member := range view.Members {
		if p := r.findDevice(member.Device); p != nil {
			presentCount++
			if p.memberIncarnation == member.Incarnation {
				originalCount++
			}
			if p.device.isCopy {
				copyCount++
			}
		}
	}
	switch size := len(view.Members); {
	case 2*originalCount > size || presentCount >= getClearMajoritySize(size) && 2*(presentCount-copyCount) >= size:
		return ""
	case 2*presentCount > size:
		return exemptionBareMajority
	}
	return r.classifyLostQuorum(view)
}

// findMeshExemption returns why r can commit nothing, or "". It needs a worker, and a quorum both
// of the newest view that it has installed and of each later one, which it must decide again.
// A clear majority of the field is never without a majority, whatever the views list.
func (r region) findMeshExemption() Exemption {
	installedEpoch := model.Epoch(0)
	for _, p := range r.listProcesses() {
		if isJoined(p) {
			installedEpoch = max(installedEpoch, p.core.GetView().Epoch)
		}
	}
	if installedEpoch == 0 {
		return exemptionNoMajority
	}
	var exemption Exemption
	for _, view := range r.recentViews {
		if view.Epoch >= installedEpoch && !exemption.lacksViewMajority() {
			exemption = cmp.Or(r.findQuorumExemption(view), exemption)
		}
	}
	if exemption.lacksViewMajority() && r.hasClearFieldMajority(installedEpoch) && r.hasClearFieldMajority(r.latestView.Epoch) {
		exemption = ""
	}
	if exemption == "" && r.lacksFieldMajority() && !r.hasClearFieldMajority(r.latestView.Epoch) {
		return exemptionNoFieldMajority
	}
	if exemption == "" && !r.hasCapableWorkers(r.listUnpausedWorkers(), r.executor.verificationProbability > 0) {
		return exemptionNoWorker
	}
	return exemption
}

// listUnpausedWorkers returns the processes of r that have workers, and have not been paused since r.stableSince.
func (r region) listUnpausedWorkers() []*process {
	return slices.DeleteFunc(slices.Clone(r.listProcesses()), func(p *process) bool {
		workerCount, _ := r.executor.getCapacity(p.device.slot)
		return workerCount == 0 || p.workersPausedUntil > min(r.now, r.stableSince)
	})
}

// isCopyIsolated reports whether a partition leaves repair no address by which to reach the copies on p.
func (s *simulation) isCopyIsolated(p *process) bool {
	return len(s.partitions) > 0 && s.lacksAddress(p)
}

// lacksAddress reports whether p knows no reachable peer, and no reachable member with another ID has p as a contact.
func (s *simulation) lacksAddress(p *process) bool {
	if !s.knowsNoReachablePeer(p) {
		return false
	}
	hasSameAddress := func(contact model.Peer) bool { return contact.Address == p.device.address }
	return !slices.ContainsFunc(s.listReachableProcesses(), func(other *process) bool {
		return other.isMember() && other.device.id != p.device.id && slices.ContainsFunc(other.contacts, hasSameAddress)
	})
}

// findConnectedProcess returns a process of a device ID in r whose copies are not isolated, or nil.
func (r region) findConnectedProcess(id model.DeviceID) *process {
	for _, d := range r.devicesByID[id] {
		if r.contains(d.process) && !r.isCopyIsolated(d.process) {
			return d.process
		}
	}
	return nil
}

// findShardExemption returns why r cannot restore a closed epoch of shard that none of its devices covers, or "".
func (r region) findShardExemption(shard model.Shard) Exemption {
	var coverage model.EpochSet
	for _, p := range slices.DeleteFunc(r.listProcesses(), r.isCopyIsolated) {
		for _, covered := range p.core.GetCoverage(shard) {
			coverage = coverage.Add(covered)
		}
	}
	var exemption Exemption
	for _, missing := range coverage.FindMissing(model.EpochRange{From: 1, To: r.latestView.GetGroup(shard).IntervalStart}) {
		for epoch := missing.From; epoch < missing.To && exemption != exemptionShardBlocked; epoch++ {
			exemption = cmp.Or(r.findEpochExemption(shard, epoch), exemption)
		}
	}
	return exemption
}

// findEpochExemption returns why the copies in r of the group of epoch do not restore that epoch, or "".
func (r region) findEpochExemption(shard model.Shard, epoch model.Epoch) Exemption {
	group, _ := r.findInterval(shard, epoch)
	sourceCount, restoredCount, currentCount, originalCount, claimCount := 0, 0, 0, 0, 0
	for _, member := range group.Members {
		p := r.findConnectedProcess(member.Device)
		if p == nil {
			continue
		}
		state := p.device.readShardState(shard)
		if state.DroppedBefore > epoch {
			continue
		}
		if len(state.Claims.FindMissing(model.EpochRange{From: epoch, To: epoch + 1})) == 0 {
			claimCount++
		}
		if p.device.isCopy || epoch < p.device.restoredBefore {
			restoredCount++
		} else {
			sourceCount++
		}
		if !r.hasOldDisk[member.Device] {
			currentCount++
		}
		if p.firstEpoch != 0 && p.firstEpoch <= epoch || r.isInSameInterval(shard, p.formerMemberEpoch, group) {
			originalCount++
		}
	}
	isMissing := func(id model.DeviceID) bool { return r.findConnectedProcess(id) == nil }
	switch size := len(group.Members); {
	case claimCount >= 2 || 2*originalCount > size || 2*sourceCount > size && sourceCount >= min(size-restoredCount, size/2+2):
		return ""
	case 2*currentCount > size && (restoredCount > 0 || r.hasHalfOfGroupFailed(shard, epoch, isMissing) ||
		slices.ContainsFunc(group.Members, func(member *model.Member) bool { return isMissing(member.Device) })):
		return exemptionBareGroupMajority
	case r.hasHalfOfGroupFailed(shard, epoch, isMissing):
		return exemptionShardBlocked
	}
	return ""
}

// hasHalfOfGroupFailed reports whether the premise of P1 is broken: at least half of a group that
// shard has had since epoch is missing or has run from an old disk.
func (s *simulation) hasHalfOfGroupFailed(shard model.Shard, epoch model.Epoch, isMissing func(model.DeviceID) bool) bool {
	for _, group := range slices.Backward(s.groupHistory[shard]) {
		failedCount := 0
		for _, member := range group.Members {
			if isMissing(member.Device) || s.hasOldDisk[member.Device] {
				failedCount++
			}
		}
		if 2*failedCount >= len(group.Members) {
			return true
		}
		if group.IntervalStart <= epoch {
			break
		}
	}
	return false
}

// isDestroyed reports whether no disk is left of a device ID.
func (s *simulation) isDestroyed(id model.DeviceID) bool {
	return !slices.ContainsFunc(s.devicesByID[id], func(d *device) bool { return !d.isDestroyed })
}

// isInSameInterval reports whether epoch, which may be 0, lies in the interval of group.
func (s *simulation) isInSameInterval(shard model.Shard, epoch model.Epoch, group *placement.Group) bool {
	if epoch == 0 {
		return false
	}
	other, _ := s.findInterval(shard, epoch)
	return other.IntervalStart == group.IntervalStart
}
