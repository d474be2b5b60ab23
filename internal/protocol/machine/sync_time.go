package machine

import (
	"cmp"
	"slices"
	"time"
)

const (
	// windowSize is the number of samples that a Window keeps, and minWindowSize the number that a quantile needs.
	windowSize, minWindowSize = 32, 8
	// syncSamplesPerHeartbeat bounds the sampling rate, so that one stall of the disk is few samples.
	syncSamplesPerHeartbeat = 4
)

// Window holds the latest samples of a duration.
type Window struct {
	samples [windowSize]time.Duration
	count   int
}

// AddSample replaces the oldest sample.
func (w *Window) AddSample(sample time.Duration) {
	copy(w.samples[1:], w.samples[:])
	w.samples[0], w.count = max(sample, time.Microsecond), min(w.count+1, windowSize)
}

// ComputeQuantile returns the given quantile, from [0, 1), or 0 if there are fewer than minWindowSize samples.
func (w *Window) ComputeQuantile(quantile float64) time.Duration {
	if w.count < minWindowSize {
		return 0
	}
	sorted := w.samples
	slices.Sort(sorted[:w.count])
	return sorted[int(quantile*float64(w.count))]
}

// EstimateSyncTime returns SyncTime or, until that is known, the longest sync so far.
func (e *Env) EstimateSyncTime() time.Duration {
	return cmp.Or(e.SyncTime, slices.Max(e.syncTimes.samples[:minWindowSize]))
}

// requestTimedSync is Storage.Sync. It also updates SyncTime, unless the last sample is recent.
func (e *Env) requestTimedSync(done func()) {
	startedAt := e.Now()
	if e.isSamplingSync || startedAt < e.nextSyncSampleAt {
		e.Storage.Sync(done)
		return
	}
	e.isSamplingSync = true
	e.Storage.Sync(func() {
		e.syncTimes.AddSample(e.Now() - startedAt)
		e.SyncTime = e.syncTimes.ComputeQuantile(0.75)
		e.isSamplingSync, e.nextSyncSampleAt = false, e.Now()+e.Tuning.HeartbeatInterval/syncSamplesPerHeartbeat
		done()
	})
}
