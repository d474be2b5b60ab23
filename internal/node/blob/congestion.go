package blob

import "time"

// Windows count chunks.
const (
	maxInitialWindow = 32
	// A window below minFlightSize is enforced by pacing alone, so that a later chunk still reveals a loss.
	minFlightSize = 4
	// minWindow lets 200 uploads share 10 Mbit/s at a round trip of 50 ms.
	minWindow = 0.2
	maxWindow = 1024
)

const (
	// targetQueuedChunks is what all uploads of a device together keep in the
	// bottleneck's queue: 8 ms at 20 Mbit/s.
	targetQueuedChunks = 16
	// A queueing delay below minQueueDelay is indistinguishable from noise. After
	// fastGrowthRounds such rounds the window grows by an eighth per round. Above
	// maxQueueDelay it shrinks on any link, until it keeps only minQueuedChunks there.
	fastGrowthRounds = 4
	minQueueDelay    = 2 * time.Millisecond
	maxQueueDelay    = 15 * time.Millisecond
	minQueuedChunks  = 0.15
	// Above drainQueueDelay the window is cut until the queue empties, so that all senders measure the empty path.
	drainQueueDelay = 25 * time.Millisecond
	drainMargin     = 0.8
	// Loss above maxLossPercent of lossSampleSize chunks is congestion at a buffer
	// too shallow to show delay. Lower loss is taken to be radio noise.
	maxLossPercent = 15
	lossSampleSize = 64
	lossReduction  = 0.7
	// Startup ends when startupDelayedChunks consecutive chunks, or a quarter of a smaller window, have waited startupQueueDelay.
	startupQueueDelay    = 12 * time.Millisecond
	startupDelayedChunks = 16
	// A window is paced over the round trip divided by the gain.
	startupPacingGain = 2.0
	pacingGain        = 1.25
	// After yieldRounds crowded rounds an upload yields, at most once per yieldInterval.
	yieldRounds   = 2
	yieldInterval = time.Second
	// A base delay that falls by minHiddenQueueDelay has contained a queue. The upload then pauses for at most maxHiddenQueuePause.
	minHiddenQueueDelay = 6 * time.Millisecond
	maxHiddenQueuePause = 500 * time.Millisecond
	// baseDelayLifetime bounds how long a route change is mistaken for a queue.
	baseDelayLifetime = 10 * time.Second

	initialRetransmitTimeout = 200 * time.Millisecond
	// maxRoundTrip is the age beyond which an echoed timestamp is no sample.
	maxRoundTrip = 2 * time.Minute
)

// roundTripEstimator smooths round-trip samples as RFC 6298 does.
type roundTripEstimator struct {
	minimum, smoothed, variation time.Duration
}

func (r *roundTripEstimator) addSample(sample time.Duration) {
	if r.smoothed == 0 {
		*r = roundTripEstimator{minimum: sample, smoothed: sample, variation: sample / 2}
		return
	}
	r.minimum = min(r.minimum, sample)
	r.variation += ((r.smoothed - sample).Abs() - r.variation) / 4
	r.smoothed += (sample - r.smoothed) / 8
}

// getReorderWindow returns by how much a later chunk may overtake one that is not lost.
func (r *roundTripEstimator) getReorderWindow() time.Duration {
	return max(r.smoothed/8+r.variation, time.Millisecond)
}

func (r *roundTripEstimator) getRetransmitTimeout() time.Duration {
	if r.smoothed == 0 {
		return initialRetransmitTimeout
	}
	return r.smoothed*3/2 + 4*r.variation + 2*maxAckDelay
}

// feedback is what one acknowledgement tells the sender.
type feedback struct {
	now        time.Duration
	sentAt     time.Duration // of the latest acknowledged chunk
	minDelay   timestamp     // the lowest one-way delay, plus the offset between the two clocks
	ackedCount int
	lostCount  int
	queueShare float64 // of targetQueuedChunks, which the uploads of this device divide
}

// delayController sizes an upload's window so that a constant number of its
// chunks wait at the bottleneck, as TCP Vegas and FAST do. It measures one-way
// delay, because in a chain the acknowledgements queue behind forwarded chunks.
// journal/bulk-congestion-control.md compares it with other controllers.
type delayController struct {
	window     float64
	roundTrip  roundTripEstimator
	queueDelay time.Duration // in the last round
	// isWindowLimited is set by the sender when the window stops it. Otherwise
	// the window has not been tested and does not grow.
	isWindowLimited   bool
	hasLeftStartup    bool
	delayedChunkCount int // consecutive chunks above startupQueueDelay

	baseDelay         minimumFilter
	previousBaseDelay minimumFilter // its first value, or that at the latest pause for a hidden queue
	roundMinDelay     minimumFilter
	roundStart        time.Duration
	crowdedRoundCount int // consecutive rounds with clearly more than the target queued
	nextYieldTime     time.Duration
	emptyRoundCount   int // consecutive rounds below minQueueDelay

	ackedCount, lostCount int
	recoveryStart         time.Duration
}

// minimumFilter tracks the lowest of a series of one-way delays.
type minimumFilter struct {
	value timestamp
	isSet bool
}

func (f *minimumFilter) addSample(sample timestamp) {
	if !f.isSet || sample.isBefore(f.value) {
		*f = minimumFilter{value: sample, isSet: true}
	}
}

func (c *delayController) getWindow() int { return max(minFlightSize, int(c.window)) }

func (c *delayController) setWindow(window float64) {
	c.window = min(max(window, minWindow), maxWindow)
}

// restart probes a path that has stopped delivering from a small window.
func (c *delayController) restart() {
	c.window, c.hasLeftStartup, c.delayedChunkCount = min(c.window, minFlightSize), false, 0
}

// resetBaseDelay forgets the delay of the empty path. The caller drains the queue.
func (c *delayController) resetBaseDelay() {
	c.baseDelay, c.previousBaseDelay, c.roundMinDelay = minimumFilter{}, minimumFilter{}, minimumFilter{}
}

func (c *delayController) handleFeedback(f feedback) {
	c.roundTrip.addSample(max(f.now-f.sentAt, time.Microsecond))
	c.baseDelay.addSample(f.minDelay)
	c.roundMinDelay.addSample(f.minDelay)
	if !c.hasLeftStartup {
		c.advanceStartup(f)
	}
	c.countLoss(f)
	if f.sentAt >= c.roundStart {
		c.finishRound(f)
	}
}

// advanceStartup doubles the window per round trip until consecutive
// acknowledgements show a queue. Their chunks were sent with half of the present window.
func (c *delayController) advanceStartup(f feedback) {
	if c.getQueueDelay(f.minDelay) < startupQueueDelay {
		c.delayedChunkCount = 0
	} else if c.delayedChunkCount += f.ackedCount; c.delayedChunkCount >= min(startupDelayedChunks, max(2, int(c.window/4))) {
		c.setWindow(c.window / 2)
		c.hasLeftStartup, c.roundStart, c.roundMinDelay = true, f.now, minimumFilter{}
		return
	}
	if c.isWindowLimited {
		c.setWindow(c.window + float64(f.ackedCount))
	}
}

func (c *delayController) getQueueDelay(delay timestamp) time.Duration {
	return time.Duration(delay-c.baseDelay.value) * time.Microsecond
}

// getChunkInterval returns the pacing interval, or 0 before the first round trip.
// Pacing keeps bursts from overflowing a shallow buffer or looking like a queue.
func (c *delayController) getChunkInterval() time.Duration {
	gain := pacingGain
	if !c.hasLeftStartup {
		gain = startupPacingGain
	}
	return time.Duration(float64(c.roundTrip.smoothed) / (c.window * gain))
}

func (c *delayController) countLoss(f feedback) {
	if f.sentAt < c.recoveryStart {
		return // these chunks were sent with the window before the last reduction
	}
	c.ackedCount += f.ackedCount
	c.lostCount += f.lostCount
	total := c.ackedCount + c.lostCount
	isCongested := c.lostCount*100 > max(total, lossSampleSize)*maxLossPercent
	if total < lossSampleSize && !isCongested {
		return
	}
	if isCongested {
		c.setWindow(c.window * lossReduction)
		c.hasLeftStartup, c.recoveryStart = true, f.now
	}
	c.ackedCount, c.lostCount = 0, 0
}

// finishRound runs once per round trip. The lowest delay of the round excludes
// jitter and bursts, and leaves the standing queue.
func (c *delayController) finishRound(f feedback) {
	c.queueDelay = c.getQueueDelay(c.roundMinDelay.value)
	chunksPerSecond := c.window / (c.roundTrip.minimum + c.queueDelay).Seconds()
	target := min(targetQueuedChunks*f.queueShare, minQueuedChunks+chunksPerSecond*maxQueueDelay.Seconds())
	change := (target - chunksPerSecond*c.queueDelay.Seconds()) / 2
	c.emptyRoundCount++
	if c.queueDelay >= minQueueDelay {
		c.emptyRoundCount = 0
		c.hasLeftStartup = c.hasLeftStartup || change < 0
	} else if c.emptyRoundCount >= fastGrowthRounds {
		change = max(change, c.window/8)
	}
	c.crowdedRoundCount++
	if change > -target/8-1 {
		c.crowdedRoundCount = 0
	}
	if c.queueDelay > drainQueueDelay {
		change = min(change, max(drainMargin*chunksPerSecond*c.roundTrip.minimum.Seconds(), c.window/2)-c.window)
	}
	if change < 0 || c.isWindowLimited {
		c.setWindow(c.window + change)
	}
	c.roundStart, c.roundMinDelay, c.isWindowLimited = f.now, minimumFilter{}, false
}

// takeYieldTime returns how long the upload should pause, usually 0. A queue
// that stays above the target suggests that another device has started an upload
// and takes this one's queue for part of the empty path. It would keep most of
// the link. A pause of one round trip lets it measure the true base delay.
//
// With many senders, one pause does not empty the queue. But all that began behind
// it see their base delay fall, and they then pause together.
func (c *delayController) takeYieldTime(now time.Duration) time.Duration {
	if !c.previousBaseDelay.isSet {
		c.previousBaseDelay = c.baseDelay
	} else if c.getQueueDelay(c.previousBaseDelay.value) > minHiddenQueueDelay {
		c.previousBaseDelay = c.baseDelay
		c.setWindow(c.window * lossReduction)
		return min(c.roundTrip.smoothed, maxHiddenQueuePause)
	}
	if c.crowdedRoundCount < yieldRounds || now < c.nextYieldTime {
		return 0
	}
	c.crowdedRoundCount, c.nextYieldTime = 0, now+yieldInterval
	return min(c.roundTrip.minimum, maxDrainTime)
}
