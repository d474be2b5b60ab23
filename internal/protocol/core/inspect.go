package core

import "cepheid.example/ceres/internal/protocol/model"

// GetCoverage returns the closed epochs for which this device claims to hold
// every confirmed write of shard. The simulator checks that claim.
func (c *Core) GetCoverage(shard model.Shard) model.EpochSet { return c.repair.GetCoverage(shard) }

// GetPendingCount returns the number of uncommitted records on this device.
func (c *Core) GetPendingCount() int { return c.register.GetPendingCount() }

// CheckAccounting returns an error if the scheduler has leaked a save permit, a slot or backlog.
func (c *Core) CheckAccounting() error { return c.scheduler.CheckAccounting() }

// GetSampledPollCount returns how many of this device's presence polls have succeeded with fewer replies than a quorum.
func (c *Core) GetSampledPollCount() int { return c.membership.Presence.SampledPollCount }

// GetPollResultCount returns how many presence requests this device has answered as a poller.
func (c *Core) GetPollResultCount() int { return c.membership.Presence.ResultCount }
