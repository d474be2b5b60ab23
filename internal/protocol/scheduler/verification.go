package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
)

// A job that asks for verification gets its Done only after a second device has had the same result (O6).

// minVerifierSpeed is the lowest speed at which a run reaches the time limit within maxSavedWorkTime. Two such runs fit in the 60 s of P4.
const minVerifierSpeed = 2 * minFastSpeed

// verification is the comparison for one outcome of a task.
type verification struct {
	comparison
	outcome *model.Outcome
	// acceptedAt is when the verification began, or was last seen running on another worker.
	acceptedAt time.Duration
}

// lacksVerification reports whether the task has an outcome of its own run that it may not write yet.
// A recomputation writes none: it only supplies the output of a Done.
func (t *task) lacksVerification() bool {
	return t.outcome != nil && !t.isOutcomeStored && t.outcome.Verifier == model.DeviceID{} && t.outcomeSpec == t.job.Spec &&
		t.job.Spec.Parameters.NeedsVerification() && (t.phase != phaseProposing || !t.proposal.IsRecomputing()) &&
		!mutation.IsRemoved(mutation.CommitAwaitsVerification)
}

func (t *task) startVerification() {
	if t.verification != nil && t.verification.outcome == t.outcome {
		return
	}
	t.stopVerification()
	t.OnPhase(model.PhaseRun)
	t.verification = &verification{outcome: t.outcome, acceptedAt: t.env.Now(), comparison: comparison{
		scheduler: t.scheduler, job: t.job, purpose: model.RerunVerification, votes: []vote{makeVote(t.env.Self, t.result)},
		isUrgent: t.isCountedAsSaved(), done: t.finishVerification,
	}}
	// After a disagreement, two further runs on faster workers end sooner than one on a slower worker.
	for _, speed := range [...]uint32{minFastSpeed, minVerifierSpeed} {
		if !t.scheduler.workers.lacksSecondWorker(t.job, speed) {
			t.verification.minSpeed = speed
		}
	}
	t.verification.startRerun(t.verification.makeTarget())
}

// isCountedAsSaved reports whether the job of a proposing task may be saved, or is about to be.
func (t *task) isCountedAsSaved() bool { return t.saving.hasPermit() || t.mayBeSaved() }

func (t *task) stopVerification() {
	if t.verification != nil {
		t.verification.rerun.stop()
		t.verification = nil
	}
}

// finishVerification commits the outcome if verifier has confirmed it, and moves the job if verifier is nil.
func (t *task) finishVerification(verifier *model.DeviceID) {
	v := t.verification
	t.stopVerification()
	if verifier == nil && v.isTied() {
		t.scheduler.startSpotCheck(v.job, t.env.Self, v.votes[0].RunResult, v.outcome, v.votes[1:]...)
	}
	switch {
	case v.outcome != t.outcome:
	case verifier == nil:
		t.outcome = nil
		t.scheduler.executor.failures.avoidJob(t.key, t.env.Now()+stallBackoff)
		t.moveToOtherWorker()
	default:
		t.outcome.Verifier = *verifier
		t.scheduler.executor.releaseSavePermit(t)
		t.saving.timer.Stop()
		t.OnPhase(model.PhaseWrite)
		t.resumeCommit()
	}
}

// checkVerification ends a verification that no worker takes, and reports whether the task has then stopped proposing.
func (t *task) checkVerification() bool {
	v := t.verification
	if v == nil {
		return false
	}
	v.isUrgent = t.isCountedAsSaved()
	v.rerun.request.IsUrgent = v.isUrgent
	switch {
	case v.rerun.isAccepted:
		v.acceptedAt = t.env.Now()
	case !v.isUrgent && !t.isAwaited():
		t.proposal.Release()
		t.end()
	case t.env.Now()-v.acceptedAt > maxPlacementTime && !t.scheduler.workers.lacksSecondWorker(t.job, 0):
		t.finishVerification(nil) // Another worker may reach the devices that this one does not.
	}
	return t.phase != phaseProposing
}

// lacksSecondWorker reports whether job needs two workers, and fewer of at least minSpeed run jobs.
func (w *workerTable) lacksSecondWorker(job *model.Job, minSpeed uint32) bool {
	return job.Spec.Parameters.NeedsVerification() && !w.hasTwoWorkers(minSpeed)
}

func (w *workerTable) hasTwoWorkers(minSpeed uint32) bool {
	workerCount := 0
	for _, member := range w.env.View.Members {
		if w.isEligible(member, rerunTarget{minSpeed: minSpeed}) {
			workerCount++
		}
		if workerCount == 2 {
			return true
		}
	}
	return false
}

// isTooWeakFor reports whether job must be left to faster workers, because it needs two runs, for a verification or
// after an unconfirmed failure, and one on member would leave no time for the other (P4).
func (w *workerTable) isTooWeakFor(member *model.Member, job *model.Job) bool {
	return member.Speed < minVerifierSpeed && (job.Spec.Parameters.NeedsVerification() || w.executor.failures.getFailure(job).witness != nil) &&
		w.hasTwoWorkers(minVerifierSpeed)
}

// refuseUnverifiableJob ends the attempt at a new job that could not commit, and reports whether it did.
func (t *task) refuseUnverifiableJob() bool {
	if t.mayBeSaved() || !t.scheduler.workers.lacksSecondWorker(t.job, 0) {
		return false
	}
	if waiters := t.scheduler.waiters[t.key]; waiters != nil {
		waiters.refuseSubmitters(model.Answer{Cause: model.CauseNoSecondWorker})
	}
	t.releaseLease()
	return true
}

// canVerifyInTime reports whether the mesh has room for the second run of t as a saved job, beside otherCount saved jobs of this device.
func (t *task) canVerifyInTime(otherCount int) bool {
	workers := &t.scheduler.workers
	return !t.job.Spec.Parameters.NeedsVerification() ||
		2*otherCount < workers.getCapacity().maxSavedCount && !workers.lacksSecondWorker(t.job, minVerifierSpeed)
}
