package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

// faultKinds lists the faults that a swarm run injects at random times.
var faultKinds = []func(*swarm){
	func(w *swarm) { w.crashBriefly(w.drawDevice()) },
	func(w *swarm) { w.restartDevice(w.drawDevice()) },
	func(w *swarm) { w.pauseDevice(w.drawDevice()) },
	func(w *swarm) { w.cutOff(w.drawSlots()) },
	func(w *swarm) { w.cutOff(w.drawSlots()) },
	func(w *swarm) { w.impairLinks(w.drawSlotsOrAll(), w.drawSlots(), w.drawClasses()) },
	func(w *swarm) { w.impairLinks(w.drawSlots(), w.drawSlotsOrAll(), w.drawClasses()) },
	func(w *swarm) { w.impairLinks(allSlots, w.drawSlotsOrAll(), w.drawClasses()) },
	func(w *swarm) { w.slowDownDisk(w.drawDevice()) },
	(*swarm).fillDisk,
	(*swarm).cutPower,
	func(w *swarm) { w.rollBack(w.drawDevice()) },
	(*swarm).cloneRandomDevice,
	func(w *swarm) { w.replaceDevice(w.drawDevice()) },
	func(w *swarm) { w.damageRandomBlob(w.drawDevice()) },
	func(w *swarm) { w.reduceMTU(w.drawDevice(), w.drawFaultLength()) },
	(*swarm).loseRandomOutput,
	(*swarm).clearFaultyWorkers,
	(*swarm).addDevices,
	func(w *swarm) { w.leaveBriefly(w.drawDevice()) },
	(*swarm).pauseRandomWorkers,
	func(w *swarm) { w.revokeDevice(w.drawDevice()) },
	func(w *swarm) { w.leavePermanently(w.drawDevice()) },
	(*swarm).resizeFieldAnywhere,
	(*swarm).trustRestartedDisks,
	(*swarm).signalCongestion,
	(*swarm).signalCongestion,
}

// faultClasses lists the sets of messages that a link fault may select.
var faultClasses = []messageClass{
	classAll, classAll, classHeartbeat, classRound, classViewTransfer, classViewTransfer | classRound,
	classViewAccept, classViewVote, classViewPrepare | classViewAccept, classBarrierCall, classBarrierReply, classBarrierCall | classHeartbeat,
	classPrepare, classPromise, classAccept, classAccept, classAcceptDone, classAccept | classPrepare, classAccepted,
	classConfirm, classConfirm, classAccept | classConfirm, classAccept | classConfirm, classRead, classReadReply,
	classSyncRequest, classSyncReply, classSyncReply, classHandover,
}

// startFaults draws the run's kinds of fault, standing link faults and triggers, and injects them for duration.
func (w *swarm) startFaults(duration time.Duration) {
	random := w.random
	enabledProbability := drawChoice(random, 0.1, 0.25, 0.6)
	for _, fault := range faultKinds {
		if random.drawChance(enabledProbability) {
			w.faults = append(w.faults, fault)
		}
	}
	if len(w.faults) > 0 {
		w.scheduleRepeatedly(drawChoice(random, 0.1, 0.3, 0.3, 1)/w.tick.Seconds(), duration, func() { drawChoice(random, w.faults...)(w) })
	}
	w.scheduleRepeatedly(0.3/w.tick.Seconds(), duration, func() { w.backUpDevice(w.drawDevice()) })
	// Without commit announcements, or with slow transfers, the rules that these usually mask must hold on their own.
	for _, classes := range []messageClass{classConfirm, classAccept | classConfirm, classSyncReply, classViewTransfer} {
		if random.drawChance(0.15) {
			w.addLinkFault(&linkFault{senders: w.drawSlotsOrAll(), receivers: w.drawSlots(), classes: classes, endTime: w.now + random.drawDuration(duration/2, duration)})
		}
	}
	w.startTriggers()
}

func (w *swarm) drawFaultLength() time.Duration {
	return min(w.random.drawDuration(0, w.maxFaultLength), w.faultEndTime-w.now)
}

// drawGroup returns the current group of a random shard.
func (w *swarm) drawGroup() *placement.Group {
	return w.latestView.GetGroup(model.Shard(w.random.IntN(w.tuning.ShardCount)))
}

func (s *simulation) listGroupDevices(group *placement.Group) []*device {
	return s.listMemberDevices(group.Members)
}

// listMemberDevices returns the devices of members that still exist.
func (s *simulation) listMemberDevices(members []*model.Member) []*device {
	var devices []*device
	for _, member := range members {
		devices = append(devices, s.devicesByID[member.Device]...)
	}
	return slices.DeleteFunc(devices, func(d *device) bool { return d.isDestroyed })
}

// drawDevice returns an existing device, and prefers group members.
func (w *swarm) drawDevice() *device {
	if devices := w.listGroupDevices(w.drawGroup()); len(devices) > 0 && w.random.drawChance(0.5) {
		return drawChoice(w.random, devices...)
	}
	return drawChoice(w.random, w.listDevices()...)
}

func (s *simulation) selectDevices(devices ...*device) slotFilter {
	return s.selectSlots(func(candidate *slot) bool {
		return slices.ContainsFunc(devices, func(d *device) bool { return d.slot == candidate })
	})
}

// drawSubset returns all of devices, a bare majority, a largest minority or one.
func (w *swarm) drawSubset(devices []*device) []*device {
	shuffleSlice(w.random, devices)
	count := len(devices)
	return devices[:min(count, drawChoice(w.random, count, count/2+1, count/2+1, max(1, (count-1)/2), 1))]
}

// drawSlots returns one device, a part of a group, or a random set.
func (w *swarm) drawSlots() slotFilter {
	switch w.random.IntN(4) {
	case 0:
		return w.selectDevices(w.drawDevice())
	case 1, 2:
		return w.selectDevices(w.drawSubset(w.listGroupDevices(w.drawGroup()))...)
	}
	probability := drawChoice(w.random, 0.3, 0.5)
	return w.selectSlots(func(*slot) bool { return w.random.drawChance(probability) })
}

func (w *swarm) drawSlotsOrAll() slotFilter {
	if w.random.drawChance(0.6) {
		return allSlots
	}
	return w.drawSlots()
}

func (w *swarm) drawClasses() messageClass { return drawChoice(w.random, faultClasses...) }

// scheduleFault runs inject after delay, unless faults have stopped by then.
func (w *swarm) scheduleFault(delay time.Duration, inject func()) {
	w.schedule(delay, func() {
		if !w.hasPhaseEnded() {
			inject()
		}
	})
}

func (w *swarm) crashBriefly(d *device) {
	w.crashDevice(d)
	w.scheduleFault(w.drawFaultLength(), func() { w.startDevice(d) })
}

func (w *swarm) leaveBriefly(d *device) {
	if d.process != nil && !d.process.isLeaving {
		w.leaveMesh(d.process)
		w.scheduleFault(2*w.drawFaultLength(), func() { w.startDevice(d) })
	}
}

func (w *swarm) pauseDevice(d *device) {
	if d.process != nil {
		w.pauseProcess(d.process, w.drawFaultLength(), w.random.drawChance(0.3))
	}
}

func (w *swarm) cutOff(side slotFilter) {
	// The checks go on for the side that is not named, so that must be the larger one.
	if devices := w.listDevices(); 2*len(slices.DeleteFunc(slices.Clone(devices), func(d *device) bool { return !side.matches(d.slot) })) > len(devices) {
		side = side.invert()
	}
	w.startCut(side, w.random.drawChance(0.25), w.drawFaultLength())
}

// cutOffMinority cuts side off for duration, in both directions or either one.
func (w *swarm) cutOffMinority(side slotFilter, duration time.Duration) {
	w.startCut(side, w.random.drawChance(0.5), duration)
}

// startCut is startPartition with a random direction for a one-way cut.
func (w *swarm) startCut(side slotFilter, isOneWay bool, duration time.Duration) {
	cut := w.startPartition(side, isOneWay, duration)
	if isOneWay && w.random.drawChance(0.5) {
		cut.reverse()
	}
}

func (w *swarm) pauseRandomWorkers() {
	for _, d := range w.drawSubset(w.listDevices()) {
		w.pauseWorkers(d, w.drawFaultLength())
	}
}

func (w *swarm) impairLinks(senders, receivers slotFilter, classes messageClass) {
	w.addLinkFault(&linkFault{senders: senders, receivers: receivers, classes: classes, isDelay: w.random.drawChance(0.5), endTime: w.now + w.drawFaultLength()})
}

func (w *swarm) slowDownDisk(d *device) {
	d.diskSlowUntil = w.now + w.drawFaultLength()
	w.markImpaired(d.slot, d.diskSlowUntil)
	w.tracef("%s has a slow disk for %v", d.name, d.diskSlowUntil-w.now)
}

func (w *swarm) fillDisk() {
	d := w.drawDevice()
	d.diskFullUntil = w.now + w.drawFaultLength()
	w.tracef("%s has a full disk for %v", d.name, d.diskFullUntil-w.now)
}

// cutPower stops every device at once.
func (w *swarm) cutPower() { w.restartTogether(w.listDevices()) }

// restartTogether stops devices at once. Most start again within a tick, and one may do so from its backup.
func (w *swarm) restartTogether(devices []*device) {
	for _, d := range devices {
		if w.random.drawChance(0.15) {
			w.crashBriefly(d)
			continue
		}
		w.crashDevice(d)
		w.scheduleFault(w.random.drawDuration(0, w.tick), func() { w.startDevice(d) })
	}
	if len(devices) > 0 && w.random.drawChance(0.4) {
		w.rollBack(drawChoice(w.random, devices...))
	}
}

func (w *swarm) cloneRandomDevice() {
	d := w.drawDevice()
	// A copy must not carry records across a partition.
	if len(w.slots) >= w.maxSlotCount || len(w.partitions) > 0 || d.process == nil || !isJoined(d.process) || len(d.process.core.GetView().Members) == 1 {
		return
	}
	isDetected := !w.mayRollBack(d) || len(w.devicesByID[d.id]) > 1 || w.random.drawChance(0.5)
	w.cloneDevice(d, isDetected)
}

// mayRemove reports whether d may be destroyed or revoked. It rarely may if the view would lose its quorum permanently.
func (w *swarm) mayRemove(d *device) bool {
	survivorCount := 0
	for _, member := range w.latestView.Members {
		if slices.ContainsFunc(w.devicesByID[member.Device], func(other *device) bool { return other != d && !other.isDestroyed && !other.isRevoked }) {
			survivorCount++
		}
	}
	return !d.isDestroyed && (survivorCount >= getClearMajoritySize(len(w.latestView.Members)) || w.random.drawChance(0.02))
}

// replaceDevice swaps d for a device with an empty disk.
func (w *swarm) replaceDevice(d *device) {
	if w.mayRemove(d) {
		if w.random.drawChance(0.5) {
			w.damageStore(d)
		} else {
			w.startNewDevice(d.slot)
		}
	}
}

func (w *swarm) addDevices() {
	for range drawChoice(w.random, 1, 1, 2, 8) {
		if len(w.slots) < w.maxSlotCount {
			w.startNewDevice(w.addSlot())
		}
	}
}
