package sim

import (
	"cmp"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// swarm is a run in which the seed picks everything. Most seeds disable most
// kinds of fault, because a deep schedule needs a mesh that still makes progress.
type swarm struct {
	*simulation
	phase int // the value of faultPhase while the faults and clients run
	// tick is the heartbeat interval, the unit of all fault timings.
	tick           time.Duration
	duration       time.Duration // of the faults
	maxFaultLength time.Duration
	faultEndTime   time.Duration // no fault lasts longer
	restoresFiles  bool          // old disks are restored so that the driver detects them
	recovering     []*process    // have a mild recovery step in progress
	maxSlotCount   int
	faults         []func(*swarm)
	triggers       []trigger
	// A script waits for one message at a time.
	awaitedClasses   messageClass
	onAwaitedMessage func(sentMessage)
}

func runSwarm(s *simulation) {
	w := &swarm{simulation: s, faultEndTime: never}
	deviceCount := w.drawEnvironment()
	s.keepsFirstImages, w.restoresFiles = true, s.random.drawChance(0.3)
	var selected *script
	switch {
	case s.random.drawChance(0.3):
		selected = &scripts[s.random.IntN(len(scripts))]
	case s.random.drawChance(0.015):
		selected = &longScripts[s.random.IntN(len(longScripts))]
	}
	if selected != nil {
		deviceCount = selected.configure(w)
	} else {
		w.drawTopology()
	}
	deviceCount = cmp.Or(s.options.DeviceCount, deviceCount)
	w.maxSlotCount = deviceCount + drawChoice(s.random, 2, 6, 12)
	s.createMesh(deviceCount, drawChoice(s.random, 0, w.tick, 4*w.tick))
	if s.random.drawChance(0.85) {
		s.runUntil(20*w.tick, func() bool { return len(s.latestView.Members) == deviceCount })
	}
	duration := cmp.Or(s.options.Duration, w.duration)
	w.startClients(duration)
	w.startCatalogClients()
	for _, d := range s.listDevices() {
		s.backUpDevice(d)
	}
	s.onSend = w.handleSentMessage
	if s.link.siteCount > 1 && s.random.drawChance(0.5) {
		w.signalSites(duration)
	}
	if selected != nil {
		s.schedule(s.random.drawDuration(0, duration/3), func() { selected.start(w) })
	}
	if selected == nil || s.random.drawChance(0.4) {
		w.startListings(duration)
		w.startFaults(duration)
		w.startAttachedDevices(duration)
	}
	if s.hasRestrictedTopology() {
		w.startTopologyFaults(duration)
	}
	s.scheduleRepeatedly(1.5/w.tick.Seconds(), duration, s.checkDisks)
	s.runFor(duration)
	s.stopFaults()
	s.stopAttachedDevices()
	if s.hasRestrictedTopology() {
		s.keepTopologyIfConnected()
	} else {
		w.runEpisode()
	}
	s.startStoppedDevices()
	s.verifyProgress()
	s.checkDisks()
	if s.fork == nil && s.isForkReported() {
		s.fail("false-fork", "a device reports a fork, but there is one history")
	}
	s.verifyRecovery()
	s.verifyMerge()
	s.verifyRecomputation()
	s.verifyAttachedDevices()
	s.checkDisks()
}

// hasPhaseEnded reports whether the faults and clients of w must stop.
func (w *swarm) hasPhaseEnded() bool { return w.phase != w.faultPhase }

// drawEnvironment sets the tuning, network, disks and executors, and returns the number of devices.
func (w *swarm) drawEnvironment() int {
	s, random := w.simulation, w.random
	s.groupSize = drawChoice(random, 3, 3, 3, 5, 5, 7)
	deviceCount := drawChoice(random, 2+random.IntN(4), s.groupSize+random.IntN(4), s.groupSize+random.IntN(4), 2*s.groupSize+random.IntN(3), 5+random.IntN(21))
	w.tick = drawChoice(random, 250*time.Millisecond, 500*time.Millisecond, time.Second)
	w.maxFaultLength = w.tick * drawChoice[time.Duration](random, 2, 6, 6, 15)
	w.duration = random.drawDuration(15*w.tick, 50*w.tick)
	w.drawTuning()

	roundTripTime := w.tick / drawChoice[time.Duration](random, 500, 50, 20)
	s.link = linkProfile{
		roundTripTime: roundTripTime, jitter: roundTripTime * drawChoice[time.Duration](random, 0, 1, 4, 8) / 4,
		siteCount: drawChoice(random, 1, 1, 1, 3), siteRoundTripTime: w.tick / 12,
		lossProbability:      drawChoice(random, 0, 0, 0.01, 0.03, 0.15),
		duplicateProbability: drawChoice(random, 0, 0, 0.02, 0.2),
		longDelayProbability: drawChoice(random, 0, 0, 0.01, 0.1), longDelay: w.tick * drawChoice[time.Duration](random, 1, 4, 12),
		bitsPerSecond: drawChoice[int64](random, 0, 0, 0, 0, 0, 0, 20e6, 4e6),
	}
	w.drawFieldLinks()
	s.options.IsEncoding = random.drawChance(0.1) || s.options.IsEncoding
	s.executor = executorProfile{
		workerCount: drawChoice(random, 1, 2, 4), maxRunTime: drawChoice(random, time.Millisecond, w.tick/10, w.tick),
		longRunProbability: drawChoice(random, 0, 0, 0.1), failureProbability: drawChoice(random, 0, 0, 0.1),
		blobOutputThreshold: drawChoice[byte](random, 0, 0, 64), blobSize: drawChoice[uint32](random, 64<<10, 64<<10, 512<<10),
	}
	w.drawOutcomeFaults()
	w.drawWorkerFaults()
	s.executor.hasTwoArchitectures = random.drawChance(0.3)
	if s.link.bitsPerSecond == 0 && random.drawChance(0.2) {
		s.executor.blobSize = 6 << 20
	}
	if random.drawChance(0.1) {
		w.useLongRuns()
	}
	s.syncTime = w.tick / drawChoice[time.Duration](random, 2000, 100, 20, 8)
	s.options.HasUnequalDevices = random.drawChance(0.25) || s.options.HasUnequalDevices
	s.maxClockSkew = drawChoice(random, 0, 0.01, 0.2)
	s.blobGracePeriod = drawChoice(random, 0, 2*time.Second, 30*time.Second)
	s.hasDiscovery = random.drawChance(0.6)
	if s.hasDiscovery {
		s.addressChangeProbability = drawChoice(random, 0, 0, 0.3)
	}
	return deviceCount
}

// useLongRuns makes every run so long that the checker knows a job was still running at a cut.
func (w *swarm) useLongRuns() {
	e := &w.executor
	e.workerCount, e.minRunTime, e.maxRunTime, e.longRunProbability = 16, 2*time.Second, 3*time.Second, 0
}

func (w *swarm) drawTuning() {
	tuning, random := &w.tuning, w.random
	tuning.ShardCount = drawChoice(random, 1, 1, 2, 3, 8)
	tuning.HeartbeatInterval = w.tick
	tuning.EvictionTimeout = w.tick * drawChoice[time.Duration](random, 2, 3, 3, 6)
	tuning.ViewInterval = w.tick / drawChoice[time.Duration](random, 1, 1, 4)
	tuning.ViewHistoryLength = drawChoice(random, 2, 8, 256)
	tuning.MaxSmallChangeSize = drawChoice(random, 1, 1024)
	tuning.MaxFlatViewSize = drawChoice(random, 2, 3, 6, 16)
	tuning.BarrierInterval = w.tick / drawChoice[time.Duration](random, 100, 20, 5)
	tuning.MinSlowRoundTrip = drawChoice(random, tuning.MinSlowRoundTrip, 1, 1)
	tuning.SlowHoldTime = drawChoice(random, tuning.SlowHoldTime, w.tick)
	tuning.BarrierPollShare = drawChoice(random, 0.1, 0.6, 1)
	tuning.MaxPollSize = drawChoice(random, 8, 256, 256)
	tuning.MaxPolledSites = [...]int{tuning.MaxPolledSites, tuning.MaxPolledSites, tuning.MaxPolledSites, 2}[w.options.Seed%4]
	tuning.MaxDirectSubtrees = [...]int{tuning.MaxDirectSubtrees, 1, tuning.MaxDirectSubtrees, tuning.MaxDirectSubtrees, tuning.MaxDirectSubtrees}[w.options.Seed%5]
	tuning.RatePerPoller = drawChoice(random, tuning.RatePerPoller, 0.1)
	tuning.PollInterval, tuning.IdlePollInterval = tuning.BarrierInterval/2, tuning.BarrierInterval
	tuning.PollIntervalPerSite, tuning.LocalPollInterval = tuning.BarrierInterval/8, tuning.BarrierInterval
	tuning.WitnessCount, tuning.SpareWitnessCount = drawChoice(random, 1, 2, 3, 4, 16), random.IntN(3)
	tuning.MaxMarkedShare = drawChoice(random, tuning.MaxMarkedShare, 0.3)
	tuning.LeaseDuration = w.tick * drawChoice[time.Duration](random, 1, 3, 3)
	tuning.StragglerTimeouts = drawChoice(random, 0, 1, 2.2)
	tuning.PromiseRetention = w.tick * drawChoice[time.Duration](random, 2, 30)
	tuning.RequestTimeout = w.tick * drawChoice[time.Duration](random, 10, 20)
	tuning.SaveDelay = drawChoice(random, 0, w.tick/20, w.tick)
	// The seed selects it without a draw, which would change every later value of each recorded seed.
	tuning.FirstRunSaveDelay = [...]time.Duration{tuning.SaveDelay, tuning.SaveDelay, tuning.SaveDelay + w.tick}[w.options.Seed%3]
	tuning.RepairPageSize = drawChoice(random, 1, 512, 48<<10)
	tuning.MinUploadSize, tuning.MaxActiveUploadSize = 2*model.MaxInlineSize, 4*model.MaxInlineSize
	tuning.RepairKeyCount = drawChoice(random, 1, 4, 1024)
	tuning.HandoverDelay = w.tick * drawChoice[time.Duration](random, 1, 8) / 4
	tuning.MaxFormerShards = drawChoice(random, 0, 0, 1, 64)
	tuning.StableAge, tuning.MaxHeldShare = drawChoice(random, tuning.StableAge, 3*w.tick, 12*w.tick), drawChoice(random, tuning.MaxHeldShare, 1)
}

// startClients opens a new ID every few ticks. Several clients race different
// inputs under it through random devices, members or not, and others read it.
func (w *swarm) startClients(duration time.Duration) {
	s, random := w.simulation, w.random
	jobRate := drawChoice(random, 0.15, 0.4, 1) / w.tick.Seconds()
	if s.options.JobRate != 0 {
		jobRate = s.options.JobRate
	}
	maxRivalCount, readsPerJob := drawChoice(random, 1, 2, 4), drawChoice(random, 0.0, 2, 6)
	raceLength := drawChoice(random, w.link.roundTripTime, w.tick, 8*w.tick)
	blobProbability, retryProbability := drawChoice(random, 0, 0, 0.3), drawChoice(random, 0, 0.5, 0.8)
	programs := []model.BlobRef{sharedProgram, {Digest: model.Digest{2}, Size: 4 << 10}}
	s.scheduleRepeatedly(jobRate, duration, func() {
		job := s.createJob()
		for rank := range 1 + random.IntN(maxRivalCount) {
			inputSize := drawChoice(random, 8, 8, 2000)
			if random.drawChance(blobProbability) {
				inputSize = int(s.executor.blobSize)
			}
			payload := s.createPayload(job, drawChoice(random, programs...), inputSize)
			w.drawVerification(payload)
			s.schedule(min(time.Duration(rank), 1)*random.drawDuration(0, raceLength), func() { w.sendRacingRequest(job, payload, retryProbability) })
		}
	})
	s.scheduleRepeatedly(jobRate*readsPerJob, duration, func() {
		if count := len(s.jobs); count > 0 {
			w.sendRacingRequest(s.jobs[count-1-random.IntN(min(count, drawChoice(random, 1, 3, count)))], nil, retryProbability/2)
		}
	})
}

// sendRacingRequest sends one request, and with retryProbability follows it by a resubmission or a read.
func (w *swarm) sendRacingRequest(job *trackedJob, payload *model.Job, retryProbability float64) {
	p := w.drawProcess(isAnyProcess)
	if p == nil || w.hasPhaseEnded() {
		return
	}
	disconnect := w.sendRequest(p, job, payload, drawChoice(w.random, 0, 0, w.tick, 6*w.tick), func(model.Answer) {
		if w.random.drawChance(retryProbability) {
			w.schedule(w.random.drawDuration(0, drawChoice(w.random, 0, w.tick)), func() {
				w.sendRacingRequest(job, drawChoice(w.random, payload, nil), retryProbability)
			})
		}
	})
	if w.random.drawChance(0.1) {
		w.schedule(w.random.drawDuration(0, drawChoice(w.random, 4*w.link.roundTripTime, 2*w.tick)), disconnect)
	}
}
