package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/register"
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

	maxAdmissionLimit = 4096
	// congestionDelay is the queueing delay in a quorum round trip that counts as congestion.
	congestionDelay = 250 * time.Millisecond
	// barrierCongestionDelay is the same for a barrier. It exceeds the time to replace a dead runner.
	barrierCongestionDelay = 1500 * time.Millisecond
	// congestionMemory is how long after the last sign of congestion the limit is lifted.
	congestionMemory = 10 * time.Second
	// firstCutSlack keeps one slow moment from refusing the jobs of a lightly loaded device.
	firstCutSlack = 4
	// A device that sees no majority, perhaps because of overload, still looks up committed records.
	// It may fail lookupBurst times at once, and then once per lookupInterval.
	lookupBurst    = 4
	lookupInterval = 4 * time.Second
)

// admission limits the jobs that this device has admitted and not yet saved. The
// limit shrinks while quorum round trips show standing queues, and grows otherwise,
// so an overloaded mesh refuses work before it spends any quorum traffic on it.
type admission struct {
	env           *machine.Env
	register      *register.Register
	unsavedCount  int
	unsavedSize   int64 // of their large inputs
	limit         int
	lookupsPaidAt time.Duration
	lastCutAt     time.Duration
	// workersBusyUntil is declineMemory after the last declined job.
	workersBusyUntil time.Duration
}

// checkCongestion reports whether quorum round trips or barriers show standing
// queues. If so, it lowers the limit, at most once per round trip.
func (a *admission) checkCongestion() bool {
	roundTrip, now := &a.env.RoundTrip, a.env.Now()
	if roundTrip.GetMean() <= 2*roundTrip.GetMinimum()+congestionDelay && a.register.GetBarrierDelay() <= 4*roundTrip.GetMinimum()+barrierCongestionDelay {
		if now-a.lastCutAt > congestionMemory {
			a.limit = maxAdmissionLimit
		}
		return false
	}
	if now-a.lastCutAt >= min(max(roundTrip.GetMean(), congestionDelay), time.Second) {
		a.limit, a.lastCutAt = max(1, min(a.limit, a.unsavedCount+firstCutSlack)*3/4), now
	}
	return true
}

// hasCapacity checks for congestion too, because in a severe overload no job finishes.
func (a *admission) hasCapacity() bool {
	a.checkCongestion()
	return a.unsavedCount < a.limit
}

// canRead reports whether another read may start. Reads cost nearly as much as jobs.
func (a *admission) canRead() bool {
	return !a.checkCongestion() || a.register.GetReadCount() < a.limit
}

// startLookup reports whether the budget allows a lookup without a majority. If so, a successful one calls refundLookup.
func (a *admission) startLookup() bool {
	now := a.env.Now()
	if a.lookupsPaidAt-now > (lookupBurst-1)*lookupInterval {
		return false
	}
	a.lookupsPaidAt = max(a.lookupsPaidAt, now) + lookupInterval
	return true
}

func (a *admission) refundLookup() { a.lookupsPaidAt -= lookupInterval }

func (a *admission) finishJob() {
	if !a.checkCongestion() {
		a.limit = min(maxAdmissionLimit, a.limit+1)
	}
	a.unsavedCount--
}

// admitJob chooses a worker for a new job, or reports that the job must be refused. Other
// devices' jobs in the local queue do not count, so that a flood elsewhere does not close admission here.
func (s *Scheduler) admitJob(job *model.Job) (choice workerChoice, isAdmitted bool) {
	ownWait := s.executor.estimateOwnWait()
	isQueueLong := s.isQueueLong(job)
	if !s.hasTaskCapacity() || !s.admission.hasCapacity() || ownWait > maxAdmittedWait || isQueueLong && s.env.Now() < s.admission.workersBusyUntil {
		return choice, false
	}
	if choice = s.chooseWorker(job, nil); choice.remote == nil {
		if !s.executor.isAccepting() {
			// Without a worker of its own a device cannot see the backlog, so it counts the jobs that it holds.
			ownWait = time.Duration(len(s.tasks)) * unknownRunTime
		}
		if isQueueLong || ownWait+s.estimateOutputWait(job) > maxAdmittedWait {
			return choice, false
		}
	}
	return choice, s.canSaveInTime(job, choice)
}

func (s *Scheduler) isQueueLong(job *model.Job) bool {
	return s.executor.estimateOwnWait() > max(maxOverloadedWait, min(maxAdmittedWait, minOverloadedQueueLength*s.executor.estimateRunTime(job)))
}

// refuseDeclinedJob refuses a new job that the other workers have declined, if the local queue
// is long too. It reports whether that ended the task. The job has caused no quorum traffic yet.
func (t *task) refuseDeclinedJob() bool {
	isNew := t.isAdmitted && t.predecessor.Epoch == 0 && t.owner.isOwner
	if !isNew || len(t.excluded) == 0 || !t.isQueueLong(t.job) {
		return false
	}
	t.inquiries[t.key].answer(t.owner, model.Answer{Cause: model.CauseOverloaded})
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
	_, isKnown := s.executor.runTimes[job.Spec.Program.Digest]
	return isKnown && choice.remote == nil && s.executor.isAccepting()
}
