package scheduler

import "cepheid.example/ceres/internal/model"

// GetActivity returns what this device is doing for a job.
func (s *Scheduler) GetActivity(key model.JobKey) model.Activity {
	switch t := s.tasks[key]; {
	case t == nil:
		return model.ActivityNone
	case t.slot.state == slotRunning:
		return model.ActivityRunning
	case t.remote != nil:
		return model.ActivityDispatched
	case t.proposal != nil && t.proposal.IsWritingOutcome():
		return model.ActivityCommitting
	case t.proposal == nil || !t.proposal.HoldsLease():
		return model.ActivityWaiting
	case t.isFetching:
		return model.ActivityFetching
	case t.slot.state == slotNone:
		return model.ActivityUnplaced
	}
	return model.ActivityQueued
}
