package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxRunDelay is how much longer than its time limit, without the speed margin, a run may take before it counts as starved of CPU time.
// It allows for compiling, and two starved workers in a row still leave time for a third within P4.
const maxRunDelay = 15 * time.Second

// minRunDelay is the same with the margin, which exceeds maxRunDelay on a weak core. An endless job then runs only once (P5).
const minRunDelay = 3 * time.Second

// getRunTimeout returns the elapsed time after which a run on worker is offered to another device.
func getRunTimeout(worker *model.Member) time.Duration {
	if isSlow(worker) {
		return model.MaxCPUTime // The rest may take minutes.
	}
	return max(model.ScaleCPUTime(model.MaxCPUTime, worker.Speed)+maxRunDelay,
		model.ComputeCPUTimeLimit(model.MaxCPUTime, worker.Speed)+minRunDelay)
}

// isHedging reports whether a run on this fast device goes on while another worker has the job. The task then
// replaces that worker if it is starved too, and takes the job back if its own run finishes first.
// The first run is never lost, so the job commits even if every device is starved.
func (t *task) isHedging() bool { return t.slot.state == slotRunning && !isSlow(t.env.Self) }

// handOffLongRun passes the lease of a run that takes too long to a fast worker, and reports whether it did.
func (t *task) handOffLongRun() bool {
	now := t.env.Now()
	if t.slot.state != slotRunning || now-t.slot.startsAt < getRunTimeout(t.env.Self) || !t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() ||
		slices.ContainsFunc(t.dispatchers, func(d dispatcher) bool { return d.isHedging && now-d.polledAt < dispatcherTimeout }) {
		return false
	}
	t.excluded = nil
	choice := t.chooseSuccessor()
	if choice.remote == nil {
		return false
	}
	delete(t.scheduler.workers.credits, t.job.Spec.Program.Digest)
	t.handOff(choice)
	return true
}

// handOff passes the lease to another worker.
func (t *task) handOff(choice workerChoice) {
	t.becomeSubmitter()
	t.dispatchTo(choice)
}

func (t *task) chooseSuccessor() workerChoice {
	worker, _ := t.scheduler.workers.findBestRemote(t.job, t.excluded, unusableWait)
	if worker == nil || isSlow(worker) {
		return workerChoice{}
	}
	return workerChoice{remote: worker, maxWait: maxRemoteWait, isUrgent: t.saving.isConfirmed || t.role == roleTakeover}
}

// replaceStarvedWorker sends a hedged job to a further worker if the current one is overdue, and reports whether it did.
func (t *task) replaceStarvedWorker() bool {
	d := t.remote
	if !t.isHedging() || t.env.Now()-d.sentAt < getRunTimeout(d.worker) {
		return false
	}
	if !slices.Contains(t.excluded, d.worker.Device) {
		t.excluded = append(t.excluded, d.worker.Device)
	}
	choice := t.chooseSuccessor()
	if choice.remote == nil {
		return false
	}
	t.claimRemoteLease()
	t.dispatchTo(choice)
	return true
}

// claimRemoteLease names the remote worker as the predecessor, so that the next proposer need not wait for its lease.
func (t *task) claimRemoteLease() {
	t.predecessor = model.Ballot{Epoch: t.env.View.Epoch, Device: t.remote.worker.Device, Incarnation: t.remote.worker.Incarnation}
}
