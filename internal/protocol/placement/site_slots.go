package placement

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// With PlacementLimits.SiteWeights, each shard draws GroupSiteCount sites by their own weighted scores, and each of those
// supplies a fixed number of members. A member is then replaced within its site, where the newcomer usually finds a source.

const (
	// siteWeightSize is the length of one entry of SiteWeights: the site's ID and its weight.
	siteWeightSize = 9
	// meanSiteWeight is the weight of a site of the mean size. A weight follows the size only once it is off by weightSlack.
	meanSiteWeight = 4
	weightSlack    = 1.5
	// minGroupSiteCount keeps a group of seven at two members per site.
	minGroupSiteCount = 4
	// A cut of cutShare of the members along sites may separate all sites of at most maxCutGroupShare of the groups.
	cutShare         = 0.4
	maxCutGroupShare = 0.001
)

// siteSlots holds the number of members that one site supplies, by shard.
type siteSlots struct {
	counts []uint8
}

func decodeSiteWeights(encoded string) map[model.SiteID]int {
	weights := make(map[model.SiteID]int)
	for ; len(encoded) >= siteWeightSize; encoded = encoded[siteWeightSize:] {
		weights[model.SiteID(binary.BigEndian.Uint64([]byte(encoded[:8])))] = int(encoded[8])
	}
	return weights
}

// assignSiteSlots returns nil without SiteWeights. A site has one score per unit of weight, which needs only integers.
func (v *View) assignSiteSlots() map[model.SiteID]*siteSlots {
	weights, siteCount := decodeSiteWeights(v.Parameters.SiteWeights), int(v.Parameters.GroupSiteCount)
	if siteCount == 0 || len(weights) < siteCount {
		return nil
	}
	type scoredSite struct {
		id    model.SiteID
		score uint64
	}
	slots, sites := make(map[model.SiteID]*siteSlots), make([]scoredSite, 0, len(weights))
	for _, id := range slices.Sorted(maps.Keys(weights)) {
		slots[id], sites = &siteSlots{counts: make([]uint8, len(v.groups))}, append(sites, scoredSite{id: id})
	}
	for shard := range v.groups {
		for index := range sites {
			site := &sites[index]
			site.score = 0
			for unit := range weights[site.id] {
				site.score = max(site.score, computeScore(computeScore(uint64(site.id), uint64(unit)), uint64(shard)))
			}
		}
		slices.SortFunc(sites, func(left, right scoredSite) int {
			return cmp.Or(cmp.Compare(right.score, left.score), cmp.Compare(left.id, right.id))
		})
		for rank, site := range sites[:siteCount] {
			slots[site.id].counts[shard] = uint8((v.GroupSize + siteCount - 1 - rank) / siteCount)
		}
	}
	return slots
}

// pickSiteMembers returns the first ordinary members of ranked that fill the slots of their sites, and the number that it has read.
func (v *View) pickSiteMembers(shard model.Shard, ranked []scoredMember) (picked []*model.Member, readCount int) {
	picked = make([]*model.Member, 0, v.GroupSize)
	var sites []model.SiteID
	for ; readCount < len(ranked) && len(picked) < v.GroupSize && ranked[readCount].score >= tierOrdinary; readCount++ {
		site := ranked[readCount].GetSiteID()
		if countSite(sites, site) < int(v.siteSlots[site].counts[shard]) {
			picked, sites = append(picked, ranked[readCount].Member), append(sites, site)
		}
	}
	return picked, readCount
}

// chooseSiteWeights sets SiteWeights and GroupSiteCount, which is the least that a cut allows, up to maxSiteCount.
func (f *fleet) chooseSiteWeights(limits *model.PlacementLimits, groupSize, maxSiteCount int) {
	current := decodeSiteWeights(limits.SiteWeights)
	var encoded []byte
	var sizes []int
	for _, id := range slices.Sorted(maps.Keys(f.keptCounts)) {
		size := len(f.keptCounts[id])
		ideal, weight := meanSiteWeight*float64(size*len(f.keptCounts))/float64(f.memberCount), current[id]
		if ideal > weightSlack*float64(weight) || weightSlack*ideal < float64(weight) {
			weight = int(min(math.MaxUint8, math.Round(ideal)))
		}
		if weight > 0 && size >= 2 {
			encoded, sizes = append(binary.BigEndian.AppendUint64(encoded, uint64(id)), byte(weight)), append(sizes, size)
		}
	}
	limits.SiteWeights, limits.GroupSiteCount = "", 0
	for count := minGroupSiteCount; count <= min(maxSiteCount, groupSize, len(sizes)); count++ {
		if f.estimateCutGroupShare(sizes, count) <= maxCutGroupShare {
			limits.SiteWeights, limits.GroupSiteCount = string(encoded), uint8(count)
			return
		}
	}
}

// estimateCutGroupShare returns the share of the groups of siteCount sites that lie wholly behind a cut of the smallest sites.
func (f *fleet) estimateCutGroupShare(sizes []int, siteCount int) float64 {
	cutCount, cutSize := 0, 0
	for _, size := range slices.Sorted(slices.Values(sizes)) {
		if float64(cutSize+size) <= cutShare*float64(f.memberCount) {
			cutCount, cutSize = cutCount+1, cutSize+size
		}
	}
	if cutCount < siteCount {
		return 0
	}
	share, meanSize := 1.0, float64(cutSize)/float64(cutCount)
	for drawn := range siteCount {
		share *= float64(cutCount-drawn) * meanSize / (float64(f.memberCount) - float64(drawn)*meanSize)
	}
	return share
}

func countSite(sites []model.SiteID, site model.SiteID) (count int) {
	for _, other := range sites {
		if other == site {
			count++
		}
	}
	return count
}
