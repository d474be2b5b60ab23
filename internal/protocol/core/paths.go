package core

import "time"

// GetQuorumUntil returns when the latest evidence of a quorum expires, whether or not the device is isolated.
func (c *Core) GetQuorumUntil() (quorumUntil time.Duration, isMember bool) {
	return c.env.QuorumUntil, c.env.IsMember
}

// SetIsolated reports whether only relays connect this device to the majority. It then has
// no majority, so it refuses jobs at once, and it leaves the leader's role to others.
func (c *Core) SetIsolated(isIsolated bool) { c.membership.SetIsolated(isIsolated) }
