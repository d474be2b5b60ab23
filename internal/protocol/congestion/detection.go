package congestion

import "math"

const (
	// The cuts have shortened a delay that is below shorterDelayShare of its peak.
	shorterDelayShare = 0.75
	// losslessDelayDecay is the decay of controller.losslessDelay per second.
	losslessDelayDecay = 0.95
	// A new baseline ends the limit if the offered load is below maxCarriedFactor times the capacity, which a
	// first cut understates. If the cuts have shortened the delay, the bound is maxHelpedFactor.
	maxCarriedFactor = 3
	maxHelpedFactor  = 1.3
)

// isCongestionProven reports whether measured calls for a cut. Far below the capacity that takes as much evidence as a first cut.
func (c *controller) isCongestionProven(measured measurement, isComplete bool) bool {
	delay, excessLoss := c.baseline.getExcessDelay(measured), c.getCongestionLoss(measured)
	switch {
	case measured.sampleCount < minSampleCount:
		return false
	case c.capacity > 0 && (measured.replyRate > c.capacity/2 || c.episode.cutCount > 0):
		confidence := 4.0
		if isComplete {
			confidence = 1.5
		}
		return delay > c.targetDelay+confidence*measured.delayError || excessLoss > lossMargin+confidence*measured.lossError
	case !c.isLoadSuspected(measured):
		return false
	}
	isBurst := c.env.Congestion.HasSites && c.load.exceedsRate(burstFactor*c.baseline.startRate)
	isHarmless := excessLoss < lossMargin+2*measured.lossError && (c.env.Congestion.HasSites || c.computeReplyShare(measured) > 0.5) && !c.load.hasBacklog()
	if c.capacity == 0 && !isBurst && isHarmless && delay > maxQueueDelay && measured.delay < maxRandomDelay.Seconds() {
		return false // A longer route looks the same. A queue would go on growing, or overflow.
	}
	// A queue that is shorter than one that dropped nothing does not overflow.
	isOverflowing := measured.loss > c.baseline.smoothedLoss+2*measured.lossError+0.005 && measured.delay+2*measured.delayError > c.losslessDelay
	return delay > maxQueueDelay+2*measured.delayError || excessLoss > firstLossMargin+4*measured.lossError ||
		delay > minFullQueueDelay+2*measured.delayError && (isBurst || isOverflowing)
}

func (c *controller) updateLosslessDelay(measured measurement) {
	c.losslessDelay *= math.Pow(losslessDelayDecay, measured.seconds)
	if c.env.IsCongested() {
		c.losslessDelay = 0
	} else if measured.sampleCount >= fullSampleCount && c.baseline.getExcessLoss(measured) < lossMargin/2 {
		c.losslessDelay = max(c.losslessDelay, measured.delay)
	}
}

// getCongestionLoss returns the excess loss that a queue may have caused. A deep queue drops nothing while it is empty.
func (c *controller) getCongestionLoss(measured measurement) float64 {
	excessLoss := c.baseline.getExcessLoss(measured)
	if c.hasDeepQueue && c.baseline.getExcessDelay(measured) < c.targetDelay/2 && excessLoss < overflowLoss && !c.load.hasBacklog() {
		return 0
	}
	return excessLoss
}

// isLoadSuspected reports whether the load may be the cause of the loss and delay in measured. Radios, routes
// and slow devices cause both too, but not just when the load rises, and they leave no backlog.
func (c *controller) isLoadSuspected(measured measurement) bool {
	b := &c.baseline
	hasLongQueue := b.isKnown && b.getExcessDelay(measured) > minFullQueueDelay+estimateFenceDelay(c.env).Seconds()
	switch {
	case c.load.hasBacklog(), measured.delay > maxRandomDelay.Seconds()+estimateFenceDelay(c.env).Seconds():
		return true
	case c.computeReplyShare(measured) == 1 && !(hasLongQueue && b.getExcessLoss(measured) > 2*measured.lossError):
		return false
	case !c.load.exceedsRate(b.startRate):
		// The capacity may have fallen.
		return hasLongQueue && b.getExcessLoss(measured) > overflowLoss+2*measured.lossError
	}
	// Random loss adds a few milliseconds too, but retransmissions then make up for the replies.
	hasShortQueue := b.isKnown && b.hasQueue(measured) && c.computeReplyShare(measured) < mildReplyShare
	return hasLongQueue || hasShortQueue && c.load.exceedsRate(2*b.startRate) ||
		measured.loss > maxRandomLoss && measured.sampleCount >= fullSampleCount
}

// adoptIfIndependentOfLoad makes measured the baseline if the cuts have failed to help, and reports whether it did.
// A congested link stays full while the load falls, so loss or delay with far fewer replies has another cause.
func (c *controller) adoptIfIndependentOfLoad(measured measurement) bool {
	e := &c.episode
	e.peakReplyRate, e.peakDelay = max(e.peakReplyRate, measured.replyRate), max(e.peakDelay, measured.delay-measured.delayError)
	e.hadFullQueue = e.hadFullQueue || c.baseline.isFullQueueProven(e.latest) || c.baseline.isFullQueueProven(measured)
	// Takeovers and renewals load the network without any start.
	isIdle := measured.startRate <= minStartRate && measured.replyRate <= 2*minStartRate*c.getRepliesPerJob()
	isLoadLow := isIdle || measured.replyRate < min(0.6*c.capacity, 0.45*e.peakReplyRate)
	isQueueGrowing := e.latest.sampleCount > 0 && measured.delay-e.latest.delay > maxQueueDelay
	if !isLoadLow || isQueueGrowing || c.load.hasBacklog() && c.baseline.hasQueue(measured) || measured.loss > maxRandomLoss {
		e.lowLoadCount = 0
		return false
	}
	e.lowLoadCount++
	// One site's queue may still be draining, and the backlog of a full queue takes seconds to show.
	if c.baseline.hasQueue(measured) && e.lowLoadCount < 2 || e.hadFullQueue && e.lowLoadCount < 7 {
		return false
	}
	c.baseline.adopt(measured.loss+measured.lossError, measured.delay+measured.delayError)
	maxOfferedRate := maxCarriedFactor * c.capacity / c.getRepliesPerJob()
	if e.peakDelay > minFullQueueDelay && measured.delay < shorterDelayShare*e.peakDelay {
		maxOfferedRate = maxHelpedFactor * c.capacity / c.getRepliesPerJob()
	}
	c.episode, c.env.Congestion.Backoff = episode{}, 0
	if measured.startRate+measured.refusalRate < maxOfferedRate {
		c.capacity, c.env.Congestion.RateLimit = 0, 0
	}
	return true
}
