package scheduler

import (
	"math"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// dispatchPollInterval is how often a device checks on the worker that it waits for.
	dispatchPollInterval = 400 * time.Millisecond
	// maxUnansweredSends is the number of silent retransmission timeouts after which the job goes to another worker.
	maxUnansweredSends = 4
	// dispatcherTimeout is how long after its last poll a dispatcher is assumed to wait.
	dispatcherTimeout = 3 * time.Second
	// maxDispatchers bounds the devices that one task notifies; the others learn of the commit by polling.
	maxDispatchers = 16
	// maxRemoteWait is the longest queue that a worker lets other devices' jobs join, so that no flood starves its own.
	maxRemoteWait = 2 * time.Second
	// urgentDispatchInterval is how often a saved job that this device cannot run is sent to a worker whatever
	// its queue. New jobs could otherwise keep every queue too long and every save permit in use, past the 60 s of P4.
	urgentDispatchInterval = 2 * time.Second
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
}

// dispatcher is a device that has sent a job to this one.
type dispatcher struct {
	peer       *model.Peer
	id         uint64
	heardAt    time.Duration
	isObserver bool
	isHedging  bool
	evidence   *model.Answer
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
		t.replaceWorker()
		return
	case d.isAccepted:
		t.env.Send(&d.worker.Peer, &wire.DispatchPoll{Key: t.key, ID: d.message.ID, IsHedging: t.isHedging()})
	default:
		t.env.Send(&d.worker.Peer, d.message)
	}
	sendTime := t.scheduler.executor.estimateSendTime(t.scheduler.executor.getProposalSize() + len(t.job.Input))
	t.env.StartTimer(&t.phaseTimer, sendTime+t.env.RoundTrip.GetBackoff(d.unansweredCount), t.pollWorker)
	d.unansweredCount++
}

// abandonDispatch tells the worker that the client has gone. If that message is lost, the worker finds out after dispatcherTimeout.
func (t *task) abandonDispatch() {
	if t.role == roleSubmitter && !t.saving.isConfirmed && !t.isHedging() {
		t.env.Send(&t.remote.worker.Peer, &wire.DispatchPoll{Key: t.key, ID: t.remote.message.ID, IsAbandoned: true})
		t.end()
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

func (t *task) handleDispatchStatus(status *wire.DispatchStatus) {
	d := t.remote
	roundTrip := time.Duration(0)
	if !d.isAccepted && d.unansweredCount == 1 {
		roundTrip = t.env.Now() - d.sentAt
		t.env.RoundTrip.AddSample(roundTrip)
	}
	t.scheduler.workers.recordLoad(d.worker.Device, status.Load, roundTrip)
	if status.IsGroupFull {
		t.propose()
		return
	}
	if status.State == wire.DispatchDeclined {
		t.scheduler.admission.workersBusyUntil = t.env.Now() + declineMemory
		if !status.ExceedsShare || !t.refuseExcessJob() {
			t.replaceWorker()
		}
		return
	}
	if !d.isAccepted && t.scheduler.executor.isOverloaded() {
		t.scheduler.admission.workersBusyUntil = 0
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

func (s *Scheduler) handleDispatch(from *model.Peer, message *wire.Dispatch) {
	key := model.HashJobID(message.Job.ID)
	t := s.tasks[key]
	s.executor.failures.recordWitness(key, message.Witness)
	s.adoptRunTime(message)
	switch {
	case t != nil && t.phase == phaseDispatched:
		// Two devices that dispatch one job to each other must not wait for each other.
	case t != nil:
		if t.findDispatcher(message.ID) == nil && len(t.dispatchers) < maxDispatchers {
			t.dispatchers = append(t.dispatchers, dispatcher{peer: from, id: message.ID, isObserver: true})
		}
		if t.phase == phaseWaiting && message.Predecessor.Epoch != 0 {
			t.predecessor = message.Predecessor
			t.propose()
		}
	case s.register.GetCommitted(key) != nil:
	case s.exceedsShare(message):
		s.env.Send(from, &wire.DispatchStatus{Key: key, ID: message.ID, State: wire.DispatchDeclined, Load: s.executor.getLoad(), ExceedsShare: true})
		return
	case s.canAcceptDispatch(message):
		t = s.addTask(key, message.Job, roleRemoteWorker)
		t.dispatchers, t.predecessor = []dispatcher{{peer: from, id: message.ID}}, message.Predecessor
		t.deadline = s.getDeadline(message)
		if message.Predecessor.Epoch != 0 && !isSlow(s.env.Self) {
			s.executor.grantSavePermit(t)
		}
		t.proposeOrPostpone()
		if missing := s.register.ListMissingBlobs(t.job.ListBlobs()); len(missing) > 0 {
			t.fetchBlobs(missing)
		}
	}
	s.handleDispatchPoll(from, &wire.DispatchPoll{Key: key, ID: message.ID, IsHedging: message.IsHedging})
}

func (s *Scheduler) handleDispatchPoll(from *model.Peer, poll *wire.DispatchPoll) {
	t := s.tasks[poll.Key]
	if d := t.findDispatcher(poll.ID); d != nil {
		d.isHedging = poll.IsHedging
		if poll.IsAbandoned {
			d.heardAt = s.env.Now() - dispatcherTimeout
			t.dropUnneededJob()
		}
	}
	if !poll.IsAbandoned {
		s.answerDispatcher(from, poll.Key, poll.ID)
	}
}

func (s *Scheduler) getDeadline(message *wire.Dispatch) time.Duration {
	if message.DeadlineMillis == 0 {
		return 0
	}
	return s.env.Now() + time.Duration(message.DeadlineMillis)*time.Millisecond
}

func (s *Scheduler) canAcceptDispatch(message *wire.Dispatch) bool {
	hasLargeOutput := s.uploads.isLarge(s.executor.outputSizes[message.Job.Spec.Program.Digest])
	hasPermit := s.executor.hasFreeSavePermit() && (!hasLargeOutput || !s.isAtOutputLimit(message.Job))
	if message.MaxWaitMillis == urgentWaitMillis || isSlow(s.env.Self) {
		hasPermit = s.executor.hasFreeUrgentPermit()
	}
	// A job whose lease another device has held may be saved.
	if message.Predecessor.Epoch != 0 && !hasPermit || !s.executor.failures.canRetry(message.Job) {
		return false
	}
	deadline, isOverloaded := s.getDeadline(message), message.IsOverloaded || s.executor.isOverloaded()
	if message.MaxWaitMillis != urgentWaitMillis &&
		(isOverloaded && s.wouldMissDeadline(message.Job, deadline, false) || s.executor.isPausing(message.Job, deadline, false)) {
		return false
	}
	load := s.executor.getLoad()
	return load.IsAccepting && load.WaitMillis+uint32(s.estimateOutputWait(message.Job).Milliseconds()) <= message.MaxWaitMillis && s.hasTaskCapacity()
}

func (t *task) findDispatcher(id uint64) *dispatcher {
	if t != nil && t.phase != phaseDispatched {
		if index := slices.IndexFunc(t.dispatchers, func(d dispatcher) bool { return d.id == id }); index >= 0 {
			return &t.dispatchers[index]
		}
	}
	return nil
}

func (s *Scheduler) answerDispatcher(to *model.Peer, key model.JobKey, id uint64) {
	if d := s.tasks[key].findDispatcher(id); d != nil {
		d.heardAt = s.env.Now()
		s.tasks[key].sendStatus(d)
	} else if record := s.register.GetCommitted(key); record != nil {
		s.env.Send(to, &wire.Committed{Record: record})
	} else {
		load, failure := s.executor.getLoad(), s.executor.failures.jobs[key]
		// Otherwise the dispatcher would wait for this device as for a busy one.
		load.IsAccepting = load.IsAccepting && failure.isRetryDue(s.env.Now())
		s.env.Send(to, &wire.DispatchStatus{Key: key, ID: id, State: wire.DispatchDeclined, Load: load, Witness: failure.witness})
	}
}

func (t *task) sendStatus(d *dispatcher) {
	status := &wire.DispatchStatus{Key: t.key, ID: d.id, State: wire.DispatchRunning, Load: t.scheduler.executor.getLoad()}
	if d.isObserver {
		status.State = wire.DispatchObserved
	}
	if d.evidence != nil {
		status.Receipt, status.Spec = d.evidence.Receipt, d.evidence.Spec
	}
	t.env.Send(d.peer, status)
}

// declineOrigin returns a job that this device cannot run after all. If its origin has
// stopped waiting, or this device has clients of its own, the task looks for a worker itself.
func (t *task) declineOrigin() {
	if t.scheduler.inquiries[t.key].hasSubmitter() || !t.isAwaited() {
		t.becomeSubmitter()
		t.findSlot(true)
		return
	}
	t.proposal.Release()
	t.returnToOrigin()
}
