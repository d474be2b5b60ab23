package placement

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func applyWithMoves(view *View, change *model.ViewChange, moveCount int) *View {
	change.Parameters = model.ViewParameters{MaxFlatSize: 16, PlacementLimits: view.ChoosePlacementLimits(change, testMaxShare, moveCount)}
	return view.ApplyChange(change)
}

func makeFleetWithSlots(siteSizes []int, stableCount int) *View {
	return applyWithMoves(makeFleet(siteSizes, stableCount), &model.ViewChange{}, model.ShardCount)
}

// countMoves returns the replicas that are new in next, and the groups of which those are a majority.
func countMoves(view, next *View) (movedCount, stalledCount int) {
	for shard, group := range next.groups {
		count := len(slices.DeleteFunc(group.ListDevices(), func(device model.DeviceID) bool { return view.groups[shard].FindDevice(device) >= 0 }))
		movedCount += count
		if 2*count >= len(group.Members) {
			stalledCount++
		}
	}
	return movedCount, stalledCount
}

func TestGroupsSpanTheFewestSitesThatACutAllows(t *testing.T) {
	for name, test := range map[string]struct {
		siteSizes []int
		siteCount uint8
	}{
		"three sites":          {[]int{50, 50, 50}, 0},
		"four sites":           {[]int{50, 50, 50, 50}, 4},
		"eight sites":          {slices.Repeat([]int{50}, 8), 4},
		"unequal sites":        {[]int{20, 25, 30, 40, 60, 70, 80, 100}, 6},
		"twelve sites":         {slices.Repeat([]int{30}, 12), 6},
		"twenty sites":         {slices.Repeat([]int{20}, 20), 7},
		"a hundred sites":      {slices.Repeat([]int{10}, 100), 0},
		"one large site":       {[]int{20, 20, 20, 20, 100}, 0},
		"a fourth, small site": {[]int{3, 100, 100, 100}, 0},
	} {
		view := makeFleetWithSlots(test.siteSizes, 0)
		if count := view.Parameters.SiteSlots.SiteCount; count != test.siteCount {
			t.Errorf("%s: SiteCount is %d; expected %d", name, count, test.siteCount)
		}
		if test.siteCount == 0 {
			continue
		}
		lastCutSite, cutGroupCount := 0, 0
		for size := test.siteSizes[0]; 5*size <= 2*view.PresentCount; size += test.siteSizes[lastCutSite] {
			lastCutSite++
		}
		for _, group := range view.groups {
			if !slices.ContainsFunc(group.Members, func(member *model.Member) bool { return int(member.Site) > lastCutSite }) {
				cutGroupCount++
			}
		}
		maxSiteMembers, maxShardCount, _ := measureGroups(view)
		if meanCount := 7 * model.ShardCount / view.PresentCount; maxSiteMembers > 2 || maxShardCount > 2*meanCount || 500*cutGroupCount > model.ShardCount {
			t.Errorf("%s: up to %d members per site and %d shards per member, and %d groups behind a cut; expected at most 2, at most %d, and at most 0.2%%",
				name, maxSiteMembers, maxShardCount, cutGroupCount, 2*meanCount)
		}
	}
}

func TestSiteSlotsKeepTheBoundOfStableMembers(t *testing.T) {
	sizes := slices.Repeat([]int{125}, 8)
	// The first members are those of the first site. Ten times the mean is 287.
	if _, maxShardCount, _ := measureGroups(makeFleetWithSlots(sizes, 2)); maxShardCount < 200 || maxShardCount > 350 {
		t.Errorf("one of two stable members holds %d shards; expected 200 to 350", maxShardCount)
	}
	view, change := makeFleet(sizes, 0), &model.ViewChange{}
	for index, listed := range view.Members {
		if member := *listed; index%4 == 0 {
			member.Stability, change.Admitted = 1, append(change.Admitted, &member)
		}
	}
	if _, _, count := measureGroups(applyWithMoves(view, change, model.ShardCount)); count != 7*model.ShardCount {
		t.Errorf("a quarter of stable members holds %d replicas; expected all", count)
	}
}

func TestChangesOfSitesReplaceNoMajority(t *testing.T) {
	const siteSize = 50
	for _, siteCount := range []int{4, 9, 20} {
		view := makeFleetWithSlots(slices.Repeat([]int{siteSize}, siteCount), 0)
		added, lost, renamed := &model.ViewChange{}, &model.ViewChange{}, &model.ViewChange{}
		for number := range siteSize {
			member := makeMember(10_000+number, 1)
			member.Site, added.Admitted = 1000, append(added.Admitted, member)
		}
		for _, listed := range view.Members {
			if member := *listed; member.Site == 1 {
				member.Site, renamed.Admitted, lost.Evicted = 2000, append(renamed.Admitted, &member), append(lost.Evicted, member.Device)
			}
		}
		for name, change := range map[string]*model.ViewChange{"added": added, "lost": lost, "renamed": renamed} {
			// Each moves about the share of one site, and a new site may raise SiteCount.
			movedCount, stalledCount := countMoves(view, applyWithMoves(view, change, 16))
			if maxCount := 2 * 7 * model.ShardCount / siteCount; movedCount > maxCount || stalledCount > 16 {
				t.Errorf("%d sites, one %s: %d replicas and %d majorities are new; expected at most %d and 16", siteCount, name, movedCount, stalledCount, maxCount)
			}
		}
	}
}

func TestSiteSlotsSpreadAndRecedeGradually(t *testing.T) {
	const moveCount = 1024
	view := makeFleet(slices.Repeat([]int{10}, 8), 0)
	requireSteps := func(expectedCounts ...int) {
		for _, expected := range expectedCounts {
			view = applyWithMoves(view, &model.ViewChange{}, moveCount)
			if count := int(view.Parameters.SiteSlots.ShardCount); count != expected || len(view.ChangedShards) > moveCount {
				t.Fatalf("%d shards have slots, and %d have changed; expected %d, and at most %d", count, len(view.ChangedShards), expected, moveCount)
			}
		}
	}
	requireSteps(1024, 2048, 3072, 4096, 4096)
	for site := range uint32(5) {
		view = changeSite(view, site+1, func(member *model.Member) { member.IsRemote = true })
	}
	requireSteps(3072, 2048, 1024, 0, 0)
}
