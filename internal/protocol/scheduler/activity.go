package scheduler

import "cepheid.example/ceres/internal/protocol/model"

// GetActivity returns what this device is doing for a job.
func (s *Scheduler) GetActivity(key model.JobKey) model.Activity {
	switch t := s.tasks[key]; {
	case t == nil:
		return model.ActivityNone
	case t.slot.state == slotRunning:
		return model.ActivityRunning
	case t.phase == phaseDispatched:
		return model.ActivityDispatched
	case t.phase == phaseProposing && t.proposal.IsWritingOutcome():
		return model.ActivityCommitting
	case t.phase != phaseProposing || !t.proposal.HoldsLease():
		return model.ActivityWaiting
	case t.isFetching():
		return model.ActivityFetching
	case t.slot.state == slotNone:
		return model.ActivityUnplaced
	}
	return model.ActivityQueued
}
