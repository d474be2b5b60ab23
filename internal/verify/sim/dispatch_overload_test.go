package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// Admission does not count dispatched inline inputs. These need 2.4 times the uplink, which carries 8 of them a second.
func TestKnownBugInlineInputsOverloadTheUplinkOfADeviceWithoutWorkers(t *testing.T) {
	const jobCount, jobInterval, inputSize = 400, 50 * time.Millisecond, 30_000
	var violation error
	runOnSeedCount(t, 1, func(s *simulation) {
		s.tuning.ShardCount, s.link.bitsPerSecond = 16, 2e6
		s.executor = executorProfile{workerCounts: []int{0, 1, 1, 1}, minRunTime: 100 * time.Millisecond, maxRunTime: 100 * time.Millisecond}
		s.formMesh(4)
		commitCount, unexplainedCount := 0, 0
		for range jobCount {
			job := s.createJob()
			s.sendRequest(s.listDevices()[0].process, job, s.createPayload(job, sharedProgram, inputSize), 10*time.Second, func(answer model.Answer) {
				if answer.State == model.StateCommitted {
					commitCount++
				} else if answer.State != model.StateSaved && answer.RefusalReason == model.RefusalNone {
					unexplainedCount++
				}
			})
			s.runFor(jobInterval)
		}
		// The history checker knows of a saved job's commit only from a client that reads it.
		s.runFor(30 * time.Second)
		for _, job := range s.jobs {
			if job.isSaved && !job.isCommitted {
				s.sendRequest(s.listDevices()[1].process, job, nil, 30*time.Second, func(model.Answer) {})
			}
		}
		s.runFor(30 * time.Second)
		if commitCount < jobCount/5 || unexplainedCount > jobCount/10 {
			violation = fmt.Errorf("of %d jobs, %d committed and %d failed without a load limit as the reason; expected at least %d and at most %d",
				jobCount, commitCount, unexplainedCount, jobCount/5, jobCount/10)
		}
	})
	knownbug.Expect(t, violation)
}

// Dispatches time out in the uplink's queue, after which their workers are skipped like paused ones.
func TestOverloadedUplinkIsNotReportedAsPausedWorkers(t *testing.T) {
	const jobCount, jobInterval, inputSize = 1520, 40 * time.Millisecond, 30_000
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.link.bitsPerSecond = 16, 2e6
		s.executor = executorProfile{workerCounts: []int{0, 1, 1, 1}, minRunTime: 100 * time.Millisecond, maxRunTime: 100 * time.Millisecond}
		s.formMesh(4)
		for range jobCount {
			job := s.createJob()
			s.sendRequest(s.listDevices()[0].process, job, s.createPayload(job, sharedProgram, inputSize), 10*time.Second, func(answer model.Answer) {
				if answer.Cause == model.CauseNoWorker {
					s.fail("no-progress", "job %s was refused with CauseNoWorker; expected a load limit, because no worker is paused", job.id)
				}
			})
			s.runFor(jobInterval)
		}
		s.runFor(time.Minute)
		s.verifyProgress()
	})
}
