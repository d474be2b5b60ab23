package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// attachedFaults follow a request of the attached device d, whose proxy is member.
var attachedFaults = []func(w *swarm, d, member *device){
	func(w *swarm, _, member *device) { w.crashBriefly(member) },
	func(w *swarm, _, member *device) { w.restartDevice(member) },
	func(w *swarm, _, member *device) { w.pauseDevice(member) },
	func(w *swarm, _, member *device) { w.cutOff(w.selectDevices(member)) },
	func(w *swarm, d, member *device) { w.cutOff(w.selectDevices(member, w.slots[d.slot.index].device)) },
	func(w *swarm, d, _ *device) { w.crashBriefly(d) },
	func(w *swarm, d, _ *device) { w.pauseDevice(d) },
}

// startAttachedDevices adds up to three attached devices to a third of the runs. Their clients race the others.
// It decides with a generator of its own, so that the other runs do not depend on it.
func (w *swarm) startAttachedDevices(duration time.Duration) {
	if !newGenerator(mixHash(w.options.Seed, 2)).drawChance(1.0 / 3) {
		return
	}
	random := w.random
	w.executor.hasAttachedWorkers = random.drawChance(0.8)
	for range 1 + random.IntN(3) {
		w.startNewDevice(w.addAttachedSlot(drawChoice(random, w.slots...)))
	}
	faultProbability := drawChoice(random, 0, 0.05, 0.2)
	w.scheduleRepeatedly(drawChoice(random, 0.5, 2)/w.tick.Seconds(), duration, func() {
		d := drawChoice(random, w.attachedSlots...).device
		if d.process == nil || w.hasPhaseEnded() {
			return
		}
		if len(w.jobs) == 0 || random.drawChance(0.2) {
			w.createJob()
		}
		job, payload := w.jobs[len(w.jobs)-1-random.IntN(min(len(w.jobs), 3))], (*model.Job)(nil)
		if random.drawChance(0.6) {
			payload = w.createPayload(job, sharedProgram, drawChoice(random, 8, 8, 2000, int(w.executor.blobSize)))
		}
		w.sendRequest(d.process, job, payload, drawChoice(random, 0, w.tick, 6*w.tick), func(model.Answer) {})
		if member := w.findProxy(d.process); member != nil && random.drawChance(faultProbability) {
			w.scheduleFault(random.drawDuration(0, drawChoice(random, 3*w.link.roundTripTime, w.tick)), func() {
				if !member.isDestroyed && w.slots[d.slot.index].device != nil {
					drawChoice(random, attachedFaults...)(w, d, member)
				}
			})
		}
	})
}

// stopAttachedDevices requires that they answer their open requests without faults.
func (s *simulation) stopAttachedDevices() {
	hasRequest := func(target *slot) bool {
		return target.device.process != nil && len(target.device.process.requests) > 0
	}
	if !s.runUntil(history.CommitTimeout, func() bool { return !slices.ContainsFunc(s.attachedSlots, hasRequest) }) {
		s.fail("no-progress", "an attached device has not answered a request in %v", history.CommitTimeout)
	}
	s.switchOff(s.attachedSlots)
}

// verifyAttachedDevices requires that each finds a proxy by discovery, and reads a job, unless the mesh has an exemption.
func (s *simulation) verifyAttachedDevices() {
	if len(s.attachedSlots) == 0 || !s.hasDiscovery || s.hasRestrictedTopology() || s.fork != nil || s.findRecoverableExemption() != "" || s.statistics.IsMajorityLost {
		return
	}
	for _, target := range s.attachedSlots {
		s.startDevice(target.device)
	}
	s.awaitProxies("the end of the faults")
	for _, target := range s.attachedSlots {
		job := s.createJob()
		// findRecoverableExemption omits the exemptions of shards while no member has a worker.
		if s.getReachableRegion().findShardExemption(job.key.GetShard()) != "" {
			continue
		}
		if !s.runUntil(history.CommitTimeout, func() bool { return s.requestAnswer(target.device.process, job, nil, 0).State == model.StateNotFound }) {
			s.fail("no-progress", "%s cannot read %s through its proxy", target.device.name, job.id)
		}
	}
}
