package congestion

import "math"

const (
	// Losses are those of a round trip. Up to ordinaryLoss is assumed to be random, and above maxRandomLoss never.
	ordinaryLoss  = 0.02
	maxRandomLoss = 0.4
	// randomLossMargin is the share by which a learned random loss may vary.
	randomLossMargin = 0.3
	// minQueueDelay, in seconds, is the shortest delay that counts as a queue.
	minQueueDelay = 0.006
)

// baseline is the loss and the delay that do not depend on the load, as on a poor radio or after a change of route.
type baseline struct {
	loss, delay float64
	// smoothedLoss is an average over about 2,000 probes without congestion.
	smoothedLoss float64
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

// adopt makes a measurement the baseline that has proved independent of the load.
func (b *baseline) adopt(loss, delay float64) {
	b.loss, b.smoothedLoss, b.delay = max(ordinaryLoss, loss), loss, max(0, delay)
}

// follow learns from a period without proven congestion. It rises only within bounds, and not
// while a limit binds, so that a slowly growing load cannot make its own congestion the baseline.
func (b *baseline) follow(measured measurement, isLimitBinding bool) {
	const maxLossWeight, maxDelayWeight = 0.1, 0.015
	weight := float64(measured.sampleCount) / 2000
	b.smoothedLoss += (measured.loss - b.smoothedLoss) * min(maxLossWeight, weight)
	if isRadioLossy := b.loss > ordinaryLoss+firstLossMargin; b.smoothedLoss < b.loss || isRadioLossy && !isLimitBinding {
		b.loss = min(maxRandomLoss, max(ordinaryLoss, b.smoothedLoss))
	}
	// View changes and busy processors delay some replies at any load.
	if delay := max(0, measured.delay); delay < b.delay || !isLimitBinding && delay < maxQueueDelay/2 {
		b.delay += (delay - b.delay) * min(maxDelayWeight, weight)
	}
	if bound := measured.delay + 4*measured.delayError + minTargetDelay; measured.timedCount >= minSampleCount && bound < b.delay {
		b.delay = max(0, bound)
	}
}

// experiment tests whether the load causes the loss or delay that a run of cuts has answered.
type experiment struct {
	// reference is the measurement with the most replies among those like the latest, and limit the RateLimit before the first of them.
	reference measurement
	limit     uint32
	// similarCount measurements have been like reference.
	similarCount int
}

func (e *experiment) addMeasurement(measured measurement, limit uint32) {
	r := e.reference
	isSimilar := math.Abs(measured.loss-r.loss) <= r.loss/4+2*max(measured.lossError, r.lossError) &&
		math.Abs(measured.delay-r.delay) <= r.delay/4+minTargetDelay
	if e.similarCount == 0 || !isSimilar {
		*e = experiment{reference: measured, limit: limit}
	} else if measured.replyRate > r.replyRate {
		e.reference = measured
	}
	e.similarCount++
}

// isIndependentOfLoad reports whether the cuts up to measured have failed to help. A congested link stays full
// while the load falls, so far fewer replies with the same loss or delay have another cause. Loss together with
// delay is a full queue, until there is no load left to cut.
func (e *experiment) isIndependentOfLoad(measured measurement, b *baseline, wasLoadDependent bool) bool {
	const fullSimilarCount = 8
	minSimilarCount := 3
	if wasLoadDependent {
		minSimilarCount = fullSimilarCount
	}
	r := e.reference
	return max(r.loss, measured.loss) <= maxRandomLoss &&
		(!b.hasFullQueue(r) && e.similarCount >= minSimilarCount && measured.replyRate < 0.6*r.replyRate ||
			e.similarCount >= fullSimilarCount && measured.startRate <= minStartRate)
}
