package scheduler

import (
	"errors"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Step 9: a free worker runs the next batch of queued jobs.

const (
	// runOverhead is the cost of a run beyond the guest's CPU time.
	runOverhead = 100 * time.Microsecond
	// maxBatchTime bounds the expected time of the queued jobs that one worker takes at once.
	// One at a time, a worker would wait for a step of a busy device between any two.
	maxBatchTime = 4 * time.Millisecond
)

var errFaultyWorker = errors.New("this device was found faulty during the run")

// batch is the jobs that occupy one worker. That of a rerun has no queue and no tasks.
type batch struct {
	// isProgramKnown means that the elapsed time includes no compilation.
	isProgramKnown  bool
	queue           *runQueue
	tasks           []*task
	startedAt       time.Duration
	expectedTime    time.Duration // of all its jobs, in CPU time
	unfinishedCount int
	cancel          func()
}

func (e *executor) startRuns() {
	for (!e.pause.isRequested || e.pause.isDraining()) && len(e.running) < int(e.env.Self.Workers) && !e.isFaulty(e.env.Self.Device) {
		var next *runQueue
		for index := range e.queues {
			if queue := &e.queues[index]; len(queue.tasks) > 0 && (next == nil || queue.precedes(next, e.env.Now())) {
				next = queue
			}
		}
		if e.startNextRerun(next != nil) {
			continue
		}
		if next == nil {
			return
		}
		tasks := e.takeBatch(&next.tasks)
		if len(tasks) > 0 {
			e.virtualTime = max(e.virtualTime, next.usedTime)
			e.startBatch(next, tasks)
		}
	}
}

// takeBatch removes the first runnable task from queue, and the short jobs of its program that follow it.
func (e *executor) takeBatch(queue *[]*task) (tasks []*task) {
	var expectedTime time.Duration
	for len(*queue) > 0 {
		t := (*queue)[0]
		if len(tasks) > 0 && t.slot.state == slotQueued && (e.pause.isRequested || expectedTime+t.slot.expectedTime > maxBatchTime || !canShareBatch(tasks[0].job, t.job)) {
			break
		}
		(*queue)[0], *queue = nil, (*queue)[1:]
		switch {
		case t.slot.state != slotQueued:
		case t.proposal.IsWritingOutcome():
			e.freeSlot(t)
		case t.dropUnneededJob():
		case !t.saving.hasPermit() && (e.pause.isRequested || t.scheduler.isUplinkBacklogged(t.job)):
			// The device is pausing, or another output would only wait. task.checkAssignment queues it again, or moves it.
			t.slot.state = slotReserved
		case t.proposal.HoldsLease():
			e.leaveOwnBacklog(t)
			t.slot.state, t.slot.startsAt = slotRunning, e.env.Now()
			t.OnPhase(model.PhaseRun)
			tasks, expectedTime = append(tasks, t), expectedTime+t.slot.expectedTime
		default:
			// A job runs only under a lease (J1). OnLease queues it again.
			t.slot.state = slotReserved
			t.proposal.Restart()
		}
	}
	return tasks
}

func canShareBatch(first, second *model.Job) bool {
	return first.Spec.Program == second.Spec.Program && first.Spec.Input.IsInline() && second.Spec.Input.IsInline() &&
		first.Spec.Parameters.ComputeSharedSize()+second.Spec.Parameters.ComputeSharedSize() == 0
}

func (e *executor) startBatch(queue *runQueue, tasks []*task) {
	b := &batch{queue: queue, tasks: tasks, startedAt: e.env.Now(), unfinishedCount: len(tasks)}
	jobs := make([]*model.Job, len(tasks))
	for index, t := range tasks {
		jobs[index], t.slot.batch = t.job, b
		b.expectedTime += t.slot.expectedTime
	}
	b.isProgramKnown = e.hasRunProgram(jobs[0])
	e.running = append(e.running, b)
	b.cancel = e.env.Host.Execute(jobs, func(index int, outcome *model.Outcome, err error) {
		e.finishBatchJob(tasks[index], jobs[index], outcome, err)
	})
}

func (e *executor) removeBatch(b *batch) {
	e.running = slices.DeleteFunc(e.running, func(other *batch) bool { return other == b })
}

// finishBatchJob frees the slot of t and updates the estimates. job is what ran, which a later lease may have replaced in t.
func (e *executor) finishBatchJob(t *task, job *model.Job, outcome *model.Outcome, err error) {
	b := t.slot.batch
	b.unfinishedCount--
	if b.unfinishedCount == 0 {
		b.queue.usedTime += e.env.Now() - b.startedAt + runOverhead
		e.removeBatch(b)
	}
	e.freeSlot(t)
	if err == nil {
		cpuTime := time.Duration(outcome.CPUMillis) * time.Millisecond
		e.compiledPrograms.add(job.Spec.Program)
		t.scheduler.recordRunTime(job, cpuTime+runOverhead)
		e.recordContention(cpuTime, b, t)
		e.recordOutputSize(job, outcome.OutputRef.Size)
		if !job.Spec.Parameters.NeedsVerification() { // The permit also covers the second run.
			e.releaseSavePermit(t)
		}
	}
	t.finishRun(job.Spec, outcome, err)
	e.startRuns()
}

// finishRun receives the result of an execution of spec.
func (t *task) finishRun(spec model.Spec, outcome *model.Outcome, err error) {
	if t.phase == phaseEnded {
		return
	}
	if errors.Is(err, machine.ErrDeferred) {
		if t.phase == phaseProposing && !t.proposal.IsWritingOutcome() {
			t.findSlot(false)
		}
		return
	}
	if t.scheduler.executor.isFaulty(t.env.Self.Device) {
		outcome, err = nil, errFaultyWorker
	}
	failures, result := &t.scheduler.executor.failures, makeRunResult(outcome, err)
	if unconfirmed, isUnconfirmed := errors.AsType[*machine.UnconfirmedFailureError](err); isUnconfirmed {
		outcome = failures.classifyFailure(t.key, spec, unconfirmed)
		if outcome == nil && spec == t.job.Spec && t.job.IsComplete() {
			t.scheduler.startSpotCheck(t.job, t.env.Self, *result, unconfirmed.Outcome)
		}
	} else if err != nil {
		failures.recordFailure(t.key, nil)
	}
	if outcome == nil {
		delete(t.scheduler.workers.credits, spec.Program.Digest)
		t.env.Logger.Warn("execution did not finish; the job runs elsewhere", "job_id", t.job.ID, "error", err)
		t.moveToOtherWorker()
		return
	}
	failures.streak = 0
	t.acceptOutcome(spec, outcome, t.env.Self, *result)
}

// acceptOutcome commits the outcome of a run of spec on worker, which is this device or an attached one.
func (t *task) acceptOutcome(spec model.Spec, outcome *model.Outcome, worker *model.Member, result wire.RunResult) {
	t.OnPhase(model.PhaseWrite)
	t.shortenClaim()
	finished := *outcome
	finished.Worker = worker.Device
	t.outcome, t.outcomeSpec, t.isOutcomeStored, t.result, t.worker = &finished, spec, false, result, worker
	if !t.lacksVerification() {
		t.saving.timer.Stop()
	}
	if t.phase != phaseDispatched {
		t.resumeCommit()
		return
	}
	t.claimRemoteLease()
	t.propose()
}

// moveToOtherWorker follows a run on this device whose result does not count.
func (t *task) moveToOtherWorker() {
	t.excluded = append(t.excluded, t.env.Self.Device)
	if t.phase == phaseProposing {
		t.findSlot(true)
	}
}

// cancelRun stops the run of t, which on a slow device could occupy a worker for minutes, unless other jobs share its batch.
func (e *executor) cancelRun(t *task) {
	if b := t.slot.batch; b != nil && b.unfinishedCount == 1 {
		b.cancel()
	}
}
