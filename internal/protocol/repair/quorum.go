package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// deliveryTimeout is how long C3 waits for a present member whose copy it needs only to expose further old disks.
// It outlasts Env.HasQuorum, so old disks that are cut off together do not reach it.
const deliveryTimeout = 10 * time.Second

// mergedSource describes a device whose copy was merged whole, as it was before the first record was read.
type mergedSource struct {
	device            model.DeviceID
	epoch             model.Epoch // its installed view
	memberSince       model.Epoch
	droppedBefore     model.Epoch
	formerMemberEpoch model.Epoch
	claims            model.EpochSet
	restoredBefore    model.Epoch
	former            wire.FormerDevice
}

// isOriginal reports whether the source process is the one that was listed in epochs, a part of gap (C3).
// An interval lists one incarnation of each device, so any one of its epochs shows that.
func (source mergedSource) isOriginal(gap, epochs model.EpochRange) bool {
	return source.memberSince != 0 && source.memberSince <= epochs.From || gap.From <= source.formerMemberEpoch && source.formerMemberEpoch < gap.To
}

// isTrusted reports whether the source process was admitted by the view of the last recovery.
// The operator has vouched for no disk that starts later.
func (source mergedSource) isTrusted(policy *model.Policy) bool {
	return source.memberSince != 0 && source.memberSince <= policy.TrustedBefore
}

func (r *Repair) describeOwnSource(s *shard) mergedSource {
	return mergedSource{r.env.Self.Device, r.env.View.Epoch, r.env.MemberSince, s.state.DroppedBefore, r.formerMemberEpoch, s.state.Claims, r.env.RestoredBefore, r.former}
}

// findSource returns the merged copy of device that counts for epochs under C3, if there is one.
func (r *Repair) findSource(s *shard, device model.DeviceID, epochs model.EpochRange) (mergedSource, bool) {
	source, isMerged := r.describeOwnSource(s), true
	if index := slices.IndexFunc(s.catchUp.merged, func(known mergedSource) bool { return known.device == device }); index >= 0 {
		source = s.catchUp.merged[index]
	} else if device != source.device {
		source, isMerged = r.findSuccessorSource(s, device)
	}
	return source, isMerged && source.epoch >= epochs.To && (source.droppedBefore <= epochs.From || mutation.IsRemoved(mutation.MergeSkipsDropped))
}

// applyMajorityRule implements C3 for every uncovered epoch whose group is known. The weaker rules
// of a recovery apply to the epochs before trustedBefore.
func (r *Repair) applyMajorityRule(s *shard, trustedBefore model.Epoch) {
	var covered model.EpochSet
	for _, gap := range s.state.Gaps {
		gap.To = min(gap.To, r.env.View.Epoch)
		for _, epochs := range r.GetCoverage(s.id).FindMissing(gap.EpochRange) {
			trusted := model.EpochRange{From: epochs.From, To: min(epochs.To, trustedBefore)}
			if r.hasMergedMajority(s, gap, epochs, false) {
				covered = covered.Add(epochs)
			} else if trusted.From < trusted.To && (r.hasMergedMajority(s, gap, trusted, true) || r.hasMergedSurvivors(s, gap.Devices, trusted)) {
				covered = covered.Add(trusted)
			}
			for _, claimed := range r.listClaimedEpochs(s, epochs) {
				if r.hasMergedClaims(s, gap.Devices, claimed, claimed.To <= trustedBefore) {
					covered = covered.Add(claimed)
				}
			}
		}
	}
	if len(covered) > 0 {
		r.addCoverage(s, covered)
	}
}

func (r *Repair) hasMergedMajority(s *shard, gap model.PastInterval, epochs model.EpochRange, isTrusted bool) bool {
	group := gap.Devices
	sourceCount, originalCount, trustedCount, copyCount := 0, 0, 0, 0
	for _, device := range group {
		switch source, isMerged := r.findSource(s, device, epochs); {
		case !isMerged:
		case source.isOriginal(gap.EpochRange, epochs):
			sourceCount, originalCount = sourceCount+1, originalCount+1
		case isTrusted && source.isTrusted(&r.env.View.Policy):
			sourceCount, trustedCount = sourceCount+1, trustedCount+1
		case epochs.From < source.restoredBefore:
			copyCount++
		default:
			sourceCount++
		}
	}
	if mutation.IsRemoved(mutation.MergeCountsOnlyMembers) && !slices.Contains(group, r.env.Self.Device) {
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
	return (sourceCount >= required || originalCount+trustedCount >= majority) && r.hasMergedPresentMembers(s, group, epochs)
}

// hasMergedPresentMembers reports whether each present member of group is merged or has dropped its copy, so that any
// current disk among them exposes the old ones. After deliveryTimeout, a minority of group that delivers nothing counts as failed.
// A group of one has no second disk, so the current holders are required instead.
func (r *Repair) hasMergedPresentMembers(s *shard, group []model.DeviceID, epochs model.EpochRange) bool {
	if len(group) == 1 && !r.hasMergedHolders(s) {
		return false
	}
	unmergedCount := 0
	for _, device := range group {
		source, isMerged := r.findSource(s, device, epochs)
		if !isMerged && source.droppedBefore <= epochs.From && r.env.View.FindPresentMember(device) != nil {
			unmergedCount++
		}
	}
	hasTimedOut := r.env.HasQuorum() && r.env.Now()-s.catchUp.connectedAt >= r.env.StretchTimeout(deliveryTimeout)
	return unmergedCount == 0 || hasTimedOut && 2*unmergedCount < len(group) || mutation.IsRemoved(mutation.MergeAwaitsPresent)
}

// hasMergedHolders reports whether the current group is merged, and each present member that has offered its copy.
func (r *Repair) hasMergedHolders(s *shard) bool {
	isUnmerged := func(peer *model.Peer) bool {
		source, _ := r.findSource(s, peer.Device, model.EpochRange{})
		return source.epoch == 0 && r.env.View.ListsProcess(peer)
	}
	return !slices.ContainsFunc(s.catchUp.offers, isUnmerged) &&
		!slices.ContainsFunc(r.env.View.GetGroup(s.id).Members, func(member *model.Member) bool { return isUnmerged(&member.Peer) })
}

// listClaimedEpochs returns the single epochs of bounds that this device or a merged source claims.
func (r *Repair) listClaimedEpochs(s *shard, bounds model.EpochRange) (claimed []model.EpochRange) {
	claims := s.state.Claims
	for _, source := range s.catchUp.merged {
		for _, epochs := range source.claims {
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
func (r *Repair) hasMergedClaims(s *shard, group []model.DeviceID, epochs model.EpochRange, isTrusted bool) bool {
	claimCount, required := 0, min(2, len(group))
	for _, device := range group {
		if source, isMerged := r.findSource(s, device, epochs); isMerged && len(source.claims.FindMissing(epochs)) == 0 {
			claimCount++
			if isTrusted && source.isTrusted(&r.env.View.Policy) {
				required = 1
			}
		}
	}
	if mutation.IsRemoved(mutation.ClaimNeedsSecondDevice) {
		required = 1
	}
	return claimCount >= required && r.hasMergedPresentMembers(s, group, epochs)
}

// hasMergedSurvivors is the severe recovery step: the group has abandoned members, and every other
// member's copy is merged or dropped. So only the writes that no surviving device holds are given up.
func (r *Repair) hasMergedSurvivors(s *shard, group []model.DeviceID, epochs model.EpochRange) bool {
	return slices.ContainsFunc(group, r.env.View.Policy.IsAbandoned) && !r.hasUntrustedCopy(s, group, epochs) &&
		!slices.ContainsFunc(group, func(device model.DeviceID) bool { return r.isCopyAwaited(s, device, epochs) })
}

// hasUntrustedCopy reports whether a member of group has returned from a backup after the last recovery, which has not given up what that backup lacks.
func (r *Repair) hasUntrustedCopy(s *shard, group []model.DeviceID, epochs model.EpochRange) bool {
	return slices.ContainsFunc(group, func(device model.DeviceID) bool {
		source, isMerged := r.findSource(s, device, epochs)
		return isMerged && source.restoredBefore > max(epochs.From, r.env.View.Policy.TrustedBefore)
	})
}

// isCopyAwaited reports whether device may still supply a copy that counts for epochs: none is merged, dropped or abandoned.
func (r *Repair) isCopyAwaited(s *shard, device model.DeviceID, epochs model.EpochRange) bool {
	source, isMerged := r.findSource(s, device, epochs)
	return !isMerged && source.droppedBefore <= epochs.From && !r.env.View.Policy.IsAbandoned(device)
}

// listUnmergedDevices returns the members of uncovered intervals whose copies are awaited.
func (r *Repair) listUnmergedDevices(s *shard) []model.DeviceID {
	var devices []model.DeviceID
	for _, gap := range s.state.Gaps {
		for _, device := range gap.Devices {
			if r.isCopyAwaited(s, device, gap.EpochRange) && !slices.Contains(devices, device) {
				devices = append(devices, device)
			}
		}
	}
	return devices
}

// abandonUnknownEpochs completes the severe recovery step for epochs whose holders no surviving device knows: their
// group is forgotten, or has dropped its copies after a handover. The caller ensures that no known group has an
// awaited copy. It also waits for the replay, and until the whole current group has been merged since the recovery.
func (r *Repair) abandonUnknownEpochs(s *shard) {
	policy := &r.env.View.Policy
	if policy.AbandonedBefore == 0 || r.needsReplay(s) || !r.hasMergedHolders(s) {
		return
	}
	if slices.ContainsFunc(s.state.Gaps, func(gap model.PastInterval) bool { return r.hasUntrustedCopy(s, gap.Devices, gap.EpochRange) }) {
		return
	}
	for _, member := range r.env.View.GetGroup(s.id).Members {
		if source, _ := r.findSource(s, member.Device, model.EpochRange{}); source.epoch < policy.AbandonedBefore {
			return
		}
	}
	r.addCoverage(s, model.EpochSet{{From: 1, To: policy.AbandonedBefore}})
}
