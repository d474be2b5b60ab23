package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Step 7: the worker takes the job's lease, and reviews the attempt for as long as it proposes.

const (
	// reassignmentInterval is how often a task that waits for a slot looks for a better worker.
	reassignmentInterval = 250 * time.Millisecond
	// abandonTimeout is how long a task that nobody waits for goes on without a lease. If the job is saved, its holders take over.
	abandonTimeout = 10 * time.Second
)

func (t *task) propose() {
	if t.canRunHere() && t.role != roleTakeover && t.loan == nil && !t.lacksInput {
		t.scheduler.executor.reserve(t)
	}
	if t.phase != phaseProposing {
		t.setPhase(phaseProposing)
		t.claimWindow()
		t.proposal = t.scheduler.register.Propose(t.key, t.job, t.predecessor, t)
		if t.role == roleRemoteWorker {
			t.proposal.SetInputSource(t.dispatchers[0].peer.Device)
		}
	}
	t.env.StartTimer(&t.phaseTimer, 4*reassignmentInterval, t.checkAssignment)
}

// OnLease implements register.Driver.
func (t *task) OnLease(job *model.Job) {
	if t.outcome != nil && !t.outcome.OutputRef.IsInline() && !t.env.Host.HasBlobFile(t.outcome.OutputRef) {
		t.outcome = nil
	}
	t.leaseSeenAt, t.foreignLeaseUntil = t.env.Now(), 0
	if t.reviewLoan() {
		return
	}
	if job.Spec != t.job.Spec {
		// The submitter may learn of the mismatch only once the other spec is confirmed.
		t.saving.isRequested = true
	}
	t.job = job
	if t.awaitsMerge() {
		if waiters := t.scheduler.waiters[t.key]; waiters != nil && !t.proposal.HasRecord() {
			waiters.refuseSubmitters(model.Answer{Cause: model.CauseMerging})
		}
		t.releaseLease()
		return
	}
	if t.outcome != nil && t.commitOutcome() {
		return
	}
	t.outcome = nil
	if !job.IsComplete() {
		t.yieldLease() // The task began from a Done record without the input.
		return
	}
	if t.refuseUnverifiableJob() {
		return
	}
	t.deferToStableWorkers()
	t.reviewDispatchPermit()
	if t.saving.isRequested {
		t.save()
	}
	if t.slot.state != slotRunning {
		t.findSlot(t.role == roleTakeover)
	}
}

// awaitsMerge reports whether the task would choose a spec or an outcome that another history may have chosen already (V7).
func (t *task) awaitsMerge() bool {
	if t.proposal.IsRecomputing() || t.outcome != nil && t.isOutcomeStored && t.outcomeSpec == t.job.Spec {
		return false
	}
	return t.env.DefersOutcomes() || t.env.IsMerging() && !t.proposal.HasRecord() && t.role != roleTakeover
}

// OnRefused implements register.Driver.
func (t *task) OnRefused(retryAfter time.Duration, awaited []model.DeviceID) {
	if len(awaited) == 0 {
		t.foreignLeaseUntil = t.env.Now() + retryAfter + t.env.Tuning.LeaseDuration
	}
	t.retryLater(retryAfter)
}

// retryLater ends the attempt, and begins another after retryAfter if a client waits.
func (t *task) retryLater(retryAfter time.Duration) {
	t.setPhase(phaseWaiting)
	t.releaseUploads()
	t.predecessor = model.Ballot{}
	t.observeOnly()
	if !t.isAwaited() {
		t.end()
		return
	}
	t.env.StartTimer(&t.phaseTimer, retryAfter, t.retry)
}

// OnGroupFull implements register.Driver. An origin that is declined learns the cause from its own proposal.
func (t *task) OnGroupFull(full []model.DeviceID) {
	if waiters := t.scheduler.waiters[t.key]; waiters != nil && !t.saving.isConfirmed {
		refusal := model.Answer{Cause: model.CauseGroupFull, AwaitedDevices: full}
		if t.env.LowDiskDevice == (model.DeviceID{}) {
			waiters.refuseSubmitters(refusal) // The members have copied the shard, so they would have sent a committed record.
		} else {
			waiters.refuseSubmittersAfterRead(refusal)
		}
	}
	if t.role != roleRemoteWorker || t.saving.isConfirmed {
		t.retryLater(t.env.Tuning.LeaseDuration)
		return
	}
	t.end()
	origin := t.dispatchers[0]
	// A later poll would get a decline without the cause, and the origin would try another worker.
	t.env.SendRedundantly(origin.peer, &wire.DispatchStatus{Key: t.key, ID: origin.id, State: wire.DispatchDeclined, Load: t.scheduler.executor.getLoad(), IsGroupFull: true})
}

// checkAssignment runs periodically while the task has a proposal.
func (t *task) checkAssignment() {
	now := t.env.Now()
	if t.proposal.HoldsLease() {
		t.leaseSeenAt = now
	} else if now-t.leaseSeenAt > abandonTimeout && !t.isAwaited() {
		t.end()
		return
	}
	if t.checkProgress() || t.handOffLongRun() || t.checkVerification() {
		return
	}
	t.env.StartTimer(&t.phaseTimer, 4*reassignmentInterval, t.checkAssignment)
	switch {
	case !t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() || t.outcome != nil || t.slot.state == slotRunning:
	case t.loan != nil:
		if !t.reviewLoan() {
			t.findSlot(true)
		}
	case t.saving.isConfirmed || t.role == roleTakeover || t.proposal.IsRecomputing():
		t.excluded = nil
		t.findSlot(true)
	case t.saving.isPending():
		t.reviewPendingTask()
	case t.slot.state == slotReserved && !t.isFetching():
		t.findSlot(true) // It has left the queue because of the uplink.
	case t.scheduler.executor.isFaulty(t.env.Self.Device):
		t.findSlot(true)
	}
}
