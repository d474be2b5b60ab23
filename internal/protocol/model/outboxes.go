package model

// MaxMissingDevices bounds MissingDevices.Devices, and with it the growth of a snapshot, to about 9 KB.
const MaxMissingDevices = 256

// MissingDevice is a former member whose outbox may hold jobs.
type MissingDevice struct {
	Device  DeviceID
	Address string // of its last entry
}

// MissingDevices are the devices that the views up to Epoch have removed, unless they have returned or left for good.
type MissingDevices struct {
	Epoch   Epoch
	Devices []MissingDevice // in the order of their removal
	// IsTruncated means that earlier devices were dropped from Devices. Only a resize clears it.
	IsTruncated bool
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
}
