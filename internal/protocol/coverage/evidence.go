package coverage

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Source describes a device whose copy was merged whole, as it was before the first record was read.
type Source struct {
	Device            model.DeviceID
	Epoch             model.Epoch // its installed view
	MemberSince       model.Epoch
	DroppedBefore     model.Epoch
	FormerMemberSince model.Epoch
	FormerMemberEpoch model.Epoch
	Claims            model.EpochSet
	RestoredBefore    model.Epoch
	Former            wire.FormerDevice
}

// isOriginal reports whether the source process is the one that was listed in epochs, a part of gap (C3).
// An interval lists one incarnation of each device, so any one of its epochs shows that. gap may end before its interval does.
func (source Source) isOriginal(gap, epochs model.EpochRange) bool {
	return source.MemberSince != 0 && source.MemberSince <= epochs.From ||
		gap.From <= source.FormerMemberEpoch && cmp.Or(source.FormerMemberSince, source.FormerMemberEpoch) < gap.To
}

// isTrusted reports whether the source process was admitted by the view of the last recovery.
// The operator has vouched for no disk that starts later.
func (source Source) isTrusted(policy *model.Policy) bool {
	return source.MemberSince != 0 && source.MemberSince <= policy.TrustedBefore
}

// Evidence is what one device knows about one shard.
type Evidence struct {
	View  *placement.View
	Shard model.Shard
	// Covered is the device's coverage, and Gaps holds the groups of the other epochs, as far as they are known (C5).
	Covered model.EpochSet
	Gaps    []model.PastInterval
	// Own describes the device's own copy, and Merged the others that it has merged.
	Own    Source
	Merged []Source
	// Offers holds the devices that have offered a copy (C4).
	Offers []*model.Peer
	// HasTimedOut means that the device has had a quorum for so long that a member which delivers nothing counts as failed.
	HasTimedOut bool
}

// findSource returns the merged copy of device that counts for epochs under C3, if there is one.
func (e *Evidence) findSource(device model.DeviceID, epochs model.EpochRange) (Source, bool) {
	source, isMerged := e.Own, true
	if index := slices.IndexFunc(e.Merged, func(known Source) bool { return known.Device == device }); index >= 0 {
		source = e.Merged[index]
	} else if device != source.Device {
		source, isMerged = e.findSuccessorSource(device)
	}
	return source, isMerged && source.Epoch >= epochs.To && (source.DroppedBefore <= epochs.From || mutation.IsRemoved(mutation.MergeSkipsDropped))
}

// FindCoveredEpochs applies C3 to every uncovered epoch whose group is known. The weaker rules
// of a recovery apply to the epochs before trustedBefore.
func (e *Evidence) FindCoveredEpochs(trustedBefore model.Epoch) (covered model.EpochSet) {
	for _, gap := range e.Gaps {
		gap.To = min(gap.To, e.View.Epoch)
		for _, epochs := range e.Covered.FindMissing(gap.EpochRange) {
			trusted := model.EpochRange{From: epochs.From, To: min(epochs.To, trustedBefore)}
			if e.hasMergedMajority(gap, epochs, false) {
				covered = covered.Add(epochs)
			} else if trusted.From < trusted.To && (e.hasMergedMajority(gap, trusted, true) || e.hasMergedSurvivors(gap.Devices, trusted)) {
				covered = covered.Add(trusted)
			}
			for _, claimed := range e.listClaimedEpochs(epochs) {
				if e.hasMergedClaims(gap.Devices, claimed, claimed.To <= trustedBefore) {
					covered = covered.Add(claimed)
				}
			}
		}
	}
	return covered
}

func (e *Evidence) hasMergedMajority(gap model.PastInterval, epochs model.EpochRange, isTrusted bool) bool {
	group := gap.Devices
	sourceCount, originalCount, trustedCount, copyCount := 0, 0, 0, 0
	for _, device := range group {
		switch source, isMerged := e.findSource(device, epochs); {
		case !isMerged:
		case source.isOriginal(gap.EpochRange, epochs):
			sourceCount, originalCount = sourceCount+1, originalCount+1
		case isTrusted && source.isTrusted(&e.View.Policy):
			sourceCount, trustedCount = sourceCount+1, trustedCount+1
		case epochs.From < source.RestoredBefore:
			copyCount++
		default:
			sourceCount++
		}
	}
	if mutation.IsRemoved(mutation.MergeCountsOnlyMembers) && !slices.Contains(group, e.Own.Device) {
		originalCount++
	}
	majority := len(group)/2 + 1
	if mutation.IsRemoved(mutation.MergeNeedsMajority) {
		majority = max(1, majority-1)
	}
	if originalCount >= majority || mutation.IsRemoved(mutation.MergeNeedsExtraSource) && sourceCount >= majority {
		return true
	}
	// A restarted disk may be an old one, so it takes one source more.
	required := max(majority, min(len(group)-copyCount, majority+1))
	return (sourceCount >= required || originalCount+trustedCount >= majority) && e.hasMergedPresentMembers(group, epochs)
}

// hasMergedPresentMembers reports whether each present member of group is merged or has dropped its copy, so that any
// current disk among them exposes the old ones. With HasTimedOut, a minority of group that delivers nothing counts as failed.
// A group of one has no second disk, so the current holders are required instead.
func (e *Evidence) hasMergedPresentMembers(group []model.DeviceID, epochs model.EpochRange) bool {
	if len(group) == 1 && !e.HasMergedHolders() {
		return false
	}
	unmergedCount := 0
	for _, device := range group {
		source, isMerged := e.findSource(device, epochs)
		if !isMerged && source.DroppedBefore <= epochs.From && e.View.FindPresentMember(device) != nil {
			unmergedCount++
		}
	}
	return unmergedCount == 0 || e.HasTimedOut && 2*unmergedCount < len(group) || mutation.IsRemoved(mutation.MergeAwaitsPresent)
}

// HasMergedHolders reports whether the current group is merged, and each present member that has offered its copy.
func (e *Evidence) HasMergedHolders() bool {
	isUnmerged := func(peer *model.Peer) bool {
		source, _ := e.findSource(peer.Device, model.EpochRange{})
		return source.Epoch == 0 && e.View.ListsProcess(peer)
	}
	return !slices.ContainsFunc(e.Offers, isUnmerged) &&
		!slices.ContainsFunc(e.View.GetGroup(e.Shard).Members, func(member *model.Member) bool { return isUnmerged(&member.Peer) })
}

// listClaimedEpochs returns the single epochs of bounds that this device or a merged source claims.
func (e *Evidence) listClaimedEpochs(bounds model.EpochRange) (claimed []model.EpochRange) {
	claims := e.Own.Claims
	for _, source := range e.Merged {
		for _, epochs := range source.Claims {
			claims = claims.Add(epochs)
		}
	}
	for _, epochs := range claims {
		for epoch := max(epochs.From, bounds.From); epoch < min(epochs.To, bounds.To); epoch++ {
			claimed = append(claimed, model.EpochRange{From: epoch, To: epoch + 1})
		}
	}
	return claimed
}

// hasMergedClaims reports whether two merged members of group claim epochs. One of them may be an old disk.
func (e *Evidence) hasMergedClaims(group []model.DeviceID, epochs model.EpochRange, isTrusted bool) bool {
	claimCount, required := 0, min(2, len(group))
	for _, device := range group {
		if source, isMerged := e.findSource(device, epochs); isMerged && len(source.Claims.FindMissing(epochs)) == 0 {
			claimCount++
			if isTrusted && source.isTrusted(&e.View.Policy) {
				required = 1
			}
		}
	}
	if mutation.IsRemoved(mutation.ClaimNeedsSecondDevice) {
		required = 1
	}
	return claimCount >= required && e.hasMergedPresentMembers(group, epochs)
}

// hasMergedSurvivors is the severe recovery step: the group has abandoned members, and every other
// member's copy is merged or dropped. So only the writes that no surviving device holds are given up.
func (e *Evidence) hasMergedSurvivors(group []model.DeviceID, epochs model.EpochRange) bool {
	return slices.ContainsFunc(group, e.View.Policy.IsAbandoned) && !e.hasUntrustedCopy(group, epochs) &&
		!slices.ContainsFunc(group, func(device model.DeviceID) bool { return e.isCopyAwaited(device, epochs) })
}

// hasUntrustedCopy reports whether a member of group has returned from a backup after the last recovery, which has not given up what that backup lacks.
func (e *Evidence) hasUntrustedCopy(group []model.DeviceID, epochs model.EpochRange) bool {
	return slices.ContainsFunc(group, func(device model.DeviceID) bool {
		source, isMerged := e.findSource(device, epochs)
		return isMerged && source.RestoredBefore > max(epochs.From, e.View.Policy.TrustedBefore)
	})
}

// isCopyAwaited reports whether device may still supply a copy that counts for epochs: none is merged, dropped or abandoned.
func (e *Evidence) isCopyAwaited(device model.DeviceID, epochs model.EpochRange) bool {
	source, isMerged := e.findSource(device, epochs)
	return !isMerged && source.DroppedBefore <= epochs.From && !e.View.Policy.IsAbandoned(device)
}

// ListUnmergedDevices returns the members of uncovered intervals whose copies are awaited.
func (e *Evidence) ListUnmergedDevices() []model.DeviceID {
	var devices []model.DeviceID
	for _, gap := range e.Gaps {
		for _, device := range gap.Devices {
			if e.isCopyAwaited(device, gap.EpochRange) && !slices.Contains(devices, device) {
				devices = append(devices, device)
			}
		}
	}
	return devices
}

// findSuccessorSource returns the merged copy that stands in for device, unless that runs on as a clone.
func (e *Evidence) findSuccessorSource(device model.DeviceID) (Source, bool) {
	successor := e.Own
	if index := slices.IndexFunc(e.Merged, func(known Source) bool { return known.Former.ID == device }); index >= 0 {
		successor = e.Merged[index]
	}
	if successor.Former.ID != device || e.View.FindPresentMember(device) != nil {
		return Source{}, false
	}
	return Source{
		Device: device, Epoch: successor.Former.Epoch, MemberSince: successor.Former.MemberSince,
		DroppedBefore: successor.DroppedBefore, RestoredBefore: successor.RestoredBefore,
	}, true
}

// CanAbandonUnknownEpochs reports whether the severe recovery step gives up the epochs whose holders no surviving
// device knows: their group is forgotten, or has dropped its copies after a handover. The caller ensures that no known
// group has an awaited copy. The whole current group must have been merged since the recovery.
func (e *Evidence) CanAbandonUnknownEpochs() bool {
	abandonedBefore := e.View.Policy.AbandonedBefore
	hasUntrustedCopy := func(gap model.PastInterval) bool { return e.hasUntrustedCopy(gap.Devices, gap.EpochRange) }
	isMergedEarlier := func(member *model.Member) bool {
		source, _ := e.findSource(member.Device, model.EpochRange{})
		return source.Epoch < abandonedBefore
	}
	return abandonedBefore != 0 && e.HasMergedHolders() && !slices.ContainsFunc(e.Gaps, hasUntrustedCopy) &&
		!slices.ContainsFunc(e.View.GetGroup(e.Shard).Members, isMergedEarlier)
}
