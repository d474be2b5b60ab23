package repair

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

const (
	fleetSize       = 4000
	fleetGroupSize  = 7
	fleetStepTime   = 5 * time.Second
	fleetWarmUpTime = 40 * time.Minute
	fleetRunTime    = 30 * time.Minute
	// fieldDropoutRate is the share of the fleet that is replaced each minute.
	fieldDropoutRate = 0.1
)

type fleetDevice struct {
	member   *model.Member
	joinedAt time.Duration
	isHolder bool
}

// fleetPolicy decides which devices hold shards.
type fleetPolicy struct {
	probation    time.Duration
	isStableOnly bool
}

// simulateFleet applies field churn to the real placement, and reports the shard copies that it causes.
// The first stableCount devices never leave, and the others make up for them.
func simulateFleet(b *testing.B, stableCount int, policy fleetPolicy) {
	random := rand.New(rand.NewPCG(1, 2))
	makeDevice := func(now time.Duration) fleetDevice {
		return fleetDevice{member: &model.Member{Peer: model.Peer{Device: model.DeriveDeviceID(model.PublicKey{}, random.Uint64())}}, joinedAt: now}
	}
	devices := make([]fleetDevice, fleetSize)
	for index := range devices {
		devices[index] = makeDevice(-policy.probation)
	}
	view := placement.BuildView(&model.Snapshot{GroupSize: fleetGroupSize}, model.ShardCount)
	dropoutProbability := fieldDropoutRate * fleetStepTime.Minutes() * fleetSize / float64(fleetSize-stableCount)
	copyCount, lossCount := 0, 0
	for now := time.Duration(0); now < fleetWarmUpTime+fleetRunTime; now += fleetStepTime {
		change := &model.ViewChange{}
		for index := range devices {
			d := &devices[index]
			if index >= stableCount && random.Float64() < dropoutProbability {
				if d.isHolder {
					change.Removed = append(change.Removed, d.member.Device)
				}
				*d = makeDevice(now)
			}
			if !d.isHolder && now-d.joinedAt >= policy.probation && (index < stableCount || !policy.isStableOnly) {
				d.isHolder, change.Admitted = true, append(change.Admitted, d.member)
			}
		}
		previous := view
		view = view.ApplyChange(change)
		if now < fleetWarmUpTime {
			continue
		}
		for _, shard := range view.ChangedShards {
			for _, device := range previous.GetGroup(shard).ListDevices() {
				if view.GetGroup(shard).FindDevice(device) < 0 {
					copyCount++
				}
				if slices.Contains(change.Removed, device) {
					lossCount++
				}
			}
		}
	}
	shardCounts := map[model.DeviceID]int{}
	for shard := range model.Shard(model.ShardCount) {
		for _, device := range view.GetGroup(shard).ListDevices() {
			shardCounts[device]++
		}
	}
	b.ReportMetric(float64(copyCount)/fleetRunTime.Minutes(), "copies/min")
	b.ReportMetric(float64(lossCount)/fleetRunTime.Minutes(), "lost-replicas/min")
	b.ReportMetric(float64(len(view.Members)), "holders")
	b.ReportMetric(float64(slices.Max(slices.Collect(maps.Values(shardCounts)))), "max-shards/device")
}

// BenchmarkHolderPolicy compares rules for which devices hold shards; see journal/shard-holders.md.
func BenchmarkHolderPolicy(b *testing.B) {
	for _, stableCount := range []int{0, fleetSize / 4} {
		for _, policy := range []fleetPolicy{{}, {probation: 2 * time.Minute}, {probation: 10 * time.Minute}, {isStableOnly: true}} {
			if stableCount > 0 || !policy.isStableOnly {
				b.Run(fmt.Sprintf("stable=%d/probation=%v/stable-only=%t", stableCount, policy.probation, policy.isStableOnly), func(b *testing.B) {
					for b.Loop() {
						simulateFleet(b, stableCount, policy)
					}
				})
			}
		}
	}
}
