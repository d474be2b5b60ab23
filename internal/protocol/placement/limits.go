package placement

import (
	"cmp"
	"math"

	"cepheid.example/ceres/internal/protocol/model"
)

// The proposer of a view chooses its PlacementLimits. They affect only speed and availability, and no other device checks them.

const (
	// maxLoadFactor bounds the expected shards of a stable member, or of one in a small site, as a multiple of the mean.
	maxLoadFactor = 10
	// limitSlack keeps a limit from following each join and departure, because every change moves shards.
	limitSlack = 1.25
)

// fleet counts the present members that are neither slow nor remote.
type fleet struct {
	memberCount  int
	stableCounts map[model.SiteID]int
	// keptCounts has, for each member of each site, the shards that its ShardLimit keeps, on the scale of model.ShardCount.
	keptCounts map[model.SiteID][]int
}

func (v *View) countFleet(change *model.ViewChange) fleet {
	f, entries := fleet{stableCounts: make(map[model.SiteID]int), keptCounts: make(map[model.SiteID][]int)}, v.makeEntries(change)
	addMember := func(member *model.Member) {
		if member == nil || member.IsAbsent() || member.IsSlow || member.IsRemote {
			return
		}
		site, keptCount := member.GetSiteID(), model.ShardCount
		if member.ShardLimit != nil {
			keptCount = len(member.ShardLimit.Kept) * model.ShardCount / len(v.groups)
		}
		f.memberCount++
		f.keptCounts[site] = append(f.keptCounts[site], keptCount)
		if member.IsStable() {
			f.stableCounts[site]++
		}
	}
	for _, member := range v.Members {
		if _, isChanged := entries[member.Device]; !isChanged {
			addMember(member)
		}
	}
	for _, member := range entries {
		addMember(member)
	}
	return f
}

// canFillGroups reports whether groups with at most siteLimit members per site can be as full
// as without that limit, while no member holds over maxShare of the shards.
func (f *fleet) canFillGroups(groupSize, siteLimit int, maxShare float64) bool {
	maxShardCount, limitedCount, unlimitedCount := int(min(1, maxShare)*model.ShardCount), 0, 0
	for _, keptCounts := range f.keptCounts {
		siteCount := 0
		for _, keptCount := range keptCounts {
			siteCount += min(keptCount, maxShardCount)
		}
		limitedCount, unlimitedCount = limitedCount+min(siteLimit*model.ShardCount, siteCount), unlimitedCount+siteCount
	}
	return limitedCount >= min(groupSize*model.ShardCount, unlimitedCount)
}

// chooseMaxSiteMembers lowers current to a minority of a group if the sites can carry that.
// It raises current only as far as they require, so the loss of a site moves no other replica.
func (f *fleet) chooseMaxSiteMembers(current, groupSize int, maxShare float64) int {
	limit, minority := cmp.Or(current, groupSize), (groupSize-1)/2
	if f.canFillGroups(groupSize, minority, maxShare/limitSlack) {
		limit = min(limit, minority)
	}
	for limit < groupSize && !f.canFillGroups(groupSize, limit, maxShare) {
		limit++
	}
	return limit % groupSize
}

// ChoosePlacementLimits returns the limits for the view that change leads to. No member is
// expected to hold more than maxShare of the shards for being stable. moveCount shards may gain or lose their site slots.
func (v *View) ChoosePlacementLimits(change *model.ViewChange, maxShare float64, moveCount int) model.PlacementLimits {
	f, limits := v.countFleet(change), v.Parameters.PlacementLimits
	if f.memberCount <= v.GroupSize {
		return model.PlacementLimits{HasTiers: true}
	}
	maxMemberShare := maxLoadFactor * float64(v.GroupSize) / float64(f.memberCount)
	limits.HasTiers, limits.MaxSiteMembers = true, uint8(f.chooseMaxSiteMembers(int(limits.MaxSiteMembers), v.GroupSize, maxMemberShare))
	maxShare = min(maxShare, maxMemberShare)
	limits.SiteSlots = v.chooseSiteSlots(&f, maxShare, moveCount)
	// A lost or cut-off part of the mesh raises maxShare. Following that would move shards just when repair has most to do.
	maxCount := min(1, maxShare) * model.ShardCount
	if count := float64(limits.StableShardCount); len(f.stableCounts) > 0 && (count > maxCount*limitSlack || count < maxCount/2) {
		limits.StableShardCount = uint16(math.Ceil(maxCount))
	}
	return limits
}
