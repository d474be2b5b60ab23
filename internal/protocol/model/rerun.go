package model

import "slices"

// RerunPurpose is why a job runs again without a lease.
type RerunPurpose uint8

// The values of RerunPurpose.
const (
	RerunSpotCheck     RerunPurpose = iota // checks a worker after its run (O4)
	RerunVerification                      // confirms a result before its commit (O6)
	RerunRecomputation                     // restores a lost output (O7)
	RerunPurposeCount                      // the number of purposes
)

// String returns the purpose's name in metrics.
func (p RerunPurpose) String() string {
	return [...]string{"spot_check", "verification", "recomputation"}[p]
}

// MaxFaultyWorkers bounds Policy.FaultyWorkers.
const MaxFaultyWorkers = 1024

// FaultyWorker is a device whose result two other devices have refuted (O5).
type FaultyWorker struct {
	Device DeviceID
	JobID  string // of that result
	Epoch  Epoch  // of the first view that lists it
}

// FindFaultyWorker returns the index in FaultyWorkers at which device is or belongs, and whether it is there.
func (p *Policy) FindFaultyWorker(device DeviceID) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.FaultyWorkers, device, func(worker FaultyWorker, device DeviceID) int {
		return worker.Device.Compare(device)
	})
}

// IsFaultyWorker reports whether device must run no jobs.
func (p *Policy) IsFaultyWorker(device DeviceID) bool {
	_, isFound := p.FindFaultyWorker(device)
	return isFound
}
