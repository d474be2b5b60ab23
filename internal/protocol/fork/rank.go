package fork

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// rankIntervalHeartbeats is the time that the loser of one fork gets to move, before a history fixes a different rank in another.
// With two ranks at once it could win against one history and lose to a lower one, and three could each move to the next.
const rankIntervalHeartbeats = 15

// otherHistory is another history, as a notice describes it.
type otherHistory struct {
	*wire.HistoryNotice
	sharedEpoch model.Epoch
	forkID      uint64
}

// findOtherHistory returns nil if notice is nil or of this device's history.
func (f *Guard) findOtherHistory(notice *wire.HistoryNotice) *otherHistory {
	if notice == nil {
		return nil
	}
	own := f.getHistory()
	sharedEpoch, isForked := own.FindFork(notice.History)
	if !isForked {
		return nil
	}
	return &otherHistory{notice, sharedEpoch, own.ComputeForkID(notice.History, sharedEpoch)}
}

// ExchangeConfirmedEpoch learns the value of a heartbeat, and returns this device's for the reply.
func (f *Guard) ExchangeConfirmedEpoch(call *wire.Call) model.Epoch {
	f.ledger.RaiseConfirmedEpoch(call.ConfirmedEpoch)
	if epoch := f.ledger.GetConfirmedEpoch(); call.Kind == wire.CallHeartbeat && epoch > call.ConfirmedEpoch {
		return epoch
	}
	return 0
}

// computeRank returns the rank that a view would now record against other.
func (f *Guard) computeRank(other *otherHistory) model.Rank {
	if !f.keepsQuorumWithout(other.RevokedKeys) {
		return model.Rank{} // No device could move here.
	}
	class := f.getHistory().ClassifyQuorum(&f.env.View.Policy, other.History, other.sharedEpoch)
	rank := model.Rank{
		HasWrites: f.ledger.GetConfirmedEpoch() >= other.sharedEpoch+model.ForkEpochMargin,
		FieldSize: uint32(f.env.View.FieldSize), BranchHash: f.env.View.GetBranchHash(),
	}
	if class != model.QuorumMinority { // whose severe step has lowered the field size to its present members
		rank = rank.WithPresentCount(f.env.View.PresentCount)
	}
	return rank.WithClass(class)
}

// keepsQuorumWithout reports whether the present members are a majority of the view once revokedKeys are removed from it.
func (f *Guard) keepsQuorumWithout(revokedKeys []model.KeyFingerprint) bool {
	policy, surplus := model.Policy{RevokedKeys: revokedKeys}, 0
	for _, member := range f.env.View.Members {
		switch {
		case policy.IsRevoked(member.Device):
		case member.IsAbsent():
			surplus--
		default:
			surplus++
		}
	}
	return surplus > 0 || len(revokedKeys) == 0
}

// canGoOn reports whether devices may move to this history. It has fewer present members than
// V2 leaves only after it has adopted another history's revocations, and then needs that history's devices.
func (f *Guard) canGoOn() bool {
	return f.env.HasMajority() || f.env.HasQuorum() && f.env.View.PresentCount < f.membership.GetMinPresentCount()
}

// observeFixedRanks follows the installation of a view. previous is the one before, or nil.
func (f *Guard) observeFixedRanks(previous *placement.View) {
	for _, record := range f.env.View.Policy.Forks {
		hasNewRank := record.Rank != nil && previous != nil && previous.Policy.FindForkRank(record.ID) == nil
		if f.env.IsMember && (hasNewRank || record.Epoch == f.env.View.Epoch) {
			f.startMerge()
		}
		if hasNewRank {
			f.latestRank, f.nextRankAt = *record.Rank, f.env.Now()+rankIntervalHeartbeats*f.env.Tuning.HeartbeatInterval
		}
	}
}

// postponeNextRank keeps this history from fixing a different rank while both ranks are fixed and other still works, however
// slowly the loser moves. That move needs no further rank, so no two histories wait for each other.
func (f *Guard) postponeNextRank(other *otherHistory) {
	rank := f.env.View.Policy.FindForkRank(other.forkID)
	if rank != nil && other.HasMajority && other.RecordedRank != nil {
		f.latestRank, f.nextRankAt = *rank, f.env.Now()+rankIntervalHeartbeats*f.env.Tuning.HeartbeatInterval
	}
}

// recordMovedMember notes the member, if any, that has the key and address of peer, which belongs to another history.
func (f *Guard) recordMovedMember(peer *model.Peer) {
	if f.movedMembers == nil {
		f.movedMembers, f.departedMembers = map[model.DeviceID]bool{}, map[model.DeviceID]bool{}
	}
	for _, member := range f.env.View.Members {
		if member.Address == peer.Address && member.Device.GetKeyFingerprint() == peer.Device.GetKeyFingerprint() {
			f.departedMembers[member.Device] = true
			if member.Device != peer.Device {
				f.movedMembers[member.Device] = true
			}
		}
	}
}

// lacksVotesAfterRestart reports whether this device has restarted, and the members that have not departed can form no quorum (V5).
func (f *Guard) lacksVotesAfterRestart() bool {
	view := f.env.View
	remainingCount := len(view.Members) - len(f.departedMembers)
	return !f.env.IsMember && f.env.SelfIndex >= 0 && len(f.departedMembers) > 0 && remainingCount <= view.GetMajoritySize()
}

// findOwnRecord returns the record of the fork with other in the change that this device has accepted, or else in its view, or nil.
func (f *Guard) findOwnRecord(other *otherHistory) *model.ForkRecord {
	policy := &f.env.View.Policy
	if accepted := f.membership.GetAcceptedChange(); accepted != nil && accepted.Policy != nil {
		policy = accepted.Policy
	}
	if index := policy.FindFork(other.forkID); index >= 0 {
		return &policy.Forks[index]
	}
	return nil
}

// needsFixedRank reports whether other must fix its rank even if this side has no majority. A device without a record
// does not ask for that, because the rank could be long outdated when the rest of its side comes in range.
func (f *Guard) needsFixedRank(other *otherHistory) bool {
	record := f.findOwnRecord(other)
	return record != nil && (record.Rank != nil || !f.env.HasQuorum()) && !mutation.IsRemoved(mutation.RecordNeedsFixedRank)
}

// isOutrankedBy reports whether this device must move to other, which must work, have recorded the fork, and exclude all that this history does.
//
// Devices of other may be moving here once this side has decided its record. So a device that has accepted that record
// moves only to a fixed rank above its own, and the quorum that has decided the highest rank, or the only record, stays.
func (f *Guard) isOutrankedBy(other *otherHistory) bool {
	view := f.env.View
	if !other.HasMajority || !other.IsRecorded || f.hasHigherFeatureLevel(other) ||
		other.InviteGeneration < view.Policy.InviteGeneration || !containsKeys(other.RevokedKeys, view.Policy.RevokedKeys) {
		return false
	}
	record, ownRank, otherRank := f.findOwnRecord(other), f.computeRank(other), other.RecordedRank
	switch {
	case f.env.HasQuorum() && view.Policy.FindForkRank(other.forkID) == nil:
		return false
	case !f.env.HasQuorum() && len(view.Members)-len(f.movedMembers) < view.GetMajoritySize():
		return true // This side cannot regain a quorum.
	case record == nil && !f.env.HasQuorum() && len(view.Members)-len(f.departedMembers) < view.GetMajoritySize(),
		record == nil && other.IsReceiverAbandoned && f.lacksVotesAfterRestart():
		return true // This side cannot record the fork, so other would never move here.
	case record == nil && (f.hasDiverged || f.env.SelfIndex < 0 && len(view.Members) == 1):
		return true // This side has never started its branch, or its sole member has given up its ID.
	case record == nil, record.Rank == nil && mutation.IsRemoved(mutation.RecordNeedsFixedRank):
		otherRank = &other.CurrentRank
	case record.Rank != nil:
		ownRank = *record.Rank
	}
	return otherRank != nil && otherRank.Compare(ownRank) > 0 != mutation.IsRemoved(mutation.LowerRankYields)
}

func containsKeys(sorted, keys []model.KeyFingerprint) bool {
	return len(model.MergeSorted(sorted, keys, cmp.Compare)) == len(sorted)
}

// mergePolicy returns policy with a record of the fork and with the exclusions of other, or nil if it has those already.
func (f *Guard) mergePolicy(policy *model.Policy, other *otherHistory) *model.Policy {
	isRecorded := policy.FindFork(other.forkID) >= 0
	needsRank := (other.HasMajority || other.NeedsFixedRank) && policy.FindForkRank(other.forkID) == nil &&
		(f.env.Now() >= f.nextRankAt || f.computeRank(other) == f.latestRank)
	hasNewerInvite := other.InviteGeneration > policy.InviteGeneration && len(other.RetainedKeys) > 0
	adoptsLevel := f.canAdoptFeatureLevel(policy, other)
	if isRecorded && !needsRank && !hasNewerInvite && !adoptsLevel && containsKeys(policy.RevokedKeys, other.RevokedKeys) {
		return nil
	}
	merged := *policy
	merged.RevokedKeys = model.MergeSorted(policy.RevokedKeys, other.RevokedKeys, cmp.Compare)
	merged.CommandGeneration = max(policy.CommandGeneration, other.CommandGeneration)
	if hasNewerInvite {
		f.adoptInvite(&merged, other)
	}
	if adoptsLevel {
		merged.FeatureLevel = other.FeatureLevel
	}
	merged.Forks = slices.Clone(policy.Forks)
	if !isRecorded {
		f.adoptVerdicts(&merged, other)
		record := model.ForkRecord{ID: other.forkID, Epoch: f.env.View.Epoch + 1}
		merged.Forks = append(merged.Forks[max(0, len(merged.Forks)+1-model.MaxForkRecords):], record)
	}
	if needsRank {
		merged.Forks[merged.FindFork(other.forkID)].Rank = new(f.computeRank(other))
	}
	return &merged
}

// adoptInvite gives policy the invite of other, and retains the present members besides the devices that other does.
func (f *Guard) adoptInvite(policy *model.Policy, other *otherHistory) {
	keys, devices := model.ListIdentities(f.env.View.ListPresentMembers())
	policy.InviteGeneration, policy.RetainedKeys = other.InviteGeneration, model.MergeSorted(keys, other.RetainedKeys, model.CompareKeys)
	policy.RetainedDevices = nil
	if other.RetainedDevices != nil {
		policy.RetainedDevices = model.MergeSorted(devices, other.RetainedDevices, model.DeviceID.Compare)
	}
}

// requestRecord asks the leader for a view with mergePolicy of other, unless the installed one has it.
func (f *Guard) requestRecord(other *otherHistory) {
	switch {
	case f.mergePolicy(&f.env.View.Policy, other) == nil:
	case f.membership.IsLeading():
		f.unrecorded = other.HistoryNotice
	default:
		f.forwardNotice(other)
	}
}

// forwardNotice passes the notice of other to the leader.
func (f *Guard) forwardNotice(other *otherHistory) {
	if f.membership.GetLeader() != nil && other.Kind != wire.NoticeForwarded {
		forwarded := *other.HistoryNotice
		forwarded.Kind, forwarded.Snapshot = wire.NoticeForwarded, nil
		f.env.Send(&f.membership.GetLeader().Peer, &forwarded)
	}
}

// AmendPolicy returns what requestRecord has asked to make of policy, the next view's, or nil.
func (f *Guard) AmendPolicy(policy *model.Policy) *model.Policy {
	other := f.findOtherHistory(f.unrecorded)
	if other == nil || f.mergePolicy(&f.env.View.Policy, other) == nil {
		f.unrecorded = nil
		return nil
	}
	return f.mergePolicy(policy, other)
}
