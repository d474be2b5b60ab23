package model

// Limits of the names in an Origin.
const (
	MaxDeviceNameSize = 32
	MaxFileNameSize   = 255
)

// Origin says who sent a job. It is not part of the spec: of several submissions
// of one job, the record keeps one. It is zero for a job of an earlier release.
type Origin struct {
	Device      DeviceID
	UnixSeconds uint32 // by the clock of Device
	DeviceName  string
	FileName    string
}
