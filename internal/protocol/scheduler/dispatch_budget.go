package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// A Dispatch carries its job's inline input, and competes with the outputs for the uplink. In an overload most are
// declined or repeated, which lengthens the backlog that they were sent to avoid. The budget bounds that waste.

const (
	// wastedDispatchFactor is the inverse of the share of the uplink that declined and repeated dispatches may use.
	wastedDispatchFactor = 8
	// maxDispatchDebt is the burst that the budget allows.
	maxDispatchDebt = 2 * time.Second
	// maxDispatchDelay bounds the effect of the dispatches that were in flight when the budget ran out.
	maxDispatchDelay = 2 * time.Second
)

// recordDeclinedDispatch charges the budget only if this device can run job instead. Otherwise job would wait
// for the budget under a lease, after which busy workers decline it more often, and the debt would renew itself.
func (s *Scheduler) recordDeclinedDispatch(job *model.Job) {
	if s.executor.isAvailable() && !isSlow(s.env.Self) {
		s.recordWastedDispatch(job)
	}
}

// recordWastedDispatch charges the budget with one Dispatch of job that was declined or has had no answer.
func (s *Scheduler) recordWastedDispatch(job *model.Job) {
	if q := &s.smallUploads; len(job.Input) >= minCountedPayloadSize && (q.isSaturated() || !s.executor.isNetworkWired()) {
		now, cost := s.env.Now(), wastedDispatchFactor*time.Duration(len(job.Input))*q.estimateByteTime()
		s.dispatchDebtUntil = min(max(s.dispatchDebtUntil, now)+cost, now+maxDispatchDebt+maxDispatchDelay)
	}
}

// getDispatchDelay returns the time until the budget allows a Dispatch of job, or 0.
func (s *Scheduler) getDispatchDelay(job *model.Job) time.Duration {
	if len(job.Input) < minCountedPayloadSize {
		return 0
	}
	return max(0, s.dispatchDebtUntil-s.env.Now()-maxDispatchDebt)
}
