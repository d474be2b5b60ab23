package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// Jobs are saved against the capacity of their own worker and of the workers that would survive it (P4).
// A pausing device therefore starts the jobs that hold its permits, and tells the other workers not to count on it.

const (
	drainPollInterval = 50 * time.Millisecond
	// A device that takes no jobs tells maxCandidates workers at once, and then announcementFanOut per announcementInterval.
	announcementInterval = 2 * time.Second
	announcementFanOut   = 8
	// pauseLifetimeCycles is the number of announcements in a row that may be lost before a worker counts again.
	pauseLifetimeCycles = 5
)

// pauseState is this device's progress in pausing.
type pauseState struct {
	isRequested bool
	// drainCallbacks holds the pending callbacks of Pause.
	drainCallbacks []func()
	drainDeadline  time.Duration
	drainTimer     machine.Timer

	isAnnounced bool
	// nextMemberIndex is where in the view the next announcement begins.
	nextMemberIndex   int
	announcementTimer machine.Timer
}

// SetAcceptingJobs stops or resumes starting jobs on this device, at once.
func (s *Scheduler) SetAcceptingJobs(isAccepting bool) {
	s.executor.pause.isRequested = !isAccepting
	s.finishDrain()
	s.announceAvailability()
	s.executor.grantDeferredPermits()
	s.executor.startRuns()
}

// Pause stops this device from taking jobs. It calls done once no job with a save permit waits for its
// workers, or after maxSavedWorkTime. No job starts after that call.
func (s *Scheduler) Pause(done func()) {
	p := &s.executor.pause
	if !p.isRequested {
		p.isRequested, p.drainDeadline = true, s.env.Now()+maxSavedWorkTime
		s.announceAvailability()
	}
	p.drainCallbacks = append(p.drainCallbacks, done)
	s.checkDrain()
}

func (s *Scheduler) checkDrain() {
	for _, t := range s.tasks {
		isBatched := t.slot.batch != nil && t.slot.batch.unfinishedCount > 1 // It may return to the queue.
		if (t.isDraining() || isBatched) && s.env.Now() < s.executor.pause.drainDeadline {
			s.env.StartTimer(&s.executor.pause.drainTimer, drainPollInterval, s.checkDrain)
			return
		}
	}
	s.finishDrain()
}

func (s *Scheduler) finishDrain() {
	p := &s.executor.pause
	for _, done := range p.drainCallbacks {
		s.env.Emit(done)
	}
	p.drainCallbacks, p.drainDeadline = nil, 0
	p.drainTimer.Stop()
}

func (p *pauseState) isDraining() bool { return len(p.drainCallbacks) > 0 }

// isDraining reports whether the job starts on this device although a pause has been requested.
func (t *task) isDraining() bool {
	e := &t.scheduler.executor
	return e.pause.isDraining() && t.saving.hasPermit() && t.slot.state != slotRunning && t.outcome == nil &&
		e.isHealthy() && e.getBusyTime() < maxBusyTime && t.scheduler.canRetryHere(t.job, t.excluded)
}

// isAvailable reports whether this device runs further jobs, however busy it is.
func (e *executor) isAvailable() bool { return e.isHealthy() && !e.pause.isRequested }

func (e *executor) isHealthy() bool {
	return e.env.Self.Workers > 0 && !e.failures.isSuspended() && !e.isFaulty(e.env.Self.Device)
}

// isStopped reports whether this device starts no new job, not even one that it has queued.
func (e *executor) isStopped() bool { return e.pause.isRequested || e.isFaulty(e.env.Self.Device) }

// CheckAvailability starts the announcements if this device has become unable to run jobs. It is called at each view and each round.
func (s *Scheduler) CheckAvailability() {
	if !s.executor.pause.announcementTimer.IsRunning() {
		s.announceAvailability()
	}
}

// announceAvailability sends this device's load to other workers while it is unavailable or its disk is full, and once afterwards.
func (s *Scheduler) announceAvailability() {
	p := &s.executor.pause
	if s.env.View == nil || s.env.Self.Workers == 0 || s.env.View.Policy.IsFaultyWorker(s.env.Self.Device) {
		return
	}
	isPaused, remainingCount := !s.executor.isAvailable() || !s.env.Host.HasDiskSpace(), announcementFanOut
	switch {
	case isPaused != p.isAnnounced:
		p.isAnnounced, remainingCount = isPaused, maxCandidates
	case !isPaused:
		return
	}
	s.env.StartTimer(&p.announcementTimer, announcementInterval, s.announceAvailability)
	members, reply := s.env.View.Members, &wire.LoadReply{Load: s.executor.getLoad()}
	for count := 0; count < len(members) && remainingCount > 0; count++ {
		p.nextMemberIndex = (p.nextMemberIndex + 1) % len(members)
		if member := members[p.nextMemberIndex]; s.workers.isWorker(member) && member.Device != s.env.Self.Device {
			s.env.Send(&member.Peer, reply)
			remainingCount--
		}
	}
}

// recordAvailability notes a worker's own report of whether it accepts jobs.
func (w *workerTable) recordAvailability(device model.DeviceID, isAccepting bool) {
	if _, member := w.env.View.FindMember(device); member == nil || !w.isWorker(member) {
		return
	}
	if w.isKnownPaused(device) == isAccepting {
		w.capacity.validUntil = 0
	}
	if isAccepting {
		delete(w.pausedUntil, device)
		return
	}
	cycleTime := time.Duration(len(w.env.View.Members)/announcementFanOut+1) * announcementInterval
	w.pausedUntil[device] = w.env.Now() + pauseLifetimeCycles*cycleTime
}

func (w *workerTable) isKnownPaused(device model.DeviceID) bool {
	until, isListed := w.pausedUntil[device]
	return isListed && w.env.Now() < until
}
