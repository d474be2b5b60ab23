package core

import "time"

// GetQuorumUntil returns when the latest evidence of a quorum expires, whether or not the device is isolated.
func (c *Core) GetQuorumUntil() (quorumUntil time.Duration, isMember bool) {
	return c.env.QuorumUntil, c.env.IsMember
}

// SetSite changes the value of model.Member.Site that the view lists for this device.
func (c *Core) SetSite(site uint32) { c.membership.SetSite(site) }

// SetIsolated reports whether only rounds connect this device to the majority. It then has
// no majority, so it refuses jobs at once, and it leaves the leader's role to others.
func (c *Core) SetIsolated(isIsolated bool) { c.membership.SetIsolated(isIsolated) }
