package machine

import "time"

const (
	initialTimeout = 200 * time.Millisecond
	minTimeoutGap  = 10 * time.Millisecond
	maxTimeout     = 12 * time.Second
	silenceFactor  = 6
	// maxBackoff keeps retransmissions from sustaining an overload, and bounds the delay after a heal.
	maxBackoff          = 2500 * time.Millisecond
	maxCongestedTimeout = 4 * time.Second
)

// Estimator derives a retransmission timeout from the smoothed mean and deviation of response times.
type Estimator struct {
	mean, deviation time.Duration
	// windowMinimum covers the current window, and minimum the previous one too.
	minimum, windowMinimum time.Duration
}

// AddSample records one response time. An outlier at most doubles the timeout.
func (e *Estimator) AddSample(sample time.Duration) {
	sample = max(1, min(sample, 2*e.GetTimeout()))
	if e.mean == 0 {
		e.mean, e.deviation, e.minimum, e.windowMinimum = sample, sample/4, sample, sample
		return
	}
	if sample < e.mean/8 && e.mean > initialTimeout {
		// A deep queue has drained. Smoothing would keep the timeout long for dozens of samples.
		e.mean, e.deviation = e.mean/2, e.deviation/2
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 8
	e.mean += (sample - e.mean) / 8
	e.minimum, e.windowMinimum = min(e.minimum, sample), min(e.windowMinimum, sample)
}

// StartMinimumWindow makes GetMinimum forget the samples from before the previous call.
func (e *Estimator) StartMinimumWindow() { e.minimum, e.windowMinimum = e.windowMinimum, e.mean }

// GetMean returns the smoothed response time, or 0 without samples.
func (e *Estimator) GetMean() time.Duration { return e.mean }

// GetMinimum returns the lowest response time seen, or 0 without samples.
func (e *Estimator) GetMinimum() time.Duration { return e.minimum }

// GetTimeout returns the time after which a request is probably lost.
func (e *Estimator) GetTimeout() time.Duration {
	if e.mean == 0 {
		return initialTimeout
	}
	return min(maxTimeout, e.mean+max(4*e.deviation, e.mean/4, minTimeoutGap))
}

// GetBackoff returns the timeout for a request that has been retransmitted retryCount times.
// The first retry keeps the timeout, because one loss says nothing about congestion.
func (e *Estimator) GetBackoff(retryCount int) time.Duration {
	timeout := e.GetTimeout()
	return max(timeout, min(maxBackoff, timeout<<min(max(retryCount-1, 0), 8)))
}

// GetBaseRoundTrip returns a round trip without queues, or 0 without samples. Unlike IdleRoundTrip, the minimum is
// not raised by members that were first timed behind a queue. With sites it describes only the near members.
func (e *Env) GetBaseRoundTrip() time.Duration {
	if e.Congestion.HasSites {
		return e.IdleRoundTrip
	}
	return e.RoundTrip.GetMinimum()
}

// StartRetryTimer calls retransmit after timeout, or several timeouts later if by then no other device has
// replied. Loss hits a request's receivers one at a time, so silence from all means delay, which a copy makes worse.
func (e *Env) StartRetryTimer(timer *Timer, timeout time.Duration, hasAnyReply func() bool, retransmit func()) {
	e.StartTimer(timer, timeout, func() {
		if hasAnyReply() {
			retransmit()
		} else {
			e.StartTimer(timer, min(silenceFactor*timeout, maxBackoff), retransmit)
		}
	})
}

// StretchTimeout lengthens timeout by the backoff that the leader has set for the whole mesh.
func (e *Env) StretchTimeout(timeout time.Duration) time.Duration {
	return max(timeout, min(timeout<<e.Congestion.Backoff, maxCongestedTimeout))
}
