package core

import "time"

// GetQuorumUntil returns when the latest evidence of a quorum expires, whether or not the device is isolated.
func (c *Core) GetQuorumUntil() (quorumUntil time.Duration, isMember bool) {
	return c.env.QuorumUntil, c.env.IsMember
}

// SetPathFaults reports a change in the device's direct paths. An isolated device has no majority, so
// it refuses jobs at once. A device with either fault leaves the leader's role to others.
func (c *Core) SetPathFaults(isIsolated, dropsFullSize bool) {
	c.membership.SetPathFaults(isIsolated, dropsFullSize)
}
