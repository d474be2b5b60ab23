package blob

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestUplinkRateIsMeasuredOnlyWhileSending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bitsPerSecond = 5e6
		devices := newTestNetwork(t, 3, fieldLink.withRate(bitsPerSecond), 1)
		origin := devices[0]
		for index := range byte(20) {
			ref := origin.put(makeRandomBytes(40<<10, index))
			devices[1].waitForBlob(ref, devices[1].startFetch(ref, origin))
			time.Sleep(time.Second)
		}
		if rate := origin.exchange.GetUplinkRate(); rate != 0 {
			t.Errorf("short uploads give a rate of %d bytes/s; expected none", rate)
		}
		startBackgroundFetches(devices[2], origin, 3)
		time.Sleep(time.Minute)
		if rate := float64(8 * origin.exchange.GetUplinkRate()); rate < 0.75*bitsPerSecond || rate > bitsPerSecond {
			t.Errorf("the rate is %.0f bit/s; expected nearly %.0f", rate, bitsPerSecond)
		}
	})
}
