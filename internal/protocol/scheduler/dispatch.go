package scheduler

import (
	"math"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Step 4: the origin sends a job to another worker, and polls that worker until the commit.

const (
	// dispatchPollInterval is how often a device checks on the worker that it waits for.
	dispatchPollInterval = 400 * time.Millisecond
	// maxUnansweredSends is the number of silent retransmission timeouts after which the job goes to another worker.
	maxUnansweredSends = 4
	// urgentWaitMillis in Dispatch.MaxWaitMillis marks such a job.
	urgentWaitMillis = math.MaxUint32
)

// dispatch is a job that this device has sent to a worker.
type dispatch struct {
	worker          *model.Member
	message         *wire.Dispatch
	sentAt          time.Duration
	isAccepted      bool
	unansweredCount int
	// unansweredSize is its share of dispatchTransfers.unansweredSize, and queuedSize that total when it was sent.
	unansweredSize, queuedSize int
}

func (t *task) dispatchTo(choice workerChoice) {
	t.setPhase(phaseDispatched)
	t.scheduler.workers.recordDispatch(choice.remote, t.job, t.scheduler.executor.estimateRunTime(t.job))
	t.remote = &dispatch{worker: choice.remote, sentAt: t.env.Now(), message: &wire.Dispatch{
		ID: t.env.AllocateID(), Job: t.job, Predecessor: t.predecessor, MaxWaitMillis: uint32(min(choice.maxWait, maxRemoteWait).Milliseconds()),
		RecentJobCount: t.getRecentJobCount(), IsHedging: t.isHedging(), Witness: t.scheduler.executor.failures.jobs[t.key].witness,
		RunTimeMicros: uint32(t.scheduler.executor.predictRunTime(t.job, choice.remote).Microseconds()),
	}}
	if t.deadline > t.env.Now() && !t.saving.isConfirmed {
		t.remote.message.DeadlineMillis, t.remote.message.IsOverloaded = uint32((t.deadline - t.env.Now()).Milliseconds()), t.scheduler.executor.isOverloaded()
	}
	if choice.isUrgent {
		t.remote.message.MaxWaitMillis = urgentWaitMillis
	}
	t.scheduler.dispatchTransfers.startTransfer(t.remote)
	t.pollWorker()
}

func (t *task) pollWorker() {
	d := t.remote
	switch {
	case t.replaceStarvedWorker():
		return
	case d.isAccepted && !t.isAwaited() && !t.isHedging():
		t.end()
		return
	case d.unansweredCount == maxUnansweredSends:
		t.scheduler.workers.recordLoad(d.worker.Device, wire.Load{}, 0)
		t.scheduler.recordWastedDispatch(t.job)
		t.replaceWorker()
		return
	case d.isAccepted:
		t.env.Send(&d.worker.Peer, &wire.DispatchPoll{Key: t.key, ID: d.message.ID, IsHedging: t.isHedging()})
	case d.unansweredCount > 0 && d.message.MaxWaitMillis != urgentWaitMillis && t.scheduler.getDispatchDelay(t.job) > 0:
		// The first copy may still be queued. If it is lost, the job moves on after maxUnansweredSends timeouts.
	default:
		if d.unansweredCount > 0 {
			t.scheduler.recordWastedDispatch(t.job)
		}
		t.env.Send(&d.worker.Peer, d.message)
	}
	sendTime := t.scheduler.executor.estimateSendTime(t.scheduler.executor.getProposalSize() + len(t.job.Input))
	if !d.isAccepted {
		sendTime = max(sendTime, t.scheduler.smallUploads.estimateDeliveryTime(len(t.job.Input)), t.scheduler.dispatchTransfers.estimateDeliveryTime(d))
	}
	t.env.StartTimer(&t.phaseTimer, sendTime+t.env.RoundTrip.GetBackoff(d.unansweredCount), t.pollWorker)
	d.unansweredCount++
}

func (t *task) handleDispatchStatus(status *wire.DispatchStatus) {
	d := t.remote
	roundTrip := time.Duration(0)
	if !d.isAccepted && d.unansweredCount == 1 {
		roundTrip = t.env.Now() - d.sentAt
		t.scheduler.dispatchTransfers.recordTransfer(d, roundTrip-t.env.GetBaseRoundTrip())
		t.env.RoundTrip.AddSample(roundTrip)
	}
	t.scheduler.dispatchTransfers.endTransfer(d)
	t.scheduler.workers.recordLoad(d.worker.Device, status.Load, roundTrip)
	if status.IsGroupFull {
		t.propose()
		return
	}
	if status.State == wire.DispatchDeclined {
		t.scheduler.recordDeclinedDispatch(t.job)
		t.scheduler.admission.workersBusyUntil = t.env.Now() + declineWindow
		if !status.ExceedsShare || !t.refuseExcessJob() {
			t.replaceWorker()
		}
		return
	}
	t.recordUsage()
	d.isAccepted, d.unansweredCount = true, 0
	t.scheduler.executor.releaseSavePermit(t)
	t.env.StartTimer(&t.phaseTimer, dispatchPollInterval, t.pollWorker)
	if status.Receipt != nil && !t.saving.isConfirmed {
		t.OnSaved(status.Spec, status.Receipt)
	}
	if status.State == wire.DispatchObserved {
		t.releaseUploads()
		t.observeOnly()
	}
}

func (t *task) replaceWorker() {
	t.phaseTimer.Stop() // The task may now wait for an upload slot, with no worker to poll.
	t.excluded = append(t.excluded, t.remote.worker.Device)
	t.setPhase(phaseWaiting)
	if t.role == roleTakeover || t.saving.isConfirmed || t.isAwaited() {
		t.reassignWorker()
	} else {
		t.end()
	}
}

// abandonDispatch tells the worker that the client has gone. If that message is lost, the worker finds out after dispatcherTimeout.
func (t *task) abandonDispatch() {
	if t.role == roleSubmitter && !t.saving.isConfirmed && !t.isHedging() {
		t.env.Send(&t.remote.worker.Peer, &wire.DispatchPoll{Key: t.key, ID: t.remote.message.ID, IsAbandoned: true})
		t.end()
	}
}
