package sim

import (
	"fmt"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

const (
	// maxSharedBacklog is the queueing delay at which the shared queue drops a message. It exceeds every protocol timeout.
	maxSharedBacklog  = 8 * time.Second
	maxDrainedBacklog = 250 * time.Millisecond
	// saturationMessagesPerJob converts the scenario's job rate to the shared queue's message rate.
	saturationMessagesPerJob = 60
)

func (s *simulation) reserveSharedQueue(readyTime time.Duration) (departureTime time.Duration, hasRoom bool) {
	if s.link.sharedFreeTime-s.now > maxSharedBacklog {
		return 0, false
	}
	s.link.sharedFreeTime = max(s.link.sharedFreeTime, s.now) + s.link.sharedMessageTime
	return max(readyTime, s.link.sharedFreeTime), true
}

// runSaturation overloads the quorum traffic itself, where retry-storm overloads the workers.
// Timeouts, elections and takeovers then add traffic, and can keep the queue full after the load has gone.
func runSaturation(s *simulation) {
	s.formMesh(s.options.DeviceCount)
	s.link.sharedMessageTime = time.Duration(float64(time.Second) / (s.options.JobRate * saturationMessagesPerJob))
	factors, stormStart := []float64{0.5, 1, 5, 5, 0.5, 0.5}, s.now
	for _, factor := range factors {
		load := s.getHeadlineLoad()
		load.rate, load.retryDelay, load.maxAttemptCount = factor*s.options.JobRate, time.Millisecond, 3
		commitCount := s.statistics.commitCount
		s.startLoad(load, s.options.Duration)
		s.runMeasured(s.options.Duration)
		s.addNote("offered %.0f jobs/s: goodput %.0f jobs/s, backlog %v at the end", load.rate,
			float64(s.statistics.commitCount-commitCount)/s.options.Duration.Seconds(), max(0, s.link.sharedFreeTime-s.now).Round(time.Millisecond))
	}
	s.runFor(history.CommitTimeout)
	s.requireDrained()
	s.requireService(0.25 * s.options.JobRate)
	// Reading every ID back at once can take more messages than the queue carries in 60 s.
	s.link.sharedMessageTime = 0
	s.finishScenario()
	for index, factor := range factors {
		startTime := stormStart + time.Duration(index)*s.options.Duration
		s.noteLatency(fmt.Sprintf("in phase %d, at %g times the capacity", index+1, factor), startTime, startTime+s.options.Duration)
	}
}

// requireDrained fails unless every record has committed and the shared queue is short again.
func (s *simulation) requireDrained() {
	if backlog := s.link.sharedFreeTime - s.now; backlog > maxDrainedBacklog {
		s.fail("no-progress", "the shared queue holds %v of messages %v after the load ended", backlog, history.CommitTimeout)
	}
	for _, d := range s.listDevices() {
		if status := d.process.core.GetStatus(); status.PendingRecords > 0 || !status.HasMajority {
			s.fail("no-progress", "%s has %d uncommitted records (majority: %t) %v after the load ended", d.name, status.PendingRecords, status.HasMajority, history.CommitTimeout)
		}
	}
}

// requireService fails unless every job of a new load commits through the shared queue.
func (s *simulation) requireService(rate float64) {
	load, firstIndex := s.getHeadlineLoad(), len(s.jobs)
	load.rate = rate
	s.startLoad(load, s.options.Duration)
	s.runFor(s.options.Duration + clientTimeout)
	for _, job := range s.jobs[firstIndex:] {
		if !job.isCommitted {
			s.fail("no-progress", "job %s, submitted at %.0f jobs/s after the overload, has not committed in %v", job.id, rate, clientTimeout)
		}
	}
}
