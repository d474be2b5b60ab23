package placement

import (
	"fmt"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func applyWithSiteCount(view *View, change *model.ViewChange, maxSiteCount int) *View {
	change.Parameters = model.ViewParameters{MaxFlatSize: 16, PlacementLimits: view.ChoosePlacementLimits(change, testMaxShare, maxSiteCount)}
	return view.ApplyChange(change)
}

// describeMoves returns the shares of the replicas that are new in next, and of the groups that have no majority of old members.
func describeMoves(view, next *View) string {
	movedCount, stalledCount := 0, 0
	for shard, group := range next.groups {
		count := len(slices.DeleteFunc(group.ListDevices(), func(device model.DeviceID) bool { return view.groups[shard].FindDevice(device) >= 0 }))
		movedCount += count
		if 2*count >= len(group.Members) {
			stalledCount++
		}
	}
	return fmt.Sprintf("%.1f%% moved, %.1f%% stalled", 100*float64(movedCount)/(7*model.ShardCount), 100*float64(stalledCount)/model.ShardCount)
}

// BenchmarkSiteChanges logs what a change of the sites moves, with and without site slots.
func BenchmarkSiteChanges(b *testing.B) {
	const siteSize = 50
	for _, siteCount := range []int{3, 8, 9, 20} {
		for _, maxSiteCount := range []int{0, 4, 6} {
			plain := makeFleet(slices.Repeat([]int{siteSize}, siteCount), 0)
			view, added, renamed := applyWithSiteCount(plain, &model.ViewChange{}, maxSiteCount), &model.ViewChange{}, &model.ViewChange{}
			for number := range siteSize {
				member := makeMember(10_000+number, 1)
				member.Site, added.Admitted = 1000, append(added.Admitted, member)
			}
			for _, listed := range view.Members {
				if member := *listed; member.Site == 1 {
					member.Site, renamed.Admitted = 2000, append(renamed.Admitted, &member)
				}
			}
			cutCount := 0
			for _, group := range view.groups {
				if !slices.ContainsFunc(group.Members, func(member *model.Member) bool { return int(member.Site) > siteCount*2/5 }) {
					cutCount++
				}
			}
			fmt.Printf("%d sites, groups of %d: %d behind a cut; upgrade %s; new site %s; renamed site %s\n", siteCount, view.Parameters.GroupSiteCount, cutCount,
				describeMoves(plain, view), describeMoves(view, applyWithSiteCount(view, added, maxSiteCount)), describeMoves(view, applyWithSiteCount(view, renamed, maxSiteCount)))
		}
	}
	for b.Loop() {
		makeFleet([]int{siteSize}, 0)
	}
}
