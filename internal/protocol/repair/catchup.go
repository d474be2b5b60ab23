package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/coverage"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxOffers bounds the former holders that one shard remembers as sources.
	maxOffers = 32
	// maxMergedSources is the number of merged copies beyond which a shard forgets those that no rule can use.
	maxMergedSources = 64
	// firstPassDelay, doubled up to machine.MaxPassDelay, separates the passes over all sources of a shard.
	firstPassDelay = 200 * time.Millisecond
	// blockedAfter is how long a member may fail to become a voter before it reports the shard as blocked.
	blockedAfter = 5 * time.Second
)

// catchUp merges a shard from one source after another until all closed epochs are covered.
// After the first source a merge costs only the difference, so trying many is cheap.
type catchUp struct {
	startedAt time.Duration
	tried     []model.DeviceID // in this pass
	differing []model.DeviceID // from this device's copy, as compared in this pass
	passCount int
	offers    []*model.Peer
	merged    []coverage.Source
	holders   []holder
	transfer  *transfer
	awaited   []model.DeviceID
	timer     machine.Timer
	// connectedAt is the start of the catch-up, or its last step without a quorum or without disk space.
	connectedAt time.Duration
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
		s.catchUp = &catchUp{startedAt: r.env.Now(), connectedAt: r.env.Now()}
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

func (r *Repair) finishCatchUp(s *shard) {
	machine.Assert(len(r.findUncovered(s)) == 0, "a catch-up ends with every closed epoch covered")
	if !r.isVerified(s.id) && r.isHeldByWholeGroup(s) {
		r.markVerified(s, r.getVerificationEpoch())
	}
	r.stopCatchUp(s)
	r.updateVerification(s)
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
	if s.verification != nil {
		return // The end of the verification resumes the catch-up.
	}
	if !r.env.HasQuorum() || c.lacksSpace {
		c.connectedAt = r.env.Now()
	}
	r.applyMajorityRule(s, 0)
	if len(r.findUncovered(s)) == 0 {
		r.finishCatchUp(s)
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
	c.awaited = nil
	if r.env.Now()-c.startedAt >= blockedAfter {
		// A recovery can give up writes, so its rules apply only after every copy within reach has been merged.
		if r.makeEvidence(s).HasMergedHolders() {
			r.applyMajorityRule(s, r.env.View.Policy.TrustedBefore)
		}
		c.awaited = r.makeEvidence(s).ListUnmergedDevices()
		if len(c.awaited) == 0 && len(r.findUncovered(s)) > 0 {
			// The zero ID stands for the unknown holders, so that the shard still counts as blocked.
			c.awaited = []model.DeviceID{{}}
			r.abandonUnknownEpochs(s)
			r.sendIntervalQuery(s)
		}
		if len(r.findUncovered(s)) == 0 {
			r.finishCatchUp(s)
			return
		}
	}
	delay := min(machine.MaxPassDelay, firstPassDelay<<min(c.passCount, 8))
	c.tried, c.differing, c.passCount = nil, nil, c.passCount+1
	r.env.StartTimer(&c.timer, delay, func() { r.advanceCatchUp(s) })
}

// chooseSource returns the most promising source that this pass has not tried, or nil: members of the latest
// uncovered intervals, those of this site first, then former holders that offered the shard, then the current group, then successors and isolated devices.
func (r *Repair) chooseSource(s *shard) *model.Peer {
	c, view, site := s.catchUp, r.env.View, r.env.Self.GetSiteID()
	isUsable := func(device model.DeviceID) bool {
		return device != r.env.Self.Device && !slices.Contains(c.tried, device) && !r.isSilent(device)
	}
	for _, gap := range slices.Backward(s.state.Gaps) {
		// The rotation spreads the load, and keeps the choice equal for shards that share their group.
		first := int(r.env.Self.Device[0])
		var remote *model.Peer
		for offset := range gap.Devices {
			device := gap.Devices[(first+offset)%len(gap.Devices)]
			switch member := view.FindPresentMember(device); {
			case member == nil || !isUsable(device):
			// A member that has only missed writes needs little, and its site has probably missed them too.
			case r.wasCopied(s) || member.GetSiteID() == site:
				return &member.Peer
			case remote == nil:
				remote = &member.Peer
			}
		}
		if remote != nil {
			return remote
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
	return r.chooseSuccessor(s, isUsable)
}

// completeTransfer applies C2 after all records of source have been merged. State was read first.
func (r *Repair) completeTransfer(s *shard, source coverage.Source, state *wire.ShardState) {
	c := s.catchUp
	source.DroppedBefore, source.Claims = state.DroppedBefore, state.Claims
	c.merged = append(slices.DeleteFunc(c.merged, func(known coverage.Source) bool { return known.Device == source.Device }), source)
	for _, gap := range state.Gaps {
		addGap(s, gap)
	}
	r.addCoverage(s, state.Coverage)
	r.markVerified(s, state.VerifiedEpoch)
	if len(c.merged) > maxMergedSources {
		r.forgetMergedSources(s)
	}
}

// forgetMergedSources keeps only the copies that a rule can use. A blocked shard merges from every device that passes through its group.
func (r *Repair) forgetMergedSources(s *shard) {
	s.catchUp.merged = slices.DeleteFunc(s.catchUp.merged, func(known coverage.Source) bool {
		return r.env.View.GetGroup(s.id).FindDevice(known.Device) < 0 && !s.isInGapGroup(known.Device) && !s.isInGapGroup(known.Former.ID) &&
			!slices.ContainsFunc(s.catchUp.offers, func(offer *model.Peer) bool { return offer.Device == known.Device })
	})
}

// addCoverage stores new coverage after the records that it describes, and holds all output until both are on disk.
func (r *Repair) addCoverage(s *shard, added model.EpochSet) {
	before := r.GetCoverage(s.id)
	for _, epochs := range added {
		s.state.Coverage = s.state.Coverage.Add(epochs)
	}
	covered := r.GetCoverage(s.id)
	s.state.Gaps = slices.DeleteFunc(slices.Clone(s.state.Gaps), func(gap model.PastInterval) bool {
		return len(covered.FindMissing(gap.EpochRange)) == 0
	})
	if !slices.Equal(before, covered) {
		s.state.Claims = slices.DeleteFunc(slices.Clone(s.state.Claims), func(epochs model.EpochRange) bool { return len(covered.FindMissing(epochs)) == 0 })
		r.storeShard(s)
		r.env.Fence()
	}
}
