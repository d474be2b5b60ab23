package scheduler

import "time"

const (
	// minDispatchSampleSize is the size of unanswered inputs below which jitter hides the uplink's rate.
	minDispatchSampleSize = 8 << 10
	// dispatchTimeMargin is the factor by which a delivery may exceed its estimate before the Dispatch is repeated.
	dispatchTimeMargin = 2
)

// dispatchTransfers estimates how long inline inputs queue on the uplink. A device without workers has no uploads that would show it.
type dispatchTransfers struct {
	// unansweredSize is the sum of dispatch.unansweredSize.
	unansweredSize int
	uploads        *smallUploads
}

// startTransfer counts the input of the new dispatch d.
func (q *dispatchTransfers) startTransfer(d *dispatch) {
	if size := len(d.message.Job.Input); size >= minCountedPayloadSize {
		q.unansweredSize += size
		d.unansweredSize, d.queuedSize = size, q.unansweredSize
	}
}

// endTransfer stops counting the input of d, which may be nil.
func (q *dispatchTransfers) endTransfer(d *dispatch) {
	if d != nil {
		q.unansweredSize, d.unansweredSize = q.unansweredSize-d.unansweredSize, 0
	}
}

// recordTransfer takes a sample from d, whose first copy was answered after transferTime more than an idle round trip.
func (q *dispatchTransfers) recordTransfer(d *dispatch, transferTime time.Duration) {
	// A late upload weighs more, because a worker may be on this side of the bottleneck.
	if d.queuedSize >= minDispatchSampleSize && !q.uploads.isSaturated() {
		q.uploads.uplink.recordTransfer(int64(d.queuedSize), transferTime)
	}
}

// estimateDeliveryTime returns how long the next copy of d may queue. It doubles with each copy, because the uplink may have slowed.
func (q *dispatchTransfers) estimateDeliveryTime(d *dispatch) time.Duration {
	if d.unansweredSize == 0 || q.unansweredSize < minDispatchSampleSize {
		return 0
	}
	return min(maxSmallOutputWait, dispatchTimeMargin*time.Duration(q.unansweredSize)*min(maxByteTime, q.uploads.uplink.boundByteTime<<d.unansweredCount))
}
