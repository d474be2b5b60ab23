package sim

import (
	"cmp"
	"maps"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// fieldChurnRate is the share of the devices that may drop out each minute.
const fieldChurnRate = 0.1

// field bounds the number of devices by which P4 counts a majority, whatever the views list.
type field struct {
	// devices holds the epoch of the first view that listed each device, unless an operator has excluded it.
	devices map[model.DeviceID]model.Epoch
	// minSize is the most members that were running at once. In the first 24 hours, only an operator lowers it.
	minSize int
	// isLeavePermanent holds the members whose device has run `ceres leave` while they were listed.
	isLeavePermanent map[model.Incarnation]bool
	// leavingProcesses have run that command. Each votes for its device, also once a view lists another incarnation.
	leavingProcesses []*process
	// maxSize is the most devices that were running at once.
	maxSize int
	// openResizeCount is the number of runs of `ceres resize` that have not succeeded, and so may still take effect.
	openResizeCount int
}

func (f *field) recordLeavingMembers(view *placement.View) {
	for _, p := range f.leavingProcesses {
		if _, listed := view.FindMember(p.device.id); listed != nil && p.isLeaving && !p.isStopped {
			f.isLeavePermanent[listed.Incarnation] = true
		}
	}
}

// updateField accounts for view, the successor of previous, which may be nil.
func (s *simulation) updateField(previous, view *placement.View) {
	f, runningCount := &s.field, 0
	for _, member := range view.Members {
		f.devices[member.Device] = cmp.Or(f.devices[member.Device], view.Epoch)
		if isReachable(s.findProcess(&member.Peer)) {
			runningCount++
		}
	}
	f.recordLeavingMembers(view)
	if previous != nil {
		isExcluded := func(id model.DeviceID, _ model.Epoch) bool {
			return view.Policy.IsRevoked(id) || view.Policy.IsAbandoned(id)
		}
		if len(view.Policy.RevokedKeys)+len(view.Policy.AbandonedDevices) > len(previous.Policy.RevokedKeys)+len(previous.Policy.AbandonedDevices) {
			maps.DeleteFunc(f.devices, isExcluded)
		}
		minFieldSize := previous.FieldSize
		for _, member := range previous.Members {
			if index, _ := view.FindMember(member.Device); index < 0 && (isExcluded(member.Device, 0) || f.isLeavePermanent[member.Incarnation]) {
				f.minSize, minFieldSize = f.minSize-1, minFieldSize-1
			}
		}
		isResized := f.openResizeCount > 0 && view.FieldSize < previous.FieldSize && view.FieldSize == view.PresentCount
		canExpire := s.now >= 24*model.PeakStepsPerHour*s.tuning.PeakStepInterval
		if isResized || canExpire || view.Policy.AbandonedBefore != previous.Policy.AbandonedBefore {
			f.minSize, minFieldSize = 0, 0
		}
		maxFieldSize := max(previous.FieldSize, view.PresentCount)
		if view.FieldSize < minFieldSize || view.FieldSize > maxFieldSize {
			s.fail("field-size", "view %d has field size %d; expected %d to %d", view.Epoch, view.FieldSize, minFieldSize, maxFieldSize)
		}
	}
	f.minSize = max(f.minSize, runningCount)
}

// updateMaxFieldSize is called after a process has started.
func (s *simulation) updateMaxFieldSize() {
	runningCount := 0
	for _, occupied := range s.slots {
		if occupied.device != nil && occupied.device.process != nil {
			runningCount++
		}
	}
	s.field.maxSize = max(s.field.maxSize, runningCount)
}

// getFieldSize returns the field size of the latest view, as far as that many devices have run at once.
func (s *simulation) getFieldSize() int { return min(s.latestView.FieldSize, s.field.maxSize) }

// classifyLostQuorum returns the exemption of r, which holds at most half of view.
func (r region) classifyLostQuorum(view *placement.View) Exemption {
	isCutOff := func(member *model.Member) bool {
		return slices.ContainsFunc(r.devicesByID[member.Device], func(d *device) bool { return d.process != nil && r.isCutOff(d.slot) })
	}
	isOutsideField := func(p *process) bool { return r.field.devices[p.device.id] == 0 }
	switch {
	case 2*len(slices.DeleteFunc(r.listProcesses(), isOutsideField)) <= r.getFieldSize():
		return exemptionNoMajority
	case slices.ContainsFunc(view.Members, isCutOff):
		return exemptionDecidersCutOff
	}
	return exemptionDecidersStopped
}

// getClearFieldMajoritySize returns how many of deviceCount devices hold a clear majority of every view that V6 allows.
func (s *simulation) getClearFieldMajoritySize(deviceCount int) int {
	minViewSize := min(deviceCount, s.field.minSize*3/4|1)
	return max(getClearMajoritySize(deviceCount), deviceCount-minViewSize+getClearMajoritySize(minViewSize))
}

// hasClearFieldMajority reports whether r holds getClearFieldMajoritySize of all devices that have joined up to epoch.
func (r region) hasClearFieldMajority(epoch model.Epoch) bool {
	deviceCount, presentCount := 0, 0
	for id, firstEpoch := range r.field.devices {
		if firstEpoch > epoch {
			continue
		}
		deviceCount++
		if p := r.findConnectedProcess(id); p != nil && !p.device.isCopy {
			presentCount++
		}
	}
	return presentCount >= r.getClearFieldMajoritySize(deviceCount)
}

// lacksFieldMajority reports whether the devices of r that can join are at most half of the field size.
func (r region) lacksFieldMajority() bool {
	return 2*len(slices.DeleteFunc(r.listProcesses(), r.lacksAddress)) <= r.getFieldSize()
}
