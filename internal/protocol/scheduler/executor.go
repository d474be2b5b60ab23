package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// executor is the queue in front of this device's sandbox.
type executor struct {
	env              *machine.Env
	pause            pauseState
	failures         failureTable
	verdicts         verdictQueue
	reruns           rerunQueue
	runTimes         map[model.Digest]time.Duration
	compiledPrograms programList
	// outputSizes holds the expected output size of each program that has run here.
	outputSizes map[model.Digest]uint32
	// maxOutputSizes holds the largest output size of each of those programs.
	maxOutputSizes map[model.Digest]uint32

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
	return e.isAvailable() && e.getBusyTime() < maxBusyTime
}

func (e *executor) hasFreeSlot() bool { return e.slotCount < int(e.env.Self.Workers) }

func (e *executor) getLoad() wire.Load {
	return wire.Load{
		IsAccepting:      e.isAccepting() && e.env.HasMajority() && e.env.Host.HasDiskSpace(),
		WaitMillis:       uint32(max(e.estimateWait(), e.estimateUplinkWait(&e.dispatchWindow)).Milliseconds()),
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
