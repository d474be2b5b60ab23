package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The simulator watches the deadline of each job that is reported as saved.
func TestSavedJobsCommitDuringAFloodOfLargeOutputs(t *testing.T) {
	const floodTime = history.CommitTimeout + 20*time.Second
	for _, test := range []struct {
		workingDeviceCount, workerCount int
		runTime                         time.Duration
		isProgramKnown                  bool
	}{{2, 1, time.Second, true}, {2, 4, model.MaxCPUTime, true}, {2, 1, time.Second, false}, {2, 4, model.MaxCPUTime, false}, {3, 8, time.Second, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnSeedCount(t, 3, func(s *simulation) {
				s.tuning.ShardCount = 16
				s.executor = executorProfile{
					workerCount: test.workerCount, minRunTime: test.runTime, maxRunTime: test.runTime, blobOutputThreshold: 255, blobSize: model.MaxOutputSize,
				}
				s.formMesh(7)
				workers := s.listDevices()[:test.workingDeviceCount]
				for _, d := range s.listDevices()[len(workers):] {
					s.pauseWorkers(d, time.Hour)
				}
				for _, d := range workers {
					if test.isProgramKnown {
						job := s.createJob()
						s.requestAnswer(d.process, job, s.createPayload(job, sharedProgram, 8), time.Minute)
					}
				}
				var saved []*trackedJob
				for _, d := range workers {
					s.scheduleRepeatedly(3, floodTime, func() {
						job := s.createJob()
						s.sendRequest(d.process, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
							if answer.State == model.StateSaved {
								saved = append(saved, job)
							}
						})
					})
				}
				s.runFor(floodTime + history.CommitTimeout)
				if len(saved) == 0 {
					s.fail("no-progress", "no job was saved")
				}
				s.executor.hasInlineProbeOutputs = true
				s.verifyProgress()
			})
		})
	}
}
