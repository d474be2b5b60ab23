package core

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// OfferWorker records the latest offer of a trusted attached device in this member's site.
func (c *Core) OfferWorker(device *model.Peer, offer model.WorkerOffer) {
	c.scheduler.OfferWorker(device, offer)
}

// SubmitToOrigin is Submit for a job whose input only the attached device origin has, and which runs there or not at all.
// After model.CausePayloadLost, the driver copies the input and calls Submit.
func (c *Core) SubmitToOrigin(job *model.Job, origin *model.Peer, offer model.WorkerOffer, wait time.Duration, done func(model.Answer)) (cancel func()) {
	return c.scheduler.SubmitToOrigin(job, origin, offer, wait, done)
}
