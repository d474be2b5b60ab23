package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// script is a sequence of faults, each after a protocol step, that independent
// random choices produce too rarely. The seed still picks its devices, timings
// and background faults, and it stays within the fault assumptions.
type script struct {
	// configure adjusts the environment and returns the number of devices.
	configure func(w *swarm) int
	start     func(w *swarm)
}

var scripts = []script{
	{func(w *swarm) int { return w.groupSize + w.random.IntN(4) }, (*swarm).restartMarkHolders},
	{func(w *swarm) int { w.groupSize = 3; return drawChoice(w.random, 3, 5, 5, 7) }, (*swarm).rollBackSealedVoter},
	{configureSmallMajority, (*swarm).cutOffSealedGroup},
	{configureLongRuns, (*swarm).cutOffRunningJob},
	{configureEagerDrops, (*swarm).displaceGroup},
	{configureEagerDrops, (*swarm).returnAfterDrop},
	{configureBlobOutputs, (*swarm).displaceGroupWithoutOutputs},
	{configureLongRuns, (*swarm).rebindSpecDuringRun},
	{configureSmallPages, (*swarm).rollBackTransferSource},
	{configureFastLinks, (*swarm).delayAcceptsPastInterval},
	{configureBlobOutputs, (*swarm).damageNewOutput},
	{func(w *swarm) int { configureFastLinks(w); return 3 }, (*swarm).writeThroughClone},
	{func(w *swarm) int { w.groupSize, w.tuning.ShardCount = 5, 1; return 11 + w.random.IntN(3) }, (*swarm).restartWithMarkedMembersFirst},
	{configurePolls, (*swarm).delayAcceptsPastDeviceMark},
	{configurePolls, (*swarm).cutOffQuorumOfClosedView},
	{configurePolls, (*swarm).submitBehindPoll},
	{configurePolls, (*swarm).cutOffMostPresentMembers},
	{configureSitePolls, (*swarm).submitBehindSiteCounts},
	{configureSitePolls, (*swarm).cutAcrossSites},
	{configureSitePolls, (*swarm).writePastSilentSite},
	{configureWitnesses, (*swarm).witnessAroundSeal},
}

// longScripts cost about ten ordinary runs each, so few seeds select them.
var longScripts = []script{
	// A large view passes through every stage of V6: removal, absence and the end of eviction.
	{func(w *swarm) int { w.duration = 80 * w.tick; return 60 + w.random.IntN(25) }, (*swarm).shrinkFleet},
	// Views are checkpointed, and their history truncated, only after many epochs.
	{func(w *swarm) int { w.duration = 120 * w.tick; return w.groupSize + 2 + w.random.IntN(4) }, (*swarm).outlastViewHistory},
}

func configureSmallMajority(w *swarm) int {
	w.tuning.ShardCount = 1
	w.groupSize = drawChoice(w.random, 3, 5)
	return w.groupSize + 1 + w.random.IntN(w.groupSize-1)
}

func configureLongRuns(w *swarm) int {
	w.groupSize = 3
	w.useLongRuns()
	return 9 + w.random.IntN(4)
}

func configureEagerDrops(w *swarm) int {
	w.tuning.MaxFormerShards, w.tuning.HandoverDelay, w.groupSize = 0, w.tick/4, 3
	return 4 + w.random.IntN(3)
}

func configureBlobOutputs(w *swarm) int {
	w.executor.blobOutputThreshold = 192
	return configureEagerDrops(w)
}

func configureSmallPages(w *swarm) int {
	w.tuning.RepairPageSize = 1
	return w.groupSize + w.random.IntN(3)
}

// configureFastLinks lets a view change and a transfer finish while an early barrier is fresh.
func configureFastLinks(w *swarm) int {
	w.groupSize, w.tuning.ShardCount, w.tuning.BarrierInterval = 3, 1, w.tick/100
	w.tuning.PollInterval, w.tuning.IdlePollInterval = w.tick/200, w.tick/100
	w.link.roundTripTime, w.link.jitter, w.link.siteCount = time.Millisecond, time.Millisecond, 1
	w.syncTime, w.executor.minRunTime, w.executor.maxRunTime = time.Millisecond, 0, time.Millisecond
	return 6 + w.random.IntN(3)
}

// awaitMessage calls then inside the step that sends the next message of classes, and replaces an earlier wait.
func (w *swarm) awaitMessage(classes messageClass, then func(cause sentMessage)) {
	w.awaitedClasses, w.onAwaitedMessage = classes, then
}

// submitNewJob sends a new job to d and waits long for its outcome.
func (w *swarm) submitNewJob(d *device) {
	w.scheduleFault(time.Microsecond, func() {
		if d.process != nil {
			job := w.createJob()
			w.sendRequest(d.process, job, w.createPayload(job, sharedProgram, 8), 20*w.tick, func(model.Answer) {})
		}
	})
}

// listOtherMembers returns the devices of the group of cause's job, without the sender, in random order.
func (w *swarm) listOtherMembers(cause sentMessage) []*device {
	devices := w.listGroupDevices(w.latestView.GetGroup(cause.job.key.GetShard()))
	shuffleSlice(w.random, devices)
	return removeDevices(devices, cause.sender)
}

func removeDevices(devices []*device, removed ...*device) []*device {
	return slices.DeleteFunc(devices, func(d *device) bool { return slices.Contains(removed, d) })
}

// missWrite cuts one group member off from a new job for duration, and calls then once the write is confirmed.
func (w *swarm) missWrite(duration time.Duration, then func(absent *device, cut *partition)) {
	w.submitNewJob(w.drawDevice())
	w.awaitMessage(classPrepare, func(cause sentMessage) {
		if members := w.listOtherMembers(cause); len(members) > 0 {
			cut := w.startPartition(w.selectDevices(members[0]), false, duration)
			w.awaitMessage(classConfirm, func(sentMessage) { then(members[0], cut) })
		}
	})
}

// restartMarkHolders restarts every device that knows of a mark, but not the marked one.
func (w *swarm) restartMarkHolders() {
	w.missWrite(6*w.tick, func(absent *device, cut *partition) {
		w.react(func() {
			w.restartTogether(removeDevices(w.listDevices(), absent))
			w.healPartition(cut)
		})
	})
}

// restartWithMarkedMembersFirst cuts the power after a write that two members have missed. They return
// first, perhaps with a third on a disk from before the write, and the rest of the group returns late.
func (w *swarm) restartWithMarkedMembersFirst() {
	w.submitNewJob(w.drawDevice())
	w.awaitMessage(classPrepare, func(cause sentMessage) {
		members := w.listOtherMembers(cause)
		if len(members) < 3 {
			return
		}
		w.backUpDevice(members[2])
		cut := w.startPartition(w.selectDevices(members[:2]...), false, 6*w.tick)
		late := removeDevices(w.listGroupDevices(w.latestView.GetGroup(0)), members[:2]...)
		w.awaitMessage(classConfirm, func(sentMessage) {
			w.react(func() {
				for _, d := range late {
					w.crashDevice(d)
					w.scheduleFault(12*w.tick, func() { w.startDevice(d) })
				}
				if w.random.drawChance(0.5) {
					w.rollBack(members[2])
				}
				w.restartTogether(removeDevices(w.listDevices(), late...))
				w.healPartition(cut)
			})
		})
	})
}

// writeThroughClone lets a clone take a member's position and accept a write that another member misses.
// The original then returns, and is the only source that the marked member reaches.
func (w *swarm) writeThroughClone() {
	devices := w.listMemberDevices(w.latestView.Members)
	shuffleSlice(w.random, devices)
	if len(devices) < 3 || len(w.partitions) > 0 || !w.mayRollBack(devices[0]) || len(w.devicesByID[devices[0].id]) > 1 {
		return
	}
	original, proposer, marked := devices[0], devices[1], devices[2]
	cloneTime := w.now + w.tuning.EvictionTimeout + 3*w.tick
	w.addLinkFault(&linkFault{senders: w.selectDevices(original), receivers: allSlots, classes: classEnd - 1, endTime: cloneTime + 3*w.tick})
	w.addLinkFault(&linkFault{
		senders: w.selectDevices(proposer), receivers: w.selectDevices(marked),
		classes: classAccept | classConfirm | classSyncReply | classReadReply | classOther, endTime: cloneTime + 8*w.tick,
	})
	w.scheduleFault(cloneTime-w.now, func() {
		if !w.mayRollBack(original) || len(w.partitions) > 0 {
			return
		}
		w.cloneDevice(original, false)
		clone := w.devicesByID[original.id][1]
		w.addLinkFault(&linkFault{senders: w.selectDevices(clone), receivers: allSlots, classes: classSyncReply, endTime: cloneTime + 8*w.tick})
		w.scheduleFault(3*w.tick/2, func() { w.submitNewJob(proposer) })
	})
}

// rollBackSealedVoter decides a view with a bare majority, and then moves one of
// its voters to the other side with a disk that has forgotten the vote.
func (w *swarm) rollBackSealedVoter() {
	w.startNewDevice(w.addSlot())
	w.awaitMessage(classViewPrepare|classViewAccept, func(cause sentMessage) {
		// Group members come first, so that the minority can often accept writes.
		devices := removeDevices(w.listGroupDevices(w.drawGroup()), cause.sender)
		others := removeDevices(w.listMemberDevices(w.latestView.Members), append(devices, cause.sender)...)
		shuffleSlice(w.random, others)
		devices = append(devices, others...)
		minoritySize := len(w.latestView.Members) - w.latestView.GetMajoritySize()
		if len(devices) <= minoritySize {
			return
		}
		voter, cut := devices[minoritySize], w.startPartition(w.selectDevices(devices[:minoritySize]...), false, 6*w.tick)
		w.scheduleFault(0, func() { w.backUpDevice(voter) })
		w.awaitMessage(classDecision, func(sentMessage) {
			w.startPartition(w.selectDevices(devices[:minoritySize+1]...), false, w.random.drawDuration(4*w.tick, 12*w.tick))
			w.healPartition(cut)
			w.react(func() { w.rollBack(voter) })
			w.submitNewJob(devices[0])
		})
	})
}

// cutOffSealedGroup isolates a group that was a majority of its view, at the moment when a larger view is decided.
func (w *swarm) cutOffSealedGroup() {
	members := w.listGroupDevices(w.drawGroup())
	for range 3 {
		w.startNewDevice(w.addSlot())
	}
	w.awaitMessage(classDecision, func(sentMessage) {
		if len(members) > 0 {
			w.startPartition(w.selectDevices(members...), false, 4*w.tick)
			w.submitNewJob(members[0])
		}
	})
}

// delayAcceptsPastInterval gives a proposer an early barrier just before a view replaces
// a group member, withholds that view from it, and delivers its Accepts after the transfer.
func (w *swarm) delayAcceptsPastInterval() {
	const decisionDelay, acceptDelay = 25 * time.Millisecond, 90 * time.Millisecond
	w.startJoinStorm(3, 0)
	w.awaitMessage(classViewPrepare|classViewAccept, func(cause sentMessage) {
		outsiders := removeDevices(w.listMemberDevices(w.latestView.Members), append(w.listGroupDevices(w.drawGroup()), cause.sender)...)
		if len(outsiders) == 0 {
			return
		}
		proposer := w.selectDevices(outsiders[0])
		w.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classViewAccept, isDelay: true, endTime: w.now + decisionDelay})
		w.addLinkFault(&linkFault{senders: proposer, receivers: allSlots, classes: classAccept, isDelay: true, endTime: w.now + acceptDelay})
		w.addLinkFault(&linkFault{senders: allSlots, receivers: proposer, classes: classRound | classViewTransfer, endTime: w.now + w.tick})
		w.submitNewJob(outsiders[0])
	})
}

// cutOffRunningJob isolates a worker with its whole group until after the run.
func (w *swarm) cutOffRunningJob() {
	w.submitNewJob(w.drawDevice())
	w.awaitMessage(classConfirmSaved, func(cause sentMessage) {
		w.startPartition(w.selectDevices(append(w.listOtherMembers(cause), cause.sender)...), false, 2*w.executor.maxRunTime)
	})
}

// rebindSpecDuringRun saves another spec while a worker runs the first, and then lets only that worker take the lease.
func (w *swarm) rebindSpecDuringRun() {
	w.submitNewJob(w.drawDevice())
	w.awaitMessage(classAccept, func(first sentMessage) {
		worker, endTime := w.selectDevices(first.sender), w.now+30*w.tick
		silence := &linkFault{senders: worker, receivers: allSlots, classes: classPrepare | classAccept, endTime: endTime}
		w.addLinkFault(silence)
		w.scheduleFault(w.tuning.LeaseDuration+w.tick, func() {
			rival := w.drawProcess(func(p *process) bool { return p.device != first.sender })
			if rival == nil {
				return
			}
			w.sendRequest(rival, first.job, w.createPayload(first.job, sharedProgram, 8), 0, func(model.Answer) {
				w.scheduleFault(0, func() {
					w.removeLinkFault(silence)
					w.addLinkFault(&linkFault{senders: worker.invert(), receivers: allSlots, classes: classPrepare | classAccept, endTime: w.now + 10*w.tick})
				})
			})
		})
	})
}

func (w *swarm) blockTransfers(senders slotFilter) {
	w.addLinkFault(&linkFault{senders: senders, receivers: allSlots, classes: classSyncReply, endTime: w.now + 12*w.tick})
}

// displaceGroup lets new devices take over the groups while they cannot copy them.
func (w *swarm) displaceGroup() {
	w.blockTransfers(allSlots)
	w.startJoinStorm(12, w.tick)
}

// displaceGroupWithoutOutputs lets new devices take over the groups while they can copy records but no outputs.
func (w *swarm) displaceGroupWithoutOutputs() {
	w.scheduleFault(w.duration/4, func() {
		w.blobOutageUntil = w.now + 12*w.tick
		w.startJoinStorm(12, w.tick)
	})
}

// returnAfterDrop brings back a member that missed a write, after another has
// dropped the shard and while the current group serves no transfers.
func (w *swarm) returnAfterDrop() {
	w.missWrite(30*w.tick, func(_ *device, cut *partition) {
		w.scheduleFault(w.tuning.EvictionTimeout+2*w.tick, func() {
			w.startJoinStorm(1+w.random.IntN(3), 0)
			w.awaitMessage(classHandover, func(sentMessage) {
				w.scheduleFault(w.tick, func() {
					w.blockTransfers(w.selectDevices(w.listGroupDevices(w.drawGroup())...))
					w.healPartition(cut)
				})
			})
		})
	})
}

// rollBackTransferSource restores an old disk between two pages of a transfer.
func (w *swarm) rollBackTransferSource() {
	w.startJoinStorm(2, 0)
	w.awaitMessage(classSyncReply, func(cause sentMessage) { w.scheduleFault(0, func() { w.rollBack(cause.sender) }) })
}

// damageNewOutput damages a worker's output, which may be the only copy, as it is first offered to the group.
// A power cut may follow, after which catch-up copies the worker's Done without it.
func (w *swarm) damageNewOutput() {
	w.submitNewJob(w.drawDevice())
	w.awaitMessage(classAcceptDone, func(cause sentMessage) {
		if output := cause.record.Outcome.OutputRef; cause.sender.hasBlob(output) {
			w.damageBlob(cause.sender, output.Digest, w.drawDamage())
		}
		if w.random.drawChance(0.2) {
			w.scheduleFault(w.random.drawDuration(0, w.tick), w.cutPower)
		}
		w.scheduleFault(4*w.tick, w.damageNewOutput)
	})
}

// shrinkFleet stops a share of the running devices in every few ticks.
func (w *swarm) shrinkFleet() {
	processes := w.listReachableProcesses()
	shuffleSlice(w.random, processes)
	for _, p := range processes[:min(len(processes), 1+len(processes)/4)] {
		if w.random.drawChance(0.5) {
			w.crashDevice(p.device)
		} else if !p.isLeaving {
			w.leaveMesh(p)
		}
	}
	w.scheduleFault(w.tuning.EvictionTimeout+2*w.tick, w.shrinkFleet)
}

// outlastViewHistory keeps a device away while restarts of the others force many views.
func (w *swarm) outlastViewHistory() {
	absent := w.drawDevice()
	w.startPartition(w.selectDevices(absent), false, w.random.drawDuration(0, w.duration))
	w.scheduleRepeatedly(0.7/w.tick.Seconds(), w.duration, func() {
		if d := w.drawDevice(); d != absent && !w.hasFaultsStopped {
			w.restartDevice(d)
		}
	})
}
