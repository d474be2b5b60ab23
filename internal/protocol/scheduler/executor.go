package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// runOverhead is the cost of a run beyond the guest's CPU time.
	runOverhead = 100 * time.Microsecond
	// maxBatchTime bounds the expected time of the queued jobs that one worker takes at once.
	// One at a time, a worker would wait for a step of a busy device between any two.
	maxBatchTime = 4 * time.Millisecond
	// maxOvertakenTime is how long a saved job lets later jobs of other queues go first, which would otherwise double its wait (P4).
	maxOvertakenTime = 2 * model.MaxCPUTime
)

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

// batch is the jobs that occupy one worker.
type batch struct {
	// isProgramKnown means that the elapsed time includes no compilation.
	isProgramKnown  bool
	tasks           []*task
	startedAt       time.Duration
	expectedTime    time.Duration // of all its jobs, in CPU time
	unfinishedCount int
	cancel          func()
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

// executor is the queue in front of this device's sandbox.
type executor struct {
	env              *machine.Env
	isPaused         bool
	failures         failureTable
	runTimes         map[model.Digest]time.Duration
	compiledPrograms programList
	// outputSizes holds the expected output size of each program that has run here.
	outputSizes map[model.Digest]uint32

	// queues share the workers' time equally, so that long jobs in one do not starve short ones in another.
	queues [queueCount]runQueue
	// virtualTime is the usedTime of the queue that was served last.
	virtualTime time.Duration
	permits     savePermits

	ownWindow, dispatchWindow leaseWindow

	running   []*batch // oldest first
	slotCount int
	backlog   time.Duration // expected time of all slots
	// ownBacklog is the expected time of the jobs that this device admitted and has not started.
	ownBacklog time.Duration
	// overloadedUntil is overloadPeriod after this device last refused a job for lack of workers.
	overloadedUntil time.Duration
	contention      contention
}

func (e *executor) isAccepting() bool {
	return e.env.Self.Workers > 0 && !e.isPaused && !e.failures.isSuspended() && e.getBusyTime() < maxBusyTime
}

func (e *executor) hasFreeSlot() bool { return e.slotCount < int(e.env.Self.Workers) }

func (e *executor) getLoad() wire.Load {
	return wire.Load{
		IsAccepting:      e.isAccepting() && e.env.HasMajority() && e.env.Host.HasDiskSpace(),
		WaitMillis:       uint32(max(e.estimateDispatchWait(), e.estimateUplinkWait(&e.dispatchWindow)).Milliseconds()),
		CompiledPrograms: e.compiledPrograms,
	}
}

// getBusyTime returns for how long all workers have been occupied. A job that has run
// for some time is assumed to need as much again, whatever its program usually takes.
func (e *executor) getBusyTime() time.Duration {
	if len(e.running) == 0 || len(e.running) < int(e.env.Self.Workers) {
		return 0
	}
	return e.env.Now() - e.running[len(e.running)-1].startedAt
}

// estimateWait returns the time until a new job would start.
func (e *executor) estimateWait() time.Duration {
	if e.env.Self.Workers == 0 || e.hasFreeSlot() {
		return 0
	}
	return max(e.estimateDrainTime(e.backlog), e.getBusyTime())
}

// estimateDispatchWait is estimateWait for another device's job. In an overload the own jobs that it
// would overtake do not count, because they would keep every less served device out.
func (e *executor) estimateDispatchWait() time.Duration {
	if !e.isOverloaded() || e.hasFreeSlot() {
		return e.estimateWait()
	}
	return max(e.estimateFirstFinish()+e.estimateQueueTime(0, false), e.getBusyTime())
}

// estimateOwnWait returns the time until the waiting jobs that this device admitted have run.
// The other jobs get at most as much time meanwhile.
func (e *executor) estimateOwnWait() time.Duration {
	return e.estimateDrainTime(min(2*e.ownBacklog, e.backlog))
}

// estimateDrainTime returns how long the workers need for jobs that take cpuTime in all.
func (e *executor) estimateDrainTime(cpuTime time.Duration) time.Duration {
	return e.estimateElapsedTime(cpuTime) / time.Duration(max(1, e.env.Self.Workers))
}

// estimateFirstFinish returns the time until a worker is free for a queued job.
func (e *executor) estimateFirstFinish() time.Duration {
	if len(e.running) == 0 || len(e.running) < int(e.env.Self.Workers) {
		return 0
	}
	earliest := unusableWait
	for _, b := range e.running {
		earliest = min(earliest, b.startedAt+e.estimateElapsedTime(b.expectedTime)-e.env.Now())
	}
	return max(0, earliest)
}

// estimateQueueTime returns how long the workers need for the waiting jobs that precede a new one of runTime:
// those of its own kind, and as much of the other kind as it and they take.
func (e *executor) estimateQueueTime(runTime time.Duration, isOwn bool) time.Duration {
	waiting := e.backlog
	for _, b := range e.running {
		waiting -= b.expectedTime
	}
	sameKind := e.ownBacklog
	if !isOwn {
		sameKind = waiting - e.ownBacklog
	}
	return e.estimateDrainTime(max(0, min(2*sameKind+runTime, waiting)))
}

// estimateWaitOf returns the time until t would start, from its position if it has one.
func (e *executor) estimateWaitOf(t *task) time.Duration {
	if t.slot.state == slotNone {
		return e.estimateWait()
	}
	return max(t.slot.startsAt-e.env.Now(), e.getBusyTime())
}

func (e *executor) reserve(t *task) {
	if t.slot.state == slotNone && t.outcome == nil {
		t.saving.cancelDeferral() // Without a slot it was not queued for a permit.
		wait := e.estimateWait()
		if t.role == roleRemoteWorker {
			wait = e.estimateDispatchWait()
		}
		t.slot = slot{state: slotReserved, expectedTime: e.estimateRunTime(t.job), startsAt: e.env.Now() + wait}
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

func (e *executor) leaveOwnBacklog(t *task) {
	if t.slot.isInOwnBacklog {
		t.slot.isInOwnBacklog = false
		e.ownBacklog -= t.slot.expectedTime
	}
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

func (e *executor) startRuns() {
	for len(e.running) < int(e.env.Self.Workers) {
		var next *runQueue
		for index := range e.queues {
			if queue := &e.queues[index]; len(queue.tasks) > 0 && (next == nil || queue.precedes(next, e.env.Now())) {
				next = queue
			}
		}
		if next == nil {
			return
		}
		if tasks := e.takeBatch(&next.tasks); len(tasks) > 0 {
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
		if len(tasks) > 0 && t.slot.state == slotQueued && (expectedTime+t.slot.expectedTime > maxBatchTime || !canShareBatch(tasks[0].job, t.job)) {
			break
		}
		(*queue)[0], *queue = nil, (*queue)[1:]
		switch {
		case t.slot.state != slotQueued:
		case t.proposal.IsWritingOutcome():
			e.freeSlot(t)
		case t.dropUnneededJob():
		case !t.saving.hasPermit() && t.scheduler.uploads.hasWaitingOutput() && t.scheduler.estimateOutputWait(t.job) > 0:
			// Another large output would only wait. task.checkAssignment queues it again, or moves it.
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
	b := &batch{tasks: tasks, startedAt: e.env.Now(), unfinishedCount: len(tasks)}
	jobs := make([]*model.Job, len(tasks))
	for index, t := range tasks {
		jobs[index], t.slot.batch = t.job, b
		b.expectedTime += t.slot.expectedTime
	}
	b.isProgramKnown = e.hasRunProgram(jobs[0])
	e.running = append(e.running, b)
	b.cancel = e.env.Host.Execute(jobs, func(index int, outcome *model.Outcome, err error) {
		if b.unfinishedCount--; b.unfinishedCount == 0 {
			queue.usedTime += e.env.Now() - b.startedAt + runOverhead
			e.running = slices.DeleteFunc(e.running, func(other *batch) bool { return other == b })
		}
		e.freeSlot(tasks[index])
		if err == nil {
			e.compiledPrograms.add(jobs[index].Spec.Program)
			tasks[index].scheduler.recordRunTime(jobs[index], time.Duration(outcome.CPUMillis)*time.Millisecond+runOverhead)
			e.recordContention(time.Duration(outcome.CPUMillis)*time.Millisecond, b, tasks[index])
			e.recordOutputSize(jobs[index], outcome.OutputRef.Size)
			e.releaseSavePermit(tasks[index])
		}
		tasks[index].finishRun(jobs[index].Spec, outcome, err)
		e.startRuns()
	})
}

// cancelRun stops the run of t, which on a slow device could occupy a worker for minutes, unless other jobs share its batch.
func (e *executor) cancelRun(t *task) {
	if b := t.slot.batch; b != nil && b.unfinishedCount == 1 {
		b.cancel()
	}
}
