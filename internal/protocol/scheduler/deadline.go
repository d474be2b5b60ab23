package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// A submission's wait is its deadline. A device with spare capacity treats it only as the time of
// the answer "saved". An overloaded one spends its workers on the jobs that can commit by then.
// journal/deadline-admission.md has the measurements.

const (
	// minDeadline is the shortest wait that counts as a deadline. A client that waits less expects "saved".
	minDeadline = 500 * time.Millisecond
	// overloadPeriod is how long a device counts as overloaded after it has refused a job for lack of workers.
	overloadPeriod = 2 * time.Second
	// commitRoundTrips covers the dispatch or the lease, the write of the outcome and its barrier.
	commitRoundTrips = 4
)

// makeDeadline returns the time by which a client that waits for wait expects the outcome of job, or 0 if it cannot expect one.
func (s *Scheduler) makeDeadline(job *model.Job, wait time.Duration) time.Duration {
	if wait < max(minDeadline, s.executor.estimateRunTime(job)) {
		return 0
	}
	return s.env.Now() + wait
}

func (e *executor) isOverloaded() bool { return e.env.Now() < e.overloadedUntil }

func (e *executor) recordOverload() { e.overloadedUntil = e.env.Now() + overloadPeriod }

func (s *Scheduler) estimateCommitTime() time.Duration {
	return commitRoundTrips * s.env.RoundTrip.GetMean()
}

// estimateLateness returns by how much job would miss deadline if it started here after wait.
func (s *Scheduler) estimateLateness(job *model.Job, deadline, wait time.Duration) time.Duration {
	return s.env.Now() + wait + s.executor.estimateElapsedTime(s.executor.estimateRunTime(job)) + s.estimateCommitTime() - deadline
}

// wouldMissDeadline reports whether a new job would commit after deadline if it joined the own or the dispatched jobs.
func (s *Scheduler) wouldMissDeadline(job *model.Job, deadline time.Duration, isOwn bool) bool {
	e := &s.executor
	if deadline == 0 || e.hasFreeSlot() {
		return false
	}
	runTime := e.estimateRunTime(job)
	wait := e.estimateFirstFinish() + e.estimateQueueTime(runTime, isOwn)
	if isOwn {
		// The end of the queue is for less served devices, unless the worker would then become idle.
		wait += max(0, min(e.estimateDrainTime(runTime), wait-s.estimateCommitTime()))
	}
	return s.estimateLateness(job, deadline, wait) > 0
}

// isTooLate reports whether, in an overload, a waiting job would miss its deadline even as the next to run.
func (t *task) isTooLate() bool {
	s := t.scheduler
	return t.deadline != 0 && s.executor.isOverloaded() && s.estimateLateness(t.job, t.deadline, s.executor.estimateFirstFinish()) > s.estimateCommitTime()
}
