package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxRecoveryTasks bounds the jobs that one device has taken over.
	maxRecoveryTasks = 256
	// A job that has lost maxLostLeases holders runs only on a device that has been a member
	// for minStableTime. Devices that keep restarting are idle, and would attract it again and again.
	maxLostLeases = 2
	minStableTime = 10 * time.Second
)

// OnLeaseLapsed takes over a job whose record this device holds.
func (s *Scheduler) OnLeaseLapsed(key model.JobKey, record *model.Record) {
	if s.tasks[key] != nil || s.recoveryCount >= maxRecoveryTasks || s.concurrency.isAtLimit(s.recoveryCount) || !s.env.HasMajority() {
		return
	}
	if s.env.DefersOutcomes() && !record.IsDone() {
		return // The lease would only delay a holder of another history's outcome.
	}
	t := s.addTask(key, &record.Job, roleTakeover)
	t.saving.isConfirmed = record.Receipt != nil
	// A Done record has no input, so if the lease shows no record, its outcome is all that can be proposed.
	t.outcome, t.outcomeSpec, t.isOutcomeStored = record.Outcome, record.Spec, true
	// Take the lease before choosing a worker: most often the job turns out to be committed.
	t.propose()
}

// recordMembership notes when the current incarnation became a member.
func (s *Scheduler) recordMembership() {
	if s.env.IsMember && s.memberIncarnation != s.env.Self.Incarnation {
		s.memberIncarnation, s.stableAt = s.env.Self.Incarnation, s.env.Now()+minStableTime
	}
}

// deferToStableWorkers keeps the job off this device while that has only just joined, if earlier holders have failed.
func (t *task) deferToStableWorkers() {
	if t.proposal.GetLostLeaseCount() >= maxLostLeases && t.env.Now() < t.scheduler.stableAt {
		t.scheduler.executor.failures.avoidJob(t.key, t.scheduler.stableAt)
	}
}
