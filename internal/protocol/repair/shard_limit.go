package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// A member with a low disk lists the shards that it can hold in its entry (C9). It then enters no other group,
// and ordinary catch-ups move the shards that it sheds. The choices in this file affect only speed and availability.

const (
	limitCheckInterval = 2 * time.Second
	// A disk that has been low for firstShedDelay sheds a firstShedDivisor-th of its shards, and twice that share every shedInterval.
	firstShedDelay   = 30 * time.Second
	shedInterval     = 10 * time.Second
	firstShedDivisor = 16
	// maxDropDelay bounds the time for which shedding waits until the former shards are dropped.
	maxDropDelay = 2 * time.Minute
	// minGrowthHeadroom is the result of Host.GetDiskHeadroom from which a member takes further shards.
	minGrowthHeadroom = 0.5
	// A batch of further shards starts as a firstGrowthDivisor-th of the forgone ones. It doubles if
	// it fits, and is otherwise divided by growthBackoffDivisor.
	firstGrowthDivisor   = 8
	growthBackoffDivisor = 4
	// failedGrowthLifetime is how long a single shard that has not fitted raises the headroom that the next attempt needs.
	failedGrowthLifetime = time.Hour
)

// limitState is zero while this device has no limit.
type limitState struct {
	// shedAt is the earliest time for the next batch to shed, or 0 while the disk is not low.
	shedAt      time.Duration
	shedDivisor int
	growthCount int
	// growthHeadroom is the headroom before the batch that is being copied, or 0 without one.
	growthHeadroom float64
	// failedHeadroom, until failedUntil, is a headroom in which a single shard has not fitted.
	failedHeadroom float64
	failedUntil    time.Duration
}

// ChooseShardLimit follows each heartbeat. It returns the limit for this member's entry, and sets Env.HasUncopiedShard.
func (r *Repair) ChooseShardLimit() *model.ShardLimit {
	env, limit := r.env, r.env.Self.ShardLimit
	if !env.IsMember || env.Now() < r.nextLimitCheckAt {
		return limit
	}
	r.nextLimitCheckAt = env.Now() + limitCheckInterval
	r.restorer.RetryFittingOutputs()
	forgone := env.View.ListForgoneShards(env.Self)
	env.HasUncopiedShard = r.hasShard(r.LacksSpace) || slices.ContainsFunc(forgone, r.lacksReplacement)
	if !env.View.Parameters.HasTiers || !env.View.Members[env.SelfIndex].ShardLimit.IsEqual(limit) {
		return limit
	}
	isLow := env.Host.IsDiskLow(0)
	if !isLow {
		r.limit.shedAt = 0
	}
	switch isOverfull := r.hasShard(r.isListedWithoutSpace); {
	case isOverfull || isLow && (limit == nil || r.limit.growthHeadroom != 0):
		r.recordFailedGrowth()
		r.ReleaseFormerShards()
		return r.makeLimit(nil)
	case isLow:
		return r.shedShards()
	case limit == nil:
		return nil
	}
	return r.growLimit(forgone)
}

// hasShard reports whether isMatch is true for any shard of this member's groups.
func (r *Repair) hasShard(isMatch func(model.Shard) bool) bool {
	if r.catchUpCount == 0 && r.restorer.IsIdle() {
		return false // Every condition is about an incomplete copy.
	}
	return slices.ContainsFunc(r.shards, func(s *shard) bool { return s != nil && s.isHeld() && isMatch(s.id) })
}

// lacksReplacement reports whether no member with space has taken this device's position in a group that it forgoes.
func (r *Repair) lacksReplacement(id model.Shard) bool {
	return r.env.IsInGroup(id) || len(r.env.View.GetGroup(id).Members) < r.env.View.GetFullGroupSize()
}

// isListedWithoutSpace reports whether the limit promises more of a shard than fits on the disk.
func (r *Repair) isListedWithoutSpace(id model.Shard) bool {
	limit := r.env.Self.ShardLimit
	return r.LacksSpace(id) && limit.AllowsShard(id) || r.restorer.LacksSpace(id) && limit.KeepsShard(id)
}

// makeLimit returns the part of the current limit of which this device has copies. It keeps none of shed, which is sorted.
func (r *Repair) makeLimit(shed []model.Shard) *model.ShardLimit {
	current, next := r.env.Self.ShardLimit, &model.ShardLimit{}
	for id := range model.Shard(len(r.shards)) {
		_, isShed := slices.BinarySearch(shed, id)
		if !r.hasShardCopy(id) || !current.AllowsShard(id) || r.LacksSpace(id) {
			continue
		}
		s := r.shards[id]
		switch hasRecords := r.IsVoter(id) || r.wasCopied(s); {
		case hasRecords && s.isHeld() && current.KeepsShard(id) && !r.restorer.LacksSpace(id) && !isShed:
			next.Kept = append(next.Kept, id)
		case hasRecords || s.isHeld(): // The records may still fit.
			next.Shed = append(next.Shed, id)
		}
	}
	return next
}

// shedShards gives up the next batch of shards once the earlier ones are dropped. It selects only those that
// a member without a limit can take, so that nothing moves among disks that have filled together.
func (r *Repair) shedShards() *model.ShardLimit {
	state, view, limit, now := &r.limit, r.env.View, r.env.Self.ShardLimit, r.env.Now()
	if state.shedAt == 0 {
		state.shedAt, state.shedDivisor = now+firstShedDelay, firstShedDivisor
	}
	isDropDue := func(s *shard) bool { return s.handover != nil && r.ledger.HasRecords(s.id) }
	if now < state.shedAt || now < state.shedAt+maxDropDelay && slices.ContainsFunc(r.formerShards, isDropDue) {
		return limit
	}
	state.shedAt = now + shedInterval
	unlimitedCount := countUnlimitedMembers(view.ListPresentMembers())
	candidates := slices.DeleteFunc(slices.Clone(limit.Kept), func(id model.Shard) bool {
		return !r.env.IsInGroup(id) || countUnlimitedMembers(view.GetGroup(id).Members) == unlimitedCount
	})
	if len(candidates) == 0 {
		return limit
	}
	shed := r.drawShards(candidates, max(1, len(limit.Kept)/state.shedDivisor))
	slices.Sort(shed)
	state.shedDivisor = max(1, state.shedDivisor/2)
	return r.makeLimit(shed)
}

func countUnlimitedMembers(members []*model.Member) (count int) {
	for _, member := range members {
		if member.ShardLimit == nil {
			count++
		}
	}
	return count
}

// drawShards returns up to count random shards, so that members which act at once choose different ones. It reorders shards.
func (r *Repair) drawShards(shards []model.Shard, count int) []model.Shard {
	r.env.Random.Shuffle(len(shards), func(left, right int) { shards[left], shards[right] = shards[right], shards[left] })
	return shards[:min(count, len(shards))]
}

// growLimit adds a batch of the forgone shards once the previous one is copied. It returns nil if none is left.
func (r *Repair) growLimit(forgone []model.Shard) *model.ShardLimit {
	state, limit := &r.limit, r.env.Self.ShardLimit
	isCopying := func(id model.Shard) bool {
		return limit.KeepsShard(id) && (r.IsCatchingUp(id) && len(r.ListAwaitedDevices(id)) == 0 || r.restorer.IsCopyingBlobs(id))
	}
	if r.hasShard(isCopying) {
		return limit
	}
	if state.growthHeadroom != 0 {
		state.growthCount, state.growthHeadroom = min(2*state.growthCount, len(r.shards)), 0
	}
	headroom := r.env.Host.GetDiskHeadroom()
	if headroom < minGrowthHeadroom || r.env.Now() < state.failedUntil && headroom < 2*state.failedHeadroom {
		return limit
	}
	if len(forgone) == 0 {
		r.limit = limitState{}
		return nil
	}
	if state.growthCount == 0 {
		state.growthCount = max(1, len(forgone)/firstGrowthDivisor)
	}
	// The smallest groups go first.
	forgone = r.drawShards(forgone, len(forgone))
	slices.SortStableFunc(forgone, func(left, right model.Shard) int {
		return len(r.env.View.GetGroup(left).Members) - len(r.env.View.GetGroup(right).Members)
	})
	state.growthCount, state.growthHeadroom = min(state.growthCount, len(forgone)), headroom
	next := &model.ShardLimit{Kept: slices.Concat(limit.Kept, forgone[:state.growthCount])}
	slices.Sort(next.Kept)
	next.Shed = slices.DeleteFunc(slices.Clone(limit.Shed), next.KeepsShard)
	return next
}

func (r *Repair) recordFailedGrowth() {
	state := &r.limit
	if state.growthHeadroom == 0 {
		return
	}
	if state.growthCount == 1 {
		state.failedHeadroom, state.failedUntil = state.growthHeadroom, r.env.Now()+failedGrowthLifetime
	}
	state.growthCount, state.growthHeadroom = max(1, state.growthCount/growthBackoffDivisor), 0
}
