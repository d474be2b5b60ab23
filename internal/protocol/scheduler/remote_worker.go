package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Step 5: another device accepts a dispatched job and continues in window.go, or declines it.

const (
	// dispatcherTimeout is how long after its last poll a dispatcher is assumed to wait.
	dispatcherTimeout = 3 * time.Second
	// maxDispatchers bounds the devices that one task notifies; the others learn of the commit by polling.
	maxDispatchers = 16
	// maxRemoteWait is the longest queue that a worker lets other devices' jobs join, so that no flood starves its own.
	maxRemoteWait = 2 * time.Second
)

// dispatcher is a device that has sent a job to this one.
type dispatcher struct {
	peer       *model.Peer
	id         uint64
	polledAt   time.Duration
	isObserver bool
	isHedging  bool
	evidence   *model.Answer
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
			t.saving.isReserved = true
		}
		t.proposeOrPostpone()
		if missing := s.register.ListMissingBlobs(t.job.ListBlobs()); len(missing) > 0 {
			t.fetchBlobs(missing)
		}
	}
	s.handleDispatchPoll(from, &wire.DispatchPoll{Key: key, ID: message.ID, IsHedging: message.IsHedging})
}

func (s *Scheduler) canAcceptDispatch(message *wire.Dispatch) bool {
	hasLargeOutput := s.uploads.isLarge(s.executor.outputSizes[message.Job.Spec.Program.Digest])
	hasPermit := s.executor.hasFreeSavePermit() && (!hasLargeOutput || !s.isAtOutputLimit(message.Job))
	if message.MaxWaitMillis == urgentWaitMillis || getSavePermitsPerWorker(s.env.Self) == 0 {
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

func (s *Scheduler) getDeadline(message *wire.Dispatch) time.Duration {
	if message.DeadlineMillis == 0 {
		return 0
	}
	return s.env.Now() + time.Duration(message.DeadlineMillis)*time.Millisecond
}

func (s *Scheduler) handleDispatchPoll(from *model.Peer, poll *wire.DispatchPoll) {
	t := s.tasks[poll.Key]
	if d := t.findDispatcher(poll.ID); d != nil {
		d.isHedging = poll.IsHedging
		if poll.IsAbandoned {
			d.polledAt = s.env.Now() - dispatcherTimeout
			t.dropUnneededJob()
		}
	}
	if !poll.IsAbandoned {
		s.answerDispatcher(from, poll.Key, poll.ID)
	}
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
		d.polledAt = s.env.Now()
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
	if t.scheduler.waiters[t.key].hasSubmitter() || !t.isAwaited() {
		t.becomeSubmitter()
		t.findSlot(true)
		return
	}
	t.proposal.Release()
	t.returnToOrigin()
}

// returnToOrigin ends the task of a remote worker, and declines the job.
func (t *task) returnToOrigin() {
	t.end()
	t.scheduler.answerDispatcher(t.dispatchers[0].peer, t.key, t.dispatchers[0].id)
}
