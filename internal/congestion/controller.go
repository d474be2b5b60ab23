package congestion

import (
	"math"
	"time"

	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/wire"
)

const (
	decisionInterval = 150 * time.Millisecond
	// maxPeriod is the longest wait for reports, or for enough of them, beyond the queueing delay.
	maxPeriod = 1500 * time.Millisecond
	// targetReportRate is the number of reports per second that the leader asks for.
	targetReportRate = 400
	// congestedReportRate replaces it from the first sign of a queue on.
	congestedReportRate = 1200
	// minSampleCount is the number of probes below which a period proves no congestion.
	minSampleCount = 24

	// Losses are those of a round trip. Up to ordinaryLoss is assumed to be random, and above maxRandomLoss never.
	ordinaryLoss  = 0.02
	maxRandomLoss = 0.4
	// Loss above the random loss starts a limit from firstLossMargin on, and lowers it from lossMargin on.
	firstLossMargin = 0.05
	lossMargin      = 0.02
	// backoffLoss is the excess loss from which the work in progress must slow down too.
	backoffLoss = 0.06

	// Delays are in seconds. Busy processors cause short ones too, so below maxQueueDelay a delay starts
	// a limit only with some loss, and not at all below minFullQueueDelay.
	maxQueueDelay     = 0.25
	minFullQueueDelay = 0.04
	// A limit aims at targetDelayShare of the delay that started it, and at no less than minTargetDelay.
	targetDelayShare = 0.25
	minTargetDelay   = 0.02

	// minStartRate, per second in the whole mesh, is never cut.
	minStartRate = 2
	maxRateLimit = 1e6
	// probeGrowth is the growth of the rate per decision near the capacity. After probeCount such steps it accelerates.
	probeGrowth = 0.008
	probeCount  = 24
	// limitLifetime is how long a limit lasts that refuses nothing.
	limitLifetime = 3 * time.Second
)

// controller sets Env.Congestion on the leader.
type controller struct {
	env   *machine.Env
	timer machine.Timer

	period period
	// cutVersion is the Version of the latest cut. Until most reports have it, isAwaitingFeedback is set.
	cutVersion         uint32
	cutAt              time.Duration
	isAwaitingFeedback bool
	episode            episode

	// capacity is a reply rate just below congestion, or is 0.
	capacity    float64
	growthCount int // since the last cut
	lastBoundAt time.Duration
	targetDelay float64
	// randomLoss and pathDelay have proved not to depend on the load, as on a poor radio or after a change of route.
	randomLoss, pathDelay float64
	// smoothedLoss is an average over about 2,000 probes without congestion.
	smoothedLoss float64
}

// episode is a run of congested periods.
type episode struct {
	cutCount int
	// firstLimit is the value of RateLimit before it.
	firstLimit uint32
	// busiest is its measurement with the most replies.
	busiest, latest measurement
}

func makeController(env *machine.Env) controller {
	return controller{env: env, randomLoss: ordinaryLoss, smoothedLoss: ordinaryLoss, targetDelay: minFullQueueDelay, lastBoundAt: env.Now()}
}

func (c *controller) start() {
	if !c.timer.IsRunning() {
		c.period = period{startedAt: c.env.Now()}
		c.env.StartTimer(&c.timer, decisionInterval, c.decideLimit)
	}
}

func (c *controller) addReport(report *wire.CongestionReport) {
	if signal := &c.env.Congestion; report.Version > signal.Version {
		signal.Version = report.Version + 1 // An earlier leader's signal must not outrank this one's.
	}
	c.start()
	if report.Version >= c.cutVersion {
		c.period.informedCount++
	}
	c.period.addReport(report)
}

// isCongestionProven reports whether measured calls for a cut.
func (c *controller) isCongestionProven(measured measurement) bool {
	delay, excessLoss := measured.delay-c.pathDelay, measured.loss-c.randomLoss
	switch {
	case c.period.sampleCount < minSampleCount:
		return false
	case c.env.IsCongested():
		return delay > c.targetDelay+measured.delayError || excessLoss > lossMargin+measured.lossError
	}
	return delay > maxQueueDelay+2*measured.delayError || excessLoss > firstLossMargin+4*measured.lossError ||
		delay > minFullQueueDelay+2*measured.delayError && measured.loss > c.smoothedLoss+2*measured.lossError+0.005
}

func (c *controller) decideLimit() {
	env, now := c.env, c.env.Now()
	if c.period.reportCount > 0 || env.IsCongested() {
		env.StartTimer(&c.timer, decisionInterval, c.decideLimit)
	}
	measured, previous := c.period.makeMeasurement(now), env.Congestion
	timeout := maxPeriod + time.Duration(2*c.episode.latest.delay*float64(time.Second))
	if c.isAwaitingFeedback {
		// One cut per feedback delay.
		c.isAwaitingFeedback = 3*c.period.informedCount <= 2*c.period.reportCount && now-c.cutAt < timeout
		c.episode.addMeasurement(measured)
		c.period = period{startedAt: now}
		return
	}
	isDoubtful := measured.delay-c.pathDelay > c.targetDelay/2 || measured.loss > c.randomLoss+lossMargin
	switch {
	case c.isCongestionProven(measured):
		c.handleCongestion(measured)
	case (isDoubtful || c.episode.cutCount > 0) && c.period.sampleCount < 8*minSampleCount && now-c.period.startedAt < timeout &&
		(isDoubtful || c.period.sampleCount < minSampleCount):
		return
	case isDoubtful && c.period.sampleCount >= minSampleCount:
	default:
		c.episode = episode{}
		c.learnBaselines(measured)
		c.raiseLimit(measured)
	}
	// Hysteresis keeps Version still under a steady load.
	reportRate := float64(targetReportRate)
	if env.IsCongested() || measured.delay-c.pathDelay > minTargetDelay {
		reportRate = congestedReportRate
	}
	if spacing := uint32(measured.activityRate / reportRate); 2*spacing > 3*previous.ReportSpacing || 3*spacing < 2*previous.ReportSpacing {
		env.Congestion.ReportSpacing = spacing
	}
	if env.Congestion != previous {
		env.Congestion.Version++
	}
	if c.isAwaitingFeedback {
		c.cutVersion, c.cutAt = env.Congestion.Version, now
	}
	c.period = period{startedAt: now}
}

func (c *controller) handleCongestion(measured measurement) {
	e, signal := &c.episode, &c.env.Congestion
	delay, excessLoss := measured.delay-c.pathDelay, max(0, measured.loss-c.randomLoss)
	wasCongested := c.env.IsCongested()
	if !wasCongested {
		c.targetDelay = max(minTargetDelay, targetDelayShare*min(delay, maxQueueDelay))
	}
	if e.cutCount == 0 {
		e.firstLimit = signal.RateLimit
	}
	e.addMeasurement(measured)
	isDraining := measured.delay < 0.85*e.latest.delay && excessLoss < backoffLoss
	e.latest = measured
	c.lastBoundAt, c.growthCount = c.env.Now(), 0
	if e.isIndependentOfLoad(measured) {
		signal.RateLimit, signal.Backoff = e.firstLimit, 0
		c.randomLoss, c.smoothedLoss, c.pathDelay, c.episode = max(ordinaryLoss, measured.loss), measured.loss, measured.delay, episode{}
		return
	}
	if isDraining {
		return
	}
	// A round trip may cross two congested links.
	factor := min(math.Sqrt(1-excessLoss), max(0.7, 1-0.1*delay/c.targetDelay))
	factor = math.Pow(factor, float64(min(max(e.cutCount, 1), 4)))
	if !wasCongested {
		// The first signs understate an overload, and it has left a backlog. The missing replies show its size.
		repliesPerJob := 2 * float64(len(c.env.View.GetGroup(0).Members)-1)
		factor, c.capacity = 0.6*min(1, measured.replyRate/(repliesPerJob*max(measured.startRate, minStartRate))), 0.7*measured.replyRate
	} else if e.cutCount == 0 {
		c.capacity = max(0.8*c.capacity, 0.8*measured.replyRate)
	}
	if excessLoss > backoffLoss {
		signal.Backoff = min(signal.Backoff+1, wire.MaxCongestionBackoff)
	}
	e.cutCount++
	c.isAwaitingFeedback = true
	if limit := getRateLimit(c.env); len(c.period.demands) > 0 {
		factor = min(1, max(factor, 0.02, minStartRate/measured.startRate))
		signal.RateLimit = encodeRate(c.period.findLimit(limit, factor, min(limit, maxRateLimit)))
	}
}

func (e *episode) addMeasurement(measured measurement) {
	if measured.replyRate > e.busiest.replyRate {
		e.busiest = measured
	}
}

// isIndependentOfLoad reports whether the cuts have failed to help. A congested link stays
// full while the load falls, so half as many replies with the same loss and delay have another cause.
func (e *episode) isIndependentOfLoad(measured measurement) bool {
	isIdle := measured.replyRate < e.busiest.replyRate/3 && e.cutCount > 2 || measured.startRate <= minStartRate && e.cutCount > 8
	return isIdle && measured.loss <= maxRandomLoss &&
		math.Abs(measured.loss-e.busiest.loss) <= e.busiest.loss/4+2*measured.lossError &&
		math.Abs(measured.delay-e.busiest.delay) <= e.busiest.delay/4+minTargetDelay
}

// learnBaselines lowers the loss and delay that count as independent of the load.
func (c *controller) learnBaselines(measured measurement) {
	c.smoothedLoss += (measured.loss - c.smoothedLoss) * min(0.25, float64(c.period.sampleCount)/2000)
	c.randomLoss = max(ordinaryLoss, min(c.randomLoss, 1.1*c.smoothedLoss))
	if c.period.timedCount >= minSampleCount {
		c.pathDelay = max(0, min(c.pathDelay, measured.delay+measured.delayError))
	}
}

func (c *controller) raiseLimit(measured measurement) {
	signal, limit := &c.env.Congestion, getRateLimit(c.env)
	signal.Backoff /= 2
	switch {
	case c.period.hasRefusals && c.env.IsCongested():
		c.growthCount++
		factor := 1 + probeGrowth*float64(max(1, c.growthCount-probeCount))
		factor = min(2, max(factor, math.Cbrt(c.capacity/max(measured.replyRate, 1))))
		signal.RateLimit, c.lastBoundAt = encodeRate(c.period.findLimit(limit, factor, min(maxRateLimit, 2*limit))), c.env.Now()
	case measured.replyRate > c.capacity/2 && c.capacity > 0:
		// The mesh saves traffic while it has a limit, and might not carry this load without.
		c.lastBoundAt = c.env.Now()
	case c.env.Now()-c.lastBoundAt > limitLifetime:
		signal.RateLimit = 0
	}
}
