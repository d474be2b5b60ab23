package placement

import (
	"cmp"
	"encoding/binary"
	"math"

	"cepheid.example/ceres/internal/protocol/model"
)

// weightShift weights a score by 2³²: up for a stable member, in the share of the shards
// that it scores best in, and down into one of the tiers.
const weightShift = 32

// The lowest weighted score of each tier. A member enters a group only for lack of members of higher tiers.
const (
	tierExcluded  uint64 = iota << weightShift // no copy and no disk space; only in a group that would otherwise be empty
	tierShed                                   // a copy, but no disk space
	tierRemote                                 // a slow or distant link
	tierSlow                                   // a slow disk
	tierOtherSite                              // its site has no slot in the shard
	tierOrdinary
)

func getSeed(device model.DeviceID) uint64 { return binary.LittleEndian.Uint64(device[:]) }

// computeScore is the rendezvous hash. Device IDs are uniform already, so one
// multiply-xorshift finalizer (the constants of SplitMix64) mixes in the shard.
// It uses only integers, so all architectures agree.
func computeScore(seed, shard uint64) uint64 {
	score := seed + (shard+1)*0x9e3779b97f4a7c15
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// scorer computes the weighted scores of one member.
type scorer struct {
	seed uint64
	// maxUnraised is the highest score that the weight of a stable member does not apply to.
	maxUnraised uint64
	// maxNeverRaised is the lower of maxUnraised and that of slots.
	maxNeverRaised uint64
	// tier applies to the shards that limit keeps. isLowered means that it is below tierOrdinary.
	tier      uint64
	isLowered bool
	limit     *model.ShardLimit
	// In the first slotShardCount shards, the member is ordinary only if slots, which may be nil, has a nonzero count.
	slotShardCount int
	slots          *siteSlots
	isStable       bool
}

func (v *View) makeScorer(member *model.Member) scorer {
	s := scorer{seed: getSeed(member.Device), maxUnraised: math.MaxUint64, isLowered: member.IsSlow}
	if member.IsStable() {
		s.maxUnraised -= uint64(v.Parameters.StableShardCount) * (math.MaxUint64 / model.ShardCount)
	}
	s.maxNeverRaised = s.maxUnraised
	if !v.Parameters.HasTiers {
		return s // All tiers start at 0, as in the releases before them.
	}
	s.tier, s.limit = tierOrdinary, member.ShardLimit
	if member.IsRemote {
		s.tier, s.isLowered = tierRemote, true
	} else if member.IsSlow {
		s.tier = tierSlow
	} else if count := v.Parameters.SiteSlots.ShardCount; count > 0 {
		s.slotShardCount, s.slots, s.isStable = int(count), v.siteSlots[member.GetSiteID()], member.IsStable()
		if s.isStable && s.slots != nil {
			s.maxNeverRaised = min(s.maxUnraised, s.slots.maxUnraised)
		}
	}
	return s
}

// computeUnlimitedScore returns the weighted score that the member would have without its limit.
func (s *scorer) computeUnlimitedScore(shard model.Shard) uint64 {
	score, maxUnraised := computeScore(s.seed, uint64(shard)), s.maxUnraised
	if int(shard) < s.slotShardCount {
		if s.slots == nil || s.slots.counts[shard] == 0 {
			return tierOtherSite | score>>weightShift
		}
		if s.isStable {
			maxUnraised = s.slots.maxUnraised
		}
	}
	switch {
	case s.isLowered:
		return s.tier | score>>weightShift
	case score > maxUnraised:
		return ^(^score >> weightShift)
	}
	return max(score, s.tier)
}

// applyLimit returns the weighted score, which is at most unlimitedScore.
func (s *scorer) applyLimit(shard model.Shard, unlimitedScore uint64) uint64 {
	switch {
	case s.limit.KeepsShard(shard):
		return unlimitedScore
	case s.limit.AllowsShard(shard):
		return tierShed | computeScore(s.seed, uint64(shard))>>weightShift
	}
	return tierExcluded | computeScore(s.seed, uint64(shard))>>weightShift
}

func (s *scorer) computeWeightedScore(shard model.Shard) uint64 {
	return s.applyLimit(shard, s.computeUnlimitedScore(shard))
}

type scoredMember struct {
	*model.Member
	score uint64
}

// compareRanks orders by falling score. Ties go to the lower device ID.
func compareRanks(left, right scoredMember) int {
	if left.score == right.score {
		return left.Device.Compare(right.Device)
	}
	return cmp.Compare(right.score, left.score)
}
