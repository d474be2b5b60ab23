package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

// pollScriptDeviceCount devices have a presence quorum of pollScriptQuorumSize, which is only half of them after three joins.
const (
	pollScriptDeviceCount = 9
	pollScriptQuorumSize  = 6
)

func configurePolls(w *swarm) int {
	configureFastLinks(w)
	w.link.lossProbability, w.link.longDelayProbability = 0, 0
	w.tuning.MaxFlatViewSize, w.tuning.MinSlowRoundTrip = 2, 1
	w.tuning.MaxPollSize = machine.DefaultTuning().MaxPollSize
	return pollScriptDeviceCount
}

// delayAcceptsPastDeviceMark keeps a proposer in the epoch in which a member has a device mark, and delivers its
// Accepts to the others after that member has caught up. A restart then ends the interval, so that coverage is checked.
func (w *swarm) delayAcceptsPastDeviceMark() {
	const decisionDelay, acceptDelay = 25 * time.Millisecond, 90 * time.Millisecond
	members := w.listGroupDevices(w.drawGroup())
	if len(members) < 2 {
		return
	}
	marked := members[0]
	w.restartDevice(marked)
	var awaitClosing func(cause sentMessage)
	awaitClosing = func(cause sentMessage) {
		outsiders := removeDevices(w.listMemberDevices(w.latestView.Members), append(w.listGroupDevices(w.drawGroup()), cause.sender)...)
		if len(outsiders) == 0 || marked.process == nil || !marked.process.isMember() || !w.latestView.OpeningMarks.ContainsDevice(marked.id) {
			w.awaitMessage(classViewAccept, awaitClosing)
			return
		}
		proposer := w.selectDevices(outsiders[0])
		w.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classViewAccept, isDelay: true, endTime: w.now + decisionDelay})
		w.addLinkFault(&linkFault{senders: proposer, receivers: allSlots, classes: classAccept, isDelay: true, endTime: w.now + acceptDelay})
		w.addLinkFault(&linkFault{senders: proposer, receivers: w.selectDevices(marked), classes: classAccept | classConfirm, endTime: w.now + w.tick})
		w.addLinkFault(&linkFault{senders: allSlots, receivers: proposer, classes: classRound | classViewTransfer, endTime: w.now + w.tick})
		w.submitNewJob(outsiders[0])
		w.scheduleFault(w.tick, func() { w.restartDevice(members[1]) })
	}
	w.awaitMessage(classViewAccept, awaitClosing)
}

// cutOffQuorumOfClosedView isolates a presence quorum at the moment when a much larger view is decided.
func (w *swarm) cutOffQuorumOfClosedView() {
	w.addLinkFault(&linkFault{senders: w.selectDevices(w.listDevices()...), receivers: allSlots, classes: classJoin, isDelay: true, endTime: w.now + w.tick})
	w.startJoinStorm(3, 0)
	var awaitGrowth func(cause sentMessage)
	awaitGrowth = func(cause sentMessage) {
		if len(w.latestView.Members) < 2*pollScriptQuorumSize || len(w.recentViews) < 2 {
			w.awaitMessage(classDecision, awaitGrowth)
			return
		}
		closed := w.recentViews[len(w.recentViews)-2]
		group := w.listGroupDevices(closed.GetGroup(0))
		side := removeDevices(append(group, removeDevices(w.listMemberDevices(closed.Members), group...)...), cause.sender)
		if len(side) >= pollScriptQuorumSize {
			w.startPartition(w.selectDevices(side[:pollScriptQuorumSize]...), false, 4*w.tick)
			w.submitNewJob(side[0])
		}
	}
	w.awaitMessage(classDecision, awaitGrowth)
}

// submitBehindPoll delays the replies to a poll, cuts off the poller with the group, and submits a job there.
func (w *swarm) submitBehindPoll() {
	const cutDelay, replyDelay = 5 * time.Millisecond, 40 * time.Millisecond
	w.submitNewJob(w.drawDevice())
	w.awaitMessage(classBarrierReply, func(cause sentMessage) {
		poller := cause.receiver
		w.addLinkFault(&linkFault{senders: allSlots, receivers: w.selectDevices(poller), classes: classBarrierReply, isDelay: true, endTime: w.now + replyDelay})
		w.scheduleFault(cutDelay, func() {
			w.startPartition(w.selectDevices(append(w.listGroupDevices(w.drawGroup()), poller)...), false, 4*w.tick)
			w.submitNewJob(poller)
		})
	})
}

// cutOffMostPresentMembers lets a view evict a minority, and then isolates a quorum of the rest that is a minority of the count.
func (w *swarm) cutOffMostPresentMembers() {
	const minoritySize = pollScriptDeviceCount / 2
	devices := w.listDevices()
	if len(devices) < pollScriptDeviceCount {
		return
	}
	evictionTime := w.tuning.EvictionTimeout + 4*w.tick
	w.startPartition(w.selectDevices(devices[len(devices)-minoritySize:]...), false, evictionTime+4*w.tick)
	w.scheduleFault(evictionTime, func() {
		group := w.listGroupDevices(w.drawGroup())
		if side := slices.Concat(group, removeDevices(w.listMemberDevices(w.latestView.ListPresentMembers()), group...)); len(side) > minoritySize {
			w.startPartition(w.selectDevices(side[:minoritySize]...), false, 4*w.tick)
			w.submitNewJob(side[0])
		}
	})
}
