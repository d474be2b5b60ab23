package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
)

// A device whose result two others have refuted is listed in the policy, and then runs no jobs (O5).

const (
	// maxVerdicts bounds the faulty workers that this device has found and that no view lists yet.
	maxVerdicts = 16
	// verdictRetryInterval is the pause after an attempt to amend the policy has failed.
	verdictRetryInterval = 5 * time.Second
)

// verdictQueue holds the faulty workers that this device adds to the policy, one at a time.
type verdictQueue struct {
	workers []model.FaultyWorker
	timer   machine.Timer
}

func (q *verdictQueue) contains(device model.DeviceID) bool {
	return slices.ContainsFunc(q.workers, func(worker model.FaultyWorker) bool { return worker.Device == device })
}

// ReportFaultyWorker stops giving jobs to device, and adds it to the policy.
func (s *Scheduler) ReportFaultyWorker(device model.DeviceID, jobID string) {
	q := &s.executor.verdicts
	if s.env.View.Policy.IsFaultyWorker(device) || q.contains(device) || len(q.workers) == maxVerdicts {
		return
	}
	s.env.Logger.Error("a worker has computed a wrong result, and gets no more jobs", "device", device, "job_id", jobID)
	q.workers = append(q.workers, model.FaultyWorker{Device: device, JobID: jobID})
	if len(q.workers) == 1 {
		s.env.StartTimer(&q.timer, 0, s.proposeVerdict)
	}
}

func (s *Scheduler) proposeVerdict() {
	q := &s.executor.verdicts
	handleResult := func(err error) {
		delay := verdictRetryInterval
		if err == nil {
			q.workers, delay = q.workers[1:], 0
		}
		if len(q.workers) > 0 {
			s.env.StartTimer(&q.timer, delay, s.proposeVerdict)
		}
	}
	switch {
	case s.env.View.Policy.IsFaultyWorker(q.workers[0].Device):
		handleResult(nil)
	case !s.env.HasMajority():
		// A pending amendment would keep an operator from recovering the mesh through this device.
		s.env.StartTimer(&q.timer, verdictRetryInterval, s.proposeVerdict)
	default:
		s.ListFaultyWorker(q.workers[0], handleResult)
	}
}

// isFaulty reports whether this device knows that device has computed a wrong result.
func (e *executor) isFaulty(device model.DeviceID) bool {
	isListed := e.env.View != nil && e.env.View.Policy.IsFaultyWorker(device)
	return (isListed || e.verdicts.contains(device)) && !mutation.IsRemoved(mutation.FaultyWorkerRunsNothing)
}

// isWorker reports whether member runs jobs while it is not paused.
func (w *workerTable) isWorker(member *model.Member) bool {
	return member.Workers > 0 && !member.IsAbsent() && !w.executor.isFaulty(member.Device)
}
