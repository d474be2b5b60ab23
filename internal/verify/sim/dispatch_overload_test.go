package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

const inlineOverloadJobCount = 400

// overloadUplinkWithInlineInputs submits inputs that need 2.4 times the uplink, which carries 8 of them a second.
// unexplainedCount counts the jobs that fail without a load limit as the reason.
func (s *simulation) overloadUplinkWithInlineInputs() (commitCount, unexplainedCount int) {
	const jobInterval, inputSize = 50 * time.Millisecond, 30_000
	s.tuning.ShardCount, s.link.bitsPerSecond = 16, 2e6
	s.executor = executorProfile{workerCounts: []int{0, 1, 1, 1}, minRunTime: 100 * time.Millisecond, maxRunTime: 100 * time.Millisecond}
	s.formMesh(4)
	for range inlineOverloadJobCount {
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
	return commitCount, unexplainedCount
}

func TestInlineInputsThatOverloadTheUplinkKeepCommitting(t *testing.T) {
	runOnSeedCount(t, 1, func(s *simulation) {
		if commitCount, _ := s.overloadUplinkWithInlineInputs(); commitCount < inlineOverloadJobCount/5 {
			s.fail("no-progress", "%d of %d jobs committed; expected at least %d", commitCount, inlineOverloadJobCount, inlineOverloadJobCount/5)
		}
	})
}

// Admission does not count dispatched inline inputs.
func TestKnownBugInlineInputsOverloadTheUplinkOfADeviceWithoutWorkers(t *testing.T) {
	var violation error
	runOnSeedCount(t, 1, func(s *simulation) {
		if _, unexplainedCount := s.overloadUplinkWithInlineInputs(); unexplainedCount > inlineOverloadJobCount/10 {
			violation = fmt.Errorf("%d of %d jobs failed without a load limit as the reason; expected at most %d", unexplainedCount, inlineOverloadJobCount, inlineOverloadJobCount/10)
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
