package model

// MaxMissingDevices bounds MissingDevices.Devices, and with it the growth of a snapshot, to about 7 KB.
const MaxMissingDevices = 256

// MissingDevice is a former member whose outbox may hold jobs.
type MissingDevice struct {
	Device      DeviceID
	Incarnation Incarnation // of its last entry
	AbsentSince Epoch       // the first view in which it was not present
}

// MissingDevices are the devices that the views up to Epoch have removed, unless they have returned or left for good, in the order of removal.
type MissingDevices struct {
	Epoch   Epoch
	Devices []MissingDevice
	// IsPartial means that Devices has overflowed, or lacks the members of another history. Only a resize clears it.
	IsPartial bool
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
