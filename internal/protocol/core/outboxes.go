package core

import "cepheid.example/ceres/internal/protocol/model"

// SetHasQueuedSheets sets whether this device's outbox has unsent sheets. All members know that two heartbeats later.
func (c *Core) SetHasQueuedSheets(hasQueuedSheets bool) { c.env.HasQueuedSheets = hasQueuedSheets }

// SetRefusedForkCheck sets the function by which this device keeps every member's surveys incomplete. It must not block.
func (c *Core) SetRefusedForkCheck(hasRefusedFork func() bool) { c.env.HasRefusedFork = hasRefusedFork }

// SurveyOutboxes asks every member whether it has unsent sheets, and calls done exactly once.
func (c *Core) SurveyOutboxes(done func(model.OutboxSurvey)) { c.membership.Tree.SurveyOutboxes(done) }

// GetQueueingDevice returns one of the members whose outboxes have unsent sheets, or the zero ID.
func (c *Core) GetQueueingDevice() model.DeviceID { return c.env.QueueingDevice }
