package placement

import (
	"maps"
	"math"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// The proposer of a view chooses its model.SiteSlots. Starting or ending them replaces over half of each group, so
// they spread and recede by a few shards at a time. journal/groups-within-few-sites.md has the figures.

const (
	// A group spans minGroupSiteCount sites, or more if a cut requires that.
	minGroupSiteCount = 4
	// A cut of cutShare of the members along sites may separate all sites of at most maxCutGroupShare of the groups.
	// Marks block further shards, so this is far below the 0.2% that a cut may block in all.
	cutShare         = 0.4
	maxCutGroupShare = 0.0003
	// maxSiteShare is the largest site's share of the members. With more, slots would move its replicas behind the small sites' links.
	maxSiteShare = 0.4
	// siteSlack makes each condition stricter for a change than for what exists.
	siteSlack = 1.1
	// minListedSiteSize members can fill two slots. A site needs one more to be listed.
	minListedSiteSize = 2
	// A site's weight starts as its size times weightPerMember, and follows only once it is off by weightSlack, relative to the median site.
	weightPerMember = 8
	weightSlack     = 1.5
)

// chooseSiteWeights returns the sites that can supply members, of which each stable one may hold maxShare of the shards.
func (f *fleet) chooseSiteWeights(current *model.SiteSlots, groupSize int, maxShare float64) (weights []model.SiteWeight) {
	listed, ratios := make(map[model.SiteID]model.SiteWeight), []float64{}
	for _, site := range current.ListWeights() {
		if size := len(f.keptCounts[site.Site]); size >= minListedSiteSize {
			listed[site.Site], ratios = site, append(ratios, float64(site.Weight)/float64(size))
		}
	}
	ratio := float64(weightPerMember)
	slices.Sort(ratios)
	if len(ratios) > 0 {
		ratio = ratios[len(ratios)/2]
	}
	for _, id := range slices.Sorted(maps.Keys(f.keptCounts)) {
		size := float64(len(f.keptCounts[id]))
		site, isListed := listed[id]
		if !isListed && size <= minListedSiteSize {
			continue
		}
		if ideal, weight := ratio*size, float64(site.Weight); ideal > weightSlack*weight || weightSlack*ideal < weight {
			site.Site, site.Weight = id, uint16(min(max(1, ideal), math.MaxUint16))
		}
		stableCapacity, load := float64(f.stableCounts[id])*maxShare, float64(groupSize)*size/float64(f.memberCount)
		site.IsStableFirst = stableCapacity >= load*limitSlack || site.IsStableFirst && stableCapacity*limitSlack >= load
		weights = append(weights, site)
	}
	return weights
}

// estimateCutGroupShare returns the share of the groups of siteCount sites that lie wholly behind a cut of the smallest of sizes, which ascend.
func (f *fleet) estimateCutGroupShare(sizes []int, siteCount int, slack float64) float64 {
	cutCount, cutSize := 0, 0
	for ; cutCount < len(sizes) && float64(cutSize+sizes[cutCount]) <= slack*cutShare*float64(f.memberCount); cutCount++ {
		cutSize += sizes[cutCount]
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

// chooseGroupSiteCount returns the least number of sites that a group may span, or 0 if slots do not suit sites of sizes, which ascend.
func (f *fleet) chooseGroupSiteCount(sizes []int, current, groupSize int) int {
	for count := minGroupSiteCount; count <= groupSize && count <= len(sizes); count++ {
		slack := 1.0
		if current == 0 || count < current {
			slack = siteSlack
		}
		maxMemberShare := maxLoadFactor * float64(groupSize) / float64(f.memberCount) / slack
		if slack*float64(sizes[len(sizes)-1]) <= maxSiteShare*float64(f.memberCount) &&
			f.canFillGroups(groupSize, (groupSize+count-1)/count, maxMemberShare) && f.estimateCutGroupShare(sizes, count, slack) <= maxCutGroupShare {
			return count
		}
	}
	return 0
}

// chooseSiteSlots updates the weights of existing slots. If moveCount is positive, it
// also chooses their number of sites, and extends or withdraws them by that many shards.
func (v *View) chooseSiteSlots(f *fleet, maxShare float64, moveCount int) model.SiteSlots {
	slots := v.Parameters.SiteSlots
	if slots.ShardCount == 0 && moveCount == 0 {
		return slots
	}
	weights := f.chooseSiteWeights(&slots, v.GroupSize, maxShare)
	slots.Weights = model.EncodeSiteWeights(weights)
	if moveCount == 0 {
		return slots
	}
	var sizes []int
	for _, site := range weights {
		sizes = append(sizes, len(f.keptCounts[site.Site]))
	}
	slices.Sort(sizes)
	if siteCount := f.chooseGroupSiteCount(sizes, int(slots.SiteCount), v.GroupSize); siteCount > 0 {
		slots.SiteCount, slots.ShardCount = uint8(siteCount), uint16(min(int(slots.ShardCount)+moveCount, len(v.groups)))
		return slots
	}
	if int(slots.ShardCount) <= moveCount {
		return model.SiteSlots{}
	}
	for int(slots.SiteCount) < v.GroupSize && f.estimateCutGroupShare(sizes, int(slots.SiteCount), 1) > maxCutGroupShare {
		slots.SiteCount++
	}
	slots.ShardCount -= uint16(moveCount)
	return slots
}
