package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

// role is why a task exists on this device.
type role uint8

const (
	// roleSubmitter chooses the job's worker, for local clients or as the successor of an origin.
	roleSubmitter role = iota
	// roleRemoteWorker runs the job for its origin, dispatchers[0], and does not pass it on.
	roleRemoteWorker
	// roleTakeover recovers a job whose lease has lapsed.
	roleTakeover
)

// phase is who proposes a task's job. Its claim on this device's workers is task.slot,
// which is independent: a run goes on in every phase.
type phase uint8

const (
	// phaseWaiting is without a proposer: the task waits for another device's lease to end, for the uplink, or for the lease window.
	phaseWaiting phase = iota
	// phaseProposing has task.proposal.
	phaseProposing
	// phaseDispatched has task.remote.
	phaseDispatched
	phaseEnded
)

// task drives one job to its commit.
type task struct {
	scheduler *Scheduler
	env       *machine.Env
	key       model.JobKey
	job       *model.Job // as submitted, until a lease shows that the ID has another spec

	// role changes only in becomeSubmitter, and phase only in setPhase.
	role  role
	phase phase
	// phaseTimer runs retry, checkAssignment or pollWorker, in the order of the phases.
	phaseTimer machine.Timer
	proposal   *register.Proposal
	remote     *dispatch

	startedAt time.Duration
	stopwatch stopwatch

	// Request and admission.
	owner        *client       // the local client that started the task, or nil
	deadline     time.Duration // of the client that started the task, here or at the origin; 0 if none
	isAdmitted   bool          // counted by admission control
	isCounted    bool          // in admission.usage
	admittedSize uint32
	inputSize    int // its share of taskInputSize

	bypassesLoadLimits bool

	// Assignment and dispatch.
	excluded    []model.DeviceID
	urgentAt    time.Duration // the earliest time of the next urgent dispatch
	dispatchers []dispatcher

	// Lease.
	claim       windowClaim
	claimTimer  machine.Timer
	predecessor model.Ballot
	leaseSeenAt time.Duration
	// foreignLeaseUntil is until when the group's last refusal shows that another device drives the job.
	foreignLeaseUntil time.Duration

	// Queue and run.
	cancelFetch func() // nil unless blobs are being fetched
	slot        slot
	placedAt    time.Duration // when the task began, or last had both a slot and its blobs

	// loan is set only while proposing, and without a slot. lacksInput means that only the worker of the first loan has the input.
	loan                      *loan
	hasFailedLoan, lacksInput bool

	// Save and commit.
	saving                    saveState
	inputUpload, outputUpload upload
	outcome                   *model.Outcome // kept across ballots (J6)
	outcomeSpec               model.Spec
	// isOutcomeStored means that outcome comes from a record, and so has its Sequence.
	isOutcomeStored bool
	// result and worker are those of the run that gave outcome, unless isOutcomeStored.
	result       wire.RunResult
	worker       *model.Member
	verification *verification
}

// formatState returns the task's role, phase, slot and permit, without those that are none.
func (t *task) formatState() string {
	return [...]string{roleSubmitter: "submitter", roleRemoteWorker: "remoteWorker", roleTakeover: "takeover"}[t.role] +
		[...]string{phaseWaiting: " waiting", phaseProposing: " proposing", phaseDispatched: " dispatched", phaseEnded: " ended"}[t.phase] +
		[...]string{slotReserved: " reserved", slotQueued: " queued", slotRunning: " running"}[t.slot.state] +
		[...]string{permitPostponed: " postponed", permitDeferred: " deferred", permitHeld: " held"}[t.saving.permit] + map[bool]string{true: " lent"}[t.loan != nil]
}

func (s *Scheduler) addTask(key model.JobKey, job *model.Job, role role) *task {
	now := s.env.Now()
	t := &task{scheduler: s, env: s.env, key: key, job: job, role: role, inputSize: len(job.Input), startedAt: now, leaseSeenAt: now, placedAt: now, urgentAt: now + urgentDispatchInterval}
	t.stopwatch = stopwatch{current: model.PhasePlacement, enteredAt: now}
	s.tasks[key] = t
	s.taskInputSize += t.inputSize
	if role == roleTakeover {
		s.recoveryCount++
	}
	return t
}

// setPhase leaves the current phase. A task that stops proposing gives up its position in the queue.
func (t *task) setPhase(next phase) {
	if next != phaseProposing {
		if t.phase == phaseProposing {
			t.predecessor, t.proposal = t.proposal.Stop(), nil
		}
		t.saving.timer.Stop()
		t.endLoan()
		t.scheduler.executor.release(t)
		t.saving.cancelDeferral()
	}
	t.releaseClaim()
	t.OnPhase([...]model.JobPhase{phaseWaiting: model.PhasePlacement, phaseProposing: model.PhaseLease, phaseDispatched: model.PhaseRemote, phaseEnded: model.PhaseAnswer}[next])
	t.scheduler.dispatchTransfers.endTransfer(t.remote)
	t.phase, t.remote = next, nil
}

// becomeSubmitter makes a remote worker choose the next worker itself. Its origin finds out with its next poll, and then observes.
func (t *task) becomeSubmitter() {
	if t.role == roleRemoteWorker {
		t.observeOnly()
		t.role = roleSubmitter
	}
}

// observeOnly makes the task's clients read for themselves, since this task may never write Saved.
func (t *task) observeOnly() {
	t.leaveAdmission()
	if t.owner != nil && t.owner.isOwner {
		t.scheduler.waiters[t.key].demoteOwner(t.owner)
	}
	if t.role == roleRemoteWorker && !t.dispatchers[0].isObserver {
		t.dispatchers[0].isObserver = true
		t.sendStatus(&t.dispatchers[0])
	}
}

// isAwaited reports whether a client on this or another device waits for the job.
func (t *task) isAwaited() bool {
	return t.scheduler.waiters[t.key].hasSubmitter() ||
		slices.ContainsFunc(t.dispatchers, func(d dispatcher) bool { return t.env.Now()-d.polledAt < dispatcherTimeout })
}

func (t *task) end() {
	t.setPhase(phaseEnded)
	t.scheduler.executor.cancelRun(t)
	t.stopVerification()
	t.phaseTimer.Stop()
	t.releaseUploads()
	if t.isFetching() {
		t.cancelFetch()
	}
	t.leaveAdmission()
	t.scheduler.executor.releaseSavePermit(t)
	if t.role == roleTakeover {
		t.scheduler.recoveryCount--
	}
	t.scheduler.taskInputSize -= t.inputSize
	t.inputSize = 0
	delete(t.scheduler.tasks, t.key)
}
