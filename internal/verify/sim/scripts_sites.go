package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// configureSitePolls makes three sites, of which any two are a presence quorum.
func configureSitePolls(w *swarm) int {
	deviceCount := configurePolls(w)
	w.link.siteCount, w.link.siteRoundTripTime, w.link.siteDelays = 3, 2*time.Millisecond, nil
	w.tuning.PollIntervalPerSite, w.tuning.LocalPollInterval = time.Millisecond, 2*time.Millisecond
	return deviceCount
}

// cutOffSitePollers starts a job, and after cutDelay isolates its proposer, which is a site's poller, with the other pollers
// and as much of the group as a minority holds. It calls beforeCut when the first poller is asked, and submits another job after the cut.
func (w *swarm) cutOffSitePollers(cutDelay time.Duration, beforeCut func()) {
	w.signalSites(0)
	var side []*device
	var awaitSitePoll func(cause sentMessage)
	awaitSitePoll = func(cause sentMessage) {
		w.awaitMessage(classBarrierCall, awaitSitePoll)
		if _, isSitePoll := cause.message.(*wire.SitePoll); !isSitePoll || cause.receiver == nil {
			return
		}
		if side == nil {
			beforeCut()
			w.scheduleFault(cutDelay, func() {
				side = append(side, removeDevices(w.listGroupDevices(w.drawGroup()), side...)...)
				w.startPartition(w.selectDevices(side[:min(len(side), pollScriptDeviceCount/2)]...), false, 4*w.tick)
				w.submitNewJob(side[0])
			})
			side = append(side, cause.sender)
		}
		if !slices.Contains(side, cause.receiver) {
			side = append(side, cause.receiver)
		}
	}
	w.awaitMessage(classBarrierCall, awaitSitePoll)
	w.submitNewJob(w.drawDevice())
}

// submitBehindSiteCounts delays the members' replies to their pollers until after a cut and a later poll.
func (w *swarm) submitBehindSiteCounts() {
	const cutDelay, replyDelay = 6 * time.Millisecond, 40 * time.Millisecond
	w.cutOffSitePollers(cutDelay, func() {
		w.addLinkFault(&linkFault{senders: allSlots, receivers: allSlots, classes: classBarrierReply, isDelay: true, endTime: w.now + replyDelay})
	})
}

// cutAcrossSites leaves a minority with some members of each site, whose counts reach a quorum if they are added repeatedly.
func (w *swarm) cutAcrossSites() { w.cutOffSitePollers(w.tick/4, func() {}) }

// writePastSilentSite hides a group member's site from the pollers, so that it gets site marks. It then misses the
// writes of that epoch or of later ones. A restart ends the last of them, so that coverage is checked.
func (w *swarm) writePastSilentSite() {
	members := w.listGroupDevices(w.drawGroup())
	if len(members) < 2 {
		return
	}
	isInSite := func(candidate *slot) bool { return candidate.site == members[0].slot.site }
	site, duration := w.selectSlots(isInSite), 6*w.tick
	w.signalSites(duration)
	w.addLinkFault(&linkFault{senders: site, receivers: site.invert(), classes: classBarrierCall | classBarrierReply, endTime: w.now + w.tick})
	lossDelay := w.random.drawDuration(w.tick/4, duration)
	w.scheduleFault(lossDelay, func() {
		w.addLinkFault(&linkFault{senders: allSlots, receivers: site, classes: classAccept | classConfirm, endTime: w.now + w.tick})
	})
	submitter := w.drawProcess(func(p *process) bool { return !isInSite(p.device.slot) })
	if submitter != nil {
		w.scheduleRepeatedly(20/w.tick.Seconds(), lossDelay+w.tick/4, func() { w.submitNewJob(submitter.device) })
	}
	w.scheduleFault(lossDelay+w.tick/2, func() { w.restartDevice(members[1]) })
}
