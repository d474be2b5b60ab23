package sim

import "time"

// trigger injects a fault directly after a protocol step, which a fault at a
// random time rarely hits.
type trigger struct {
	classes     messageClass
	probability float64
	reactions   []reaction
	maxCooldown time.Duration
	nextTime    time.Duration // keeps the trigger from firing in bursts
}

// reaction runs while cause is being sent, inside a step. A link fault that it
// adds applies to cause too. Anything that calls a core must go through react.
type reaction func(w *swarm, cause sentMessage)

var triggerClasses = []messageClass{
	classPrepare, classPromise, classAccept, classAcceptDone, classAccepted, classAccepted,
	classConfirm, classConfirm, classConfirm, classConfirmSaved, classConfirmDone, classRead, classReadReply,
	classViewPrepare, classViewAccept, classViewAccept, classViewVote, classViewVote, classBarrierCall, classBarrierReply,
	classSyncRequest, classSyncReply, classSyncReply, classHandover, classDecision, classDecision,
}

var reactions = []reaction{
	func(w *swarm, cause sentMessage) { w.react(func() { w.restartDevice(cause.sender) }) },
	func(w *swarm, cause sentMessage) { w.react(func() { w.crashBriefly(cause.sender) }) },
	func(w *swarm, cause sentMessage) { w.react(func() { w.pauseDevice(cause.sender) }) },
	func(w *swarm, cause sentMessage) { w.react(func() { w.rollBack(cause.sender) }) },
	func(w *swarm, cause sentMessage) { w.react(func() { w.restartDevice(cause.receiver) }) },
	func(w *swarm, cause sentMessage) { w.react(func() { w.rollBack(cause.receiver) }) },
	func(w *swarm, cause sentMessage) {
		// The receiver forgets just the steps that this message causes.
		w.scheduleFault(0, func() { w.backUpDevice(cause.receiver) })
		w.scheduleFault(w.link.roundTripTime+w.link.jitter+2*w.syncTime, func() { w.rollBack(cause.receiver) })
	},
	func(w *swarm, cause sentMessage) { w.react(func() { w.damageRandomBlob(cause.sender) }) },
	func(w *swarm, cause sentMessage) { w.slowDownDisk(cause.receiver) },
	func(w *swarm, cause sentMessage) { w.react(func() { w.restartTogether(w.drawAffected(cause)) }) },
	func(w *swarm, _ sentMessage) { w.react(w.cutPower) },
	func(w *swarm, cause sentMessage) { w.cutOff(w.selectDevices(cause.sender)) },
	func(w *swarm, cause sentMessage) { w.cutOff(w.selectDevices(w.drawAffected(cause)...)) },
	func(w *swarm, cause sentMessage) {
		w.cutOff(w.selectDevices(append(w.drawAffected(cause), cause.sender)...))
	},
	func(w *swarm, cause sentMessage) {
		w.impairLinks(w.selectDevices(cause.sender), w.selectDevices(w.drawAffected(cause)...), cause.class)
	},
	func(w *swarm, cause sentMessage) { w.impairLinks(w.selectDevices(cause.sender), allSlots, cause.class) },
	func(w *swarm, cause sentMessage) {
		w.impairLinks(w.selectDevices(cause.sender), allSlots, w.drawClasses())
	},
	func(w *swarm, cause sentMessage) {
		w.impairLinks(allSlots, w.selectDevices(cause.sender), w.drawClasses())
	},
	func(w *swarm, cause sentMessage) {
		w.impairLinks(allSlots, w.selectDevices(w.drawAffected(cause)...), w.drawClasses())
	},
	// These force a view change, which may or may not end the interval.
	func(w *swarm, _ sentMessage) { w.react(w.addDevices) },
	func(w *swarm, _ sentMessage) { w.react(func() { w.restartDevice(w.drawDevice()) }) },
	func(w *swarm, cause sentMessage) {
		w.react(func() {
			for _, d := range w.drawAffected(cause) {
				w.leaveBriefly(d)
			}
		})
	},
}

func (w *swarm) startTriggers() {
	for range drawChoice(w.random, 0, 1, 1, 2, 3) {
		added := trigger{
			classes: drawChoice(w.random, triggerClasses...), probability: drawChoice(w.random, 0.05, 0.3, 1),
			maxCooldown: w.tick * drawChoice[time.Duration](w.random, 4, 12, 24),
		}
		for range drawChoice(w.random, 1, 1, 2, 3) {
			added.reactions = append(added.reactions, drawChoice(w.random, reactions...))
		}
		w.triggers = append(w.triggers, added)
	}
}

// handleSentMessage advances the script and fires the triggers.
func (w *swarm) handleSentMessage(cause sentMessage) {
	if cause.receiver == nil || cause.class&classConfirm != 0 && !cause.isFirstConfirmation {
		return
	}
	if w.awaitedClasses&cause.class != 0 {
		w.tracef("SCRIPT continues on %v from %s to %s", cause.class, cause.sender.name, cause.receiver.name)
		w.awaitedClasses = 0
		w.onAwaitedMessage(cause)
	}
	for index := range w.triggers {
		if t := &w.triggers[index]; t.classes&cause.class != 0 && w.now >= t.nextTime && w.random.drawChance(t.probability) {
			w.tracef("TRIGGER on %v from %s to %s", cause.class, cause.sender.name, cause.receiver.name)
			t.nextTime = w.now + w.random.drawDuration(0, t.maxCooldown)
			for _, reaction := range t.reactions {
				reaction(w, cause)
			}
		}
	}
}

// react runs inject directly after the current step, or about one round trip later.
func (w *swarm) react(inject func()) {
	w.scheduleFault(drawChoice(w.random, 0, w.random.drawDuration(0, 2*w.link.roundTripTime+w.syncTime)), inject)
}

// drawAffected returns a part of the group of cause's job, or of the devices if it has no job.
func (w *swarm) drawAffected(cause sentMessage) []*device {
	switch {
	case cause.job != nil:
		return w.drawSubset(w.listGroupDevices(w.latestView.GetGroup(cause.job.key.GetShard())))
	case cause.class&(classSyncRequest|classSyncReply|classHandover) != 0:
		return w.drawSubset(w.listGroupDevices(w.drawGroup()))
	}
	return w.drawSubset(w.listDevices())
}
