package scheduler

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

const (
	// maxCandidates bounds the workers whose round trip and load a device tracks.
	maxCandidates = 48
	probeFanOut   = 8
	// probeInterval is the least time between two probes. A device probes only while it looks for remote workers.
	probeInterval = 500 * time.Millisecond
	// refusalPeriod is how long a worker that was silent or not accepting jobs is skipped.
	refusalPeriod = 3 * time.Second
	// minRemoteGain is how much sooner a remote worker must start a job than this device, beyond twice its cost.
	minRemoteGain = 50 * time.Millisecond
	// unknownWorkerPenalty makes an untried worker a worse choice than a known free one.
	unknownWorkerPenalty = 100 * time.Millisecond
	// minSlowWorkerPenalty keeps jobs off a slow device while a faster one is about to be free.
	minSlowWorkerPenalty = time.Second
	unusableWait         = time.Hour
)

type candidate struct {
	member    *model.Member
	roundTrip time.Duration
	// freeAt is when the worker is expected to have a free slot.
	freeAt       time.Duration
	skippedUntil time.Duration
	lastProgram  model.Digest
}

// isBusyAt reports whether the worker accepts jobs but has no free slot.
func (c *candidate) isBusyAt(now time.Duration) bool { return now >= c.skippedUntil && now < c.freeAt }

// workerTable holds the nearest workers that this device has heard from.
type workerTable struct {
	env         *machine.Env
	executor    *executor
	candidates  []*candidate
	nextProbeAt time.Duration
	medianSpeed uint32
	hasMedian   bool
}

// workerChoice is where a job is expected to start first.
type workerChoice struct {
	remote *model.Member // nil for this device
	// maxWait is the queue at the remote worker beyond which the choice was wrong.
	maxWait time.Duration
	// isUrgent replaces maxWait for a saved job that this device cannot run.
	isUrgent bool
}

func (w *workerTable) onViewInstalled() {
	w.hasMedian = false
	for _, c := range w.candidates {
		_, c.member = w.env.View.FindMember(c.member.Device)
	}
	w.candidates = slices.DeleteFunc(w.candidates, func(c *candidate) bool { return c.member == nil || !isWorker(c.member) })
}

func isWorker(member *model.Member) bool { return member.Workers > 0 && !member.IsAbsent }

// isSlow reports whether member's speed score is below half of the workers' median.
func (w *workerTable) isSlow(member *model.Member) bool {
	if !w.hasMedian {
		var speeds []uint32
		for _, other := range w.env.View.Members {
			if isWorker(other) {
				speeds = append(speeds, other.Speed)
			}
		}
		slices.Sort(speeds)
		if w.medianSpeed, w.hasMedian = 0, true; len(speeds) > 0 {
			w.medianSpeed = speeds[len(speeds)/2]
		}
	}
	return member.Speed < w.medianSpeed/2
}

// estimateSpeedPenalty returns the time that job would take on member if that is slow, and otherwise 0.
func (w *workerTable) estimateSpeedPenalty(member *model.Member, job *model.Job) time.Duration {
	if !w.isSlow(member) {
		return 0
	}
	runTime := float64(w.executor.estimateRunTime(job)) * float64(w.env.Self.Speed) / float64(max(1, member.Speed))
	return max(minSlowWorkerPenalty, time.Duration(min(runTime, float64(model.MaxCPUTime))))
}

// isTooSlowFor reports whether job should wait for a busy faster worker rather than start on member.
// It might reach the time limit there, and would then run a second time (P5).
func (w *workerTable) isTooSlowFor(member *model.Member, job *model.Job) bool {
	if !w.isSlow(member) || member.Speed >= w.medianSpeed/fasterWorkerFactor && w.estimateSpeedPenalty(member, job) < model.MaxCPUTime/2 {
		return false
	}
	now := w.env.Now()
	return slices.ContainsFunc(w.candidates, func(c *candidate) bool { return c.isBusyAt(now) && !w.isSlow(c.member) })
}

func (w *workerTable) findCandidate(device model.DeviceID) *candidate {
	for _, c := range w.candidates {
		if c.member.Device == device {
			return c
		}
	}
	return nil
}

// obtainCandidate returns the entry of member. A full table loses its most distant or busy entry.
func (w *workerTable) obtainCandidate(member *model.Member) *candidate {
	if c := w.findCandidate(member.Device); c != nil {
		return c
	}
	added := &candidate{member: member, roundTrip: w.env.RoundTrip.GetTimeout()}
	if len(w.candidates) < maxCandidates {
		w.candidates = append(w.candidates, added)
		return added
	}
	now := w.env.Now()
	getCost := func(c *candidate) time.Duration {
		return c.roundTrip + min(max(0, c.freeAt-now), unknownWorkerPenalty/2)
	}
	worst := slices.MaxFunc(w.candidates, func(left, right *candidate) int { return cmp.Compare(getCost(left), getCost(right)) })
	*worst = *added
	return worst
}

// recordLoad stores a worker's report. A roundTrip of 0 means that it was not measured.
func (w *workerTable) recordLoad(device model.DeviceID, load wire.Load, roundTrip time.Duration) {
	_, member := w.env.View.FindMember(device)
	if member == nil || !isWorker(member) {
		return
	}
	c, now := w.obtainCandidate(member), w.env.Now()
	c.freeAt, c.skippedUntil = now+time.Duration(load.WaitMillis)*time.Millisecond, 0
	if !load.IsAccepting {
		c.skippedUntil = now + refusalPeriod
	}
	// A reply to an earlier process of this device carries a time from another clock.
	if roundTrip > 0 && roundTrip < maxRemoteWait {
		c.roundTrip = roundTrip
	}
}

// recordDispatch assumes that the job occupies its worker until the worker reports otherwise.
func (w *workerTable) recordDispatch(member *model.Member, job *model.Job, runTime time.Duration) {
	c := w.obtainCandidate(member)
	c.freeAt, c.lastProgram = max(c.freeAt, w.env.Now())+runTime/time.Duration(member.Workers), job.Spec.Program.Digest
}

// drawUnknownWorker returns a random worker that is not in the table, or nil.
func (w *workerTable) drawUnknownWorker() *model.Member {
	view := w.env.View
	first := w.env.Random.IntN(len(view.Members))
	for offset := range view.Members {
		member := view.GetMemberByRank(first + offset)
		if isWorker(member) && member.Device != w.env.Self.Device && w.findCandidate(member.Device) == nil {
			return member
		}
	}
	return nil
}

func (w *workerTable) probeWorkers() {
	if now := w.env.Now(); now >= w.nextProbeAt {
		w.nextProbeAt = now + probeInterval
		for range probeFanOut {
			if member := w.drawUnknownWorker(); member != nil {
				w.env.Send(&member.Peer, &wire.LoadQuery{SentAt: uint64(now)})
			}
		}
	}
}

// findBestRemote returns the remote worker with the earliest expected start within maxWait, or nil.
func (w *workerTable) findBestRemote(job *model.Job, excluded []model.DeviceID, maxWait time.Duration) (best *model.Member, bestCost time.Duration) {
	w.probeWorkers()
	now := w.env.Now()
	consider := func(c *candidate) {
		wait := max(0, c.freeAt-now)
		if now < c.skippedUntil || wait > maxWait || slices.Contains(excluded, c.member.Device) || w.isTooSlowFor(c.member, job) {
			return
		}
		cost := c.roundTrip + wait + time.Duration(job.Spec.Input.Size)*machine.ByteTransferTime
		if c.lastProgram != job.Spec.Program.Digest {
			// The worker may have the program already, so count a part of its transfer.
			cost += time.Duration(job.Spec.Program.Size) * machine.ByteTransferTime / 8
		}
		cost += w.estimateSpeedPenalty(c.member, job)
		if best == nil || cost < bestCost {
			best, bestCost = c.member, cost
		}
	}
	for _, c := range w.candidates {
		consider(c)
	}
	if unknownCost := w.env.RoundTrip.GetTimeout() + unknownWorkerPenalty; best == nil || bestCost > unknownCost {
		if member := w.drawUnknownWorker(); member != nil {
			consider(&candidate{member: member, roundTrip: unknownCost})
		}
	}
	return best, bestCost
}

func (s *Scheduler) canRunJob(job *model.Job, excluded []model.DeviceID) bool {
	return s.executor.isAccepting() && !slices.Contains(excluded, s.env.Self.Device) && !s.workers.isTooSlowFor(s.env.Self, job)
}

func (s *Scheduler) chooseWorker(job *model.Job, excluded []model.DeviceID) workerChoice {
	return s.compareWorkers(job, excluded, s.executor.estimateWait(), s.uploads.estimateWait(job.Spec.Input.Size))
}

func (s *Scheduler) chooseWorkerFor(t *task) workerChoice {
	if now := s.env.Now(); t.mayBeSaved() && !t.canRunHere() && now >= t.urgentAt {
		if remote, _ := s.workers.findBestRemote(t.job, t.excluded, unusableWait); remote != nil {
			t.urgentAt = now + urgentDispatchInterval
			return workerChoice{remote: remote, isUrgent: true}
		}
	}
	return s.compareWorkers(t.job, t.excluded, s.executor.estimateWaitOf(t), 0)
}

func (s *Scheduler) compareWorkers(job *model.Job, excluded []model.DeviceID, localWait, uploadWait time.Duration) workerChoice {
	var local workerChoice
	localCost := localWait + s.estimateOutputWait(job)
	if !s.canRunJob(job, excluded) {
		localCost = unusableWait
	} else {
		localCost += s.workers.estimateSpeedPenalty(s.env.Self, job)
	}
	if localCost <= minRemoteGain || len(excluded) >= maxExclusions {
		return local
	}
	remote, remoteCost := s.workers.findBestRemote(job, excluded, maxRemoteWait)
	if remote == nil || localCost <= 2*remoteCost+uploadWait+minRemoteGain {
		return local
	}
	return workerChoice{remote: remote, maxWait: localCost / 2}
}
