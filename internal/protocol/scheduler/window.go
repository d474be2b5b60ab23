package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// A device takes leases for only as many new jobs at once as its uplink carries. This is flow control, and
// refuses nothing. The Prepares, renewals and retransmissions of a whole burst would crowd out its
// outcomes, and a job without a lease moves to another worker for one message.

const (
	// proposalRoundTrips is the least time for which a job occupies the window.
	proposalRoundTrips = 2
	// windowSize is the number of bytes that a field link sends in that time.
	windowSize = 256 << 10
	// minProposalsPerWorker keeps the workers busy when a few outputs fill the window.
	minProposalsPerWorker = 8
	// proposalOverhead is the size of the datagrams from a proposer to one member, without the output.
	proposalOverhead = 400
	// minRadioRoundTrip is the idle round trip below which the network is wired, and processors limit the rate.
	minRadioRoundTrip = 2 * time.Millisecond
	// wiredWindowLength replaces windowSize there. More proposals would overflow the members' event queues.
	wiredWindowLength = 256
	// claimTimeout keeps the jobs of blocked shards, and long runs, from occupying the window.
	claimTimeout = time.Second
)

// leaseWindow counts the tasks that propose a new small job, and holds those that wait to.
// A device has one for its own jobs and one for dispatched jobs, so that neither kind delays the other.
type leaseWindow struct {
	proposalCount int
	// proposalSize and waitingSize are sums of windowClaim.size.
	proposalSize, waitingSize int
	// waiting is oldest first. Tasks whose claim is no longer waiting are skipped.
	waiting    []*task
	startTimer machine.Timer
}

// windowClaim is a task's share of a leaseWindow.
type windowClaim struct {
	window    *leaseWindow // nil without a claim
	size      int
	isWaiting bool
}

func (e *executor) isWindowFull(window *leaseWindow) bool {
	if e.isNetworkWired() {
		return window.proposalCount >= wiredWindowLength
	}
	return window.proposalSize >= windowSize && window.proposalCount >= minProposalsPerWorker*int(e.env.Self.Workers)
}

// estimateProposalSize returns the bytes that the proposer of job sends. An unknown output is assumed
// to be as large as the input. A blob is sent once and at a lower priority, so it does not count.
func (e *executor) estimateProposalSize(job *model.Job) int {
	outputSize, isKnown := e.outputSizes[job.Spec.Program.Digest]
	if !isKnown {
		outputSize = job.Spec.Input.Size
	}
	if outputSize > model.MaxInlineSize {
		outputSize = 0
	}
	return e.env.View.GroupSize * (proposalOverhead + int(outputSize))
}

// estimateSendTime returns how long size bytes take to pass through a field link and a full window.
func (e *executor) estimateSendTime(size int) time.Duration {
	if e.isNetworkWired() {
		return 0
	}
	return time.Duration(size) * max(machine.ByteTransferTime, proposalRoundTrips*e.env.IdleRoundTrip/windowSize)
}

func (e *executor) isNetworkWired() bool {
	return e.env.IdleRoundTrip != 0 && e.env.IdleRoundTrip < minRadioRoundTrip
}

// estimateUplinkWait returns the delay of a further job of window. Each of its round trips queues behind all proposals.
func (e *executor) estimateUplinkWait(window *leaseWindow) time.Duration {
	return e.estimateSendTime(window.waitingSize + proposalRoundTrips*e.getProposalSize())
}

func (e *executor) getProposalSize() int {
	return e.ownWindow.proposalSize + e.dispatchWindow.proposalSize
}

// estimateLocalWait returns the time that is saved if a client's job without a lease moves to an idle worker.
func (e *executor) estimateLocalWait(job *model.Job) time.Duration {
	if e.estimateProposalSize(job) <= int(job.Spec.Input.Size) {
		return e.estimateWait() // Its dispatch would use more of the uplink.
	}
	// On a shared uplink, the job delays the others as much as they delay it.
	return max(e.estimateWait(), 2*e.estimateUplinkWait(&e.ownWindow))
}

// findWindow returns nil for a job that is large, or that a device has leased before.
func (t *task) findWindow() *leaseWindow {
	switch e := &t.scheduler.executor; {
	case t.scheduler.getUploadSize(t.job) > 0, t.predecessor.Epoch != 0:
	case t.role == roleRemoteWorker && !t.dispatchers[0].isObserver:
		return &e.dispatchWindow
	case t.isNew():
		return &e.ownWindow
	}
	return nil
}

// proposeOrPostpone gives a new job a slot but no proposal while its window is full.
func (t *task) proposeOrPostpone() {
	e, window := &t.scheduler.executor, t.findWindow()
	if window == nil || !e.isWindowFull(window) || t.phase != phaseWaiting || t.getSaveDelay() <= 0 || !t.canRunHere() {
		t.propose()
		return
	}
	e.reserve(t)
	t.claim = windowClaim{window: window, size: e.estimateProposalSize(t.job), isWaiting: true}
	window.waiting, window.waitingSize = append(window.waiting, t), window.waitingSize+t.claim.size
	t.env.StartTimer(&t.phaseTimer, min(reassignmentInterval, t.getSaveDelay()), t.reviewPostponedLease)
}

func (t *task) reviewPostponedLease() {
	if !t.isAwaited() {
		t.end()
		return
	}
	var choice workerChoice
	if t.role == roleSubmitter {
		// The job's own position does not count, because moving any job shortens the wait of the last one.
		choice = t.scheduler.compareWorkers(t.job, t.excluded, t.canRunHere(), t.scheduler.executor.estimateLocalWait(t.job), 0)
	}
	switch {
	case choice.remote != nil:
		t.dispatchTo(choice)
	case t.getSaveDelay() <= 0:
		t.propose()
	default:
		t.env.StartTimer(&t.phaseTimer, min(reassignmentInterval, t.getSaveDelay()), t.reviewPostponedLease)
	}
}

func (t *task) releaseClaim() {
	e := &t.scheduler.executor
	switch window := t.claim.window; {
	case t.claim.isWaiting:
		window.waitingSize -= t.claim.size
	case window != nil:
		window.proposalCount--
		window.proposalSize -= t.claim.size
		if len(window.waiting) > 0 {
			t.env.AdvanceTimer(&window.startTimer, 0, func() { e.fillWindow(window) })
		}
	}
	t.claim = windowClaim{}
	t.claimTimer.Stop()
}

// claimWindow counts the task's new proposal, even if its window is full.
func (t *task) claimWindow() {
	if window := t.findWindow(); window != nil {
		t.claim = windowClaim{window: window, size: t.scheduler.executor.estimateProposalSize(t.job)}
		window.proposalCount++
		window.proposalSize += t.claim.size
		t.env.StartTimer(&t.claimTimer, claimTimeout, t.releaseClaim)
	}
}

// shortenClaim ends the claim of a finished run once its output must have left. A later commit has other causes than the uplink.
func (t *task) shortenClaim() {
	if t.claimTimer.IsRunning() {
		t.env.AdvanceTimer(&t.claimTimer, windowSize*machine.ByteTransferTime, t.releaseClaim)
	}
}

func (e *executor) fillWindow(window *leaseWindow) {
	for len(window.waiting) > 0 && (!e.isWindowFull(window) || !window.waiting[0].claim.isWaiting) {
		t := window.waiting[0]
		window.waiting[0], window.waiting = nil, window.waiting[1:]
		if t.claim.isWaiting {
			t.propose()
		}
	}
}
