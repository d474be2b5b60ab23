package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestRefusalNamesTheExceededLimit(t *testing.T) {
	t.Parallel()
	const duration = 15 * time.Second
	for expected, test := range map[model.RefusalReason]struct {
		runTime, wait time.Duration
		rate          float64
		inputSize     int
		hasBackhauls  bool
		messageTime   time.Duration // in a queue that all devices share
	}{
		model.RefusalQueueWait:        {runTime: time.Second, wait: time.Minute, rate: 25},
		model.RefusalDeadline:         {runTime: time.Second, wait: 2 * time.Second, rate: 25},
		model.RefusalFairShare:        {runTime: time.Second, wait: time.Minute, rate: 25},
		model.RefusalSavePermits:      {runTime: model.MaxCPUTime, rate: 25},
		model.RefusalUploadBacklog:    {runTime: model.MaxCPUTime, rate: 25, inputSize: 4 << 20},
		model.RefusalConcurrencyLimit: {runTime: time.Millisecond, rate: 200, messageTime: time.Millisecond},
		model.RefusalRateLimit:        {runTime: time.Millisecond, rate: 600, hasBackhauls: true},
	} {
		t.Run(expected.String(), func(t *testing.T) {
			runOnSeedCount(t, 3, func(s *simulation) {
				s.tuning.ShardCount = 4
				s.executor = executorProfile{workerCount: 1, minRunTime: test.runTime, maxRunTime: test.runTime}
				deviceCount := 5
				if test.hasBackhauls {
					deviceCount = 32
					s.options.DeviceCount, s.options.BackhaulRate = deviceCount, testBackhaulRate/2
					s.useBackhauls()
				}
				s.formMesh(deviceCount)
				s.link.sharedMessageTime = test.messageTime
				counts := map[model.RefusalReason]int{}
				s.scheduleRepeatedly(test.rate, duration, func() {
					job := s.createJob()
					s.sendRequest(s.drawProcess(isReachable), job, s.createPayload(job, sharedProgram, max(8, test.inputSize)), test.wait, func(answer model.Answer) {
						if answer.Cause == model.CauseOverloaded {
							counts[answer.RefusalReason]++
						}
					})
				})
				s.runFor(2 * duration)
				if counts[expected] == 0 || counts[model.RefusalNone] > 0 {
					s.fail("refusal-reason", "the refusals are %v; expected some with %v, and none without a reason", counts, expected)
				}
				s.executor.minRunTime, s.executor.maxRunTime, s.link.sharedMessageTime = 0, time.Millisecond, 0
				if test.hasBackhauls {
					s.finishBackhaulScenario()
				} else {
					s.verifyProgress()
				}
			})
		})
	}
}

func TestJobsLeaveWorkerThatReachesOnlyTheSubmitter(t *testing.T) {
	const runTime, duration, wait = 500 * time.Millisecond, 30 * time.Second, 5 * time.Second
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 4
		s.executor = executorProfile{workerCount: 1, minRunTime: runTime, maxRunTime: runTime}
		s.formMesh(7)
		devices := s.listDevices()
		submitter, worker := devices[s.options.Seed%2], devices[6]
		s.pauseWorkers(submitter, time.Hour)
		others := s.selectDevices(removeDevices(devices, submitter, worker)...)
		s.dropMessages(s.selectDevices(worker), others, classAll)
		s.dropMessages(others, s.selectDevices(worker), classAll)
		missCount := 0
		s.scheduleRepeatedly(3, duration, func() {
			job := s.createJob()
			s.sendRequest(submitter.process, job, s.createPayload(job, sharedProgram, 8), wait, func(answer model.Answer) {
				if answer.State != model.StateCommitted {
					missCount++
				}
			})
		})
		s.runFor(2 * duration)
		if missCount > 0 {
			s.fail("no-progress", "%d of %d jobs have no outcome after %v", missCount, len(s.jobs), wait)
		}
	})
}
