package scheduler

import (
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Instead of step 9, a job may run on an attached device (O8). This member holds the lease before the run and commits
// afterwards, so the ballot fences that device too. A lent job is not saved meanwhile, and a saved one is lent only
// while no member has a worker. So an attached device that stalls or dies delays no saved job (P4).

// loan is the run of a task's job on an attached device.
type loan struct {
	worker *attachedWorker
	// cancel is nil until the run has started.
	cancel func()
	timer  machine.Timer
}

// mayLend reports whether the leased job of t may run on an attached device.
func (t *task) mayLend() bool {
	s := t.scheduler
	workerCount := s.workers.getCapacity().workerCount
	lacksMemberWorker := workerCount == 0 || workerCount == 1 && s.workers.isWorker(t.env.Self) && s.executor.pause.isRequested
	return !t.job.Spec.Parameters.NeedsVerification() && !t.proposal.IsRecomputing() && (lacksMemberWorker || !t.isCountedAsSaved() && !t.hasFailedLoan)
}

// tryLoan moves a waiting job to an attached worker if that is worth it, and reports whether it did.
func (t *task) tryLoan() bool {
	s := t.scheduler
	if len(s.attachedWorkers) == 0 || t.outcome != nil || t.slot.state == slotRunning || !t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() ||
		!t.mayLend() || len(s.register.ListMissingBlobs(t.job.ListBlobs())) > 0 {
		return false
	}
	localWait := s.executor.estimateWaitOf(t)
	if !t.canRunHere() {
		localWait = unusableWait
	} else if t.slot.state == slotQueued {
		localWait = max(localWait, t.env.Now()-t.slot.queuedAt)
	}
	worker := s.chooseAttachedWorker(t.job, localWait)
	if worker == nil {
		return false
	}
	s.executor.release(t)
	t.saving.timer.Stop()
	t.saving.cancelDeferral()
	t.beginLoan(worker)
	t.startLoan()
	return true
}

func (t *task) beginLoan(worker *attachedWorker) {
	t.loan = &loan{worker: worker}
	worker.runCount++
}

func (t *task) startLoan() {
	l, job := t.loan, t.job
	t.OnPhase(model.PhaseRun)
	timeout := getRunTimeout(&l.worker.Member)
	if t.lacksInput {
		timeout *= 2 // An origin may queue one job behind each of its runs.
	}
	t.env.StartTimer(&l.timer, timeout, func() { t.finishLoan(job, nil, errOverdueLoan) })
	l.cancel = t.env.Host.ExecuteAttached(&l.worker.Peer, job, func(outcome *model.Outcome, err error) {
		if t.loan == l {
			t.finishLoan(job, outcome, err)
		}
	})
}

var errOverdueLoan = errors.New("the run is overdue")

// endLoan cancels the run, if there is one.
func (t *task) endLoan() {
	if l := t.loan; l != nil {
		t.loan = nil
		l.worker.runCount--
		l.timer.Stop()
		if l.cancel != nil {
			l.cancel()
		}
	}
}

// reviewLoan ends a loan that a new lease or view no longer allows. It reports whether the task has then ended.
func (t *task) reviewLoan() bool {
	isForeign := t.lacksInput && t.proposal.HasRecord() && !mutation.IsRemoved(mutation.OriginRunsOnlyNewJob)
	if isForeign {
		t.requestInput() // Another client may have saved the job, and the origin may be a guest.
	} else if t.loan != nil && !t.lacksInput && !t.mayLend() {
		t.endLoan()
	}
	return isForeign
}

// advanceLoan reports whether the leased job needs no slot on this device.
func (t *task) advanceLoan() bool {
	switch {
	case t.loan == nil && t.lacksInput:
		t.requestInput()
	case t.loan == nil:
		return false
	case t.loan.cancel == nil && !t.scheduler.isUsable(t.loan.worker):
		t.requestInput() // Only an origin waits for its run.
	case t.loan.cancel == nil && t.proposal.HoldsLease():
		t.startLoan()
	}
	return true
}

// finishLoan receives the result of running job. Only a failure that would be the job's own on a fast member is an outcome (O2).
func (t *task) finishLoan(job *model.Job, outcome *model.Outcome, err error) {
	s, worker, result := t.scheduler, t.loan.worker, makeRunResult(outcome, err)
	t.endLoan()
	defer s.lendQueuedJobs()
	unconfirmed, isUnconfirmed := errors.AsType[*machine.UnconfirmedFailureError](err)
	switch {
	case result == nil || !s.isUsable(worker):
		worker.heardAt, outcome = t.env.Now()-offerLifetime, nil // until its next offer
	case isUnconfirmed && unconfirmed.NeedsWitness:
		failed := unconfirmed.Outcome
		s.executor.failures.recordWitness(t.key, &wire.Witness{Device: worker.Device, Spec: job.Spec, Limit: failed.Limit, ExitCode: failed.ExitCode})
		s.startSpotCheck(job, &worker.Member, *result, failed)
	case isUnconfirmed:
		outcome = unconfirmed.Outcome
	}
	if outcome == nil {
		t.env.Logger.Info("an attached device did not finish a job, which runs elsewhere", "job_id", job.ID, "device", worker.Device, "error", err)
		if t.hasFailedLoan = true; t.proposal.HoldsLease() && !t.proposal.IsWritingOutcome() {
			t.findSlot(true)
		}
		return
	}
	worker.heardAt = t.env.Now()
	worker.compiledPrograms.add(job.Spec.Program)
	s.executor.releaseSavePermit(t)
	t.acceptOutcome(job.Spec, outcome, &worker.Member, *result)
}

// SubmitToOrigin is Submit for a job whose input only origin has. It answers model.CausePayloadLost if the job needs that input here.
func (s *Scheduler) SubmitToOrigin(job *model.Job, origin *model.Peer, offer model.WorkerOffer, wait time.Duration, done func(model.Answer)) (cancel func()) {
	worker := makeAttachedWorker(origin, offer)
	if known := s.findAttachedWorker(origin.Device); known != nil {
		known.Member, worker = worker.Member, known
	}
	t := s.tasks[model.HashJobID(job.ID)]
	if s.env.View == nil || !s.isUsable(worker) || job.Spec.Parameters.NeedsVerification() || t != nil && !t.lacksInput {
		done(model.Answer{Cause: model.CausePayloadLost})
		return func() {}
	}
	return s.submitJob(job, worker, wait, done)
}

// requestInput ends a task that lacks its input. Each other client has had no answer in time.
func (t *task) requestInput() {
	if waiters := t.scheduler.waiters[t.key]; waiters != nil {
		for _, c := range slices.Clone(waiters.clients) {
			if c.lacksInput && c.evidence == nil {
				waiters.answer(c, model.Answer{Cause: model.CausePayloadLost})
			}
		}
		waiters.refuseSubmitters(model.Answer{Cause: model.CauseTimeout})
	}
	t.proposal.Release()
	t.end()
}
