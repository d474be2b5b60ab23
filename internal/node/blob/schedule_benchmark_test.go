package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestScheduleTmp(t *testing.T) {
	far, jittery := fieldLink, fieldLink
	far.delay, jittery.jitter = 150*time.Millisecond, 25*time.Millisecond
	for _, c := range []struct {
		name string
		uplink linkProfile
		limitedCount int
		downlinkRate float64
	}{{"field", fieldLink, 0, 0}, {"2slow", fieldLink, 2, 2e6}, {"80/20", fieldLink.withRate(80e6), 12, 20e6}, {"300ms", far, 0, 0}, {"2mbit", fieldLink.withRate(2e6), 0, 0}, {"jitter", jittery, 0, 0}} {
		var meanSum, lastSum float64
		var maxQueue, maxUplinkQueue time.Duration
		const seedCount = 2
		for seed := range uint64(seedCount) {
			synctest.Test(t, func(t *testing.T) {
				devices := newTestNetwork(t, 13, c.uplink, seed)
				origin, refs := devices[0], map[*testDevice][]model.BlobRef{}
				for index, d := range devices[1:] {
					if index%6 == 1 && c.limitedCount == 2 || c.limitedCount == 12 {
						d.configure(func() { d.downlink = &bottleneck{profile: linkProfile{bitsPerSecond: c.downlinkRate, maxQueueDelay: time.Second}} })
					}
					refs[d] = startBackgroundFetches(d, origin, 4)
					time.Sleep(time.Millisecond)
				}
				period := time.Duration(15e9*20e6/c.uplink.bitsPerSecond) / 600
				for step := range 600 {
					time.Sleep(period)
					count := 0
					for d, list := range refs {
						for _, ref := range list { if d.store.Has(ref) { count++ } }
						d.configure(func() { if d.downlink != nil { maxQueue = max(maxQueue, max(0, time.Until(d.downlink.busyUntil))-c.uplink.delay) } })
					}
					maxUplinkQueue = max(maxUplinkQueue, origin.getQueueDelay())
					meanSum += float64(count) / 600 / seedCount
					if step == 599 { lastSum += float64(count) / seedCount }
				}
			})
		}
		t.Logf("%-7s mean %.1f last %.1f receiver queue %v uplink queue %v", c.name, meanSum, lastSum, maxQueue.Round(time.Millisecond), maxUplinkQueue.Round(time.Millisecond))
	}
}
