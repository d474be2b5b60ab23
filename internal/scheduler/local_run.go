package scheduler

import (
	"errors"
	"slices"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
)

// findSlot queues the leased job here or, if mayMove, hands it to a better worker.
func (t *task) findSlot(mayMove bool) {
	if t.hasOrigin && !t.canRunHere() {
		t.declineOrigin()
		return
	}
	if mayMove && !t.hasOrigin {
		if choice := t.chooseWorkerFor(t); choice.remote != nil && (!t.isSaveDeferred || t.acquireInputUpload(t.retry)) {
			t.dispatchTo(choice)
			return
		}
	}
	t.env.AdvanceTimer(&t.timer, reassignmentInterval, t.checkAssignment)
	if !t.canRunHere() {
		t.executor.release(t)
		t.save()
		return
	}
	t.executor.reserve(t)
	if t.mayBeSaved() {
		t.executor.grantSavePermit(t)
	}
	t.scheduleSave()
	if missing := t.register.ListMissingBlobs(t.job.ListBlobs()); len(missing) > 0 {
		t.fetchBlobs(missing)
	} else {
		t.executor.enqueue(t)
	}
}

func (t *task) fetchBlobs(missing []model.BlobRef) {
	if t.isFetching {
		return
	}
	sources := t.register.ListSources(t.key, nil)
	switch {
	case t.hasOrigin && t.predecessor.Epoch != 0 && t.getUploadSize(t.job) > 0:
		// The origin held the lease, so it has saved the input, and a fetch from the group does not use its uplink.
		sources = append(sources, *t.dispatchers[0].peer)
	case t.hasOrigin:
		sources = slices.Insert(sources, 0, *t.dispatchers[0].peer)
	}
	t.isFetching = true
	t.cancelFetch = t.env.Host.FetchBlobs(missing, sources, func(err error) {
		t.isFetching = false
		switch {
		case t.proposal == nil || t.proposal.IsWritingOutcome():
		case err != nil:
			t.abandonAttempt(missing)
		case t.proposal.HoldsLease():
			t.findSlot(false)
		}
	})
}

// finishRun receives the result of an execution of spec.
func (t *task) finishRun(spec model.Spec, outcome *model.Outcome, err error) {
	if t.isEnded {
		return
	}
	if errors.Is(err, machine.ErrDeferred) {
		if t.proposal != nil && !t.proposal.IsWritingOutcome() {
			t.findSlot(false)
		}
		return
	}
	failures := &t.executor.failures
	if doubt, isDoubtful := errors.AsType[*machine.DoubtfulOutcomeError](err); isDoubtful {
		outcome = failures.judgeFailure(t.key, spec, doubt)
	} else if err != nil {
		failures.recordFailure(t.key, nil)
	}
	if outcome == nil {
		delete(t.workers.credits, spec.Program.Digest)
		t.env.Logger.Warn("execution did not finish; the job runs elsewhere", "job_id", t.job.ID, "error", err)
		t.excluded = append(t.excluded, t.env.Self.Device)
		if t.proposal != nil {
			t.findSlot(true)
		}
		return
	}
	failures.streak = 0
	finished := *outcome
	finished.Worker = t.env.Self.Device
	t.outcome, t.outcomeSpec = &finished, spec
	t.saveTimer.Stop()
	if t.remote == nil {
		t.resumeCommit()
		return
	}
	t.claimRemoteLease()
	t.propose()
}
