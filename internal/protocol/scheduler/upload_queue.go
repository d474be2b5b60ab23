package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
)

// uploadPriority orders the waiting uploads. Only a saved job has a deadline.
type uploadPriority uint8

const (
	priorityInput uploadPriority = iota
	priorityUnsavedOutput
	prioritySavedOutput
)

// upload is a task's claim on this device's uplink.
type upload struct {
	queue     *uploadQueue // nil without a claim
	size      uint32
	priority  uploadPriority
	isActive  bool
	isOverdue bool // it is active, and has timed out
	startedAt time.Duration
	// initialActiveSize is the queue's activeSize at startedAt, including size.
	initialActiveSize int64
	start             func()
	timer             machine.Timer
}

func (u *upload) isWaiting() bool { return u.size != 0 && !u.isActive }

// uploadLimiter sets the limits of an uploadQueue from the durations of its uploads.
type uploadLimiter interface {
	getMaxActiveSize() int64
	// getUploadTimeout returns the time after which an upload that starts now stops counting as active.
	getUploadTimeout() time.Duration
	// recordUpload is called when the active upload u is confirmed or times out.
	recordUpload(u *upload)
}

// uploadQueue orders the payloads of one size class that originate on this device.
type uploadQueue struct {
	env                     *machine.Env
	uplink                  *uplink
	limiter                 uploadLimiter
	waiting                 []*upload
	activeSize, waitingSize int64
	// overdue holds the uploads that have timed out and are not confirmed.
	overdue     []*upload
	overdueSize int64
	startTimer  machine.Timer
}

func (q *uploadQueue) getBacklogSize() int64 { return q.activeSize + q.waitingSize + q.overdueSize }

// canStart leaves the uplink to an overdue output of a saved job, except for other such outputs and minSmallWindowSize.
func (q *uploadQueue) canStart(size uint32, priority uploadPriority) bool {
	if priority < prioritySavedOutput && q.activeSize+int64(size) > minSmallWindowSize &&
		slices.ContainsFunc(q.overdue, func(u *upload) bool { return u.priority == prioritySavedOutput }) {
		return false
	}
	return q.activeSize == 0 || q.activeSize+int64(size) <= q.limiter.getMaxActiveSize()
}

// acquire reports whether u may upload now. Otherwise it calls start once u may.
// A waiting upload is queued again if priority is higher than its own.
func (q *uploadQueue) acquire(u *upload, size uint32, priority uploadPriority, start func()) bool {
	if size == 0 || u.isActive {
		return true
	}
	if u.priority < priority {
		u.release()
	}
	u.start = start
	if u.size != 0 {
		return false
	}
	u.queue, u.size, u.priority = q, size, priority
	index := len(q.waiting)
	for index > 0 && q.waiting[index-1].priority < priority {
		index--
	}
	if index == 0 && q.canStart(size, priority) {
		q.activate(u)
		return true
	}
	q.waiting, q.waitingSize = slices.Insert(q.waiting, index, u), q.waitingSize+int64(size)
	return false
}

func (q *uploadQueue) activate(u *upload) {
	u.isActive, u.startedAt = true, q.env.Now()
	q.activeSize += int64(u.size)
	u.initialActiveSize = q.activeSize
	q.env.StartTimer(&u.timer, q.limiter.getUploadTimeout(), func() {
		q.limiter.recordUpload(u)
		u.isOverdue, q.overdue = true, append(q.overdue, u)
		q.activeSize, q.overdueSize = q.activeSize-int64(u.size), q.overdueSize+int64(u.size)
		q.scheduleUploads()
	})
}

// finish releases u and takes its duration as a sample of the uplink.
func (u *upload) finish() {
	if u.isActive {
		u.queue.limiter.recordUpload(u)
	}
	u.release()
}

// release ends the claim of u, if it has one.
func (u *upload) release() {
	q := u.queue
	switch {
	case q == nil:
		return
	case u.isOverdue:
		q.overdue = slices.DeleteFunc(q.overdue, func(other *upload) bool { return other == u })
		q.overdueSize -= int64(u.size)
	case u.isActive:
		q.activeSize -= int64(u.size)
	default:
		q.waiting = slices.DeleteFunc(q.waiting, func(other *upload) bool { return other == u })
		q.waitingSize -= int64(u.size)
	}
	u.timer.Stop()
	*u = upload{}
	q.scheduleUploads()
}

func (q *uploadQueue) scheduleUploads() {
	if len(q.waiting) > 0 {
		q.env.AdvanceTimer(&q.startTimer, 0, q.startUploads)
	}
}

func (q *uploadQueue) startUploads() {
	for len(q.waiting) > 0 && q.canStart(q.waiting[0].size, q.waiting[0].priority) {
		u := q.waiting[0]
		q.waiting, q.waitingSize = slices.Delete(q.waiting, 0, 1), q.waitingSize-int64(u.size)
		q.activate(u)
		u.start()
	}
}
