package core

import "cepheid.example/ceres/internal/protocol/model"

// UpdateCatalog applies change, which is empty for a read, and calls done exactly once. See catalog.Catalog.Update.
func (c *Core) UpdateCatalog(change model.CatalogChange, done func(model.Catalog, model.Cause)) {
	c.membership.Catalog.Update(change, done)
}
