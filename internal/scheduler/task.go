package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/register"
)

const (
	// reassignmentInterval is how often a task that waits for a slot looks for a better worker.
	reassignmentInterval = 250 * time.Millisecond
	// abandonAfter is how long a task that nobody waits for goes on without a lease. If the job is saved, its holders take over.
	abandonAfter = 10 * time.Second
	// maxExclusions is the number of workers that may fail or decline a job before it stays on this device.
	maxExclusions = 3
)

// task drives one job to its commit. At any time it has a proposal on this
// device, or a dispatch to another, or waits for another proposer's lease to end.
type task struct {
	*Scheduler
	key model.JobKey
	job *model.Job // as submitted, until a lease shows that the ID has another spec

	owner        *client      // the local client that started the task, or nil
	dispatchers  []dispatcher // the first is the origin if it started the task
	hasOrigin    bool
	isRecovery   bool
	isAdmitted   bool // counted by admission control
	admittedSize uint32
	inputSize    int // its share of taskInputSize

	proposal    *register.Proposal
	predecessor model.Ballot
	remote      *dispatch
	excluded    []model.DeviceID

	needsSave, isSaved        bool
	hasSavePermit             bool
	isSaveDeferred            bool // the job waits for a save permit
	isFetching                bool
	cancelFetch               func()
	inputUpload, outputUpload upload
	slot                      slot
	outcome                   *model.Outcome // kept across ballots (J6)
	outcomeSpec               model.Spec
	leaseSeenAt               time.Duration
	placedAt                  time.Duration // when the task began, or last had both a slot and its blobs
	urgentAt                  time.Duration // the earliest time of the next urgent dispatch
	isEnded                   bool
	timer, saveTimer          machine.Timer
}

func (s *Scheduler) addTask(key model.JobKey, job *model.Job) *task {
	t := &task{Scheduler: s, key: key, job: job, inputSize: len(job.Input), leaseSeenAt: s.env.Now(), placedAt: s.env.Now(), urgentAt: s.env.Now() + urgentDispatchInterval}
	s.tasks[key] = t
	s.taskInputSize += t.inputSize
	return t
}

func (t *task) end() {
	t.stopLocalWork()
	t.executor.cancelRun(t)
	t.timer.Stop()
	t.releaseUploads()
	if t.isFetching {
		t.cancelFetch()
	}
	t.leaveAdmission()
	t.executor.releaseSavePermit(t)
	if t.isRecovery {
		t.recoveryCount--
	}
	t.taskInputSize -= t.inputSize
	t.isEnded, t.inputSize = true, 0
	delete(t.tasks, t.key)
}

// stopLocalWork gives up the proposal and the position in the queue. A run in progress goes on.
func (t *task) stopLocalWork() {
	if t.proposal != nil {
		t.predecessor, t.proposal = t.proposal.Stop(), nil
	}
	t.saveTimer.Stop()
	t.executor.release(t)
	t.isSaveDeferred = false
}

func (t *task) leaveAdmission() {
	if t.isAdmitted {
		t.isAdmitted = false
		t.admission.unsavedSize -= int64(t.admittedSize)
		t.congestion.finishJob()
	}
}

// isAwaited reports whether a client on this or another device waits for the job.
func (t *task) isAwaited() bool {
	return t.inquiries[t.key].hasSubmitter() ||
		slices.ContainsFunc(t.dispatchers, func(d dispatcher) bool { return t.env.Now()-d.heardAt < dispatcherTimeout })
}

// reassignWorker chooses a worker again. A task that was dispatched to this device stays here.
func (t *task) reassignWorker() {
	if t.hasOrigin || t.outcome != nil || t.slot.state == slotRunning {
		t.propose()
	} else {
		t.assign(t.chooseWorker(t.job, t.excluded))
	}
}

func (t *task) assign(choice workerChoice) {
	if choice.remote == nil {
		if t.proposal != nil || !t.refuseDeclinedJob() {
			t.propose()
		}
	} else if t.acquireInputUpload(t.retry) {
		t.dispatchTo(choice)
	}
}

func (t *task) propose() {
	t.remote = nil
	if t.canRunHere() && !t.isRecovery {
		t.executor.reserve(t)
	}
	if t.proposal == nil {
		t.proposal = t.register.Propose(t.key, t.job, t.predecessor, t)
		if t.hasOrigin {
			t.proposal.SetInputSource(t.dispatchers[0].peer.Device)
		}
	}
	t.env.StartTimer(&t.timer, 4*reassignmentInterval, t.checkAssignment)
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
	t.env.StartTimer(&t.timer, 4*reassignmentInterval, t.checkAssignment)
	switch {
	case !t.proposal.HoldsLease() || t.proposal.IsWritingOutcome() || t.outcome != nil || t.slot.state == slotRunning:
	case t.isSaved || t.isRecovery || t.proposal.IsRecomputing():
		t.excluded = nil
		t.findSlot(true)
	case t.isSaveDeferred:
		t.reviewDeferredTask()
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
		t.needsSave = true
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
	if t.needsSave {
		t.save()
	}
	if t.slot.state != slotRunning {
		t.findSlot(t.isRecovery)
	}
}

func (t *task) save() {
	t.needsSave = true
	if !t.isSaved && t.proposal != nil && t.canUploadOutputInTime() && t.acquireSavePermit() && t.acquireInputUpload(t.save) {
		t.proposal.Save()
	}
}

// OnSaved implements register.Driver.
func (t *task) OnSaved(spec model.Spec, receipt *model.Receipt) {
	t.isSaved = true
	t.uploads.finish(&t.inputUpload)
	t.leaveAdmission()
	answer := model.Answer{State: model.StateSaved, Spec: spec, Receipt: receipt}
	if t.owner != nil && t.owner.isOwner {
		t.inquiries[t.key].addEvidence(t.owner, answer)
	}
	if t.hasOrigin {
		t.dispatchers[0].evidence = &answer
		t.sendStatus(&t.dispatchers[0])
	}
}

// OnRefused implements register.Driver.
func (t *task) OnRefused(retryAfter time.Duration, _ []model.DeviceID) {
	t.stopLocalWork()
	t.releaseUploads()
	t.predecessor = model.Ballot{}
	t.observeOnly()
	if !t.isAwaited() {
		t.end()
		return
	}
	t.env.StartTimer(&t.timer, retryAfter, t.retry)
}

// OnGroupFull implements register.Driver. An origin that is declined learns the cause from its own proposal.
func (t *task) OnGroupFull(full []model.DeviceID) {
	if q := t.inquiries[t.key]; q != nil && !t.isSaved {
		q.refuseSubmitters(model.Answer{Cause: model.CauseGroupFull, AwaitedDevices: full})
	}
	if !t.hasOrigin || t.isSaved {
		t.OnRefused(t.env.Tuning.LeaseDuration, nil)
		return
	}
	t.end()
	t.answerDispatcher(t.dispatchers[0].peer, t.key, t.dispatchers[0].id)
}

// observeOnly makes the task's clients read for themselves, since this task may never write Saved.
func (t *task) observeOnly() {
	t.leaveAdmission()
	if t.owner != nil && t.owner.isOwner {
		t.inquiries[t.key].demoteOwner(t.owner)
	}
	if t.hasOrigin && !t.dispatchers[0].isObserver {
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
