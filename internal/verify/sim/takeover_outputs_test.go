package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

func TestOutputsThatWaitForTheUplinkAreNoStall(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.FirstRunSaveDelay = s.tuning.SaveDelay // The set-up needs all jobs saved within one run.
		s.tuning.ShardCount, s.groupSize, s.link.bitsPerSecond = 1, 3, 4_000_000
		s.executor = executorProfile{workerCount: 16, minRunTime: 5 * time.Second, maxRunTime: 5 * time.Second, blobOutputThreshold: 255, blobSize: 512 << 10}
		s.formMesh(15)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		workers := removeDevices(s.listDevices(), group...)
		var jobs []*trackedJob
		for _, worker := range workers {
			jobs = append(jobs, s.saveAwaitedJob(worker, 8))
		}
		// All first runs fail, and only one holder can run the jobs again.
		for _, d := range removeDevices(s.listDevices(), group[0]) {
			s.pauseWorkers(d, time.Hour)
		}
		for _, worker := range workers {
			s.restartDevice(worker)
			s.pauseWorkers(worker, time.Hour)
		}
		runCount := 0
		s.onExecution = func(*process, *model.Job) { runCount++ }
		s.requireCommits("takeovers with large outputs", history.CommitTimeout, jobs...)
		if runCount != len(jobs) {
			s.fail("no-progress", "%d jobs ran %d times after their takeover; expected once each", len(jobs), runCount)
		}
	})
}
