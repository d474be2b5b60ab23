package blob

import (
	"slices"
	"time"
)

// experimentOptions selects the alternatives that journal/bulk-congestion-control.md compares.
type experimentOptions struct {
	makeVariant                               func() congestionVariant
	streamCount                               int
	usesRoundTripDelay, isUnpaced, skipsDrain bool
}

var experiment experimentOptions

func (o experimentOptions) newVariant() congestionVariant {
	if o.makeVariant == nil {
		return nil
	}
	return o.makeVariant()
}

type congestionVariant interface {
	handleFeedback(c *delayController, f feedback)
}

// renoVariant halves the window once per round trip with loss.
type renoVariant struct{}

func (renoVariant) handleFeedback(c *delayController, f feedback) {
	switch {
	case f.sentAt < c.recoveryStart:
	case f.lostCount > 0:
		c.setWindow(c.window / 2)
		c.hasLeftStartup, c.recoveryStart = true, f.now
	case !c.hasLeftStartup:
		c.setWindow(c.window + float64(f.ackedCount))
	default:
		c.setWindow(c.window + float64(f.ackedCount)/c.window)
	}
}

// fixedVariant ignores all feedback.
type fixedVariant struct{ window float64 }

func (v fixedVariant) handleFeedback(c *delayController, _ feedback) { c.window = v.window }

// rateVariant paces at the highest recent delivery rate with the gain cycle of
// BBR version 1, without its periodic round-trip probe.
type rateVariant struct {
	rates                 [10]float64
	roundCount, flatCount int
	deliveredCount        int
	gain                  float64
}

func (v *rateVariant) handleFeedback(c *delayController, f feedback) {
	v.deliveredCount += f.ackedCount
	if f.sentAt < c.roundStart {
		return
	}
	previous := slices.Max(v.rates[:])
	rate := float64(v.deliveredCount) / (f.now - c.roundStart).Seconds()
	if v.roundCount == 0 {
		rate = initialWindow / c.roundTrip.minimum.Seconds() / 2
	}
	v.rates[v.roundCount%len(v.rates)] = rate
	v.roundCount++
	v.deliveredCount, c.roundStart = 0, f.now
	if v.flatCount < 3 && rate > previous*1.25 {
		v.flatCount = 0
	} else {
		v.flatCount++
	}
	windowGain := 2.0
	switch {
	case v.flatCount < 3:
		v.gain, windowGain = 2.89, 2.89
	case v.flatCount == 3:
		v.gain = 1 / 2.89
	default:
		v.gain = []float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}[v.roundCount%8]
	}
	c.setWindow(windowGain * slices.Max(v.rates[:]) * c.roundTrip.minimum.Seconds())
}

func (v *rateVariant) getChunkInterval() time.Duration {
	if v.roundCount == 0 {
		return 0
	}
	return time.Duration(float64(time.Second) / max(v.gain*slices.Max(v.rates[:]), 10))
}
