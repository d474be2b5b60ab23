package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// A task keeps its lease only while its job makes progress. This file ends the attempts that make none.

const (
	// maxBusyTime is how long all workers may be occupied by their current runs before the waiting jobs go elsewhere.
	maxBusyTime = 12 * time.Second
	// maxPlacementTime is how long a saved job may wait for its blobs or for a worker before another device tries.
	maxPlacementTime = 15 * time.Second
	// minGroupTimeout is the least time for which a dispatched job waits for its group to answer.
	minGroupTimeout = 750 * time.Millisecond
	// wrongOutputBackoff leaves time to try several other workers after a run has not reproduced a lost output.
	wrongOutputBackoff = 45 * time.Second
)

// checkProgress ends or moves an attempt that makes no progress, and reports whether it did.
func (t *task) checkProgress() bool {
	now := t.env.Now()
	isUnplaced := t.outcome == nil && t.loan == nil && !t.proposal.IsWritingOutcome() && (t.isFetching() || t.slot.state == slotNone)
	switch {
	case t.proposal.NeedsOtherWorker():
		t.scheduler.executor.failures.avoidJob(t.key, now+wrongOutputBackoff)
		t.outcome = nil
		t.releaseLease()
		return true
	case t.proposal.IsStalled(t.mayBeSaved()):
		t.abandonAttempt(nil)
		return true
	case t.isGroupUnreachable():
		t.releaseLease()
		return true
	case !isUnplaced:
		t.placedAt = now
		return false
	case now-t.placedAt < maxPlacementTime || !t.mayBeSaved() || !t.proposal.HoldsLease():
		return false
	case t.isFetching():
		return t.handOffToGroupMember()
	}
	t.yieldLease()
	return true
}

// isGroupUnreachable reports whether a dispatched job's Prepares stay unanswered. The origin's polls are
// still answered then, so it would wait until its client's timeout. In a congestion, no other worker would do better.
func (t *task) isGroupUnreachable() bool {
	return t.role == roleRemoteWorker && t.outcome == nil && t.slot.state != slotRunning && !t.env.IsCongested() &&
		t.proposal.IsUnanswered(max(minGroupTimeout, maxUnansweredSends*t.env.RoundTrip.GetTimeout()))
}

// handOffToGroupMember offers the job to a worker that has its blobs already, and reports whether there is one.
// Any other might need as long to fetch them.
func (t *task) handOffToGroupMember() bool {
	for _, member := range t.env.View.GetGroup(t.key.GetShard()).Members {
		if t.scheduler.workers.isWorker(member) && !isSlow(member) && member.Device != t.env.Self.Device && !slices.Contains(t.excluded, member.Device) {
			t.handOff(workerChoice{remote: member, isUrgent: true})
			return true
		}
	}
	return false
}

// abandonAttempt yields the lease, and leaves the job to other workers unless the cause is the lack of a majority.
func (t *task) abandonAttempt(missingBlobs []model.BlobRef) {
	if t.env.HasMajority() {
		t.scheduler.executor.failures.recordStall(t.key, missingBlobs)
		t.outcome = nil
	}
	t.yieldLease()
}

// yieldLease releases the lease, and lets the other holders of the job take it first.
func (t *task) yieldLease() {
	t.scheduler.register.PostponeTakeover(t.key)
	t.releaseLease()
}

// releaseLease returns the job to its origin. A task with clients of its own tries again once a holder has had time to take over.
func (t *task) releaseLease() {
	t.proposal.Release()
	if t.role == roleRemoteWorker && !t.scheduler.waiters[t.key].hasSubmitter() {
		t.returnToOrigin()
		return
	}
	retryAfter := t.env.Tuning.LeaseDuration * 3 / 2
	t.retryLater(retryAfter)
	t.becomeSubmitter()
	t.placedAt = t.env.Now() + retryAfter
}
