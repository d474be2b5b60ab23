package core

import "cepheid.example/ceres/internal/protocol/model"

// SetQueryResponder sets the function by which the application answers queries. It must not block.
func (c *Core) SetQueryResponder(objectsTo func(query string) bool) { c.env.ObjectsTo = objectsTo }

// SetRefusedForkCheck sets the function whose result this device adds to its answer to every query. It must not block.
func (c *Core) SetRefusedForkCheck(hasRefusedFork func() bool) { c.env.HasRefusedFork = hasRefusedFork }

// QueryMembers asks every present member, and calls done exactly once.
func (c *Core) QueryMembers(request model.Query, done func(model.QueryResult)) {
	c.membership.Tree.QueryMembers(request, done)
}
