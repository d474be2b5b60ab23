package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A rerun runs a job without a lease, so its result never becomes an outcome. This file has the side
// that asks for one, and rerun_worker.go the side that runs it.

// maxRerunBackoff is the longest pause between two attempts to find a worker for a rerun that a client waits for.
const maxRerunBackoff = 2 * time.Second

// rerunTarget says which devices may run a rerun.
type rerunTarget struct {
	excluded []model.DeviceID
	// platform, unless it is 0, is the required model.Member.Platform.
	platform uint32
	// minSpeed is the least model.Member.Speed. Slow workers count only if no fast one is eligible.
	minSpeed uint32
}

func (t rerunTarget) withFastWorker() rerunTarget {
	t.minSpeed = max(t.minSpeed, minFastSpeed)
	return t
}

// rerun offers its job to one worker after another, until one has finished it or stop is called.
type rerun struct {
	scheduler *Scheduler
	env       *machine.Env
	request   wire.RerunRequest
	target    rerunTarget
	done      func(worker *model.Member, result wire.RunResult)

	timer        machine.Timer
	attemptCount int
	// declined holds the workers that have declined or been silent since every eligible one last had.
	declined []model.DeviceID

	// These fields describe the current attempt. worker is nil between two.
	worker               *model.Member
	message              *wire.RerunRequest
	deadline, answeredAt time.Duration
	isAccepted           bool
	unansweredCount      int
}

func (s *Scheduler) startRerun(request wire.RerunRequest, target rerunTarget, done func(*model.Member, wire.RunResult)) *rerun {
	r := &rerun{scheduler: s, env: s.env, request: request, target: target, done: done}
	r.startAttempt()
	return r
}

// stop ends the rerun, which may be nil. Its worker finds out when the polls end.
func (r *rerun) stop() {
	if r == nil {
		return
	}
	r.timer.Stop()
	if r.worker != nil {
		delete(r.scheduler.reruns, r.message.ID)
	}
	r.worker, r.isAccepted = nil, false
}

func (r *rerun) startAttempt() {
	r.worker = r.scheduler.workers.chooseRerunWorker(r.request.Job, r.target, r.declined)
	if r.worker == nil {
		r.declined, r.attemptCount = nil, max(r.attemptCount, maxExclusions)
		r.scheduleAttempt()
		return
	}
	r.message, r.unansweredCount = new(r.request), 0
	r.message.ID = r.env.AllocateID()
	r.scheduler.reruns[r.message.ID] = r
	// The run may wait for two others, and for its blobs.
	runTime := model.ComputeCPUTimeLimit(model.MaxCPUTime, r.worker.Speed)
	r.deadline = r.env.Now() + 3*runTime + time.Duration(r.request.Job.Spec.ComputePayloadSize())*time.Second/minUploadRate
	r.pollWorker()
}

// scheduleAttempt tries maxExclusions workers without a pause, and then backs off, because each attempt sends the input.
func (r *rerun) scheduleAttempt() {
	delay, maxBackoff := time.Duration(0), maxRerunBackoff
	if r.request.Purpose == model.RerunSpotCheck {
		maxBackoff = maxJobBackoff
	}
	r.attemptCount++
	if r.attemptCount > maxExclusions {
		delay = computeBackoff(r.attemptCount-maxExclusions-1, maxBackoff)
	}
	r.env.StartTimer(&r.timer, delay, r.startAttempt)
}

func (r *rerun) replaceWorker() {
	r.declined = append(r.declined, r.worker.Device)
	r.stop()
	r.scheduleAttempt()
}

func (r *rerun) pollWorker() {
	now := r.env.Now()
	// A burst of losses must not cost a run that has begun.
	isSilent := r.unansweredCount >= maxUnansweredSends && (!r.isAccepted || now-r.answeredAt >= dispatcherTimeout)
	isOutclassed := isSlow(r.worker) && r.scheduler.workers.hasEligibleWorker(r.target.withFastWorker())
	if isSilent || isOutclassed || now > r.deadline {
		r.replaceWorker()
		return
	}
	timeout := r.env.RoundTrip.GetBackoff(r.unansweredCount)
	if r.isAccepted {
		r.env.Send(&r.worker.Peer, &wire.RerunPoll{ID: r.message.ID, IsUrgent: r.request.IsUrgent})
		timeout = min(timeout, dispatchPollInterval)
	} else {
		r.env.Send(&r.worker.Peer, r.message)
		timeout += r.scheduler.smallUploads.estimateDeliveryTime(len(r.message.Job.Input))
	}
	r.unansweredCount++
	r.env.StartTimer(&r.timer, timeout, r.pollWorker)
}

func (s *Scheduler) handleRerunStatus(status *wire.RerunStatus) {
	switch r := s.reruns[status.ID]; {
	case r == nil:
	case status.IsDeclined:
		if r.isAccepted && isSlow(r.worker) && r.request.Purpose == model.RerunVerification {
			// Its failure confirms nothing (O3) and would recur, and each accepted run postpones the timeout of checkVerification.
			r.target.excluded = slices.Concat(r.target.excluded, []model.DeviceID{r.worker.Device})
		}
		r.replaceWorker()
	case status.Result == nil:
		r.isAccepted, r.unansweredCount, r.answeredAt = true, 0, s.env.Now()
		s.env.StartTimer(&r.timer, dispatchPollInterval, r.pollWorker)
	default:
		worker := r.worker
		r.stop()
		r.done(worker, *status.Result)
	}
}

// isEligible reports whether member may take a rerun for target, whatever its speed and load.
func (w *workerTable) isEligible(member *model.Member, target rerunTarget) bool {
	if member.Device == w.env.Self.Device && !w.executor.isAvailable() {
		return false
	}
	return w.isWorker(member) && !w.isKnownPaused(member.Device) && !slices.Contains(target.excluded, member.Device) &&
		(target.platform == 0 || member.Platform == target.platform) && member.Speed >= target.minSpeed
}

func (w *workerTable) hasEligibleWorker(target rerunTarget) bool {
	return slices.ContainsFunc(w.env.View.Members, func(member *model.Member) bool { return w.isEligible(member, target) })
}

// chooseRerunWorker returns an eligible worker outside declined, or nil. It prefers this device, and then the one that would start job first.
func (w *workerTable) chooseRerunWorker(job *model.Job, target rerunTarget, declined []model.DeviceID) *model.Member {
	if w.hasEligibleWorker(target.withFastWorker()) {
		target = target.withFastWorker()
	}
	target.excluded = slices.Concat(target.excluded, declined)
	if w.isEligible(w.env.Self, target) {
		return w.env.Self
	}
	if best, _ := w.findBestRemote(job, target.excluded, unusableWait); best != nil && w.isEligible(best, target) {
		return best
	}
	members := w.env.View.Members
	first := w.env.Random.IntN(len(members))
	for offset := range members {
		if member := members[(first+offset)%len(members)]; w.isEligible(member, target) {
			return member
		}
	}
	return nil
}
