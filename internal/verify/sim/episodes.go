package sim

import (
	"cmp"
	"slices"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

// episodes are faults that outlast the 60 s of P4. One may follow the fault phase of a swarm run, while some devices are still off.
var episodes = []struct {
	probability float64
	run         func(*swarm)
}{
	{0.3, (*swarm).verifyWithoutMinority},
	{0.1, (*swarm).confineFaults},
	{0.05, (*swarm).moveInBatches},
	{0.05, (*swarm).switchOffOvernight},
	{0.05, (*swarm).restoreOldImages},
	{0.04, (*swarm).forkOldImages},
	{0.04, (*swarm).forkByRecovery},
}

func (w *swarm) runEpisode() {
	choice := w.random.Float64()
	for _, episode := range episodes {
		choice -= episode.probability
		if choice < 0 {
			next := *w
			next.phase = w.faultPhase
			episode.run(&next)
			w.stopFaults()
			return
		}
	}
}

// drawMinority returns the slots of fewer than half as many devices as the latest view has members.
func (w *swarm) drawMinority() slotFilter {
	budget := (len(w.latestView.Members) - 1) / 2
	return w.selectSlots(func(candidate *slot) bool {
		if budget == 0 || candidate.device == nil || !w.random.drawChance(0.4) {
			return false
		}
		budget--
		return true
	})
}

// verifyWithoutMinority demands progress while a minority stays stopped or cut off, in one direction or both.
func (w *swarm) verifyWithoutMinority() {
	side := w.drawMinority()
	w.cutOffMinority(side, 10*history.CommitTimeout)
	for _, d := range w.listDevices() {
		if !side.matches(d.slot) {
			w.startDevice(d)
		}
	}
	if w.random.drawChance(0.3) {
		w.startClients(5 * w.tick)
		w.runFor(5 * w.tick)
	}
	w.verifyProgress()
}

// confineFaults confines frequent or lasting faults to a minority, so that watchDeadlines judges P4 while they go on.
func (w *swarm) confineFaults() {
	const loadDuration = 20 * time.Second
	duration := loadDuration + history.CommitTimeout + 5*time.Second
	w.startStoppedDevices()
	side := w.drawMinority()
	w.tracef("EPISODE confines faults to %s", w.formatSlots(side))
	w.maxFaultLength = drawChoice(w.random, 2*w.tick, 6*w.tick, 15*w.tick, 2*duration)
	w.faultEndTime = w.now + duration
	var smallMTUSlot *slot
	faults := []func(*device){
		w.crashBriefly, w.restartDevice, w.pauseDevice, w.leaveBriefly, w.slowDownDisk,
		func(d *device) { w.pauseWorkers(d, w.drawFaultLength()) },
		func(d *device) { w.cutOffMinority(w.selectDevices(d), w.drawFaultLength()) },
		func(d *device) { w.dropJobReplies(d, w.drawFaultLength()) },
		func(d *device) {
			// Such a device stays in its groups, so several could be a majority of one.
			smallMTUSlot = cmp.Or(smallMTUSlot, d.slot)
			if smallMTUSlot == d.slot {
				w.reduceMTU(d, w.drawFaultLength())
			}
		},
		func(*device) { w.cutOffMinority(side, w.drawFaultLength()) },
	}
	shuffleSlice(w.random, faults)
	faults = faults[:drawChoice(w.random, 1, 1, 2, len(faults))]
	w.scheduleRepeatedly(drawChoice(w.random, 0.1, 0.3, 1)/w.tick.Seconds(), duration, func() {
		if victims := slices.DeleteFunc(w.listDevices(), func(d *device) bool { return !side.matches(d.slot) }); len(victims) > 0 {
			drawChoice(w.random, faults...)(drawChoice(w.random, victims...))
		}
	})
	w.startClients(loadDuration)
	w.runFor(duration)
}

// restoreMesh starts all devices and reports whether the mesh then works without any exemption.
func (w *swarm) restoreMesh() bool {
	w.startStoppedDevices()
	return w.verifyMesh()
}

// verifyMesh demands progress, and reports whether that needed no exemption.
func (w *swarm) verifyMesh() bool {
	w.verifyProgress()
	return !w.statistics.IsMajorityLost && w.findRecoverableExemption() == ""
}

func (s *simulation) listReachableDevices() []*device {
	return slices.DeleteFunc(s.listDevices(), func(d *device) bool { return !isReachable(d.process) })
}

// drawClearMajority returns the reachable devices in random order, and a number of them that is a clear majority of the field, or 0.
func (w *swarm) drawClearMajority() (devices []*device, count int) {
	devices = w.listReachableDevices()
	shuffleSlice(w.random, devices)
	minCount := getClearMajoritySize(len(w.field.devices))
	if minCount >= len(devices) {
		return devices, 0
	}
	return devices, drawChoice(w.random, minCount, min(len(devices)-1, w.getClearFieldMajoritySize(len(w.field.devices))), minCount+w.random.IntN(len(devices)-minCount))
}

// runClientsFor advances time by duration, with clients in its last ticks.
func (w *swarm) runClientsFor(duration time.Duration) {
	loadDuration := min(duration, 4*w.tick)
	w.runFor(duration - loadDuration)
	w.startClients(loadDuration)
	w.runFor(loadDuration)
}

// moveInBatches moves a clear majority to a second site in batches, over up to three minutes.
func (w *swarm) moveInBatches() {
	if !w.restoreMesh() {
		return
	}
	devices, finalCount := w.drawClearMajority()
	batchCount := min(finalCount, 2+w.random.IntN(5))
	w.tracef("EPISODE moves %d of %d devices in %d batches", finalCount, len(devices), batchCount)
	interval := drawChoice(w.random, w.tuning.EvictionTimeout+5*w.tick, 10*time.Second, 30*time.Second)
	for batch := 1; batch <= batchCount; batch++ {
		movedCount := finalCount * batch / batchCount
		side := w.selectDevices(devices[:movedCount]...)
		if 2*movedCount > len(devices) {
			side = side.invert()
		}
		w.healAllPartitions()
		w.startPartition(side, false, 10*history.CommitTimeout)
		w.runClientsFor(interval)
	}
	w.verifyProgress()
}

// switchOffOvernight stops all devices in any order over up to three minutes, and then starts any clear majority.
func (w *swarm) switchOffOvernight() {
	if !w.restoreMesh() {
		return
	}
	devices, morningCount := w.drawClearMajority()
	eveningLength := drawChoice(w.random, 10*time.Second, 40*time.Second, 3*time.Minute)
	w.tracef("EPISODE stops %d devices within %v, and starts %d", len(devices), eveningLength, morningCount)
	leaveProbability := drawChoice(w.random, 0, 0.5, 1)
	for _, d := range w.listDevices() {
		w.schedule(w.random.drawDuration(0, eveningLength), func() {
			if d.process != nil && w.random.drawChance(leaveProbability) {
				w.leaveMesh(d.process)
			} else {
				w.crashDevice(d)
			}
		})
	}
	w.runClientsFor(eveningLength / 2)
	w.runFor(eveningLength / 2)
	w.runUntil(history.CommitTimeout, func() bool { return w.drawProcess(isAnyProcess) == nil })
	w.runFor(drawChoice(w.random, time.Second, 10*time.Minute))
	morningLength := drawChoice(w.random, 0, 5*w.tick, 30*time.Second)
	for _, d := range devices[:cmp.Or(morningCount, len(devices))] {
		w.schedule(w.random.drawDuration(0, morningLength), func() { w.startDevice(d) })
	}
	w.runFor(morningLength)
	w.verifyProgress()
}

// dropJobReplies makes d a proposer that hears no replies. It still answers the others, so it alone counts as impaired.
func (s *simulation) dropJobReplies(d *device, duration time.Duration) {
	s.tracef("%s hears no replies about jobs for %v", d.name, duration)
	fault := &linkFault{senders: allSlots, receivers: s.selectDevices(d), classes: classPromise | classAccepted | classOther, endTime: s.now + duration}
	s.markImpaired(d.slot, fault.endTime)
	s.linkFaults = append(s.linkFaults, fault)
	s.schedule(duration, func() { s.removeLinkFault(fault) })
}
