package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

func TestSavedJobsCommitAfterAPowerCutOnASlowLossyLink(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 2, func(s *simulation) {
		s.executor.workerCount = 4 // which leaves room to save all jobs
		s.formMesh(10)
		s.runFor(2 * time.Second)
		for _, d := range s.listDevices() {
			// A worker saves only two jobs of a program whose output size it has yet to learn.
			job := s.createJob()
			s.requestAnswer(d.process, job, s.createPayload(job, sharedProgram, 8), time.Minute)
			d.process.executorPausedUntil = never // No further run finishes before the power cut.
		}
		for range 40 {
			job := s.createJob()
			if answer := s.requestAnswer(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, 8), 0); answer.State != model.StateSaved {
				s.fail("no-progress", "job %s has state %d; expected saved", job.id, answer.State)
			}
		}
		s.restartOverLink(lossyLink, 10_000, 100)
		s.runUntil(history.CommitTimeout, func() bool {
			return !slices.ContainsFunc(s.listDevices(), func(d *device) bool { return !d.process.core.GetStatus().HasMajority })
		})
		startTime := s.now
		for _, job := range s.jobs {
			s.runUntil(history.CommitTimeout, func() bool { return s.hasCommittedCopy(job) })
		}
		if s.now-startTime > history.CommitTimeout {
			s.fail("no-progress", "the saved jobs took %v once all devices had a majority; expected at most %v", s.now-startTime, history.CommitTimeout)
		}
		s.link = fieldLink
		s.verifyProgress()
	})
}
