package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxAdmittedWait is the longest expected queue of a device's own jobs that a new one may join.
	maxAdmittedWait = 8 * time.Second
	// maxOverloadedWait takes its place for declineMemory after a worker has declined a job, and if no other
	// worker is known. A longer queue would then add only latency and lease renewals.
	maxOverloadedWait = 1500 * time.Millisecond
	declineMemory     = time.Second
	// minOverloadedQueueLength raises maxOverloadedWait for long jobs, of which a few queue by chance far below the capacity.
	minOverloadedQueueLength = 6
)

// admission holds the state from which this device judges the load of the workers and of its uplink.
type admission struct {
	unsavedSize int64 // of the large inputs of the admitted jobs that are not saved yet
	// workersBusyUntil is declineMemory after the last declined job.
	workersBusyUntil time.Duration
	// meshOverloadedUntil is overloadPeriod after another overloaded device last declined a job. A queue is then no longer due to chance.
	meshOverloadedUntil time.Duration
	usage               usage
}

// admitJob chooses a worker for a new job, or reports that the job must be refused. Other
// devices' jobs in the local queue do not count, so that a flood elsewhere does not close admission here.
func (s *Scheduler) admitJob(job *model.Job, deadline time.Duration) (choice workerChoice, isAdmitted bool) {
	if !s.hasTaskCapacity() {
		return choice, false
	}
	choice, hasWorker := s.findWorkerForNewJob(job, deadline)
	if !hasWorker {
		s.executor.recordOverload()
		return choice, false
	}
	return choice, s.canSaveInTime(job, choice) && s.congestion.hasCapacity()
}

func (s *Scheduler) findWorkerForNewJob(job *model.Job, deadline time.Duration) (choice workerChoice, hasWorker bool) {
	ownWait, isQueueLong := s.executor.estimateOwnWait(), s.isQueueLong(job, deadline)
	if ownWait > maxAdmittedWait || isQueueLong && s.env.Now() < s.admission.workersBusyUntil {
		return choice, false
	}
	choice = s.chooseWorker(job, nil, deadline)
	if choice.remote != nil {
		return choice, true
	}
	if !s.executor.isAccepting() {
		// Without a worker of its own a device cannot see the backlog, so it counts the jobs that it holds.
		ownWait = time.Duration(len(s.tasks)) * unknownRunTime
	}
	return choice, !isQueueLong && ownWait+s.estimateOutputWait(job) <= maxAdmittedWait
}

func (s *Scheduler) isQueueLong(job *model.Job, deadline time.Duration) bool {
	if !s.executor.isAccepting() && s.executor.isOverloaded() && s.workers.hasBusyWorker() {
		return true
	}
	maxWait := maxOverloadedWait
	if s.env.Now() >= s.admission.meshOverloadedUntil {
		maxWait = max(maxWait, min(maxAdmittedWait, minOverloadedQueueLength*s.executor.estimateRunTime(job)))
	}
	return s.executor.estimateOwnWait() > maxWait ||
		s.executor.isOverloaded() && s.executor.isAccepting() && s.wouldMissDeadline(job, deadline, true)
}

// refuseJobIfQueueIsLong refuses a new job that other workers have declined, if the local queue
// is long too. It reports whether that ended the task. The job has caused no quorum traffic yet.
func (t *task) refuseJobIfQueueIsLong() bool {
	if !t.isNew() || !t.scheduler.isQueueLong(t.job, t.deadline) {
		return false
	}
	t.scheduler.executor.recordOverload()
	return t.refuseOwner()
}

// isNew reports whether the task's client still waits, and no earlier proposal can have written the job.
func (t *task) isNew() bool { return t.isAdmitted && t.predecessor.Epoch == 0 && t.owner.isOwner }

// refuseOwner answers the client that started the task, and reports whether that ended the task.
func (t *task) refuseOwner() bool {
	t.scheduler.inquiries[t.key].answer(t.owner, model.Answer{Cause: model.CauseOverloaded})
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
