package congestion

import (
	"time"
)

const (
	// Losses are those of a round trip. Up to ordinaryLoss is assumed to be random, and above maxRandomLoss never.
	ordinaryLoss  = 0.02
	maxRandomLoss = 0.4
	// randomLossMargin is the share by which a learned random loss may vary.
	randomLossMargin = 0.3
	// minQueueDelay, in seconds, is the shortest delay that counts as a queue.
	minQueueDelay = 0.006
	// maxRandomDelay is the longest delay that is taken for jitter or a new route before a limit has been tried.
	maxRandomDelay = 500 * time.Millisecond
	// minWindowLength is the time in which an overload shows as a backlog.
	minWindowLength = 3 * time.Second
)

// baseline is the loss and the delay that do not depend on the load, as on a poor radio or after a change of route.
type baseline struct {
	loss, delay float64
	// smoothedLoss is loss without the lower bound of ordinaryLoss.
	smoothedLoss float64
	// startRate is the load under which they were measured.
	startRate float64
	isKnown   bool

	// previous is the measurement of the window before the current one, or is zero.
	window   period
	previous measurement
}

func (b *baseline) getExcessLoss(measured measurement) float64 {
	return max(0, measured.loss-b.loss-randomLossMargin*(b.loss-ordinaryLoss))
}

func (b *baseline) getExcessDelay(measured measurement) float64 { return measured.delay - b.delay }

func (b *baseline) hasQueue(measured measurement) bool {
	return b.getExcessDelay(measured) > minQueueDelay+measured.delayError
}

func (b *baseline) hasFullQueue(measured measurement) bool {
	return b.hasQueue(measured) && b.getExcessLoss(measured) >= firstLossMargin
}

// isFullQueueProven is hasFullQueue beyond the sampling error. In a period of 30 samples, three random losses exceed firstLossMargin.
func (b *baseline) isFullQueueProven(measured measurement) bool {
	return b.hasQueue(measured) && b.getExcessLoss(measured) >= firstLossMargin+2*measured.lossError
}

// adopt makes a measurement the baseline that has proved independent of the load.
func (b *baseline) adopt(loss, delay float64) {
	loss = min(loss, maxRandomLoss)
	b.loss, b.smoothedLoss, b.delay, b.isKnown = max(ordinaryLoss, loss), loss, max(0, delay), true
}

// advanceWindow learns from a window once the next one has also passed while isLoadCarried. The onset of an overload is therefore never learned.
func (b *baseline) advanceWindow(now time.Duration, isLoadCarried bool) {
	if !isLoadCarried || b.window.startedAt == 0 {
		b.window, b.previous = period{startedAt: now}, measurement{}
	}
	if now-b.window.startedAt < minWindowLength || b.window.sampleCount < fullSampleCount {
		return
	}
	switch learned := b.previous; {
	case learned.sampleCount == 0:
	case !b.isKnown:
		b.adopt(learned.loss, learned.delay)
		b.startRate = learned.startRate
	case learned.startRate > 1.1*b.startRate:
		// The higher load may have caused any change. startRate lags, so that a slow growth shows as a rise too.
		b.startRate += (learned.startRate - b.startRate) / 3
	default:
		b.adopt((b.smoothedLoss+learned.loss)/2, (b.delay+learned.delay)/2)
		b.startRate = learned.startRate
	}
	b.window, b.previous = period{startedAt: now}, b.window.makeMeasurement(now)
}

// lower follows a period without proven congestion downward, which is possible under a limit too.
func (b *baseline) lower(measured measurement) {
	const maxLossWeight, maxDelayWeight = 0.1, 0.015
	weight := float64(measured.sampleCount) / 2000
	b.smoothedLoss += (measured.loss - b.smoothedLoss) * min(maxLossWeight, weight)
	b.loss = min(b.loss, max(ordinaryLoss, b.smoothedLoss))
	b.delay += min(0, max(0, measured.delay+measured.delayError)-b.delay) * min(maxDelayWeight, weight)
	if bound := measured.delay + 4*measured.delayError + minNoticeableDelay; measured.timedCount >= minSampleCount && bound < b.delay {
		b.delay = max(0, bound)
	}
}
