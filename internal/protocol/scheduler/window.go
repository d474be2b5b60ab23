package scheduler

import "cepheid.example/ceres/internal/protocol/machine"

// A device takes leases for a limited number of its clients' jobs at once. The Prepares and renewals
// of a whole burst would fill its uplink, and a job without a lease moves to another worker for one message.

const (
	// minWindowSize keeps a field link busy with about 100 ms of queueing.
	minWindowSize       = 64
	windowSizePerWorker = 8
)

// leaseWindow counts the tasks that propose for a local client, and holds those that wait to.
type leaseWindow struct {
	proposalCount int
	// waiting is oldest first. Tasks whose awaitsWindow is false are skipped.
	waiting    []*task
	startTimer machine.Timer
}

func (s *Scheduler) isWindowFull() bool {
	return s.window.proposalCount >= minWindowSize+windowSizePerWorker*int(s.env.Self.Workers)
}

// postponeLease gives a new job a slot but no proposal while the window is full, and reports whether it did.
func (t *task) postponeLease() bool {
	s := t.scheduler
	if !s.isWindowFull() || t.phase != phaseWaiting || !t.isNew() || t.getSaveDelay() <= 0 || s.getUploadSize(t.job) > 0 || !t.canRunHere() {
		return false
	}
	s.executor.reserve(t)
	t.awaitsWindow, s.window.waiting = true, append(s.window.waiting, t)
	t.env.StartTimer(&t.phaseTimer, min(reassignmentInterval, t.getSaveDelay()), t.reviewPostponedLease)
	return true
}

func (t *task) reviewPostponedLease() {
	s := t.scheduler
	if !t.isAwaited() {
		t.end()
		return
	}
	// The run queue's estimate omits the uplink, so a job is assumed to wait as long again.
	wait := max(s.executor.estimateWaitOf(t), t.env.Now()-t.startedAt)
	switch choice := s.compareWorkers(t.job, t.excluded, t.canRunHere(), wait, 0); {
	case choice.remote != nil:
		t.dispatchTo(choice)
	case t.getSaveDelay() <= 0:
		t.propose()
	default:
		t.env.StartTimer(&t.phaseTimer, min(reassignmentInterval, t.getSaveDelay()), t.reviewPostponedLease)
	}
}

// updateWindow accounts for the task's change to phase next.
func (t *task) updateWindow(next phase) {
	s := t.scheduler
	if t.isInWindow {
		s.window.proposalCount--
	}
	t.awaitsWindow, t.isInWindow = false, next == phaseProposing && t.owner != nil && s.getUploadSize(t.job) == 0
	if t.isInWindow {
		s.window.proposalCount++
	} else if len(s.window.waiting) > 0 {
		s.env.AdvanceTimer(&s.window.startTimer, 0, s.fillWindow)
	}
}

func (s *Scheduler) fillWindow() {
	for w := &s.window; len(w.waiting) > 0 && (!s.isWindowFull() || !w.waiting[0].awaitsWindow); {
		t := w.waiting[0]
		w.waiting[0], w.waiting = nil, w.waiting[1:]
		if t.awaitsWindow {
			t.propose()
		}
	}
}
