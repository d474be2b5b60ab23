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
			// The holders of an unconfirmed record may be gone; a new ballot will show that.
			t.proposal.Release()
			t.OnRefused(reassignmentInterval, nil)
		case t.proposal.HoldsLease():
			t.findSlot(false)
		}
	})
}

// mayDependOnEngine reports whether a faster device might reach another outcome. An interpreter
// is slower than compiled code, needs more memory for a module and has a smaller call stack.
func mayDependOnEngine(outcome *model.Outcome) bool {
	return outcome.Limit == model.LimitTime || outcome.Limit == model.LimitMemory || outcome.ExitCode == model.ExitCodeTrap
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
	if err != nil || mayDependOnEngine(outcome) && t.workers.isSlow(t.env.Self) {
		// The device failed, not the job.
		t.env.Logger.Warn("execution did not finish; the job runs elsewhere", "job_id", t.job.ID, "error", err)
		t.excluded = append(t.excluded, t.env.Self.Device)
		if t.proposal != nil {
			t.findSlot(true)
		}
		return
	}
	finished := *outcome
	finished.Worker = t.env.Self.Device
	t.outcome, t.outcomeSpec, t.isOutcomeProvisional = &finished, spec, mayDependOnEngine(outcome)
	t.saveTimer.Stop()
	if t.proposal == nil || t.proposal.IsWritingOutcome() || !t.handOffProvisionalOutcome() {
		t.resumeCommit()
	}
}
