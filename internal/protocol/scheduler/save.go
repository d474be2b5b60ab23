package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// Beside steps 8 and 9, a job that does not commit soon is saved: after a delay, when its client needs an answer, and with a permit.

const (
	// maxSavePostponement leaves other clients of the job time for "saved" within their request timeout.
	maxSavePostponement = 4 * time.Second
	// saveDelayDivisor is the share of its upload time by which an input is held back while
	// its job runs. A job that finishes first commits without any upload of its input.
	saveDelayDivisor = 3
	// workerSearchTime is how long a job that may not be saved looks for an accepting worker before it is refused.
	workerSearchTime = time.Second
)

type permitState uint8

const (
	permitNone      permitState = iota
	permitPostponed             // the job is queued, and its client needs no answer yet
	permitDeferred              // the job should be saved, and waits for a permit
	permitHeld
)

// saveState is a task's progress in writing Saved.
type saveState struct {
	permit permitState
	// isRequested means that each new lease writes Saved, and isConfirmed that there is a receipt.
	isRequested, isConfirmed bool
	// isReserved means that the permit came with a dispatch, and has not been used for a save.
	isReserved bool
	timer      machine.Timer
}

func (s *saveState) hasPermit() bool { return s.permit == permitHeld }

func (s *saveState) isDeferred() bool { return s.permit == permitDeferred }

// isPending reports whether the job waits unsaved.
func (s *saveState) isPending() bool { return s.permit == permitPostponed || s.isDeferred() }

func (s *saveState) cancelDeferral() {
	if s.isPending() {
		s.permit = permitNone
	}
}

// scheduleSave writes Saved at once if that is expected to be confirmed before the outcome, and
// otherwise after a delay. A worker that still fetches a large input forwards it as it arrives, unless backhauls would carry it.
func (t *task) scheduleSave() {
	size, delay := t.scheduler.getUploadSize(t.job), t.env.Tuning.SaveDelay
	saveTime := delay
	if t.isInputLocal() {
		uploadTime := min(t.scheduler.uploads.estimateTime(int64(size)), time.Duration(size)*machine.ByteTransferTime)
		saveTime, delay = saveTime+uploadTime, delay+uploadTime/saveDelayDivisor
	}
	backhaulDelay := t.computeBackhaulDelay()
	saveTime, delay = max(saveTime, backhaulDelay), max(delay, backhaulDelay)
	switch {
	case t.scheduler.executor.estimateWaitOf(t)+t.slot.expectedTime > saveTime, size > 0 && backhaulDelay == 0 && t.isFetching():
		t.saveOrPostpone()
	case !t.saving.isConfirmed && !t.saving.isPending() && !t.saving.timer.IsRunning():
		t.env.StartTimer(&t.saving.timer, delay, t.saveOrPostpone)
	}
}

// saveOrPostpone saves the job, but not while its client waits for the outcome and needs no answer yet.
// Until then its input stays on the worker, and the job can be dropped unless it has started.
func (t *task) saveOrPostpone() {
	s := t.scheduler
	delay := t.getSaveDelay()
	isQueued := t.slot.state != slotRunning && s.executor.estimateWaitOf(t) > 0
	if !isQueued && !t.isAwaited() || t.saving.isRequested || t.saving.hasPermit() || s.getUploadSize(t.job) > 0 {
		t.save()
		return
	}
	if !t.isAwaited() {
		delay = t.env.Tuning.SaveDelay
	} else if delay <= 0 {
		t.save()
		return
	}
	t.saving.permit = permitPostponed
	t.env.StartTimer(&t.saving.timer, delay, t.endPostponement)
}

// getSaveDelay returns how much longer the job's client can do without "saved".
func (t *task) getSaveDelay() time.Duration {
	return min(t.deadline-t.scheduler.estimateCommitTime(), t.startedAt+maxSavePostponement) - t.env.Now()
}

func (t *task) endPostponement() {
	if !t.dropUnneededJob() {
		t.save()
	}
}

func (t *task) save() {
	t.saving.isRequested = true
	if t.loan != nil || t.lacksInput {
		return
	}
	if t.saving.permit == permitPostponed {
		t.saving.permit = permitNone
	}
	if delay := t.getFirstRunDelay(); delay > 0 {
		t.env.StartTimer(&t.saving.timer, delay, t.save)
		return
	}
	if !t.saving.isConfirmed && t.phase == phaseProposing && t.acquireSavePermit() && t.acquireInputUpload(t.save) && t.acquireSmallInputUpload() {
		t.proposal.Save()
	}
}

// getFirstRunDelay returns how much longer the save of a new job waits for its program's first output on this device.
func (t *task) getFirstRunDelay() time.Duration {
	if t.phase != phaseProposing || t.slot.state == slotNone || t.mayBeSaved() || t.scheduler.executor.hasRunProgram(t.job) {
		return 0
	}
	return t.startedAt + t.env.Tuning.FirstRunSaveDelay - t.env.Now()
}

// OnSaved implements register.Driver.
func (t *task) OnSaved(spec model.Spec, receipt *model.Receipt) {
	t.saving.isConfirmed = true
	t.inputUpload.finish()
	t.leaveAdmission()
	answer := model.Answer{State: model.StateSaved, Spec: spec, Receipt: receipt}
	if t.owner != nil && t.owner.isOwner {
		t.scheduler.waiters[t.key].addEvidence(t.owner, answer)
	}
	if t.role == roleRemoteWorker {
		t.dispatchers[0].evidence = &answer
		t.sendStatus(&t.dispatchers[0])
	}
	if t.outputUpload.isWaiting() {
		t.resumeCommit() // The output now has prioritySavedOutput.
	} else if t.outputUpload.isActive {
		t.outputUpload.priority = prioritySavedOutput
	}
}

// mayBeSaved reports whether some device may have reported the job as saved.
func (t *task) mayBeSaved() bool {
	return t.saving.isConfirmed || t.role == roleTakeover || t.proposal.HasRecord()
}

// reviewPendingTask drops an unsaved job that is no longer needed, and moves one that would wait too long.
func (t *task) reviewPendingTask() {
	t.scheduler.executor.grantDeferredPermits() // The uplink may have room again.
	if t.saving.hasPermit() {
		return
	}
	if waiters := t.scheduler.waiters[t.key]; waiters != nil && t.slot.state == slotNone && !t.scheduler.workers.hasBusyWorker() && t.env.Now()-t.placedAt >= workerSearchTime &&
		t.scheduler.getDispatchDelay(t.job) == 0 {
		waiters.refuseSubmitters(t.explainMissingSlot())
	}
	switch {
	case t.dropUnneededJob():
	case t.saving.permit == permitPostponed && !t.scheduler.executor.isOverloaded():
		t.excluded = nil
		t.findSlot(true)
	case t.saving.isDeferred() && t.role == roleRemoteWorker && t.scheduler.executor.estimateWaitOf(t) > maxRemoteWait:
		t.declineOrigin()
	case t.slot.state == slotNone || t.env.Now() >= t.scheduler.admission.workersBusyUntil:
		t.excluded = nil
		t.findSlot(true)
	}
}

// explainMissingSlot returns the answer for a job that no worker has taken. `ceres resume` is a remedy only if none is merely busy.
func (t *task) explainMissingSlot() model.Answer {
	e := &t.scheduler.executor
	isOccupied := func(c *candidate) bool { return c.isOccupied && !isSlow(c.member) }
	if e.isAvailable() && !e.isAccepting() || slices.ContainsFunc(t.scheduler.workers.candidates, isOccupied) {
		return model.MakeRefusal(model.RefusalQueueWait)
	}
	// A worker whose dispatch has timed out in the uplink's queue is skipped like a paused one, for refusalPeriod.
	isUnpaused := func(c *candidate) bool {
		return !isSlow(c.member) && !t.scheduler.workers.isKnownPaused(c.member.Device)
	}
	if until := t.scheduler.dispatchDebtUntil; until != 0 && t.env.Now() < until+refusalPeriod && slices.ContainsFunc(t.scheduler.workers.candidates, isUnpaused) {
		return model.MakeRefusal(model.RefusalUploadBacklog)
	}
	return model.Answer{Cause: model.CauseNoWorker}
}

// dropUnneededJob ends a task whose job is neither saved nor started, if its client has gone or it is too late. It reports whether it did.
func (t *task) dropUnneededJob() bool {
	if !t.saving.isPending() || t.slot.state == slotRunning || t.outcome != nil || t.mayBeSaved() {
		return false
	}
	waiters, isTooLate := t.scheduler.waiters[t.key], t.isTooLate()
	if isTooLate {
		t.refuseLateJob()
	}
	switch {
	case !t.isAwaited():
		t.proposal.Release()
		t.end()
	case isTooLate && t.role == roleRemoteWorker && !waiters.hasSubmitter():
		t.proposal.Release()
		t.returnToOrigin()
	}
	return t.phase == phaseEnded
}
