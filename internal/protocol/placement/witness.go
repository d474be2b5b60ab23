package placement

import (
	"cmp"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// Witnesses are the members of one view that record the witnessed marks of another member (B5).
type Witnesses struct {
	Indexes []int // into View.Members
	// SpareCount is the number of them that a confirmed mark may lack.
	SpareCount int
}

// maxWitnessFactor bounds the growth of Parameters.WitnessCount. It is reached with 40% of the members absent.
const maxWitnessFactor = 3

// CountWitnesses returns the number of witnesses per member. It grows with the absent members, since a deciding quorum may contain all of them.
func (v *View) CountWitnesses() int {
	count, presentVoterCount := int(v.Parameters.WitnessCount), v.GetMajoritySize()-(len(v.Members)-v.PresentCount)
	if v.IsFlat() || v.PresentCount > 2*maxWitnessFactor*presentVoterCount {
		return 0
	}
	return max(count, count*v.PresentCount/(2*presentVoterCount))
}

// SelectWitnesses returns up to CountWitnesses members that follow the one at index in ID order. It omits
// those that are unlikely to reply soon. IDs are random, so the result is independent of sites.
func (v *View) SelectWitnesses(index int) Witnesses {
	count := v.CountWitnesses()
	indexes := make([]int, 0, count)
	for offset := 1; offset < len(v.Members) && len(indexes) < count; offset++ {
		other := (index + offset) % len(v.Members)
		if member := v.Members[other]; !member.IsAbsent() && !member.IsSlow && !member.IsRemote && !v.OpeningMarks.ContainsDevice(member.Device) {
			indexes = append(indexes, other)
		}
	}
	return Witnesses{Indexes: indexes, SpareCount: min(int(v.Parameters.SpareWitnessCount), len(indexes)/3)}
}

// MayEndInterval reports false only if the interval of shard continues in the view that change leads to, under the same policy.
func (v *View) MayEndInterval(change *model.ViewChange, shard model.Shard) bool {
	group := v.groups[shard]
	isInGroup := func(device model.DeviceID) bool { return group.FindDevice(device) >= 0 }
	mayChangeGroup := func(member *model.Member) bool {
		scorer := v.makeScorer(member)
		return isInGroup(member.Device) || scorer.computeWeightedScore(shard) >= group.minScore
	}
	return change.Policy != nil || cmp.Or(change.Parameters, v.Parameters).PlacementLimits != v.Parameters.PlacementLimits ||
		slices.ContainsFunc(change.Removed, isInGroup) || slices.ContainsFunc(change.Evicted, isInGroup) || slices.ContainsFunc(change.Admitted, mayChangeGroup)
}
