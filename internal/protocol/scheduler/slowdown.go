package scheduler

import "time"

const (
	// minSlowdownTime is the elapsed time from which a run says anything about competition for the cores.
	minSlowdownTime = 250 * time.Millisecond
	// maxSlowdown keeps one long job of a usually short program from closing admission.
	maxSlowdown = 256
	// slowdownMemory is how long a finished run counts.
	slowdownMemory = 10 * time.Second
)

func (e *executor) recordSlowdown(cpuTime time.Duration, b *batch) {
	if now := e.env.Now(); b.isProgramKnown && cpuTime >= unknownRunTime {
		e.slowdown, e.slowdownAt = float64(now-b.startedAt)/float64(cpuTime), now
		e.pauseShare = e.env.Random.Float64()
	}
}

// estimateElapsedTime returns how long a run of cpuTime takes while other processes use the cores.
// Runs in progress count too: by the time that the first slow one has
// finished, a backlog estimated in CPU time would already exceed the 60 s of P4.
func (e *executor) estimateElapsedTime(cpuTime time.Duration) time.Duration {
	slowdown, now := 1.0, e.env.Now()
	if now-e.slowdownAt < slowdownMemory {
		slowdown = max(slowdown, e.slowdown)
	}
	if busyTime := e.getBusyTime(); busyTime >= minSlowdownTime {
		if b := e.running[len(e.running)-1]; b.isProgramKnown {
			slowdown = max(slowdown, float64(busyTime)/float64(e.estimateRunTime(b.tasks[0].job)))
		}
	}
	return time.Duration(float64(cpuTime) * min(slowdown, maxSlowdown))
}
