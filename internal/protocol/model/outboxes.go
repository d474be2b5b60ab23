package model

import (
	"cmp"
	"slices"
)

// MaxMissingDevices bounds MissingDevices.Devices, and with it the growth of a snapshot, to about 7 KB.
const MaxMissingDevices = 256

// MissingDevice is a former member whose outbox may hold jobs.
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

// CountDevices returns a lower bound of the devices that may hold jobs.
func (m *MissingDevices) CountDevices() int {
	if m.IsPartial {
		return len(m.Devices) + 1
	}
	return len(m.Devices)
}

// OutboxState is the evidence about one device's unsent sheets.
type OutboxState uint8

// The values of OutboxState.
const (
	OutboxUnknown OutboxState = iota
	OutboxHasSheets
	OutboxHasNoSheets
)

// OutboxSurvey is the evidence about every device that may hold an unsent sheet.
type OutboxSurvey struct {
	States map[DeviceID]OutboxState
	// UnnamedCount is a lower bound of the further devices, whose IDs the view does not have.
	UnnamedCount int
	// HasRefusedFork means that a refused handshake hides a device of another history from some member.
	HasRefusedFork bool
}
