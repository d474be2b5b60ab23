package scheduler

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

const (
	// maxOutputBacklog is the longest time in which the outputs of saved jobs must be expected to reach their groups.
	maxOutputBacklog = 30 * time.Second
	// An upload stops counting as active after uploadTimeoutFactor times its expected time
	// plus minUploadTimeout, so that one unreachable group does not stall the queue.
	uploadTimeoutFactor = 2
	minUploadTimeout    = 2 * time.Second
	// maxByteTime bounds the estimate at about 1 Mbit/s.
	maxByteTime = 8 * time.Microsecond
	// A device saves at most maxUntestedOutputs jobs with large outputs unless one has ended within
	// uplinkTestLifetime, because all workers behind its backhaul may receive such jobs at once.
	maxUntestedOutputs = 2
	uplinkTestLifetime = 5 * time.Second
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
	size      uint32 // 0 without a claim
	priority  uploadPriority
	isActive  bool
	startedAt time.Duration
	start     func()
	timer     machine.Timer
}

func (u *upload) isWaiting() bool { return u.size != 0 && !u.isActive }

// uploadQueue orders the large inputs and outputs that originate on this device.
type uploadQueue struct {
	env                     *machine.Env
	waiting                 []*upload
	activeSize, waitingSize int64
	// byteTime is the smoothed time per byte from the start of an upload to its confirmation.
	byteTime   time.Duration
	startTimer machine.Timer
	// outputDeadlines holds the time by which a field link would have carried each unconfirmed large output.
	outputDeadlines map[model.JobKey]time.Duration
	// wasOutputLate means that the latest output to end had missed its deadline.
	wasOutputLate bool
	testedUntil   time.Duration // uplinkTestLifetime after that end
}

// trackOutput starts the deadline of the output of key, which has begun to leave.
func (q *uploadQueue) trackOutput(key model.JobKey) {
	if _, isTracked := q.outputDeadlines[key]; !isTracked {
		q.outputDeadlines[key] = q.env.Now() + commitRoundTrips*q.env.RoundTrip.GetMean() + uploadTimeoutFactor*time.Duration(q.activeSize)*machine.ByteTransferTime
	}
}

// hasOverdueOutput reports whether an unconfirmed output is late, or follows a late one. It then waits at a bottleneck,
// such as a backhaul that other workers fill too. byteTime would show that only when many more jobs have been saved.
func (q *uploadQueue) hasOverdueOutput() bool {
	for _, deadline := range q.outputDeadlines {
		if q.wasOutputLate || deadline < q.env.Now() {
			return true
		}
	}
	return false
}

func (q *uploadQueue) estimateTime(size int64) time.Duration { return time.Duration(size) * q.byteTime }

// estimateWait returns the time until a new upload of size bytes would start.
func (q *uploadQueue) estimateWait(size uint32) time.Duration {
	if !q.isLarge(size) || q.canStart(size) && len(q.waiting) == 0 {
		return 0
	}
	return q.estimateTime(q.activeSize + q.waitingSize)
}

func (q *uploadQueue) canStart(size uint32) bool {
	return q.activeSize == 0 || q.activeSize+int64(size) <= int64(q.env.Tuning.MaxActiveUploadSize)
}

func (q *uploadQueue) isLarge(size uint32) bool { return int(size) >= q.env.Tuning.MinUploadSize }

// acquire reports whether u may upload now. Otherwise it calls start once u may.
// A waiting upload is queued again if priority is higher than its own.
func (q *uploadQueue) acquire(u *upload, size uint32, priority uploadPriority, start func()) bool {
	if !q.isLarge(size) || u.isActive {
		return true
	}
	if u.priority < priority {
		q.release(u)
	}
	u.start = start
	if u.size != 0 {
		return false
	}
	u.size, u.priority = size, priority
	index := len(q.waiting)
	for index > 0 && q.waiting[index-1].priority < priority {
		index--
	}
	if index == 0 && q.canStart(size) {
		q.activate(u)
		return true
	}
	q.waiting, q.waitingSize = slices.Insert(q.waiting, index, u), q.waitingSize+int64(size)
	return false
}

func (q *uploadQueue) activate(u *upload) {
	u.isActive, u.startedAt = true, q.env.Now()
	q.activeSize += int64(u.size)
	q.env.StartTimer(&u.timer, minUploadTimeout+uploadTimeoutFactor*q.estimateTime(int64(q.env.Tuning.MaxActiveUploadSize)), func() { q.finish(u) })
}

// finish releases u and takes its duration as a sample of the uplink.
func (q *uploadQueue) finish(u *upload) {
	if u.isActive {
		sample := (q.env.Now() - u.startedAt) / time.Duration(q.activeSize)
		q.byteTime = max(1, min(maxByteTime, q.byteTime+(sample-q.byteTime)/4))
	}
	q.release(u)
}

// release ends the claim of u, if it has one.
func (q *uploadQueue) release(u *upload) {
	switch {
	case u.size == 0:
		return
	case u.isActive:
		q.activeSize -= int64(u.size)
	default:
		q.waiting = slices.DeleteFunc(q.waiting, func(other *upload) bool { return other == u })
		q.waitingSize -= int64(u.size)
	}
	u.timer.Stop()
	*u = upload{}
	if len(q.waiting) > 0 {
		q.env.AdvanceTimer(&q.startTimer, 0, q.startUploads)
	}
}

func (q *uploadQueue) startUploads() {
	for len(q.waiting) > 0 && q.canStart(q.waiting[0].size) {
		u := q.waiting[0]
		q.waiting, q.waitingSize = slices.Delete(q.waiting, 0, 1), q.waitingSize-int64(u.size)
		q.activate(u)
		u.start()
	}
}

// getUploadSize returns the size of the job's input if that needs a turn on the uplink, or 0.
func (s *Scheduler) getUploadSize(job *model.Job) uint32 {
	if !s.uploads.isLarge(job.Spec.Input.Size) {
		return 0
	}
	return job.Spec.Input.Size
}

// isInputLocal reports whether this device may hold the only copy of the job's input.
func (t *task) isInputLocal() bool {
	return t.role != roleRemoteWorker && t.role != roleTakeover && !t.saving.isConfirmed
}

// acquireInputUpload reports whether the input may leave this device now. Otherwise it calls start once it may.
func (t *task) acquireInputUpload(start func()) bool {
	return !t.isInputLocal() || t.scheduler.uploads.acquire(&t.inputUpload, t.scheduler.getUploadSize(t.job), priorityInput, start)
}

// canUploadOutputInTime reports whether the uplink allows saving the job, if its output and those of the saved
// jobs before it are like its program's last, or the largest if there is none. Each member forwards the outputs
// of its groups, so the backlog counts once per member, as if they all had one like it.
func (t *task) canUploadOutputInTime() bool {
	q := &t.scheduler.uploads
	size, isKnown := t.scheduler.executor.outputSizes[t.job.Spec.Program.Digest]
	if !isKnown {
		size = model.MaxOutputSize
	}
	if !q.isLarge(size) {
		return true
	}
	if t.scheduler.isAtOutputLimit(t.job) {
		return false
	}
	backlog := q.activeSize + q.waitingSize + int64(t.scheduler.executor.permits.count)*int64(size)
	memberCount := len(t.env.View.GetGroup(t.key.GetShard()).Members)
	return q.estimateTime(int64(size)+int64(memberCount)*backlog) <= maxOutputBacklog
}

// isAtOutputLimit reports whether this device takes no further saved job with a large output, because its backhaul may be full.
func (s *Scheduler) isAtOutputLimit(job *model.Job) bool {
	q := &s.uploads
	savedCount := s.executor.permits.count + len(q.outputDeadlines)
	isUntested := s.executor.hasRunProgram(job) && s.env.Now() >= q.testedUntil
	return q.hasOverdueOutput() || q.wasOutputLate && savedCount > 0 || isUntested && savedCount >= maxUntestedOutputs
}

func (t *task) releaseUploads() {
	t.scheduler.uploads.release(&t.inputUpload)
	t.scheduler.uploads.release(&t.outputUpload)
	q := &t.scheduler.uploads
	if deadline, isTracked := q.outputDeadlines[t.key]; isTracked {
		q.wasOutputLate, q.testedUntil = deadline < t.env.Now(), t.env.Now()+uplinkTestLifetime
	}
	delete(q.outputDeadlines, t.key)
}

func (q *uploadQueue) hasWaitingOutput() bool {
	return len(q.waiting) > 0 && q.waiting[0].priority != priorityInput || q.hasOverdueOutput()
}

// estimateOutputWait returns how long the job's output would wait for the uplink, if it is like its program's last.
func (s *Scheduler) estimateOutputWait(job *model.Job) time.Duration {
	size := s.executor.outputSizes[job.Spec.Program.Digest]
	if s.uploads.isLarge(size) && s.uploads.hasOverdueOutput() {
		return maxOutputBacklog
	}
	return s.uploads.estimateWait(size)
}
