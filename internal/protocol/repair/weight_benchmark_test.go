package repair

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// weightedDevice has an exponentially distributed distance from one shard. The least weighted distances form the group.
type weightedDevice struct {
	distance             float64
	provedAt, departsAt  time.Duration
	isLongLived, hasCopy bool
}

// weightPolicy decides which devices hold a shard.
type weightPolicy struct {
	name string
	// weight divides the distance of a stable device, unless that exceeds maxLoadFactor times the mean share.
	weight, maxLoadFactor float64
	// stableAge is the least age of a stable device. With 0 the long-lived devices are declared.
	stableAge time.Duration
	// isSticky keeps each holder until it departs.
	isSticky bool
}

func (p *weightPolicy) computeDistance(d *weightedDevice, now time.Duration) float64 {
	isStable := p.stableAge == 0 && d.isLongLived || p.stableAge != 0 && now >= d.provedAt
	switch {
	case p.isSticky && d.hasCopy:
		return 0
	case isStable && d.distance < p.maxLoadFactor*fleetGroupSize/fleetSize:
		return d.distance / p.weight
	}
	return d.distance
}

// countCopies returns the copies a minute of one shard under field churn. A quarter of the fleet departs 20 times less often, and none returns.
func (p *weightPolicy) countCopies(random *rand.Rand) float64 {
	const warmUpTime, runTime, shortLifetime = 4 * time.Hour, 12 * time.Hour, (0.75 + 0.25/20) / fieldDropoutRate * float64(time.Minute)
	devices, copyCount := make([]weightedDevice, fleetSize), 0
	var group []*weightedDevice
	for now := time.Duration(0); now < warmUpTime+runTime; now += 3 * fleetStepTime {
		group = group[:0]
		for index := range devices {
			d := &devices[index]
			if now >= d.departsAt {
				lifetime := random.ExpFloat64() * shortLifetime
				if index < fleetSize/4 {
					lifetime *= 20
				}
				proofTime := time.Duration((1 + random.Float64()) * float64(p.stableAge))
				*d = weightedDevice{distance: random.ExpFloat64(), provedAt: now + proofTime, departsAt: d.departsAt + time.Duration(lifetime), isLongLived: index < fleetSize/4}
			}
			if len(group) < fleetGroupSize || p.computeDistance(d, now) < p.computeDistance(group[fleetGroupSize-1], now) {
				group = append(group[:min(len(group), fleetGroupSize-1)], d)
				slices.SortFunc(group, func(left, right *weightedDevice) int {
					return cmp.Compare(p.computeDistance(left, now), p.computeDistance(right, now))
				})
			}
		}
		for _, d := range group {
			if !d.hasCopy && now >= warmUpTime {
				copyCount++
			}
			d.hasCopy = true
		}
	}
	return float64(copyCount) / runTime.Minutes()
}

// BenchmarkWeightPolicy compares weights for stable devices; see journal/stable-devices.md.
func BenchmarkWeightPolicy(b *testing.B) {
	const shardCount = 24
	unlimited := math.Inf(1)
	for _, policy := range []weightPolicy{
		{name: "equal", weight: 1},
		{name: "sticky", weight: 1, isSticky: true},
		{name: "declared,weight=100", weight: 100, maxLoadFactor: unlimited},
		{name: "declared,factor=10", weight: 1 << 32, maxLoadFactor: 10},
		{name: "30m,weight=100", weight: 100, maxLoadFactor: unlimited, stableAge: 30 * time.Minute},
		{name: "30m,unbounded", weight: 1 << 32, maxLoadFactor: unlimited, stableAge: 30 * time.Minute},
		{name: "30m,factor=6", weight: 1 << 32, maxLoadFactor: 6, stableAge: 30 * time.Minute},
		{name: "30m,factor=10", weight: 1 << 32, maxLoadFactor: 10, stableAge: 30 * time.Minute},
		{name: "15m,factor=10", weight: 1 << 32, maxLoadFactor: 10, stableAge: 15 * time.Minute},
		{name: "1h,factor=10", weight: 1 << 32, maxLoadFactor: 10, stableAge: time.Hour},
	} {
		b.Run(policy.name, func(b *testing.B) {
			for b.Loop() {
				random, sum := rand.New(rand.NewPCG(1, 2)), 0.0
				for range shardCount {
					sum += policy.countCopies(random)
				}
				b.ReportMetric(sum/shardCount, "copies/shard/min")
			}
		})
	}
}
