package sim

import (
	"cmp"
	"math"
	"time"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/placement"
)

// fieldChurnRate is the share of the devices that may drop out each minute.
const fieldChurnRate = 0.1

// field bounds the number of devices by which P4 counts a majority, whatever the views list.
type field struct {
	// devices holds the epoch of the first view that listed each device, unless an operator has excluded it.
	devices map[model.DeviceID]model.Epoch
	// At peakTime, peakSize members were running. Only a loss no faster than field churn makes the field smaller.
	peakSize float64
	peakTime time.Duration
}

func (f *field) getMinSize(now time.Duration) float64 {
	return f.peakSize * math.Pow(1-fieldChurnRate, (now-f.peakTime).Minutes())
}

// updateField accounts for view, the successor of previous, which may be nil.
func (s *simulation) updateField(previous, view *placement.View) {
	f, runningCount := &s.field, 0
	minSize := f.getMinSize(s.now)
	for _, member := range view.Members {
		f.devices[member.Device] = cmp.Or(f.devices[member.Device], view.Epoch)
		if isReachable(s.findProcess(&member.Peer)) {
			runningCount++
		}
	}
	if previous != nil && len(view.Policy.RevokedKeys)+len(view.Policy.AbandonedDevices) > len(previous.Policy.RevokedKeys)+len(previous.Policy.AbandonedDevices) {
		for id := range f.devices {
			if view.Policy.IsRevoked(id) || view.Policy.IsAbandoned(id) {
				delete(f.devices, id)
				minSize--
			}
		}
	}
	f.peakSize, f.peakTime = max(minSize, float64(runningCount)), s.now
}

// hasClearFieldMajority reports whether r holds a clear majority of all devices that have joined up to epoch.
func (r region) hasClearFieldMajority(epoch model.Epoch) bool {
	deviceCount, presentCount := 0, 0
	for id, firstEpoch := range r.field.devices {
		if firstEpoch > epoch {
			continue
		}
		deviceCount++
		if p := r.findConnectedProcess(id); p != nil && !p.device.isCopy {
			presentCount++
		}
	}
	return presentCount >= getClearMajoritySize(deviceCount)
}
