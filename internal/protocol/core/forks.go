package core

import "cepheid.example/ceres/internal/protocol/machine"

// HasMajority reports whether this device is in a history that can commit.
func (c *Core) HasMajority() bool { return c.env.HasMajority() }

// ObserveRefusal stops new jobs and outcomes on all members for a few heartbeats, because another history refuses this device (V7).
func (c *Core) ObserveRefusal() { c.membership.ObserveRefusal() }

// GetMergeStage returns what this history awaits of another.
func (c *Core) GetMergeStage() machine.MergeStage { return c.env.GetMergeStage() }
