package scheduler

import (
	"cmp"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Step 2: admission compares the scheduler's estimates with their limits, and names the limit that refuses a request:
// at its arrival (admitJob, admitRead), or later while its job is unsaved (the refuse methods of task).
// journal/admission-policy.md has the effect of removing each limit.

const (
	// maxTasks bounds the jobs that one device drives.
	maxTasks = 8192
	// maxTaskInputSize is the total of the tasks' inline inputs, in bytes, from which no new job is accepted.
	maxTaskInputSize = 24 << 20
	// maxUploadBacklog is the longest time in which all admitted inputs must be expected to be saved.
	maxUploadBacklog = 20 * time.Second
	// maxAdmittedWait is the longest expected queue of a device's own jobs that a new one may join.
	maxAdmittedWait = 8 * time.Second
	// maxOverloadedWait replaces it for declineWindow after a worker has declined a job, and if no other
	// worker is known. A longer queue would then add only latency and lease renewals.
	maxOverloadedWait = 1500 * time.Millisecond
	declineWindow     = time.Second
	// minOverloadedQueueLength raises maxOverloadedWait for long jobs, of which a few queue by chance far below the capacity.
	minOverloadedQueueLength = 6
)

// admission holds the state from which this device judges the load of the workers and of its uplink.
type admission struct {
	unsavedSize int64 // of the large inputs of the admitted jobs that are not saved yet
	// workersBusyUntil is declineWindow after the last declined job.
	workersBusyUntil time.Duration
	// meshOverloadedUntil is overloadPeriod after another overloaded device last declined a job. A queue is then no longer due to chance.
	meshOverloadedUntil time.Duration
	usage               usage
}

// admitJob chooses a worker for a new job, or returns why the job must be refused. Other
// devices' jobs in the local queue do not count, so that a flood elsewhere does not close admission here.
func (s *Scheduler) admitJob(job *model.Job, deadline time.Duration, runsOnOrigin bool) (choice workerChoice, reason model.RefusalReason) {
	if !s.hasTaskCapacity() {
		return workerChoice{}, model.RefusalMemoryLimit
	}
	if !runsOnOrigin {
		choice, reason = s.findWorkerForNewJob(job, deadline)
	}
	switch {
	case reason != model.RefusalNone:
		s.executor.recordOverload()
	case !runsOnOrigin && !s.canSaveInTime(job, choice):
		reason = model.RefusalUploadBacklog
	case s.concurrency.isAtLimit(s.concurrency.jobCount) && !s.env.BypassesLoadLimits:
		reason = model.RefusalConcurrencyLimit
	case !s.register.Congestion.AdmitRequest():
		reason = model.RefusalRateLimit
	}
	return choice, reason
}

// admitRead returns why a read of key must be refused. Unless it can join a waiterSet, it costs the network nearly as much as a job.
func (s *Scheduler) admitRead(key model.JobKey) model.RefusalReason {
	switch {
	case s.waiters[key] != nil:
	case s.concurrency.checkCongestion() && s.register.GetReadCount() >= s.concurrency.limit && !s.env.BypassesLoadLimits:
		return model.RefusalConcurrencyLimit
	case !s.register.Congestion.AdmitRequest():
		return model.RefusalRateLimit
	}
	return model.RefusalNone
}

func (s *Scheduler) hasTaskCapacity() bool {
	return len(s.tasks) < maxTasks && s.taskInputSize < maxTaskInputSize
}

func (s *Scheduler) findWorkerForNewJob(job *model.Job, deadline time.Duration) (workerChoice, model.RefusalReason) {
	ownWait, queueReason := s.executor.estimateOwnWait(), s.checkLocalQueue(job, deadline, s.env.BypassesLoadLimits)
	if queueReason != model.RefusalNone && (ownWait > maxAdmittedWait || s.env.Now() < s.admission.workersBusyUntil) {
		return workerChoice{}, queueReason
	}
	if !s.executor.isAccepting() {
		// Without a worker of its own a device cannot see the backlog, so it counts the jobs that it holds.
		ownWait = time.Duration(len(s.tasks)) * unknownRunTime
	}
	choice := s.chooseWorker(job, nil, deadline)
	switch {
	case choice.remote != nil:
	case queueReason != model.RefusalNone:
		return choice, queueReason
	case ownWait > maxAdmittedWait:
		return choice, model.RefusalQueueWait
	case ownWait+s.estimateOutputWait(job) > maxAdmittedWait:
		return choice, model.RefusalUploadBacklog
	}
	return choice, model.RefusalNone
}

// checkLocalQueue returns why a new job may not wait for this device's workers. bypassesLoadLimits is that of its request.
func (s *Scheduler) checkLocalQueue(job *model.Job, deadline time.Duration, bypassesLoadLimits bool) model.RefusalReason {
	e, maxWait := &s.executor, maxOverloadedWait
	if bypassesLoadLimits { // longer jobs may keep the queue above the limit for a short one
		maxWait = maxAdmittedWait
	} else if s.env.Now() >= s.admission.meshOverloadedUntil {
		maxWait = max(maxWait, min(maxAdmittedWait, minOverloadedQueueLength*e.estimateRunTime(job)))
	}
	switch {
	case e.estimateOwnWait() > maxWait, e.isOverloaded() && !e.isAccepting() && s.workers.hasBusyWorker():
		return model.RefusalQueueWait
	case !e.isAccepting():
	case e.isOverloaded() && s.wouldMissDeadline(job, deadline, true), e.isPausing(job, deadline, true):
		return model.RefusalDeadline
	}
	return model.RefusalNone
}

// refuseDeclinedJob refuses a new job that other workers have declined, unless it may wait for this device's. It reports
// whether that ended the task. workerReason, if known, replaces the local reason. The job has caused no quorum traffic yet.
func (t *task) refuseDeclinedJob(workerReason model.RefusalReason) bool {
	reason := t.scheduler.checkLocalQueue(t.job, t.deadline, t.bypassesLoadLimits)
	if !t.isNew() || reason == model.RefusalNone {
		return false
	}
	t.scheduler.executor.recordOverload()
	return t.refuseOwner(cmp.Or(workerReason, reason))
}

// refuseExcessJob handles a decline with ExceedsShare, which further workers would repeat. It reports whether that ended the task.
func (t *task) refuseExcessJob() bool {
	t.scheduler.admission.meshOverloadedUntil = t.env.Now() + overloadPeriod
	e := &t.scheduler.executor
	if !e.isAccepting() {
		e.recordOverload() // It has no queue of its own that would show it.
	}
	return t.refuseDeclinedJob(model.RefusalFairShare)
}

// refuseLateJob answers the client that started the task, if it still waits. The job has become too late in the queue.
func (t *task) refuseLateJob() {
	if t.owner != nil && t.owner.isOwner {
		t.scheduler.executor.recordOverload()
		t.scheduler.waiters[t.key].answer(t.owner, model.MakeRefusal(model.RefusalDeadline))
	}
}

// OnCongestion implements register.Driver. A burst is admitted whole until the leader's limit arrives. Refusing
// the jobs that have cost only a Prepare so far keeps that backlog from occupying the network for long.
func (t *task) OnCongestion() bool {
	return t.isNew() && !t.bypassesLoadLimits && len(t.excluded) == 0 && t.outcome == nil && t.slot.state != slotRunning &&
		(t.loan == nil || t.loan.cancel == nil) && t.refuseOwner(model.RefusalRateLimit)
}

// isNew reports whether the task's client still waits, and no earlier proposal can have written the job.
func (t *task) isNew() bool { return t.isAdmitted && t.predecessor.Epoch == 0 && t.owner.isOwner }

// refuseOwner answers the client that started the task, and reports whether that ended the task.
func (t *task) refuseOwner(reason model.RefusalReason) bool {
	t.scheduler.waiters[t.key].answer(t.owner, model.MakeRefusal(reason))
	if t.isAwaited() {
		return false
	}
	t.end()
	return true
}

// canSaveInTime reports whether a large input can be uploaded within maxUploadBacklog, or needs
// no upload because its program is known to finish on this device before then.
func (s *Scheduler) canSaveInTime(job *model.Job, choice workerChoice) bool {
	size := int64(s.getUploadSize(job))
	if size == 0 || s.admission.unsavedSize == 0 || s.uploads.estimateTime(s.admission.unsavedSize+size) <= maxUploadBacklog {
		return true
	}
	return s.executor.hasRunProgram(job) && choice.remote == nil && s.executor.isAccepting()
}

func (t *task) leaveAdmission() {
	if t.isAdmitted {
		t.isAdmitted = false
		t.scheduler.admission.unsavedSize -= int64(t.admittedSize)
		t.scheduler.concurrency.finishJob()
	}
}
