package node

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const benchmarkSiteSize = 200

func makeBenchmarkMember(random *rand.Rand, siteCount int) *model.Member {
	var key model.PublicKey
	for index := range key {
		key[index] = byte(random.Uint32())
	}
	address := fmt.Sprintf("10.0.%d.%d:7400", random.IntN(siteCount), random.IntN(256))
	return &model.Member{Peer: model.Peer{Device: model.DeriveDeviceID(key, 0), Key: key, Incarnation: model.Incarnation(random.Uint64()), Address: address}, Workers: 1}
}

// BenchmarkViewChange reports the time of the work that every device does for a view, with one second of field churn in each.
func BenchmarkViewChange(b *testing.B) {
	for _, memberCount := range []int{1000, 4000, 10000, 20000} {
		b.Run(fmt.Sprint("members=", memberCount), func(b *testing.B) {
			random, siteCount := rand.New(rand.NewPCG(1, 2)), memberCount/benchmarkSiteSize
			snapshot := &model.Snapshot{Epoch: 1, GroupSize: 7, Parameters: model.ViewParameters{PlacementLimits: model.PlacementLimits{MaxSiteMembers: 3}}}
			for range memberCount {
				snapshot.Members = append(snapshot.Members, makeBenchmarkMember(random, siteCount))
			}
			slices.SortFunc(snapshot.Members, func(left, right *model.Member) int { return left.Device.Compare(right.Device) })
			startTime := time.Now()
			view, turnover := placement.BuildView(snapshot, model.ShardCount), &Turnover{}
			buildTime, times := time.Since(startTime), map[string]time.Duration{}
			measure := func(unit string, run func()) {
				startTime := time.Now()
				run()
				times[unit] += time.Since(startTime)
			}
			for b.Loop() {
				change, previous := &model.ViewChange{FieldSizeLimit: uint32(memberCount)}, view
				for _, index := range random.Perm(memberCount)[:(memberCount+300)/600] {
					change.Removed = append(change.Removed, view.Members[index].Device)
					change.Admitted = append(change.Admitted, makeBenchmarkMember(random, siteCount))
				}
				measure("groups-ms", func() { view = view.ApplyChange(change) })
				measure("layout-ms", func() { view.GetLayout(64) })
				measure("sites-ms", func() { view.ListSites() })
				measure("turnover-ms", func() { turnover = turnover.applyView(previous, view, time.Time{}) })
				if view.Epoch%64 == 0 {
					measure("checkpoint-ms", func() { wire.SnapshotFormat.Append(nil, view.MakeSnapshot()) })
				}
			}
			var total time.Duration
			for unit, elapsed := range times {
				total += elapsed
				b.ReportMetric(1000*elapsed.Seconds()/float64(b.N), unit)
			}
			b.ReportMetric(1000*total.Seconds()/float64(b.N), "total-ms")
			b.ReportMetric(1000*buildTime.Seconds(), "joiner-ms")
		})
	}
}
