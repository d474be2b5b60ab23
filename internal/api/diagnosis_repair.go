package api

import (
	"cmp"
	"fmt"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/machine"
)

const (
	// The churn is that of the last churnWindow, or of the node's uptime if that is between minChurnWindow and churnWindow.
	churnWindow    = 10 * time.Minute
	minChurnWindow = time.Minute
	// Fewer than minChurnDepartures are single failures, which repair can take its time over.
	minChurnDepartures = 3
	// maxRepairShare of an uplink leaves room for jobs. In the simulator, outputs are first lost between 0.9 and 1.7.
	maxRepairShare = 0.5
	// assumedUplinkRate, in bytes per second, applies until the device has measured its uplink.
	assumedUplinkRate = int64(time.Second / machine.ByteTransferTime)
)

// diagnoseRepairLoad warns if the members hold more outputs than their uplinks can copy again as fast as devices are lost.
// Each lost device takes the mean share of the copies with it, and all members together send their replacements.
func diagnoseRepairLoad(status *node.Status, view node.View, now time.Time) []client.Problem {
	window, departureCount := min(churnWindow, max(minChurnWindow, status.Uptime)), 0
	for _, departure := range view.Departures {
		if now.Sub(departure.Time) <= window {
			departureCount++
		}
	}
	if departureCount < minChurnDepartures || status.MemberCount == 0 {
		return nil
	}
	lostShare := float64(departureCount) / float64(status.MemberCount) / window.Seconds()
	neededRate, uplinkRate := float64(status.MeanHeldSize)*lostShare, float64(cmp.Or(status.UplinkRate, assumedUplinkRate))
	if neededRate <= maxRepairShare*uplinkRate {
		return nil
	}
	uplink := "this device's has carried"
	if status.UplinkRate == 0 {
		uplink = "they are assumed to carry"
	}
	return []client.Problem{{
		Code: "repair_overloaded", Severity: client.SeverityWarning,
		Cause: fmt.Sprintf("large outputs may be lost: members hold about %d MB of them each, and %d have left in the last %v and not returned; "+
			"copying that again needs %.1f Mbit/s of every uplink, and %s %.1f",
			status.MeanHeldSize/1e6, departureCount, window.Round(time.Second), neededRate*8e-6, uplink, uplinkRate*8e-6),
		Remedy: "keep devices running, bring those that have left back with their data, or add devices that stay; " +
			"keep the inputs, because submitting a job again restores its output",
	}}
}
