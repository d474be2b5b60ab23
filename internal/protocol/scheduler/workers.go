package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxCandidates bounds the workers whose round trip and load a device tracks.
	maxCandidates = 48
	probeFanOut   = 8
	// probeInterval is the least time between two probes. A device probes only while it looks for remote workers.
	probeInterval = 500 * time.Millisecond
	// overloadedProbeInterval replaces it in an overload, where probes would outnumber the messages of the jobs.
	overloadedProbeInterval = 8 * time.Second
	// refusalPeriod is how long a worker that was silent or not accepting jobs is skipped.
	refusalPeriod = 3 * time.Second
	// unknownWorkerPenalty makes an untried worker a worse choice than a known free one.
	unknownWorkerPenalty = 100 * time.Millisecond
	// witnessPenalty ranks the witness of a job's failure behind other workers, because a second failure there confirms nothing (O2).
	witnessPenalty = 2 * maxRemoteWait
	unusableWait   = time.Hour
)

type candidate struct {
	member    *model.Member
	roundTrip time.Duration
	// freeAt is when the worker is expected to have a free slot.
	freeAt       time.Duration
	skippedUntil time.Duration
	isAccepting  bool // as last reported
	// isOccupied means that by its last report, only its load can keep the worker from taking a job.
	isOccupied       bool
	compiledPrograms programList
	// pendingProgram is expected to be compiled there at compiledAt.
	pendingProgram model.Digest
	compiledAt     time.Duration
}

// isBusyAt reports whether the worker accepts jobs but has no free slot.
func (c *candidate) isBusyAt(now time.Duration) bool { return now >= c.skippedUntil && now < c.freeAt }

// workerTable holds the nearest workers that this device has heard from.
type workerTable struct {
	env         *machine.Env
	executor    *executor
	candidates  []*candidate
	nextProbeAt time.Duration
	speeds      speedIndex
	capacity    meshCapacity
	// pausedUntil holds the workers that have reported that they accept no jobs, and when each report expires.
	pausedUntil map[model.DeviceID]time.Duration
	// credits counts, on a slow device, the short jobs of each program since its last long one.
	credits map[model.Digest]int
}

func (w *workerTable) onViewInstalled() {
	w.speeds.isCurrent, w.capacity.validUntil = false, 0
	maps.DeleteFunc(w.pausedUntil, func(_ model.DeviceID, until time.Duration) bool { return until <= w.env.Now() })
	for _, c := range w.candidates {
		_, c.member = w.env.View.FindMember(c.member.Device)
	}
	w.candidates = slices.DeleteFunc(w.candidates, func(c *candidate) bool { return c.member == nil || !w.isWorker(c.member) })
}

func (w *workerTable) findCandidate(device model.DeviceID) *candidate {
	for _, c := range w.candidates {
		if c.member.Device == device {
			return c
		}
	}
	return nil
}

// findOrAddCandidate returns the entry of member. A full table loses its most distant or busy entry.
func (w *workerTable) findOrAddCandidate(member *model.Member) *candidate {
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
	if member == nil || !w.isWorker(member) {
		return
	}
	c, now := w.findOrAddCandidate(member), w.env.Now()
	c.freeAt, c.skippedUntil = now+time.Duration(load.WaitMillis)*time.Millisecond, 0
	c.isAccepting, c.compiledPrograms = load.IsAccepting, load.CompiledPrograms
	c.isOccupied = load.IsAccepting || time.Duration(load.WaitMillis)*time.Millisecond >= maxBusyTime
	if load.IsAccepting || roundTrip > 0 { // A timeout is no report.
		w.recordAvailability(device, load.IsAccepting)
	}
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
	c := w.findOrAddCandidate(member)
	c.freeAt = max(c.freeAt, w.env.Now()) + max(runTime/time.Duration(member.Workers), w.executor.estimateSendTime(w.executor.estimateProposalSize(job)))
	c.recordCompilation(job.Spec.Program, w.env.Now())
}

// drawUnknownWorker returns a random worker that is not in the table, or nil.
func (w *workerTable) drawUnknownWorker(isFastOnly bool) *model.Member {
	members := w.env.View.Members
	if isFastOnly {
		members = w.getSpeedIndex().fastWorkers
	}
	return w.drawUnknownWorkerFrom(members, isFastOnly)
}

func (w *workerTable) drawUnknownWorkerFrom(members []*model.Member, isFastOnly bool) *model.Member {
	first := w.env.Random.IntN(max(1, len(members)))
	for offset := range members {
		member := members[(first+offset)%len(members)]
		if w.isWorker(member) && (!isFastOnly || !isSlow(member)) && member.Device != w.env.Self.Device && w.findCandidate(member.Device) == nil {
			return member
		}
	}
	return nil
}

// probeWorkers asks unknown workers for their load. If there are none, it asks one that seems too busy
// to be sent a job, because nothing else would correct that estimate.
func (w *workerTable) probeWorkers(isFastOnly bool) {
	now := w.env.Now()
	if now < w.nextProbeAt {
		return
	}
	w.nextProbeAt = now + probeInterval
	if w.executor.isOverloaded() && len(w.candidates) >= probeFanOut {
		w.nextProbeAt = now + overloadedProbeInterval
	}
	query := &wire.LoadQuery{SentAt: uint64(now)}
	for range probeFanOut {
		member := w.drawUnknownWorker(isFastOnly)
		if member == nil {
			busy := slices.DeleteFunc(slices.Clone(w.candidates), func(c *candidate) bool { return c.freeAt-now <= maxRemoteWait })
			if len(busy) > 0 {
				w.env.Send(&busy[w.env.Random.IntN(len(busy))].member.Peer, query)
			}
			return
		}
		w.env.Send(&member.Peer, query)
	}
}

// findBestRemote returns the remote worker with the earliest expected start within maxWait, or nil.
func (w *workerTable) findBestRemote(job *model.Job, excluded []model.DeviceID, maxWait time.Duration) (best *model.Member, bestCost time.Duration) {
	isFastOnly := w.requiresFastRemote(job)
	w.probeWorkers(isFastOnly)
	now, witness := w.env.Now(), w.executor.failures.getFailure(job).witness
	site := w.findPreferredSite(job)
	consider := func(c *candidate) {
		wait := max(0, c.freeAt-now)
		if now < c.skippedUntil || wait > maxWait || slices.Contains(excluded, c.member.Device) || isFastOnly && isSlow(c.member) ||
			!w.isWorker(c.member) || w.isTooWeakFor(c.member, job) {
			return
		}
		cost := c.roundTrip + wait + time.Duration(job.Spec.Input.Size+job.Spec.Parameters.ComputeSharedSize())*machine.ByteTransferTime
		cost += c.estimateProgramWait(job.Spec.Program, now) + w.estimateSpeedPenalty(c.member, job)
		if site != nil && c.member.GetSiteID() != site.ID {
			cost += (backhaulCostFactor - 1) * time.Duration(job.Spec.Input.Size) * machine.ByteTransferTime
		}
		if c.member.IsRemote && c.member.GetSiteID() != w.env.Self.GetSiteID() {
			cost += maxRemoteWait + time.Duration(job.Spec.Input.Size)*maxByteTime
		}
		if witness != nil && witness.Device == c.member.Device {
			cost += witnessPenalty
		}
		if c.skippedUntil != 0 && maxWait > maxRemoteWait {
			cost += maxWait // A rare urgent dispatch is not spent on a worker that refused last time.
		}
		if best == nil || cost < bestCost {
			best, bestCost = c.member, cost
		}
	}
	for _, c := range w.candidates {
		consider(c)
	}
	if unknownCost := w.env.RoundTrip.GetTimeout() + unknownWorkerPenalty; best == nil || bestCost > unknownCost {
		var member *model.Member
		if site != nil {
			member = w.drawUnknownWorkerFrom(site.Members, isFastOnly)
		}
		if member == nil {
			member = w.drawUnknownWorker(isFastOnly)
		}
		if member != nil {
			consider(&candidate{member: member, roundTrip: unknownCost})
		}
	}
	return best, bestCost
}

// hasBusyWorker reports whether a known worker accepts jobs but has no free slot.
func (w *workerTable) hasBusyWorker() bool {
	now := w.env.Now()
	return slices.ContainsFunc(w.candidates, func(c *candidate) bool { return c.isBusyAt(now) })
}
