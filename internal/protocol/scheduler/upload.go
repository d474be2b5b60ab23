package scheduler

import (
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
	// A device saves at most maxUntestedOutputs jobs with large outputs unless one has ended within
	// uplinkTestLifetime, because all workers behind its backhaul may receive such jobs at once.
	maxUntestedOutputs = 2
	uplinkTestLifetime = 5 * time.Second
)

// largeUploads orders the large inputs and outputs that originate on this device.
type largeUploads struct {
	uploadQueue
	// outputDeadlines holds the time by which a field link would have carried each unconfirmed large output.
	outputDeadlines map[model.JobKey]time.Duration
	// wasOutputLate means that the latest output to end had missed its deadline.
	wasOutputLate bool
	testedUntil   time.Duration // uplinkTestLifetime after that end
}

// trackOutput starts the deadline of the output of key, which has begun to leave.
func (q *largeUploads) trackOutput(key model.JobKey) {
	if _, isTracked := q.outputDeadlines[key]; !isTracked {
		q.outputDeadlines[key] = q.env.Now() + commitRoundTrips*q.env.RoundTrip.GetMean() + uploadTimeoutFactor*time.Duration(q.activeSize)*machine.ByteTransferTime
	}
}

// hasOverdueOutput reports whether an unconfirmed output is late, or follows a late one. It then waits at a bottleneck,
// such as a backhaul that other workers fill too. The estimate would show that only when many more jobs have been saved.
func (q *largeUploads) hasOverdueOutput() bool {
	for _, deadline := range q.outputDeadlines {
		if q.wasOutputLate || deadline < q.env.Now() {
			return true
		}
	}
	return false
}

func (q *largeUploads) estimateTime(size int64) time.Duration {
	return time.Duration(size) * q.uplink.meanByteTime
}

// estimateWait returns the time until a new upload of size bytes would start.
func (q *largeUploads) estimateWait(size uint32) time.Duration {
	if !q.isLarge(size) || q.canStart(size, priorityInput) && len(q.waiting) == 0 {
		return 0
	}
	return q.estimateTime(q.activeSize + q.waitingSize)
}

func (q *largeUploads) getMaxActiveSize() int64 { return int64(q.env.Tuning.MaxActiveUploadSize) }

func (q *largeUploads) getUploadTimeout() time.Duration {
	return minUploadTimeout + uploadTimeoutFactor*q.estimateTime(q.getMaxActiveSize())
}

func (q *largeUploads) recordUpload(u *upload) {
	q.uplink.recordLargeTransfer(int64(u.size), q.activeSize+q.overdueSize, q.env.Now()-u.startedAt)
}

func (q *largeUploads) isLarge(size uint32) bool { return int(size) >= q.env.Tuning.MinUploadSize }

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

// canUploadOutputInTime reports whether the uplink allows saving the job. The outputs of the saved jobs before it are
// taken to be like its own, which until its run has ended is like its program's last, or the largest if there is none.
func (t *task) canUploadOutputInTime() bool {
	s := t.scheduler
	size, isKnown := s.executor.outputSizes[t.job.Spec.Program.Digest]
	maxSize := s.executor.maxOutputSizes[t.job.Spec.Program.Digest]
	if t.outcome != nil {
		size, maxSize, isKnown = t.outcome.OutputRef.Size, t.outcome.OutputRef.Size, true
	}
	q, savedCount := &s.uploads, int64(s.executor.permits.count)
	switch {
	case isKnown && !q.isLarge(size):
		// The output may exceed size, so each queue that an output of maxSize or less can join must have room.
		if q.isLarge(maxSize) && q.hasWaitingOutput() {
			return false
		}
		return maxSize < minCountedPayloadSize || s.canUploadSmallOutputs(size, savedCount+1)
	case s.isAtOutputLimit(t.job):
		return false
	case !isKnown:
		memberCount := int64(len(t.env.View.GetGroup(t.key.GetShard()).Members))
		return q.estimateTime(model.MaxOutputSize+memberCount*(q.getBacklogSize()+savedCount*model.MaxOutputSize)) <= maxOutputBacklog
	}
	backlog := q.getBacklogSize() - int64(t.outputUpload.size) + (savedCount+1)*int64(size)
	return time.Duration(backlog*s.workers.countWorkersPerLink())*q.uplink.boundByteTime <= maxOutputBacklog
}

// isAtOutputLimit reports whether this device takes no further saved job with a large output, because its backhaul may be full.
func (s *Scheduler) isAtOutputLimit(job *model.Job) bool {
	q := &s.uploads
	savedCount := s.executor.permits.count + len(q.outputDeadlines)
	isUntested := s.executor.hasRunProgram(job) && s.env.Now() >= q.testedUntil
	return q.hasOverdueOutput() || q.wasOutputLate && savedCount > 0 || isUntested && savedCount >= maxUntestedOutputs
}

func (t *task) releaseUploads() {
	t.inputUpload.release()
	t.outputUpload.release()
	q := &t.scheduler.uploads
	if deadline, isTracked := q.outputDeadlines[t.key]; isTracked {
		q.wasOutputLate, q.testedUntil = deadline < t.env.Now(), t.env.Now()+uplinkTestLifetime
	}
	delete(q.outputDeadlines, t.key)
}

func (q *largeUploads) hasWaitingOutput() bool {
	return len(q.waiting) > 0 && q.waiting[0].priority != priorityInput || q.hasOverdueOutput()
}

// isUplinkBacklogged reports whether the output of job would only wait, if it is like its program's last.
func (s *Scheduler) isUplinkBacklogged(job *model.Job) bool {
	if size := s.executor.outputSizes[job.Spec.Program.Digest]; !s.uploads.isLarge(size) {
		return s.smallUploads.estimateWait(size, 0) > maxSmallOutputWait
	}
	return s.uploads.hasWaitingOutput() && s.estimateOutputWait(job) > 0
}

// estimateOutputWait returns how long the job's output would wait for the uplink, if it is like its program's last.
func (s *Scheduler) estimateOutputWait(job *model.Job) time.Duration {
	size := s.executor.outputSizes[job.Spec.Program.Digest]
	if !s.uploads.isLarge(size) {
		return s.smallUploads.estimateWait(size, s.executor.slotCount)
	}
	if s.uploads.hasOverdueOutput() {
		return maxOutputBacklog
	}
	return s.uploads.estimateWait(size)
}
