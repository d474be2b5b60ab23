package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Step 8: a leased job gets its blobs and a position in a run queue.

// maxOvertakenTime is how long a saved job lets later jobs of other queues go first, which would otherwise double its wait (P4).
const maxOvertakenTime = 2 * model.MaxCPUTime

type slotState uint8

const (
	slotNone     slotState = iota
	slotReserved           // counted in the backlog, but without a lease or blobs yet
	slotQueued
	slotRunning
)

// slot is a task's claim on this device's workers.
type slot struct {
	state        slotState
	expectedTime time.Duration
	// startsAt is the expected start while waiting, and the actual one while running.
	startsAt time.Duration
	queuedAt time.Duration
	// isInOwnBacklog means that expectedTime counts in executor.ownBacklog.
	isInOwnBacklog bool
	batch          *batch // set while running
}

// Indexes of executor.queues.
const (
	queueOwnJobs = iota
	queueDispatchedJobs
	queueOwnLargeJobs // whose inputs must be uploaded
	queueCount
)

type runQueue struct {
	tasks    []*task
	usedTime time.Duration
}

// findSlot queues the leased job here or, if mayMove, hands it to a better worker.
func (t *task) findSlot(mayMove bool) {
	if t.advanceLoan() {
		return
	}
	t.OnPhase(model.PhaseQueue)
	if t.role == roleRemoteWorker && !t.canRunHere() {
		t.declineOrigin()
		return
	}
	if mayMove && t.role != roleRemoteWorker {
		choice := t.scheduler.chooseWorkerFor(t)
		if choice.remote != nil && (!t.saving.isPending() || t.acquireInputUpload(t.retry)) {
			t.dispatchTo(choice)
			return
		}
	}
	t.env.AdvanceTimer(&t.phaseTimer, reassignmentInterval, t.checkAssignment)
	if t.tryLoan() {
		return
	}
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
	if view := t.env.View; t.role == roleRemoteWorker && view.FindSiteOfDevice(t.dispatchers[0].peer.Device) != view.FindSiteOfDevice(t.env.Self.Device) {
		t.scheduler.register.RelayProgram(t.job.Spec.Program, t.dispatchers[0].peer)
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

func (t *task) isFetching() bool { return t.cancelFetch != nil }

func (e *executor) reserve(t *task) {
	if t.slot.state == slotNone && t.outcome == nil {
		t.saving.cancelDeferral() // Without a slot it was not queued for a permit.
		t.slot = slot{state: slotReserved, expectedTime: e.estimateRunTime(t.job), startsAt: e.env.Now() + e.estimateWait()}
		t.recordUsage()
		if e.slotCount == 0 {
			e.env.Host.PreloadProgram(t.job.Spec.Program) // during the round trip of the lease
		}
		e.slotCount++
		e.backlog += t.slot.expectedTime
		t.slot.isInOwnBacklog = t.role != roleRemoteWorker
		if t.slot.isInOwnBacklog {
			e.ownBacklog += t.slot.expectedTime
		}
	}
}

func (e *executor) enqueue(t *task) {
	if t.slot.state != slotReserved {
		return
	}
	queue := &e.queues[queueOwnJobs]
	if t.role == roleRemoteWorker {
		queue = &e.queues[queueDispatchedJobs]
	} else if t.scheduler.getUploadSize(t.job) > 0 {
		queue = &e.queues[queueOwnLargeJobs]
	}
	if len(queue.tasks) == 0 {
		queue.usedTime = max(queue.usedTime, e.virtualTime) // Idle time gives a queue no priority.
	}
	index := len(queue.tasks)
	if t.saving.hasPermit() {
		if first := slices.IndexFunc(queue.tasks, func(other *task) bool { return other.saving.isDeferred() }); first >= 0 {
			index = first
		}
	}
	t.slot.queuedAt = e.env.Now()
	t.slot.state, queue.tasks = slotQueued, slices.Insert(queue.tasks, index, t)
	e.startRuns()
}

// precedes reports whether q is served before other. Neither is empty.
func (q *runQueue) precedes(other *runQueue, now time.Duration) bool {
	first, second := q.tasks[0].getOverdueTime(now), other.tasks[0].getOverdueTime(now)
	return first > second || first == second && q.usedTime < other.usedTime
}

// getOverdueTime returns for how long a job that may be saved has been queued beyond maxOvertakenTime.
func (t *task) getOverdueTime(now time.Duration) time.Duration {
	if !t.saving.hasPermit() || t.slot.state != slotQueued {
		return 0
	}
	return max(0, now-t.slot.queuedAt-maxOvertakenTime)
}

// release gives up a slot that is not running. Its queue entry is skipped later.
func (e *executor) release(t *task) {
	if t.slot.state == slotReserved || t.slot.state == slotQueued {
		e.freeSlot(t)
	}
}

func (e *executor) freeSlot(t *task) {
	e.leaveOwnBacklog(t)
	e.slotCount--
	e.backlog -= t.slot.expectedTime
	t.saving.cancelDeferral()
	t.slot = slot{}
}

func (e *executor) leaveOwnBacklog(t *task) {
	if t.slot.isInOwnBacklog {
		t.slot.isInOwnBacklog = false
		e.ownBacklog -= t.slot.expectedTime
	}
}
