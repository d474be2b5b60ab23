package placement

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"cepheid.example/ceres/internal/protocol/model"
)

func makeMember(number int, incarnation model.Incarnation) *model.Member {
	address := fmt.Sprintf("10.0.%d.%d:7420", number%5, (number/10+int(incarnation))%256)
	return &model.Member{Peer: model.Peer{Device: model.DeriveDeviceID(model.PublicKey{}, uint64(number)), Incarnation: incarnation, Address: address}}
}

func makeView(memberCount, shardCount int) *View {
	change := &model.ViewChange{}
	for number := 1; number < memberCount; number++ {
		change.Admitted = append(change.Admitted, makeMember(number, 1))
	}
	return BuildView(MakeFirstSnapshot(*makeMember(0, 1), 7), shardCount).ApplyChange(change)
}

func selectBySorting(view *View, shard model.Shard) []*model.Member {
	members := slices.Clone(view.ListPresentMembers())
	getScore := func(member *model.Member) uint64 {
		scorer := view.makeScorer(member)
		return scorer.computeWeightedScore(shard)
	}
	slices.SortStableFunc(members, func(left, right *model.Member) int { return cmp.Compare(getScore(right), getScore(left)) })
	if view.Parameters.HasTiers && slices.ContainsFunc(members, func(member *model.Member) bool { return member.ShardLimit.AllowsShard(shard) }) {
		members = slices.DeleteFunc(members, func(member *model.Member) bool { return !member.ShardLimit.AllowsShard(shard) })
	}
	var withinLimit, beyondLimit []*model.Member
	counts := map[model.SiteID]uint8{}
	members = slices.DeleteFunc(members, func(member *model.Member) bool {
		site := member.GetSiteID()
		hasSlot := view.Parameters.HasTiers && view.hasSiteSlots(shard) && getScore(member) >= tierOrdinary && counts[site] < view.siteSlots[site].counts[shard]
		if hasSlot {
			withinLimit, counts[site] = append(withinLimit, member), counts[site]+1
		}
		return hasSlot
	})
	for _, member := range members {
		counts[member.GetSiteID()]++
		if limit := view.Parameters.MaxSiteMembers; limit == 0 || counts[member.GetSiteID()] <= limit {
			withinLimit = append(withinLimit, member)
		} else {
			beyondLimit = append(beyondLimit, member)
		}
	}
	return slices.Concat(withinLimit, beyondLimit)[:min(view.GroupSize, len(withinLimit)+len(beyondLimit))]
}

// omitRanking removes the only field that depends on the earlier views.
func omitRanking(group *Group) *Group {
	copied := *group
	copied.ranking = nil
	return &copied
}

// drawShardLimit returns nil for half of the members.
func drawShardLimit(t *rapid.T, shardCount model.Shard) *model.ShardLimit {
	if rapid.Bool().Draw(t, "hasSpace") {
		return nil
	}
	limit, kept, allowed := &model.ShardLimit{}, rapid.Uint32().Draw(t, "kept"), rapid.Uint32().Draw(t, "allowed")
	for shard := range shardCount {
		if (allowed&kept)>>shard&1 != 0 {
			limit.Kept = append(limit.Kept, shard)
		} else if allowed>>shard&1 != 0 {
			limit.Shed = append(limit.Shed, shard)
		}
	}
	return limit
}

// drawSiteSlots lists most sites of view, and one without members.
func drawSiteSlots(t *rapid.T, view *View) model.SiteSlots {
	if rapid.Bool().Draw(t, "hasNoSlots") {
		return model.SiteSlots{}
	}
	var weights []model.SiteWeight
	for _, site := range append([]Site{{ID: 1}}, view.ListSites()...) {
		if weight := rapid.Uint16Range(0, 5).Draw(t, "weight"); weight > 0 {
			weights = append(weights, model.SiteWeight{Site: site.ID, Weight: weight, IsStableFirst: weight%2 == 0})
		}
	}
	return model.SiteSlots{ShardCount: 24, SiteCount: rapid.Uint8Range(4, 7).Draw(t, "siteCount"), Weights: model.EncodeSiteWeights(weights)}
}

func TestIncrementalGroupsAgreeWithSorting(t *testing.T) {
	const shardCount = 32
	rapid.Check(t, func(t *rapid.T) {
		view := makeView(rapid.IntRange(1, 90).Draw(t, "size"), shardCount)
		for range 16 {
			change := &model.ViewChange{}
			if rapid.IntRange(0, 3).Draw(t, "newLimits") == 0 {
				change.Parameters.StableShardCount = rapid.SampledFrom([]uint16{1, 1024, model.ShardCount}).Draw(t, "stableShardCount")
				change.Parameters.MaxSiteMembers = rapid.Uint8Range(0, 4).Draw(t, "maxSiteMembers")
				change.Parameters.HasTiers = rapid.IntRange(0, 3).Draw(t, "tiers") > 0
				change.Parameters.SiteSlots = drawSiteSlots(t, view)
			} else if view.Parameters.SiteSlots.Weights != "" && rapid.Bool().Draw(t, "movesSlots") {
				change.Parameters = view.Parameters
				change.Parameters.SiteSlots.ShardCount = rapid.Uint16Range(0, shardCount).Draw(t, "slotShardCount")
			}
			if rapid.IntRange(0, 7).Draw(t, "allDisksLow") == 7 {
				for _, listed := range view.ListPresentMembers() {
					member := *listed
					member.ShardLimit, change.Admitted = drawShardLimit(t, shardCount), append(change.Admitted, &member)
					member.ShardLimit = cmp.Or(member.ShardLimit, &model.ShardLimit{})
				}
			}
			for _, number := range rapid.SliceOfN(rapid.IntRange(1, 24), 0, 4).Draw(t, "numbers") {
				member := makeMember(number, model.Incarnation(rapid.IntRange(1, 2).Draw(t, "incarnation")))
				member.AbsentSince = model.Epoch(rapid.IntRange(0, 5).Draw(t, "absence") / 5)
				member.IsSlow = rapid.IntRange(0, 3).Draw(t, "slowness") == 3
				member.IsRemote, member.ShardLimit = rapid.IntRange(0, 3).Draw(t, "remoteness") == 3, drawShardLimit(t, shardCount)
				member.Stability, member.Site = rapid.Uint8Range(0, 1).Draw(t, "stability"), rapid.Uint32Range(0, 2).Draw(t, "site")
				if number > 20 {
					copy(member.Device[:8], makeMember(1, 1).Device[:]) // These tie in every shard.
				}
				if rapid.Bool().Draw(t, "isRemoved") {
					change.Removed = append(change.Removed, member.Device)
				} else {
					change.Admitted = append(change.Admitted, member)
				}
			}
			next := view.ApplyChange(change)
			restored := BuildView(next.MakeSnapshot(), shardCount)
			if actual, expected := next.GetLayout(4).Subtrees, restored.GetLayout(4).Subtrees; !reflect.DeepEqual(actual, expected) {
				t.Fatalf("subtrees are %v; expected %v", actual, expected)
			}
			if next.PresentCount != restored.PresentCount || next.SlowCount != restored.SlowCount {
				t.Fatalf("%d present and %d slow members; expected %d and %d", next.PresentCount, next.SlowCount, restored.PresentCount, restored.SlowCount)
			}
			for shard := range model.Shard(shardCount) {
				group, previous := next.GetGroup(shard), view.GetGroup(shard)
				expected := &Group{Members: selectBySorting(next, shard), IntervalStart: next.Epoch, minScore: group.minScore}
				for position, member := range expected.Members {
					expected.firstBytes[position] = member.Device[0]
				}
				if expected.hasSameProcesses(previous) {
					expected.IntervalStart = previous.IntervalStart
				}
				if !reflect.DeepEqual(omitRanking(group), expected) || !reflect.DeepEqual(omitRanking(restored.GetGroup(shard)), expected) {
					t.Fatalf("shard %d: group %+v, restored %+v; expected %+v", shard, group, restored.GetGroup(shard), expected)
				}
				if expected.IntervalStart == next.Epoch && !view.MayEndInterval(change, shard) {
					t.Fatalf("MayEndInterval is false for shard %d, whose interval ends", shard)
				}
				if slices.Contains(next.ChangedShards, shard) != (expected.IntervalStart == next.Epoch) {
					t.Fatalf("shard %d with interval start %d: changed shards of epoch %d are %v", shard, expected.IntervalStart, next.Epoch, next.ChangedShards)
				}
			}
			view = next
		}
	})
}

func TestShardsSpreadEvenly(t *testing.T) {
	const memberCount = 100
	view := makeView(memberCount, model.ShardCount)
	counts := make(map[model.DeviceID]int)
	for shard := range model.Shard(model.ShardCount) {
		for _, member := range view.GetGroup(shard).Members {
			counts[member.Device]++
		}
	}
	// The mean is 287 with a standard deviation of 16.
	for _, member := range view.Members {
		if count := counts[member.Device]; count < 220 || count > 355 {
			t.Errorf("device %s holds %d shards; expected 220 to 355", member.Device, count)
		}
	}
}

// Stored views hold only members, so a changed score would move every shard of an existing mesh.
func TestScoreIsSplitMix64(t *testing.T) {
	if score := computeScore(0, 0); score != 0xe220a8397b1dcdaf {
		t.Errorf("score %#x; expected the first output of SplitMix64 for seed 0", score)
	}
}

func TestLineageSeparatesHistoriesAtAnyDistance(t *testing.T) {
	advance := func(view *View, count int) *View {
		for range count {
			view = view.ApplyChange(&model.ViewChange{})
		}
		return BuildView(view.MakeSnapshot(), 1)
	}
	restart := func(view *View, incarnation model.Incarnation) *View {
		return view.ApplyChange(&model.ViewChange{Admitted: []*model.Member{makeMember(0, incarnation)}, StartsBranch: true})
	}
	shared := advance(restart(makeView(3, 1), 2), 10)
	accepted := shared.ApplyChange(&model.ViewChange{Admitted: []*model.Member{makeMember(7, 1)}})
	for name, test := range map[string]struct {
		left, right *View
		isForked    bool
	}{
		"an ancestor":                       {shared, advance(shared, 1000), false},
		"an ancestor before a restart":      {shared, advance(restart(advance(shared, 5), 3), 1000), false},
		"the parent of a restart":           {shared, restart(shared, 3), false},
		"old disks far behind":              {restart(shared, 3), advance(shared, 1000), true},
		"old disks far ahead":               {advance(restart(shared, 3), 1000), advance(shared, 1), true},
		"two restarts":                      {advance(restart(shared, 3), 400), restart(shared, 4), true},
		"old disks with an accepted change": {advance(restart(accepted, 3), 1000), advance(shared, 1), true},
	} {
		for _, views := range [][2]*View{{test.left, test.right}, {test.right, test.left}} {
			epoch, isForked := views[0].GetHistory().FindFork(views[1].GetHistory())
			if isForked != test.isForked || isForked && (epoch > shared.Epoch || epoch+1 < shared.Epoch) {
				t.Errorf("%s: forked is %t after epoch %d; expected %t, and epoch %d or the one before", name, isForked, epoch, test.isForked, shared.Epoch)
			}
		}
	}
}

// BenchmarkApplyChange installs the views of 4,000 devices under field churn.
func BenchmarkApplyChange(b *testing.B) {
	const memberCount, replacedCount = 4000, 7
	view := makeView(memberCount, model.ShardCount)
	for first := 0; b.Loop(); first += replacedCount {
		change := &model.ViewChange{}
		for number := first; number < first+replacedCount; number++ {
			change.Removed, change.Admitted = append(change.Removed, makeMember(number, 1).Device), append(change.Admitted, makeMember(memberCount+number, 1))
		}
		view = view.ApplyChange(change)
		view.GetLayout(64)
	}
}

func TestSubtreesStayWithinSites(t *testing.T) {
	const siteCount, siteSize = 8, 125
	for name, locate := range map[string]func(member *model.Member, site, host int){
		"IPv4 subnets": func(m *model.Member, site, host int) { m.Address = fmt.Sprintf("10.0.%d.%d:7420", 3*site, 100+host) },
		"IPv6 subnets": func(m *model.Member, site, host int) {
			m.Address = fmt.Sprintf("[fd00:0:0:%x::%x]:7420", site, host*521)
		},
		"one address per NAT": func(m *model.Member, site, host int) { m.Address = fmt.Sprintf("192.0.2.%d:%d", site, 1024+host) },
		"labels on one subnet": func(m *model.Member, site, host int) {
			number := host*siteCount + site
			m.Address, m.Site = fmt.Sprintf("10.0.%d.%d:7420", number/256, number%256), uint32(site+1)
		},
	} {
		change, sites := &model.ViewChange{}, map[model.DeviceID]int{}
		for number := range siteCount * siteSize {
			member := makeMember(number, 1)
			locate(member, number%siteCount, number/siteCount)
			change.Admitted, sites[member.Device] = append(change.Admitted, member), number%siteCount
		}
		view := makeView(1, 1).ApplyChange(change)
		layout, memberCount := view.GetLayout(64), 0
		for subtree, indexes := range layout.Subtrees {
			for offset, index := range indexes {
				member := view.Members[index]
				isMisplaced := layout.Locations[index] != Location{uint16(subtree), uint16(offset)} || sites[member.Device] != sites[view.Members[indexes[0]].Device]
				if neighbour := layout.FindNeighbour(view, member); isMisplaced || offset >= 64 || neighbour == member || sites[neighbour.Device] != sites[member.Device] {
					t.Fatalf("%s: %s is at offset %d of subtree %d, with neighbour %s; expected both within its site", name, member.Address, offset, subtree, neighbour.Address)
				}
				memberCount++
			}
		}
		if memberCount != len(view.Members) || len(layout.Subtrees) > 3*siteCount {
			t.Errorf("%s: %d subtrees hold %d members; expected at most %d with %d", name, len(layout.Subtrees), memberCount, 3*siteCount, len(view.Members))
		}
	}
}

// BenchmarkGrowth installs the views of a mesh that grows to 1,000 devices, as a joiner does that replays them.
func BenchmarkGrowth(b *testing.B) {
	const memberCount, admittedCount = 1000, 25
	for b.Loop() {
		view := makeView(1, model.ShardCount)
		for first := 1; first < memberCount; first += admittedCount {
			change := &model.ViewChange{}
			for number := first; number < first+admittedCount; number++ {
				change.Admitted = append(change.Admitted, makeMember(number, 1))
			}
			view = view.ApplyChange(change)
		}
	}
}
