package model

import (
	"cmp"
	"slices"
)

// MaxMissingDevices bounds MissingDevices.Devices, and with it the growth of a snapshot, to about 7 KB.
const MaxMissingDevices = 256

// MissingDevice is a former member that may return.
type MissingDevice struct {
	Device      DeviceID
	Incarnation Incarnation // of its last entry
	AbsentSince Epoch       // the first view in which it was not present
}

// MissingDevices are the devices that the views up to Epoch have removed, unless they have returned or left for good, oldest first.
type MissingDevices struct {
	Epoch   Epoch
	Devices []MissingDevice
	// IsPartial means that Devices has overflowed, or lacks the members of another history. Only a resize clears it.
	IsPartial bool
}

// MakeMissingDevices keeps the last MaxMissingDevices of devices.
func MakeMissingDevices(epoch Epoch, devices []MissingDevice, isPartial bool) MissingDevices {
	droppedCount := max(0, len(devices)-MaxMissingDevices)
	missing := MissingDevices{Epoch: epoch, IsPartial: isPartial || droppedCount > 0}
	missing.Devices = append(missing.Devices, devices[droppedCount:]...) // nil if empty, as after decoding
	return missing
}

// Union merges two lists of one epoch. The result depends on the order of neither the operands nor their devices.
func (m *MissingDevices) Union(other MissingDevices) MissingDevices {
	devices := slices.Concat(m.Devices, other.Devices)
	slices.SortFunc(devices, func(left, right MissingDevice) int {
		return cmp.Or(left.Device.Compare(right.Device), cmp.Compare(right.AbsentSince, left.AbsentSince), cmp.Compare(left.Incarnation, right.Incarnation))
	})
	devices = slices.CompactFunc(devices, func(left, right MissingDevice) bool { return left.Device == right.Device })
	slices.SortStableFunc(devices, func(left, right MissingDevice) int { return cmp.Compare(left.AbsentSince, right.AbsentSince) })
	return MakeMissingDevices(m.Epoch, devices, m.IsPartial || other.IsPartial)
}

// CountDevices returns a lower bound of the devices that may return.
func (m *MissingDevices) CountDevices() int {
	if m.IsPartial {
		return len(m.Devices) + 1
	}
	return len(m.Devices)
}
