package sim

import "time"

func configureWitnesses(w *swarm) int {
	w.tuning.WitnessCount = drawChoice(w.random, 1, 2, 3)
	return configurePolls(w)
}

// witnessAroundSeal withholds a write from one member just before or after the seal of a view change, which may end
// the interval. Some witnesses then miss the request, restart or lose their votes. A restart ends the interval, so that coverage is checked.
func (w *swarm) witnessAroundSeal() {
	const sealTime, writeTime = 12 * time.Millisecond, 60 * time.Millisecond
	members := w.listGroupDevices(w.drawGroup())
	outsiders := removeDevices(w.listMemberDevices(w.latestView.Members), members...)
	if len(members) < 3 || len(outsiders) < 2 {
		return
	}
	w.restartDevice(outsiders[1])
	if leaving := members[2].process; leaving != nil && !leaving.isLeaving && w.random.drawChance(0.5) {
		w.leaveMesh(leaving)
	}
	w.awaitMessage(classViewAccept, func(sentMessage) {
		if index, _ := w.latestView.FindMember(members[0].id); index < 0 {
			return
		}
		witnesses, proposer := w.listWitnessDevices(members[0]), w.selectDevices(outsiders[0])
		w.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: drawChoice(w.random, classViewAccept, classViewVote), isDelay: true, endTime: w.now + sealTime + writeTime})
		w.addLinkFault(&linkFault{senders: proposer, receivers: w.selectDevices(members[0]), classes: classPrepare | classAccept | classConfirm, endTime: w.now + w.tick})
		switch w.random.IntN(4) {
		case 0:
			w.addLinkFault(&linkFault{senders: w.selectDevices(witnesses...), receivers: allSlots, classes: classViewVote, endTime: w.now + 3*w.tick})
		case 1:
			split := min(1, len(witnesses))
			w.addLinkFault(&linkFault{senders: w.selectDevices(witnesses[:split]...), receivers: allSlots, classes: classViewVote, endTime: w.now + 3*w.tick})
			w.addLinkFault(&linkFault{senders: proposer, receivers: w.selectDevices(witnesses[split:]...), classes: classBarrierCall, endTime: w.now + w.tick})
		case 2:
			for _, witness := range witnesses {
				w.scheduleFault(writeTime, func() { w.restartDevice(witness) })
			}
		}
		w.scheduleFault(sealTime, func() { w.submitNewJob(outsiders[0]) })
		w.scheduleFault(3*w.tick, func() { w.restartDevice(members[1]) })
	})
}
