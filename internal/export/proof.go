package export

import (
	"math"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// maxEvictionViews is the number of views after which a device that was cut off is usually evicted.
const maxEvictionViews = 4

// proof decides what a set of replicas proves; see journal/export.md. It assumes that none
// is an old backup, and that the other devices have not run a recovery without them.
type proof struct {
	view          *placement.View // the latest, or nil
	recoveryEpoch model.Epoch
	// previousView is the one before view, or nil unless a replica has stopped in it.
	previousView   *placement.View
	forkedReplicas []*replica
	// sharedEpoch is not later than the last view that all histories share.
	sharedEpoch model.Epoch
	// isFinal means that no later view has confirmed a write. unknownMembers could tell.
	isFinal        bool
	unknownMembers []model.DeviceID
	// unmergedDevices have no directory here, and may hold jobs of a recorded or reported fork. No store shows that a merge has ended.
	unmergedDevices []model.DeviceID
	// hasUnnamedDevices means that another history may have devices that no view names: no resize has followed its record or its report.
	hasUnnamedDevices bool

	gaps GapSet
}

func newProof(view *placement.View, recoveryEpoch model.Epoch, replicas []*replica) *proof {
	p := &proof{view: view, recoveryEpoch: recoveryEpoch, sharedEpoch: math.MaxUint64}
	if view == nil {
		return p
	}
	isSealed := map[model.DeviceID]bool{}
	for _, r := range replicas {
		if r.history.Epoch == 0 {
			continue
		}
		if sharedEpoch, isForked := r.history.FindFork(view.GetHistory()); isForked {
			p.forkedReplicas, p.sharedEpoch = append(p.forkedReplicas, r), min(p.sharedEpoch, sharedEpoch)
		} else if p.isRecent(r) {
			isSealed[r.device] = isSealed[r.device] || r.isSealed && r.history.Epoch == view.Epoch
		}
	}
	unsealedCount := 0
	for _, member := range view.Members {
		if sealed, isKnown := isSealed[member.Device]; !isKnown {
			p.unknownMembers = append(p.unknownMembers, member.Device)
		} else if !sealed {
			unsealedCount++
		}
	}
	// A successor needs a sealed majority (V1, V3), and its first holder is a member of this view.
	p.isFinal = len(view.Members)-unsealedCount < view.GetMajoritySize() || len(p.unknownMembers) == 0
	for _, r := range replicas {
		if r.AbandonedID == r.device.String() && !view.Policy.IsAbandoned(r.device) {
			p.isFinal = false // The recovery has decided a view that no replica holds.
		}
	}
	isRecorded := len(view.Policy.Forks) > 0
	isReported := slices.ContainsFunc(replicas, func(r *replica) bool { return r.HasForkReport && p.isRecent(r) })
	p.hasUnnamedDevices = isRecorded && view.Missing.IsPartial || isReported
	if isRecorded || isReported {
		p.unmergedDevices = slices.Clone(p.unknownMembers)
		for _, missing := range view.Missing.Devices {
			p.unmergedDevices = append(p.unmergedDevices, missing.Device)
		}
		p.unmergedDevices = slices.DeleteFunc(p.unmergedDevices, func(device model.DeviceID) bool {
			return slices.ContainsFunc(replicas, func(r *replica) bool { return r.device == device && p.isLatest(r) })
		})
	}
	return p
}

// isLatest reports whether r is no evident backup. A departed device's directory has a view from just before its departure.
func (p *proof) isLatest(r *replica) bool {
	entry := p.view.FindLastEntry(r.device)
	isFromDeparture := entry.AbsentSince != 0 && r.incarnation == entry.Incarnation && r.history.Epoch+maxEvictionViews >= entry.AbsentSince
	return r.device != (model.DeviceID{}) && (p.isRecent(r) || isFromDeparture)
}

// isRecent allows for a device that stopped during the last view change. An earlier view suggests a backup.
func (p *proof) isRecent(r *replica) bool {
	return r.history.Epoch != 0 && r.history.Epoch+1 >= p.view.Epoch
}

// isCurrent reports whether the flags of r's record hold despite every known fork (V7) and recovery (C7).
func (p *proof) isCurrent(r *replica, shard model.Shard, record *model.Record) bool {
	state := r.shards[shard]
	isVerified := record.Ballot.Epoch >= p.recoveryEpoch || state != nil && state.VerifiedEpoch >= p.recoveryEpoch
	return !r.IsSetAside && isVerified && record.Ballot.Epoch < p.sharedEpoch
}

// checkShard adds a gap unless replicas hold every confirmed write of shard.
func (p *proof) checkShard(shard model.Shard, replicas []*replica) {
	if p.view == nil {
		p.addGap(shard, CauseNoCopy, nil)
		return
	}
	var coverage model.EpochSet
	group := p.view.GetGroup(shard)
	unreadPositions := group.GetFullMask()
	for _, r := range replicas {
		if state := r.shards[shard]; state != nil {
			for _, covered := range state.Coverage {
				coverage = coverage.Add(covered)
			}
			if state.InSyncSince != 0 {
				coverage = coverage.Add(model.EpochRange{From: state.InSyncSince, To: r.history.Epoch})
			}
		}
		if position := group.FindDevice(r.device); position >= 0 && p.isRecent(r) {
			unreadPositions &^= 1 << position
		}
	}
	if p.holdsPreviousEpoch(shard, replicas) {
		coverage = coverage.Add(model.EpochRange{From: p.previousView.Epoch, To: p.view.Epoch})
	}
	unreadDevices := unreadPositions.SelectDevices(group.ListDevices())
	switch {
	case len(p.forkedReplicas) > 0:
		p.addGap(shard, CauseFork, nil)
	case coverage.GetPrefixEnd() < p.view.Epoch:
		p.addGap(shard, CauseNoCopy, unreadDevices)
	case group.IsMajority(unreadPositions):
		p.addGap(shard, CauseFewCopies, unreadDevices)
	case !p.isFinal:
		p.addGap(shard, CauseLaterView, p.unknownMembers)
	case len(p.unmergedDevices) > 0 || p.hasUnnamedDevices:
		p.addGap(shard, CauseFork, p.unmergedDevices)
	}
}

// holdsPreviousEpoch reports whether the replicas that stopped before the last view change meet every majority of their group.
// They have no coverage of that epoch yet, and have not dropped the shard.
func (p *proof) holdsPreviousEpoch(shard model.Shard, replicas []*replica) bool {
	if p.previousView == nil {
		return false
	}
	group := p.previousView.GetGroup(shard)
	unreadPositions := group.GetFullMask()
	for _, r := range replicas {
		if position := group.FindDevice(r.device); position >= 0 && r.history.Epoch == p.previousView.Epoch {
			unreadPositions &^= 1 << position
		}
	}
	return !group.IsMajority(unreadPositions)
}

func (p *proof) addGap(shard model.Shard, cause string, devices []model.DeviceID) {
	ids := make([]string, len(devices))
	for index, device := range devices {
		ids[index] = device.String()
	}
	p.gaps.Add(int(shard), cause, ids)
}
