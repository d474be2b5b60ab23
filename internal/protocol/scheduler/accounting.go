package scheduler

import (
	"fmt"
	"slices"
	"time"
)

// accounts holds the totals that the scheduler maintains incrementally.
type accounts struct {
	PermitCount, SlotCount, UnsavedCount, RecoveryCount, InputSize, WindowCount, WindowSize int
	Backlog, OwnBacklog                                                                     time.Duration
}

// CheckAccounting returns an error if an invariant of the package documentation does not hold. The simulator calls it between steps.
func (s *Scheduler) CheckAccounting() error {
	e := &s.executor
	tasks := make(map[*task]struct{}, len(s.tasks))
	for _, t := range s.tasks {
		tasks[t] = struct{}{}
	}
	for _, b := range e.running {
		for _, t := range b.tasks {
			tasks[t] = struct{}{} // An ended task keeps its slot until its run finishes.
		}
	}
	expected := accounts{SlotCount: e.reruns.unfinishedCount, Backlog: e.reruns.backlog}
	stalledCount := 0
	for t := range tasks {
		if violation := t.findStateViolation(); violation != "" {
			return fmt.Errorf("the task of job %s is %q, but %s", t.job.ID, t.formatState(), violation)
		}
		if t.saving.hasPermit() {
			expected.PermitCount++
		}
		if t.claim.window != nil && !t.claim.isWaiting {
			expected.WindowCount++
		}
		expected.WindowSize += t.claim.size
		if t.isAdmitted {
			expected.UnsavedCount++
		}
		if t.phase != phaseEnded {
			expected.InputSize += t.inputSize
		}
		if t.role == roleTakeover && t.phase != phaseEnded {
			expected.RecoveryCount++
		}
		if t.slot.state == slotNone {
			continue
		}
		expected.SlotCount++
		expected.Backlog += t.slot.expectedTime
		if t.slot.isInOwnBacklog {
			expected.OwnBacklog += t.slot.expectedTime
		}
		if t.saving.isDeferred() && (e.hasFreeSavePermit() && !e.permits.awaitsMesh || !slices.Contains(e.permits.deferred, t)) {
			stalledCount++
		}
	}
	actual := accounts{
		e.permits.count, e.slotCount, s.concurrency.jobCount, s.recoveryCount, s.taskInputSize,
		e.ownWindow.proposalCount + e.dispatchWindow.proposalCount,
		e.ownWindow.proposalSize + e.ownWindow.waitingSize + e.dispatchWindow.proposalSize + e.dispatchWindow.waitingSize,
		e.backlog, e.ownBacklog,
	}
	if actual != expected {
		return fmt.Errorf("the totals are %+v; expected %+v", actual, expected)
	}
	if q := &e.reruns; q.unfinishedCount < len(q.queued) || q.unfinishedCount == 0 && q.backlog != 0 {
		return fmt.Errorf("%d reruns of %v are unfinished, and %d are queued", q.unfinishedCount, q.backlog, len(q.queued))
	}
	if stalledCount > 0 {
		return fmt.Errorf("%d deferred tasks are not queued for a save permit, or one is free (%d in use)", stalledCount, e.permits.count)
	}
	return nil
}

// findStateViolation returns the invariant that the parts of the task's state violate, or "".
func (t *task) findStateViolation() string {
	isProposing := t.phase == phaseProposing
	switch {
	case (t.scheduler.tasks[t.key] == t) == (t.phase == phaseEnded):
		return "a task is registered exactly until it ends"
	case (t.proposal != nil) != isProposing:
		return "a task has a proposal exactly while proposing"
	case (t.remote != nil) != (t.phase == phaseDispatched):
		return "a task has a dispatch exactly while dispatched"
	case !isProposing && (t.slot.state == slotQueued || t.slot.state == slotReserved && !t.claim.isWaiting):
		return "a waiting slot needs a proposal or a position in a lease window"
	case !isProposing && t.saving.isPending():
		return "a pending save needs a proposal"
	case t.loan != nil && (!isProposing || t.slot.state != slotNone || t.saving.isPending()):
		return "a lent job has a proposal, no slot and no pending save"
	case t.role == roleRemoteWorker && len(t.dispatchers) == 0:
		return "a remote worker has an origin"
	}
	return ""
}
