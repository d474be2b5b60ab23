package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/model"
)

const (
	// maxRunTime is the elapsed time after which a run counts as starved of CPU time.
	// It covers the limits on compiling and on running, and leaves more than half of the 60 s of P4.
	maxRunTime = 20*time.Second + model.MaxCPUTime
	// fasterWorkerFactor separates compiled code from the interpreter, which is about 80 times slower on the same core.
	fasterWorkerFactor = 8
)

// handOff passes the lease to worker. An origin finds out with its next poll, and then observes.
func (t *task) handOff(worker *model.Member, maxWait time.Duration) {
	if t.hasOrigin {
		t.observeOnly()
		t.hasOrigin = false
	}
	t.dispatchTo(workerChoice{remote: worker, maxWait: maxWait})
}

// handOffStarvedRun offers the job to an idle worker, and reports whether it did. That worker
// never hands it off again, so the job still commits when every device is starved.
func (t *task) handOffStarvedRun() bool {
	if t.slot.state != slotRunning || t.env.Now()-t.slot.startsAt < maxRunTime || t.isSuccessor ||
		!t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() {
		return false
	}
	worker, _ := t.workers.findBestRemote(t.job, nil, maxRemoteWait)
	if worker == nil {
		return false
	}
	t.excluded = nil
	t.handOff(worker, 0)
	return true
}

// handOffProvisionalOutcome offers the job to a much faster worker, and reports whether it did.
// Where most workers interpret, none is slow by the median. The task keeps its own
// outcome and commits it if the faster workers decline, so that P4 does not depend on them.
func (t *task) handOffProvisionalOutcome() bool {
	if !t.isOutcomeProvisional || t.outcome == nil || t.outcomeSpec != t.job.Spec || len(t.excluded) >= maxExclusions {
		return false
	}
	view := t.env.View
	first := t.env.Random.IntN(len(view.Members))
	for offset := range view.Members {
		member := view.GetMemberByRank(first + offset)
		if isWorker(member) && member.Speed/fasterWorkerFactor > t.env.Self.Speed && !slices.Contains(t.excluded, member.Device) {
			t.handOff(member, maxRemoteWait)
			return true
		}
	}
	return false
}
