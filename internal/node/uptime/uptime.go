// Package uptime reads a clock that nobody can set, and that runs during a suspension and across restarts of a process.
package uptime

import "time"

// Reading is the time since a boot. It is stored, so its JSON names never change. It is zero where the system has no such clock.
type Reading struct {
	BootID  string        `json:"boot_id"`
	Elapsed time.Duration `json:"elapsed_ns"`
}

// Subtract returns the time since earlier, which is known only within one boot.
func (r Reading) Subtract(earlier Reading) (elapsed time.Duration, isKnown bool) {
	return r.Elapsed - earlier.Elapsed, r.BootID != "" && r.BootID == earlier.BootID
}
