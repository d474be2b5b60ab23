package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/register"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// reassignmentInterval is how often a task that waits for a slot looks for a better worker.
	reassignmentInterval = 250 * time.Millisecond
	// abandonAfter is how long a task that nobody waits for goes on without a lease. If the job is saved, its holders take over.
	abandonAfter = 10 * time.Second
	// maxExclusions is the number of workers that may fail or decline a job before it stays on this device.
	maxExclusions = 3
)

// role is why a task exists on this device.
type role uint8

const (
	// roleSubmitter chooses the job's worker, for local clients or in place of an origin.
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

	owner        *client // the local client that started the task, or nil
	dispatchers  []dispatcher
	isAdmitted   bool // counted by admission control
	isCounted    bool // in admission.usage
	claim        windowClaim
	claimTimer   machine.Timer
	admittedSize uint32
	inputSize    int // its share of taskInputSize

	predecessor model.Ballot
	excluded    []model.DeviceID

	saving                    saveState
	cancelFetch               func() // nil unless blobs are being fetched
	inputUpload, outputUpload upload
	slot                      slot
	outcome                   *model.Outcome // kept across ballots (J6)
	outcomeSpec               model.Spec
	// isOutcomeStored means that outcome comes from a record, and so has its Sequence.
	isOutcomeStored bool
	stopwatch       stopwatch
	startedAt       time.Duration
	deadline        time.Duration // of the client that started the task, here or at the origin; 0 if none
	leaseSeenAt     time.Duration
	placedAt        time.Duration // when the task began, or last had both a slot and its blobs
	urgentAt        time.Duration // the earliest time of the next urgent dispatch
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
		t.scheduler.executor.release(t)
		t.saving.cancelDeferral()
	}
	t.releaseClaim()
	t.OnPhase([...]model.JobPhase{phaseWaiting: model.PhasePlacement, phaseProposing: model.PhaseLease, phaseDispatched: model.PhaseRemote, phaseEnded: model.PhaseAnswer}[next])
	t.phase, t.remote = next, nil
}

// becomeSubmitter makes a remote worker choose the next worker itself. Its origin finds out with its next poll, and then observes.
func (t *task) becomeSubmitter() {
	if t.role == roleRemoteWorker {
		t.observeOnly()
		t.role = roleSubmitter
	}
}

func (t *task) end() {
	t.setPhase(phaseEnded)
	t.scheduler.executor.cancelRun(t)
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

// returnToOrigin ends the task of a remote worker, and declines the job.
func (t *task) returnToOrigin() {
	t.end()
	t.scheduler.answerDispatcher(t.dispatchers[0].peer, t.key, t.dispatchers[0].id)
}

func (t *task) isFetching() bool { return t.cancelFetch != nil }

func (t *task) leaveAdmission() {
	if t.isAdmitted {
		t.isAdmitted = false
		t.scheduler.admission.unsavedSize -= int64(t.admittedSize)
		t.scheduler.congestion.finishJob()
	}
}

// isAwaited reports whether a client on this or another device waits for the job.
func (t *task) isAwaited() bool {
	return t.scheduler.inquiries[t.key].hasSubmitter() ||
		slices.ContainsFunc(t.dispatchers, func(d dispatcher) bool { return t.env.Now()-d.heardAt < dispatcherTimeout })
}

// reassignWorker chooses a worker again. A task that was dispatched to this device stays here.
func (t *task) reassignWorker() {
	if t.role == roleRemoteWorker || t.outcome != nil || t.slot.state == slotRunning {
		t.propose()
	} else {
		t.assign(t.scheduler.chooseWorker(t.job, t.excluded, t.deadline))
	}
}

func (t *task) assign(choice workerChoice) {
	if choice.remote == nil {
		if t.phase == phaseProposing || len(t.excluded) == 0 || !t.refuseDeclinedJob(model.RefusalNone) {
			t.proposeOrPostpone()
		}
	} else if t.acquireInputUpload(t.retry) {
		t.dispatchTo(choice)
	}
}

func (t *task) propose() {
	if t.canRunHere() && t.role != roleTakeover {
		t.scheduler.executor.reserve(t)
	}
	if t.phase != phaseProposing {
		t.setPhase(phaseProposing)
		t.claimWindow()
		t.proposal = t.scheduler.register.Propose(t.key, t.job, t.predecessor, t)
		if t.role == roleRemoteWorker {
			t.proposal.SetInputSource(t.dispatchers[0].peer.Device)
		}
	}
	t.env.StartTimer(&t.phaseTimer, 4*reassignmentInterval, t.checkAssignment)
}

// checkAssignment runs periodically while the task has a proposal.
func (t *task) checkAssignment() {
	now := t.env.Now()
	if t.proposal.HoldsLease() {
		t.leaseSeenAt = now
	} else if now-t.leaseSeenAt > abandonAfter && !t.isAwaited() {
		t.end()
		return
	}
	if t.checkProgress() || t.handOffLongRun() {
		return
	}
	t.env.StartTimer(&t.phaseTimer, 4*reassignmentInterval, t.checkAssignment)
	switch {
	case !t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() || t.outcome != nil || t.slot.state == slotRunning:
	case t.saving.isConfirmed || t.role == roleTakeover || t.proposal.IsRecomputing():
		t.excluded = nil
		t.findSlot(true)
	case t.saving.isPending():
		t.reviewPendingTask()
	case t.slot.state == slotReserved && !t.isFetching():
		t.findSlot(true) // It has left the queue because of the uplink.
	}
}

// OnLease implements register.Driver.
func (t *task) OnLease(job *model.Job) {
	if t.outcome != nil && !t.outcome.OutputRef.IsInline() && !t.env.Host.HasBlobFile(t.outcome.OutputRef) {
		t.outcome = nil
	}
	t.leaseSeenAt = t.env.Now()
	if job.Spec != t.job.Spec {
		// The submitter may hear of the mismatch only once the other spec is confirmed.
		t.saving.isRequested = true
	}
	t.job = job
	if t.outcome != nil && t.commitOutcome() {
		return
	}
	t.outcome = nil
	if !job.IsComplete() {
		t.yieldLease() // The task began from a Done record without the input.
		return
	}
	t.deferToStableWorkers()
	t.reviewDispatchPermit()
	if t.saving.isRequested {
		t.save()
	}
	if t.slot.state != slotRunning {
		t.findSlot(t.role == roleTakeover)
	}
}

func (t *task) save() {
	t.saving.isRequested = true
	if t.saving.permit == permitPostponed {
		t.saving.permit = permitNone
	}
	if !t.saving.isConfirmed && t.phase == phaseProposing && t.acquireSavePermit() && t.acquireInputUpload(t.save) {
		t.proposal.Save()
	}
}

// OnSaved implements register.Driver.
func (t *task) OnSaved(spec model.Spec, receipt *model.Receipt) {
	t.saving.isConfirmed = true
	t.scheduler.uploads.finish(&t.inputUpload)
	t.leaveAdmission()
	answer := model.Answer{State: model.StateSaved, Spec: spec, Receipt: receipt}
	if t.owner != nil && t.owner.isOwner {
		t.scheduler.inquiries[t.key].addEvidence(t.owner, answer)
	}
	if t.role == roleRemoteWorker {
		t.dispatchers[0].evidence = &answer
		t.sendStatus(&t.dispatchers[0])
	}
	if t.outputUpload.isWaiting() {
		t.resumeCommit() // The output now has prioritySavedOutput.
	}
}

// OnRefused implements register.Driver.
func (t *task) OnRefused(retryAfter time.Duration, _ []model.DeviceID) {
	t.setPhase(phaseWaiting)
	t.releaseUploads()
	t.predecessor = model.Ballot{}
	t.observeOnly()
	if !t.isAwaited() {
		t.end()
		return
	}
	t.env.StartTimer(&t.phaseTimer, retryAfter, t.retry)
}

// OnGroupFull implements register.Driver. An origin that is declined learns the cause from its own proposal.
func (t *task) OnGroupFull(full []model.DeviceID) {
	if q := t.scheduler.inquiries[t.key]; q != nil && !t.saving.isConfirmed {
		q.refuseSubmitters(model.Answer{Cause: model.CauseGroupFull, AwaitedDevices: full})
	}
	if t.role != roleRemoteWorker || t.saving.isConfirmed {
		t.OnRefused(t.env.Tuning.LeaseDuration, nil)
		return
	}
	t.end()
	origin := t.dispatchers[0]
	t.env.Send(origin.peer, &wire.DispatchStatus{Key: t.key, ID: origin.id, State: wire.DispatchDeclined, Load: t.scheduler.executor.getLoad(), IsGroupFull: true})
}

// observeOnly makes the task's clients read for themselves, since this task may never write Saved.
func (t *task) observeOnly() {
	t.leaveAdmission()
	if t.owner != nil && t.owner.isOwner {
		t.scheduler.inquiries[t.key].demoteOwner(t.owner)
	}
	if t.role == roleRemoteWorker && !t.dispatchers[0].isObserver {
		t.dispatchers[0].isObserver = true
		t.sendStatus(&t.dispatchers[0])
	}
}

func (t *task) retry() {
	if t.isAwaited() {
		t.reassignWorker()
	} else {
		t.end()
	}
}
