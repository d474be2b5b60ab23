package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The links need minutes for the outputs. Each client repeats its request until it has the outcome.
func TestJobsBehindLargeOutputsAreRefusedAndRunOnce(t *testing.T) {
	t.Parallel()
	const jobCount = 14
	for _, deviceCount := range []int{3, 7} {
		t.Run(fmt.Sprint(deviceCount), func(t *testing.T) {
			runOnSeedCount(t, 3, func(s *simulation) {
				s.tuning.ShardCount, s.link.bitsPerSecond = 16, 2e6
				s.executor = executorProfile{workerCount: 2, minRunTime: 400 * time.Millisecond, maxRunTime: 400 * time.Millisecond, blobOutputThreshold: 255, blobSize: 4_000_000}
				s.formMesh(deviceCount)
				commitCount := 0
				var submitJob func(job *trackedJob, payload *model.Job)
				submitJob = func(job *trackedJob, payload *model.Job) {
					s.sendRequest(s.listDevices()[0].process, job, payload, 0, func(answer model.Answer) {
						if answer.State == model.StateUnavailable && answer.RefusalReason == model.RefusalNone {
							s.fail("refusal-reason", "job %s is answered with cause %d; expected a refusal with a reason", job.id, answer.Cause)
						}
						if answer.State == model.StateCommitted {
							commitCount++
							return
						}
						s.schedule(time.Second, func() { submitJob(job, payload) })
					})
				}
				for range jobCount {
					job := s.createJob()
					submitJob(job, s.createPayload(job, sharedProgram, 8))
				}
				s.runUntil(20*time.Minute, func() bool { return commitCount == jobCount })
				if commitCount != jobCount || s.history.ExecutionCount != jobCount {
					s.fail("no-progress", "%d jobs committed in %d executions; expected %d of each", commitCount, s.history.ExecutionCount, jobCount)
				}
			})
		})
	}
}
