package sim

import (
	"slices"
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
		if len(jobs) < 3 || slices.ContainsFunc(jobs[2:], s.hasCommittedCopy) {
			s.fail("no-progress", "saved job %s committed after %d runs; expected at least 3, and no commit of a later one", jobs[1].id, len(jobs))
		}
		// Admission delays the last run until an earlier output has left.
		s.requireCommits("the later outputs", history.CommitTimeout, s.jobs...)
		if len(jobs) != len(submitted) {
			s.fail("no-progress", "%d jobs took %d runs; expected one each", len(submitted), len(jobs))
		}
	})
}

// formMeshWithRemoteWorkers returns 14 workers, whose outputs of 512 KiB reach the only group through one backhaul.
func (s *simulation) formMeshWithRemoteWorkers(bitsPerSecond int64, runTime time.Duration) []*device {
	s.tuning.ShardCount, s.groupSize = 1, 3
	s.link.backhaul = backhaulProfile{bitsPerSecond: bitsPerSecond, queueTime: 100 * time.Millisecond}
	s.executor = executorProfile{workerCount: 1, minRunTime: runTime, maxRunTime: runTime, blobOutputThreshold: 255, blobSize: 512 << 10}
	s.formMesh(17)
	group := s.listGroupDevices(s.latestView.GetGroup(0))
	for _, d := range group {
		s.pauseWorkers(d, time.Hour)
	}
	workers := removeDevices(s.listDevices(), group...)
	for _, worker := range workers {
		worker.slot.site = 1
	}
	return workers
}

func TestOutputsThatShareABackhaulAreNoStall(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		workers := s.formMeshWithRemoteWorkers(4_000_000, 5*time.Second)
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

// Each output crosses the backhaul once per member of its group, so the backhaul carries 0.8 outputs a second.
func TestAdmissionBoundsTheOutputsOnABackhaul(t *testing.T) {
	t.Parallel()
	const capacity, duration = 0.8, 90 * time.Second
	for _, factor := range []float64{2, 4} {
		runOnSeedCount(t, 3, func(s *simulation) {
			workers := s.formMeshWithRemoteWorkers(10_000_000, 500*time.Millisecond)
			s.scheduleRepeatedly(factor*capacity, duration, func() {
				job := s.createJob()
				s.sendRequest(drawChoice(s.random, workers...).process, job, s.createPayload(job, sharedProgram, 8), 0, func(model.Answer) {})
			})
			s.runFor(duration)
			commitCount := len(slices.DeleteFunc(slices.Clone(s.jobs), func(job *trackedJob) bool { return !s.hasCommittedCopy(job) }))
			if minCount := 0.8 * capacity * duration.Seconds(); float64(commitCount) < minCount {
				s.fail("no-progress", "%d jobs committed at %g times the capacity; expected at least %.0f", commitCount, factor, minCount)
			}
			s.runFor(history.CommitTimeout)
			s.link.backhaul.bitsPerSecond *= 1000 // The verification submits every refused job at once.
			s.verifyProgress()
		})
	}
}
