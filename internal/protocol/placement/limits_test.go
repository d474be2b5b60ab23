package placement

import (
	"maps"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

const testMaxShare = 0.25

func applyWithLimits(view *View, change *model.ViewChange) *View {
	change.Parameters = model.ViewParameters{MaxFlatSize: 16, PlacementLimits: view.ChoosePlacementLimits(change, testMaxShare, 0)}
	return view.ApplyChange(change)
}

// makeFleet returns a view with sites of siteSizes, labelled from 1, whose first stableCount members are stable.
func makeFleet(siteSizes []int, stableCount int) *View {
	change := &model.ViewChange{}
	for index, size := range siteSizes {
		for range size {
			member := makeMember(len(change.Admitted), 1)
			member.Site = uint32(index + 1)
			if len(change.Admitted) < stableCount {
				member.Stability = 1
			}
			change.Admitted = append(change.Admitted, member)
		}
	}
	return applyWithLimits(makeView(1, model.ShardCount), change)
}

// measureGroups returns the most members that a group has in one site, the most shards of a member, and the replicas on stable members.
func measureGroups(view *View) (maxSiteMembers, maxShardCount, stableReplicaCount int) {
	shardCounts := map[model.DeviceID]int{}
	for _, group := range view.groups {
		siteCounts := map[uint32]int{}
		for _, member := range group.Members {
			siteCounts[member.Site]++
			shardCounts[member.Device]++
			maxSiteMembers, stableReplicaCount = max(maxSiteMembers, siteCounts[member.Site]), stableReplicaCount+int(member.Stability)
		}
	}
	return maxSiteMembers, slices.Max(slices.Collect(maps.Values(shardCounts))), stableReplicaCount
}

func TestGroupsSpreadOverSitesThatCanCarryThem(t *testing.T) {
	for name, test := range map[string]struct {
		siteSizes                     []int
		stableCount                   int
		maxSiteMembers, maxShardCount int
	}{
		"eight sites":                        {slices.Repeat([]int{125}, 8), 0, 3, 55},
		"three sites":                        {[]int{100, 100, 100}, 0, 3, 135},
		"three small sites":                  {[]int{3, 3, 3}, 0, 3, model.ShardCount},
		"a camp and two vehicles":            {[]int{40, 2, 2}, 0, 3, model.ShardCount},
		"one large and two small sites":      {[]int{250, 20, 20}, 0, 3, 490},
		"two large sites and a small one":    {[]int{250, 250, 20}, 0, 3, 300},
		"stable members in one site":         {[]int{100, 100, 100}, 100, 3, 170},
		"two sites":                          {[]int{250, 20}, 0, 7, 150},
		"two sites and a device with a site": {[]int{250, 250, 1}, 0, 7, 90},
	} {
		maxSiteMembers, maxShardCount, _ := measureGroups(makeFleet(test.siteSizes, test.stableCount))
		if maxSiteMembers != test.maxSiteMembers || maxShardCount > test.maxShardCount {
			t.Errorf("%s: up to %d members per site and %d shards per member; expected %d and at most %d", name, maxSiteMembers, maxShardCount, test.maxSiteMembers, test.maxShardCount)
		}
	}
}

func TestStableMembersHoldMostReplicasWithinTheirBound(t *testing.T) {
	for _, test := range []struct {
		memberCount, stableCount, maxShardCount int
		minStableShare                          float64
	}{
		{1000, 250, 160, 0.99},
		{1000, 3, 340, 0.025}, // Ten times the mean is 287.
		{100, 3, 1120, 0.1},   // A quarter is 1,024.
	} {
		_, maxShardCount, stableReplicaCount := measureGroups(makeFleet([]int{test.memberCount}, test.stableCount))
		if share := float64(stableReplicaCount) / (7 * model.ShardCount); maxShardCount > test.maxShardCount || share < test.minStableShare {
			t.Errorf("%+v: stable members hold %.3f of the replicas, and one member %d shards", test, share, maxShardCount)
		}
	}
}

func TestLossOfASiteMovesNoOtherReplica(t *testing.T) {
	for _, siteCount := range []int{3, 4, 8} {
		view, change := makeFleet(slices.Repeat([]int{60}, siteCount), 70), &model.ViewChange{}
		for _, member := range view.Members {
			if member.Site == 3 {
				change.Evicted = append(change.Evicted, member.Device)
			}
		}
		next := applyWithLimits(view, change)
		for shard, group := range view.groups {
			moved := slices.DeleteFunc(slices.Clone(group.Members), func(member *model.Member) bool {
				return member.Site == 3 || next.groups[shard].FindDevice(member.Device) >= 0
			})
			if len(moved) > 0 {
				t.Fatalf("%d sites: %d members of other sites have left shard %d; expected none", siteCount, len(moved), shard)
			}
		}
	}
}

// changeSite returns the successor of view in which changeMember has been applied to the members of site.
func changeSite(view *View, site uint32, changeMember func(*model.Member)) *View {
	change := &model.ViewChange{}
	for _, listed := range view.Members {
		if member := *listed; member.Site == site {
			changeMember(&member)
			change.Admitted = append(change.Admitted, &member)
		}
	}
	return applyWithLimits(view, change)
}

func countSiteReplicas(view *View, site uint32) (count int) {
	for _, group := range view.groups {
		for _, member := range group.Members {
			if member.Site == site {
				count++
			}
		}
	}
	return count
}

func TestLastRankedSiteHoldsOnlyWhatTheOthersCannot(t *testing.T) {
	setRemote := func(member *model.Member) { member.IsRemote, member.Stability = true, 1 }
	setFull := func(member *model.Member) { member.ShardLimit = &model.ShardLimit{} }
	for name, test := range map[string]struct {
		siteSizes                        []int
		changeMember                     func(*model.Member)
		replicasPerShard, maxSiteMembers int
	}{
		"remote beside three sites":  {[]int{3, 4, 4, 4}, setRemote, 0, 3},
		"remote beside two sites":    {[]int{10, 20, 20}, setRemote, 0, 4},
		"remote beside five members": {[]int{3, 5}, setRemote, 2, 5},
		"full beside three sites":    {[]int{3, 4, 4, 4}, setFull, 0, 3},
		"full beside two sites":      {[]int{10, 20, 20}, setFull, 0, 4},
		"full beside five members":   {[]int{3, 5}, setFull, 0, 5},
	} {
		view := changeSite(makeFleet(test.siteSizes, 0), 1, test.changeMember)
		maxSiteMembers, _, _ := measureGroups(view)
		if count := countSiteReplicas(view, 1); count != test.replicasPerShard*model.ShardCount || maxSiteMembers != test.maxSiteMembers {
			t.Errorf("%s: the site has %d replicas, and a group up to %d members per site; expected %d per shard, and %d", name, count, maxSiteMembers, test.replicasPerShard, test.maxSiteMembers)
		}
	}
}

func TestTiersMoveNoShardOfOrdinaryOrSlowMembers(t *testing.T) {
	view := changeSite(makeFleet([]int{6, 6}, 3), 2, func(member *model.Member) { member.IsSlow = true })
	parameters := view.Parameters
	parameters.HasTiers = false
	if changed := view.ApplyChange(&model.ViewChange{Parameters: parameters}).ChangedShards; len(changed) > 0 {
		t.Errorf("%d shards depend on HasTiers; expected 0", len(changed))
	}
}
