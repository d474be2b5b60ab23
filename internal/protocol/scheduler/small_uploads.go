package scheduler

import (
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// minCountedPayloadSize is the size below which a payload costs less than the other messages of its job.
	minCountedPayloadSize = 512
	// smallUploadDelay, plus the latency of idle links, is the time in which the active small uploads should be confirmed.
	smallUploadDelay = 500 * time.Millisecond
	// roundTripsPerReceiver is the latency that each receiver in the chain adds to the upload of a blob.
	roundTripsPerReceiver = 2
	// minSmallWindowSize may always be active. It takes smallUploadDelay at 1 Mbit/s.
	minSmallWindowSize = 64 << 10
	// maxSmallOutputBacklog is like maxOutputBacklog. Both kinds of outputs may wait at once.
	maxSmallOutputBacklog = 15 * time.Second
	// maxSmallOutputWait is the backlog above which no unsaved job starts. It outlasts the interval of task.checkAssignment.
	maxSmallOutputWait = 2 * time.Second
)

// smallUploads orders the inputs and outputs below Tuning.MinUploadSize, inline ones included. Their transfers
// end before any congestion control converges, so only as many are active as the groups confirm within getTargetTime.
type smallUploads struct {
	uploadQueue
	// saturatedUntil is uplinkTestLifetime after the latest upload that exceeded getTargetTime.
	saturatedUntil time.Duration
	// probeSize exceeds by one upload the active size that was confirmed within getTargetTime, or is 0 after a late upload.
	// The estimate alone would never admit a second upload while the latency of one is above half of that time.
	probeSize int64
}

// computeSentSize returns the bytes that this device sends to write a payload of size bytes, or 0 if they do not count here.
func (q *smallUploads) computeSentSize(size uint32) uint32 {
	switch receiverCount := q.countReceivers(); {
	case size < minCountedPayloadSize || int(size) >= q.env.Tuning.MinUploadSize || receiverCount <= 0:
		return 0
	case size <= model.MaxInlineSize:
		return size * uint32(receiverCount)
	}
	return size
}

func (q *smallUploads) countReceivers() int {
	return min(q.env.View.GroupSize, len(q.env.View.Members)-1)
}

// getChainDelay returns the time by which the latency of a blob's chain of receivers exceeds smallUploadDelay.
// The base round trip alone is too low at first, because Estimator.AddSample limits the first sample.
func (q *smallUploads) getChainDelay() time.Duration {
	roundTrip := min(q.env.IdleRoundTrip, 2*q.env.GetBaseRoundTrip())
	return max(0, time.Duration(roundTripsPerReceiver*q.countReceivers())*roundTrip-smallUploadDelay)
}

func (q *smallUploads) getTargetTime() time.Duration {
	return smallUploadDelay + q.getChainDelay() + commitRoundTrips*q.env.GetBaseRoundTrip()
}

func (q *smallUploads) getMaxActiveSize() int64 {
	return max(minSmallWindowSize, q.probeSize, int64(q.getTargetTime()/q.uplink.boundByteTime))
}

// getUploadTimeout allows for every member of a group starting as many uploads at once.
func (q *smallUploads) getUploadTimeout() time.Duration {
	return max(minUploadTimeout, q.getTargetTime()) + min(maxSmallOutputBacklog, time.Duration(int64(q.env.View.GroupSize)*q.activeSize)*q.uplink.boundByteTime)
}

func (q *smallUploads) recordUpload(u *upload) {
	elapsed := q.env.Now() - u.startedAt
	if elapsed <= q.getTargetTime() {
		q.uplink.recordBound(u.initialActiveSize, elapsed)
		q.probeSize = max(q.probeSize, u.initialActiveSize+int64(u.size))
		return
	}
	q.uplink.recordTransfer(max(u.initialActiveSize, q.activeSize), elapsed)
	q.saturatedUntil, q.probeSize = q.env.Now()+uplinkTestLifetime, 0
}

// isSaturated reports whether an upload is overdue or has lately exceeded getTargetTime.
func (q *smallUploads) isSaturated() bool { return q.env.Now() < q.saturatedUntil || q.overdueSize > 0 }

// estimateWait returns the time until a payload of size bytes would start, if precedingCount like it are queued first.
func (q *smallUploads) estimateWait(size uint32, precedingCount int) time.Duration {
	if len(q.waiting) == 0 && q.overdueSize < minSmallWindowSize {
		return 0
	}
	sentSize := int64(q.computeSentSize(size))
	if sentSize == 0 {
		return 0
	}
	return max(0, time.Duration(q.getBacklogSize()+int64(precedingCount)*sentSize)*q.estimateByteTime()-q.getChainDelay())
}

// estimateByteTime takes the uplink for at least a field link until an upload has been late, so that a first burst is not refused.
func (q *smallUploads) estimateByteTime() time.Duration {
	if !q.isSaturated() && q.uplink.boundByteTime <= maxByteTime {
		return min(q.uplink.boundByteTime, machine.ByteTransferTime)
	}
	return q.uplink.boundByteTime
}

// estimateDeliveryTime returns how long a message with a payload of size bytes queues behind the active uploads, up to
// maxSmallOutputWait, or 0 unless one has been late. An earlier retransmission would only lengthen that queue.
func (q *smallUploads) estimateDeliveryTime(size int) time.Duration {
	if size < minCountedPayloadSize || !q.isSaturated() {
		return 0
	}
	return min(maxSmallOutputWait, time.Duration(q.activeSize+q.overdueSize+int64(size))*q.uplink.boundByteTime)
}

// canUploadSmallOutputs reports whether outputCount further outputs of size bytes would reach their groups within maxSmallOutputBacklog.
func (s *Scheduler) canUploadSmallOutputs(size uint32, outputCount int64) bool {
	q := &s.smallUploads
	backlog := q.getBacklogSize() + outputCount*int64(q.computeSentSize(size))
	backlogTime, latency := time.Duration(backlog)*q.uplink.boundByteTime, time.Duration(0)
	if !q.isSaturated() && len(q.waiting) == 0 {
		latency = min(backlogTime, q.getChainDelay()) // Other workers share the links, but do not multiply their latency.
	}
	return backlog <= minSmallWindowSize || latency+(backlogTime-latency)*time.Duration(s.workers.countWorkersPerLink()) <= maxSmallOutputBacklog
}

// acquireSmallInputUpload reports whether the job's Saved record may be written now. Otherwise the task saves it once it may.
func (t *task) acquireSmallInputUpload() bool {
	q := &t.scheduler.smallUploads
	return t.mayBeSaved() || q.acquire(&t.inputUpload, q.computeSentSize(t.job.Spec.Input.Size), priorityInput, t.save)
}
