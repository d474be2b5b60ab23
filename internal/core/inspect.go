package core

import "cepheid.example/ceres/internal/model"

// GetCoverage returns the closed epochs for which this device claims to hold
// every confirmed write of shard. The simulator checks that claim.
func (c *Core) GetCoverage(shard model.Shard) model.EpochSet { return c.repair.GetCoverage(shard) }
