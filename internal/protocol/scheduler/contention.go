package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// A worker may share its core with other programs or other nodes. Its own runs show that only when they
// end, so they give the estimates of elapsed time. The host's run queue shows it at once, so it gives the pause.

const (
	// minSlowdownTime is the elapsed time from which a run says anything about competition for the cores.
	minSlowdownTime = 250 * time.Millisecond
	// maxSlowdown keeps one long job of a usually short program from closing admission.
	maxSlowdown = 256
	// slowdownWindow is how long a finished run counts.
	slowdownWindow = 10 * time.Second
	// minLongRunTime is the CPU time from which a run spans several of the kernel's time slices.
	minLongRunTime = 20 * time.Millisecond
	// The pause begins at the run queue length at which a run takes 1/waitShareDivisor of its client's wait, and
	// reaches maxPause at twice that length. One node with its executors and compilers stays below minRunQueueLimit.
	waitShareDivisor = 6
	minRunQueueLimit = 6
	maxPause         = 16 * time.Second
	// runQueueTolerance is the factor by which the run queue length may exceed a run's slowdown and still count in full.
	runQueueTolerance = 2
	// initialRunQueueWeight applies until a long run has ended.
	initialRunQueueWeight = 0.5
)

// contention is what this device's last long runs have shown of the competition for its cores.
type contention struct {
	// slowdown is the ratio of elapsed time to CPU time in the run that ended at slowdownAt.
	slowdown   float64
	slowdownAt time.Duration
	// runQueueWeight, from 0 to 1, discounts the threads that do not slow a run, such as those of other containers.
	runQueueWeight                float64
	runEndedAt, ownPauseStartedAt time.Duration
}

func makeContention(now time.Duration) contention {
	return contention{runQueueWeight: initialRunQueueWeight, runEndedAt: now - maxPause, ownPauseStartedAt: now - maxPause}
}

// getRunQueueLength returns the number of threads with which a run would now share its core.
func (e *executor) getRunQueueLength() float64 {
	return e.contention.runQueueWeight * e.env.Host.GetRunQueueLength()
}

// recordContention takes a sample from the run of t in b, which has just ended.
func (e *executor) recordContention(cpuTime time.Duration, b *batch, t *task) {
	if cpuTime < minLongRunTime {
		return
	}
	c, now := &e.contention, e.env.Now()
	slowdown := float64(now-b.startedAt) / float64(cpuTime)
	if b.isProgramKnown {
		c.slowdown, c.slowdownAt = slowdown, now
	}
	c.runQueueWeight, c.runEndedAt = min(1, runQueueTolerance*slowdown/max(1, e.env.Host.GetRunQueueLength())), now
	switch {
	case t.role == roleRemoteWorker:
	case t.isAwaited():
		c.ownPauseStartedAt = now
	default:
		c.ownPauseStartedAt = b.startedAt // The clients of this device have had nothing from the run.
	}
}

// estimateElapsedTime returns how long a run of cpuTime takes while other processes use the cores.
// Runs in progress count too: by the time that the first slow one has
// finished, a backlog estimated in CPU time would already exceed the 60 s of P4.
func (e *executor) estimateElapsedTime(cpuTime time.Duration) time.Duration {
	slowdown := 1.0
	if e.env.Now()-e.contention.slowdownAt < slowdownWindow {
		slowdown = max(slowdown, e.contention.slowdown)
	}
	if busyTime := e.getBusyTime(); busyTime >= minSlowdownTime {
		if b := e.running[len(e.running)-1]; b.isProgramKnown {
			slowdown = max(slowdown, float64(busyTime)/float64(e.estimateRunTime(b.tasks[0].job)))
		}
	}
	return time.Duration(float64(cpuTime) * min(slowdown, maxSlowdown))
}

// computePause returns how long after its last long run this device takes no job like job. Workers that share cores each
// run faster if fewer of them run at once, at the same total rate. They compute the same pause, so the longest idle go first.
func (e *executor) computePause(job *model.Job, deadline time.Duration) time.Duration {
	now, runTime := e.env.Now(), e.estimateRunTime(job)
	if deadline == 0 || runTime < minLongRunTime || e.hasFreeSlot() && now-e.contention.runEndedAt >= maxPause {
		return 0
	}
	limit := max(minRunQueueLimit, float64(deadline-now)/float64(waitShareDivisor*runTime))
	excess := e.getRunQueueLength()/limit - 1
	return time.Duration(float64(maxPause) * min(1, max(0, excess)))
}

// isPausing reports whether the pause keeps a new job off this device. Dispatched jobs do not postpone its own.
func (e *executor) isPausing(job *model.Job, deadline time.Duration, isOwn bool) bool {
	var idleTime time.Duration
	switch {
	case !e.hasFreeSlot():
	case isOwn:
		idleTime = e.env.Now() - e.contention.ownPauseStartedAt
	default:
		idleTime = e.env.Now() - e.contention.runEndedAt
	}
	return idleTime < e.computePause(job, deadline)
}
