package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/model"
)

// maxRunTime is the elapsed time after which a run on a fast device counts as starved of CPU time.
// It covers the limits on compiling and on running, and leaves more than half of the 60 s of P4.
const maxRunTime = 20*time.Second + model.MaxCPUTime

// handOffLongRun passes the lease of a run that takes too long to a fast worker, and reports whether it did.
// The run goes on until the task ends. An origin finds out with its next poll, and then observes.
func (t *task) handOffLongRun() bool {
	if t.slot.state != slotRunning || !t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() {
		return false
	}
	choice := t.chooseSuccessor(t.env.Now() - t.slot.startsAt)
	if choice.remote == nil || isSlow(choice.remote) {
		return false
	}
	if t.hasOrigin {
		t.observeOnly()
		t.hasOrigin = false
	}
	t.excluded = nil
	delete(t.workers.credits, t.job.Spec.Program.Digest)
	t.dispatchTo(choice)
	return true
}

func (t *task) chooseSuccessor(runTime time.Duration) (choice workerChoice) {
	switch {
	case isSlow(t.env.Self) && runTime >= model.MaxCPUTime:
		// The rest may take minutes, so a busy worker is better too.
		choice.maxWait, choice.isUrgent = maxRemoteWait, t.mayBeSaved()
		choice.remote, _ = t.workers.findBestRemote(t.job, nil, unusableWait)
	case runTime >= maxRunTime && !t.isSuccessor:
		// A starved run moves only once, and to an idle worker, so the job still commits when every device is starved.
		choice.remote, _ = t.workers.findBestRemote(t.job, nil, maxRemoteWait)
	}
	return choice
}
