package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/mutation"
	"cepheid.example/ceres/internal/wire"
)

const (
	// maxOffers bounds the former holders that one shard remembers as sources.
	maxOffers = 32
	// maxMergedSources is the number of merged copies beyond which a shard forgets those that no rule can use.
	maxMergedSources = 64
	// firstPassDelay, doubled up to maxPassDelay, separates the passes over all sources of a shard.
	firstPassDelay = 200 * time.Millisecond
	maxPassDelay   = 4 * time.Second
	// blockedAfter is how long a member may fail to become a voter before it reports the shard as blocked.
	blockedAfter = 5 * time.Second
)

// mergedSource describes a device whose copy was merged whole, as it was before the first record was read.
type mergedSource struct {
	device            model.DeviceID
	epoch             model.Epoch // its installed view
	memberSince       model.Epoch
	droppedBefore     model.Epoch
	formerMemberEpoch model.Epoch
}

// isOriginal reports whether the source process is the one that was listed in epochs, a part of gap (C3).
// An interval lists one incarnation of each device, so any one of its epochs shows that.
func (source mergedSource) isOriginal(gap, epochs model.EpochRange) bool {
	return source.memberSince != 0 && source.memberSince <= epochs.From || gap.From <= source.formerMemberEpoch && source.formerMemberEpoch < gap.To
}

// catchUp merges a shard from one source after another until all closed epochs are covered.
// After the first source a merge costs only the difference, so trying many is cheap.
type catchUp struct {
	startedAt time.Duration
	tried     []model.DeviceID // in this pass
	differing []model.DeviceID // from this device's copy, as compared in this pass
	passCount int
	offers    []*model.Peer
	merged    []mergedSource
	transfer  *transfer
	awaited   []model.DeviceID
	timer     machine.Timer
	// isRequested means that a job or a read waits for the shard, and hasStalledJob that a saved job may.
	isRequested, hasStalledJob bool
	// lacksSpace means that the latest page, or the prospect of one, did not fit on the disk.
	lacksSpace bool
	// isHedged means that one source was already skipped after a single timeout.
	isHedged bool
	// hasReplayedViews means that the stored views were searched for the groups of unknown epochs.
	hasReplayedViews bool
}

func (s *shard) isInGapGroup(device model.DeviceID) bool {
	return slices.ContainsFunc(s.state.Gaps, func(gap model.PastInterval) bool { return slices.Contains(gap.Devices, device) })
}

func (r *Repair) findUncovered(s *shard) model.EpochSet {
	return r.GetCoverage(s.id).FindMissing(model.EpochRange{From: 1, To: r.env.View.Epoch})
}

// findUnknownEpochs returns the closed epochs that are neither covered nor in a known gap.
func (r *Repair) findUnknownEpochs(s *shard) model.EpochSet {
	known := r.GetCoverage(s.id)
	for _, gap := range s.state.Gaps {
		known = known.Add(gap.EpochRange)
	}
	return known.FindMissing(model.EpochRange{From: 1, To: r.env.View.Epoch})
}

func (r *Repair) startCatchUp(s *shard) {
	if s.catchUp == nil {
		if len(r.findUncovered(s)) == 0 {
			return
		}
		s.catchUp = &catchUp{startedAt: r.env.Now()}
		r.catchUpCount++
	}
	r.retryCatchUp(s)
}

// retryCatchUp begins a new pass, because the sources or the missing epochs have changed.
func (r *Repair) retryCatchUp(s *shard) {
	c := s.catchUp
	c.tried, c.differing, c.passCount = nil, nil, 0
	if c.transfer == nil {
		r.env.StartTimer(&c.timer, 0, func() { r.advanceCatchUp(s) })
	} else {
		c.transfer.urgency = r.computeUrgency(s)
	}
}

// prioritizeShard moves the shard's transfers ahead of those that no job waits for.
func (r *Repair) prioritizeShard(id model.Shard) {
	if r.catchUpCount == 0 || int(id) >= len(r.shards) || r.shards[id] == nil {
		return
	}
	if s := r.shards[id]; s.catchUp != nil && !s.catchUp.isRequested {
		s.catchUp.isRequested = true
		if t := s.catchUp.transfer; t != nil {
			t.urgency = r.computeUrgency(s)
		}
	}
}

// restartCatchUps follows a recovery. No shard gives up an epoch before its former holders have had time to offer it.
func (r *Repair) restartCatchUps() {
	for _, s := range r.shards {
		if s != nil && s.catchUp != nil {
			s.catchUp.startedAt, s.catchUp.awaited = r.env.Now(), nil
			r.retryCatchUp(s)
		}
	}
}

func (r *Repair) stopCatchUp(s *shard) {
	if s.catchUp != nil {
		s.catchUp.timer.Stop()
		s.catchUp = nil
		r.catchUpCount--
	}
}

func (r *Repair) addOffer(s *shard, source *model.Peer) {
	c := s.catchUp
	if slices.ContainsFunc(c.offers, source.IsSameProcess) {
		return
	}
	if len(c.offers) == maxOffers {
		c.offers = c.offers[1:]
	}
	c.offers = append(c.offers, source)
	c.tried = slices.DeleteFunc(c.tried, func(device model.DeviceID) bool { return device == source.Device })
	if c.transfer == nil {
		r.env.AdvanceTimer(&c.timer, 0, func() { r.advanceCatchUp(s) })
	}
}

// advanceCatchUp applies C3, and then finishes, starts the next transfer or ends the pass.
func (r *Repair) advanceCatchUp(s *shard) {
	c := s.catchUp
	c.transfer = nil
	r.applyMajorityRule(s)
	if len(r.findUncovered(s)) == 0 {
		r.stopCatchUp(s)
		return
	}
	if source := r.chooseSource(s); source != nil {
		c.tried = append(c.tried, source.Device)
		r.startTransfer(s, source)
		return
	}
	if r.IsVoter(s.id) || c.lacksSpace {
		c.startedAt = r.env.Now()
	}
	if r.needsReplay(s) {
		r.startReplay()
	}
	if c.awaited = nil; r.env.Now()-c.startedAt >= blockedAfter {
		if c.awaited = r.listUnmergedDevices(s); len(c.awaited) == 0 {
			// The zero ID stands for the unknown holders, so that the shard still counts as blocked.
			c.awaited = []model.DeviceID{{}}
			r.abandonUnknownEpochs(s)
			r.sendIntervalQuery(s)
		}
		if len(r.findUncovered(s)) == 0 {
			r.stopCatchUp(s)
			return
		}
	}
	delay := min(maxPassDelay, firstPassDelay<<min(c.passCount, 8))
	c.tried, c.differing, c.passCount = nil, nil, c.passCount+1
	r.env.StartTimer(&c.timer, delay, func() { r.advanceCatchUp(s) })
}

// chooseSource returns the most promising source that this pass has not tried, or nil: members of
// the latest uncovered intervals, then former holders that offered the shard, then the current group.
func (r *Repair) chooseSource(s *shard) *model.Peer {
	c, view := s.catchUp, r.env.View
	isUsable := func(device model.DeviceID) bool {
		return device != r.env.Self.Device && !slices.Contains(c.tried, device) && !r.isSilent(device)
	}
	for _, gap := range slices.Backward(s.state.Gaps) {
		// The rotation spreads the load, and keeps the choice equal for shards that share their group.
		first := int(r.env.Self.Device[0])
		for offset := range gap.Devices {
			device := gap.Devices[(first+offset)%len(gap.Devices)]
			if _, member := view.FindMember(device); member != nil && !member.IsAbsent() && isUsable(device) {
				return &member.Peer
			}
		}
	}
	for _, offer := range slices.Backward(c.offers) {
		if isUsable(offer.Device) {
			return offer
		}
	}
	for _, member := range view.GetGroup(s.id).Members {
		if isUsable(member.Device) {
			return &member.Peer
		}
	}
	return nil
}

// completeTransfer applies C2 after all records of source have been merged. State was read first.
func (r *Repair) completeTransfer(s *shard, source mergedSource, state *wire.ShardState) {
	c := s.catchUp
	source.droppedBefore = state.DroppedBefore
	c.merged = append(slices.DeleteFunc(c.merged, func(known mergedSource) bool { return known.device == source.device }), source)
	for _, gap := range state.Gaps {
		addGap(s, gap)
	}
	r.addCoverage(s, state.Coverage)
	if len(c.merged) > maxMergedSources {
		r.forgetMergedSources(s)
	}
}

// forgetMergedSources keeps only the copies that a rule can use. A blocked shard merges from every device that passes through its group.
func (r *Repair) forgetMergedSources(s *shard) {
	s.catchUp.merged = slices.DeleteFunc(s.catchUp.merged, func(known mergedSource) bool {
		return r.env.View.GetGroup(s.id).FindDevice(known.device) < 0 && !s.isInGapGroup(known.device)
	})
}

// addCoverage stores new coverage after the records that it describes, and holds all output until both are on disk.
func (r *Repair) addCoverage(s *shard, added model.EpochSet) {
	before := r.GetCoverage(s.id)
	for _, epochs := range added {
		s.state.Coverage = s.state.Coverage.Add(epochs)
	}
	coverage := r.GetCoverage(s.id)
	s.state.Gaps = slices.DeleteFunc(slices.Clone(s.state.Gaps), func(gap model.PastInterval) bool {
		return len(coverage.FindMissing(gap.EpochRange)) == 0
	})
	if !slices.Equal(before, coverage) {
		r.storeShard(s)
		r.env.Fence()
	}
}

// findSource returns the merged copy of device that counts for epochs under C3, if there is one.
func (r *Repair) findSource(s *shard, device model.DeviceID, epochs model.EpochRange) (mergedSource, bool) {
	source := mergedSource{device, r.env.View.Epoch, r.env.MemberSince, s.state.DroppedBefore, r.formerMemberEpoch}
	if device != r.env.Self.Device {
		index := slices.IndexFunc(s.catchUp.merged, func(known mergedSource) bool { return known.device == device })
		if index < 0 {
			return mergedSource{}, false
		}
		source = s.catchUp.merged[index]
	}
	return source, source.epoch >= epochs.To && (source.droppedBefore <= epochs.From || mutation.IsRemoved(mutation.MergeSkipsDropped))
}

// applyMajorityRule implements C3 for every uncovered epoch whose group is known.
func (r *Repair) applyMajorityRule(s *shard) {
	var covered model.EpochSet
	for _, gap := range s.state.Gaps {
		gap.To = min(gap.To, r.env.View.Epoch)
		for _, epochs := range r.GetCoverage(s.id).FindMissing(gap.EpochRange) {
			trusted := model.EpochRange{From: epochs.From, To: min(epochs.To, r.env.View.Policy.TrustedBefore)}
			if r.hasMergedMajority(s, gap, epochs) {
				covered = covered.Add(epochs)
			} else if trusted.From < trusted.To && (r.hasMergedMajority(s, gap, trusted) || r.hasMergedSurvivors(s, gap.Devices, trusted)) {
				covered = covered.Add(trusted)
			}
		}
	}
	if len(covered) > 0 {
		r.addCoverage(s, covered)
	}
}

func (r *Repair) hasMergedMajority(s *shard, gap model.PastInterval, epochs model.EpochRange) bool {
	group, isTrusted := gap.Devices, epochs.To <= r.env.View.Policy.TrustedBefore
	sourceCount, originalCount, isAnyMemberUnread := 0, 0, false
	for _, device := range group {
		source, isMerged := r.findSource(s, device, epochs)
		_, member := r.env.View.FindMember(device)
		switch {
		case isMerged:
			sourceCount++
			if source.isOriginal(gap.EpochRange, epochs) {
				originalCount++
			}
		case member != nil && !member.IsAbsent() && source.droppedBefore <= epochs.From:
			isAnyMemberUnread = true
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
	// A restarted disk may be an old one, so it takes one source more, and every other one that is in the view.
	required := min(len(group), majority+1)
	if isTrusted {
		required = majority
	}
	return sourceCount >= required && !isAnyMemberUnread
}

// hasMergedSurvivors is the severe recovery step: the group has abandoned members, and every other
// member's copy is merged or dropped. So only the writes that no surviving device holds are given up.
func (r *Repair) hasMergedSurvivors(s *shard, group []model.DeviceID, epochs model.EpochRange) bool {
	return slices.ContainsFunc(group, r.env.View.Policy.IsAbandoned) &&
		!slices.ContainsFunc(group, func(device model.DeviceID) bool { return r.isCopyAwaited(s, device, epochs) })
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
	if policy.AbandonedBefore == 0 || r.needsReplay(s) {
		return
	}
	for _, member := range r.env.View.GetGroup(s.id).Members {
		if source, _ := r.findSource(s, member.Device, model.EpochRange{}); source.epoch < policy.AbandonedBefore {
			return
		}
	}
	r.addCoverage(s, model.EpochSet{{From: 1, To: policy.AbandonedBefore}})
}
