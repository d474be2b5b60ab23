package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

func TestOutputQueuedBeforeItsJobIsSavedPrecedesLaterOutputs(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize, s.link.bitsPerSecond = 1, 3, 4_000_000
		s.tuning.MaxActiveUploadSize = 512 << 10
		s.executor = executorProfile{workerCount: 4, blobOutputThreshold: 255, blobSize: 512 << 10}
		s.formMesh(4)
		worker := removeDevices(s.listDevices(), s.listGroupDevices(s.latestView.GetGroup(0))...)[0]
		for _, d := range removeDevices(s.listDevices(), worker) {
			s.pauseWorkers(d, time.Hour)
		}
		// The first two runs finish before their jobs are saved, and the other two afterwards.
		var jobs []*trackedJob
		submitted := map[string]*trackedJob{}
		s.onExecution = func(_ *process, job *model.Job) {
			jobs = append(jobs, submitted[job.ID])
			if len(jobs) == 2 {
				s.executor.minRunTime, s.executor.maxRunTime = time.Second, time.Second
			}
		}
		for range 4 {
			job := s.createJob()
			submitted[job.id] = job
			s.sendRequest(worker.process, job, s.createPayload(job, sharedProgram, 8), time.Hour, func(model.Answer) {})
		}
		s.runFor(time.Second)
		s.requireCommits("the second output", history.CommitTimeout, jobs[1])
		if s.hasCommittedCopy(jobs[2]) || s.hasCommittedCopy(jobs[3]) {
			s.fail("no-progress", "saved job %s committed after a job whose output was queued later", jobs[1].id)
		}
	})
}

func TestOutputsThatShareABackhaulAreNoStall(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.link.backhaul = backhaulProfile{bitsPerSecond: 4_000_000, queueTime: 100 * time.Millisecond}
		s.executor = executorProfile{workerCount: 1, minRunTime: 5 * time.Second, maxRunTime: 5 * time.Second, blobOutputThreshold: 255, blobSize: 512 << 10}
		s.formMesh(17)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		for _, d := range group {
			s.pauseWorkers(d, time.Hour)
		}
		workers := removeDevices(s.listDevices(), group...)
		for _, worker := range workers {
			worker.slot.site = 1
		}
		runCount := 0
		s.onExecution = func(*process, *model.Job) { runCount++ }
		var jobs []*trackedJob
		for _, worker := range workers {
			jobs = append(jobs, s.saveAwaitedJob(worker, 8))
		}
		s.requireCommits("outputs on one backhaul", history.CommitTimeout, jobs...)
		if runCount != len(jobs) {
			s.fail("no-progress", "%d jobs ran %d times; expected once each", len(jobs), runCount)
		}
	})
}
