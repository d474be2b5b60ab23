package scheduler

import (
	"errors"
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// findSlot queues the leased job here or, if mayMove, hands it to a better worker.
func (t *task) findSlot(mayMove bool) {
	t.OnPhase(model.PhaseQueue)
	if t.role == roleRemoteWorker && !t.canRunHere() {
		t.declineOrigin()
		return
	}
	if mayMove && t.role != roleRemoteWorker {
		if choice := t.scheduler.chooseWorkerFor(t); choice.remote != nil && (!t.saving.isPending() || t.acquireInputUpload(t.retry)) {
			t.dispatchTo(choice)
			return
		}
	}
	t.env.AdvanceTimer(&t.phaseTimer, reassignmentInterval, t.checkAssignment)
	if !t.canRunHere() {
		t.scheduler.executor.release(t)
		t.save()
		return
	}
	t.scheduler.executor.reserve(t)
	if t.mayBeSaved() {
		t.scheduler.executor.grantSavePermit(t)
	}
	t.scheduleSave()
	if missing := t.scheduler.register.ListMissingBlobs(t.job.ListBlobs()); len(missing) > 0 {
		t.fetchBlobs(missing)
	} else {
		t.scheduler.executor.enqueue(t)
	}
}

func (t *task) fetchBlobs(missing []model.BlobRef) {
	if t.isFetching() {
		return
	}
	sources := t.scheduler.register.ListSources(t.key, nil)
	switch {
	case t.role == roleRemoteWorker && t.predecessor.Epoch != 0 && t.scheduler.getUploadSize(t.job) > 0:
		// The origin held the lease, so it has saved the input, and a fetch from the group does not use its uplink.
		sources = append(sources, *t.dispatchers[0].peer)
	case t.role == roleRemoteWorker:
		sources = slices.Insert(sources, 0, *t.dispatchers[0].peer)
	}
	t.cancelFetch = t.env.Host.FetchBlobs(missing, sources, func(err error) {
		t.cancelFetch = nil
		switch {
		case t.phase != phaseProposing || t.proposal.IsWritingOutcome():
		case err != nil:
			t.abandonAttempt(missing)
		case t.proposal.HoldsLease():
			t.findSlot(false)
		}
	})
}

// finishRun receives the result of an execution of spec.
func (t *task) finishRun(spec model.Spec, outcome *model.Outcome, err error) {
	if t.phase == phaseEnded {
		return
	}
	if errors.Is(err, machine.ErrDeferred) {
		if t.phase == phaseProposing && !t.proposal.IsWritingOutcome() {
			t.findSlot(false)
		}
		return
	}
	failures := &t.scheduler.executor.failures
	if doubt, isDoubtful := errors.AsType[*machine.DoubtfulOutcomeError](err); isDoubtful {
		outcome = failures.judgeFailure(t.key, spec, doubt)
	} else if err != nil {
		failures.recordFailure(t.key, nil)
	}
	if outcome == nil {
		delete(t.scheduler.workers.credits, spec.Program.Digest)
		t.env.Logger.Warn("execution did not finish; the job runs elsewhere", "job_id", t.job.ID, "error", err)
		t.excluded = append(t.excluded, t.env.Self.Device)
		if t.phase == phaseProposing {
			t.findSlot(true)
		}
		return
	}
	failures.streak = 0
	t.OnPhase(model.PhaseWrite)
	t.shortenClaim()
	finished := *outcome
	finished.Worker = t.env.Self.Device
	t.outcome, t.outcomeSpec, t.isOutcomeStored = &finished, spec, false
	t.saving.timer.Stop()
	if t.phase != phaseDispatched {
		t.resumeCommit()
		return
	}
	t.claimRemoteLease()
	t.propose()
}
