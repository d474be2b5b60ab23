package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// With model.SiteSlots, a shard draws a few sites by their own weighted scores, and each of those supplies a fixed number
// of members. A member is then replaced within its site, where the newcomer usually finds a source.

// siteSlots holds what one site supplies.
type siteSlots struct {
	counts []uint8 // members, by shard
	// maxUnraised replaces that of a stable member's scorer in the shards with a nonzero count.
	maxUnraised uint64
}

// computeSiteCost is weighted rendezvous hashing in integers: the negative logarithm of the score,
// interpolated between powers of two, divided by the weight. The lowest cost wins.
func computeSiteCost(site model.SiteWeight, shard int) uint64 {
	const fractionBits = 40
	score := computeScore(computeScore(uint64(site.Site), 0), uint64(shard))
	exponent := bits.LeadingZeros64(score) + 1
	return (uint64(exponent)<<fractionBits - score<<exponent>>(64-fractionBits)) / uint64(max(1, site.Weight))
}

// assignSiteSlots computes the slots of all shards, also of those beyond SiteSlots.ShardCount.
func (v *View) assignSiteSlots() map[model.SiteID]*siteSlots {
	weights := v.Parameters.SiteSlots.ListWeights()
	siteCount := min(int(v.Parameters.SiteSlots.SiteCount), len(weights))
	slots, shardCounts := make(map[model.SiteID]*siteSlots), make([]int, len(weights))
	for _, site := range weights {
		slots[site.Site] = &siteSlots{counts: make([]uint8, len(v.groups))}
	}
	costs, order := make([]uint64, len(weights)), make([]int, len(weights))
	for shard := 0; shard < len(v.groups) && siteCount > 0; shard++ {
		for index, site := range weights {
			costs[index], order[index] = computeSiteCost(site, shard), index
		}
		slices.SortFunc(order, func(left, right int) int { return cmp.Or(cmp.Compare(costs[left], costs[right]), left-right) })
		for rank, index := range order[:siteCount] {
			count := uint8((v.GroupSize + siteCount - 1 - rank) / siteCount)
			slots[weights[index].Site].counts[shard] = min(count, cmp.Or(v.Parameters.MaxSiteMembers, count))
			shardCounts[index]++
		}
	}
	for index, site := range weights {
		// A stable member is raised in as many shards as without slots.
		if raisedCount := int(v.Parameters.StableShardCount) * len(v.groups) / max(1, shardCounts[index]); !site.IsStableFirst && raisedCount < model.ShardCount {
			slots[site.Site].maxUnraised = math.MaxUint64 - uint64(raisedCount)*(math.MaxUint64/model.ShardCount)
		}
	}
	return slots
}

func (v *View) hasSiteSlots(shard model.Shard) bool {
	return int(shard) < int(v.Parameters.SiteSlots.ShardCount)
}

// pickSiteMembers returns the first ordinary members of ranked that fill the slots of their sites, and the number that it has read.
func (v *View) pickSiteMembers(shard model.Shard, ranked []scoredMember) (picked []*model.Member, readCount int) {
	picked = make([]*model.Member, 0, v.GroupSize)
	sites := make([]model.SiteID, 0, model.MaxGroupSize)
	for ; readCount < len(ranked) && len(picked) < v.GroupSize && ranked[readCount].score >= tierOrdinary; readCount++ {
		site := ranked[readCount].GetSiteID()
		if countSite(sites, site) < int(v.siteSlots[site].counts[shard]) {
			picked, sites = append(picked, ranked[readCount].Member), append(sites, site)
		}
	}
	return picked, readCount
}

func countSite(sites []model.SiteID, site model.SiteID) (count int) {
	for _, other := range sites {
		if other == site {
			count++
		}
	}
	return count
}
