package blob

import (
	"sync/atomic"
	"time"
)

const (
	// rateSampleTime is the length of the uninterrupted sending from which a rate is taken.
	rateSampleTime = time.Second
	// rateLifetime is how long a higher rate outweighs lower ones, which a slow receiver may have caused.
	rateLifetime = 10 * time.Minute
)

// rateMeter measures the uplink by the highest recent rate at which it has carried blobs.
type rateMeter struct {
	bytesPerSecond atomic.Int64
	measuredAt     time.Duration

	isSending bool
	startedAt time.Duration
	startSize uint64
}

// update follows a pass over the uploads, after which sentSize bytes have been sent in all.
func (m *rateMeter) update(now time.Duration, isSending bool, sentSize uint64) {
	elapsed := now - m.startedAt
	if m.isSending && elapsed >= rateSampleTime {
		rate := int64(float64(sentSize-m.startSize) / elapsed.Seconds())
		if rate >= m.bytesPerSecond.Load() || now-m.measuredAt > rateLifetime {
			m.bytesPerSecond.Store(rate)
			m.measuredAt = now
		}
	}
	if !m.isSending || elapsed >= rateSampleTime {
		m.startedAt, m.startSize = now, sentSize
	}
	m.isSending = isSending
}

// GetUplinkRate returns the bytes per second at which this device can send blobs, or 0 if it has never sent for a whole second.
func (e *Exchange) GetUplinkRate() int64 { return e.uplinkRate.bytesPerSecond.Load() }
