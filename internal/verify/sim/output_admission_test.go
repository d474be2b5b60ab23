package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// runBatchWithoutWait submits jobsPerClient jobs in sequence through each of submitters. It fails unless
// every saved job commits within history.CommitTimeout of its answer, some job commits, and none runs twice.
func (s *simulation) runBatchWithoutWait(submitters []*device, jobsPerClient int) {
	hasRun := map[string]bool{}
	s.onExecution = func(p *process, job *model.Job) {
		if hasRun[job.ID] {
			p.fail("no-progress", "job %s runs twice; expected once", job.ID)
		}
		hasRun[job.ID] = true
	}
	var saved []*trackedJob
	activeCount := len(submitters)
	var submitJobs func(d *device, count int)
	submitJobs = func(d *device, count int) {
		job := s.createJob()
		s.sendRequest(d.process, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
			s.schedule(history.CommitTimeout, func() {
				if answer.State == model.StateSaved && !s.hasCommittedCopy(job) {
					s.fail("no-progress", "saved job %s has not committed in %v", job.id, history.CommitTimeout)
				}
			})
			if answer.State == model.StateSaved {
				saved = append(saved, job)
			}
			if count > 1 {
				submitJobs(d, count-1)
			} else {
				activeCount--
			}
		})
	}
	firstIndex := len(s.jobs)
	for _, d := range submitters {
		submitJobs(d, jobsPerClient)
	}
	s.runUntil(time.Hour, func() bool { return activeCount == 0 })
	s.runFor(3 * history.CommitTimeout)
	s.requireCommits("the batch", time.Second, append(saved, s.jobs[firstIndex])...)
}

func TestBatchOfMediumOutputsCommitsInTimeAndRunsOnce(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		bitsPerSecond int64
		outputSize    uint32
	}{{20e6, 250_000}, {2e6, 40_000}, {2e6, 250_000}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnSeedCount(t, 2, func(s *simulation) {
				s.tuning.ShardCount, s.link.bitsPerSecond = 16, test.bitsPerSecond
				s.executor = executorProfile{workerCount: 2, blobOutputThreshold: 255, blobSize: test.outputSize}
				s.formMesh(7)
				submitters := make([]*device, 16)
				for index := range submitters {
					submitters[index] = s.listDevices()[0]
				}
				s.runBatchWithoutWait(submitters, 60)
			})
		})
	}
}

func TestAdvancingOutputIsNotComputedAgain(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		deviceCount   int
		bitsPerSecond int64
	}{{2, 5e6}, {2, 1.5e6}, {3, 1.5e6}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runOnSeedCount(t, 2, func(s *simulation) {
				s.tuning.ShardCount, s.link.bitsPerSecond = 1, test.bitsPerSecond
				s.executor = executorProfile{workerCount: 1, minRunTime: time.Second, maxRunTime: time.Second, blobOutputThreshold: 255, blobSize: 8_000_000}
				s.formMesh(test.deviceCount)
				s.runBatchWithoutWait(s.listDevices()[:1], 1)
			})
		})
	}
}

// Each worker has measured the idle backhaul, which carries one output in time, and not one of each.
func TestWorkersOfOneSiteShareItsBudgetForSavedOutputs(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 2, func(s *simulation) {
		workers := s.formMeshWithRemoteWorkers(4_000_000, time.Second)
		s.executor.blobSize = 3 << 20
		for _, worker := range workers {
			job := s.createJob()
			s.requestAnswer(worker.process, job, s.createPayload(job, sharedProgram, 8), time.Minute)
			s.runFor(20 * time.Second)
		}
		s.runBatchWithoutWait(workers, 1)
	})
}

func TestSavedJobsCommitAfterTheLargestWorkersStop(t *testing.T) {
	t.Parallel()
	for _, workerCounts := range [][]int{{16, 1, 0}, {8, 8, 1, 0, 0}} {
		t.Run(fmt.Sprint(workerCounts), func(t *testing.T) {
			runOnSeedCount(t, 3, func(s *simulation) {
				s.tuning.ShardCount = 16
				s.executor = executorProfile{workerCounts: workerCounts, minRunTime: model.MaxCPUTime, maxRunTime: model.MaxCPUTime}
				s.formMesh(len(workerCounts))
				largest := s.listDevices()[:len(workerCounts)/2]
				var saved []*trackedJob
				for _, jobCount := range []int{1, 40} { // The first job shows that the outputs are small.
					s.runFor(2 * model.MaxCPUTime)
					for index := range jobCount * len(largest) {
						job := s.createJob()
						s.sendRequest(largest[index%len(largest)].process, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
							if answer.State == model.StateSaved {
								saved = append(saved, job)
							}
						})
					}
				}
				s.runFor(2 * time.Second)
				s.crashDevices(largest)
				if len(saved) <= len(largest) {
					s.fail("no-progress", "no job of the batch was saved")
				}
				s.requireCommits("the remaining worker", history.CommitTimeout, saved...)
			})
		})
	}
}

func TestPausedMeshBoundsTheSavedJobsOfSimultaneousSubmitters(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.link.lossProbability = 16, 0
		s.formMesh(7)
		for _, d := range s.listDevices() {
			s.pauseWorkers(d, 20*time.Second)
		}
		var saved []*trackedJob
		for _, d := range slices.Repeat(s.listDevices(), 3) {
			job := s.createJob()
			s.sendRequest(d.process, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
				if answer.State == model.StateSaved {
					saved = append(saved, job)
				}
			})
		}
		s.runFor(20 * time.Second)
		if len(saved) == 0 || len(saved) > 6 {
			s.fail("no-progress", "%d jobs were saved; expected 1 to 6", len(saved))
		}
		s.requireCommits("the resumed workers", history.CommitTimeout, saved...)
	})
}

// The jobs are saved during their program's first runs, and the backhaul needs 235 s for one copy of each output.
func TestFirstOutputsOfALongProgramCommitInTime(t *testing.T) {
	t.Parallel()
	expectLateCommit(t, func(s *simulation) {
		workers := s.formMeshWithRemoteWorkers(4_000_000, model.MaxCPUTime)
		s.executor.blobSize = model.MaxOutputSize
		for _, worker := range workers {
			job := s.createJob()
			s.sendRequest(worker.process, job, s.createPayload(job, sharedProgram, 8), 0, func(model.Answer) {})
		}
		s.runFor(2 * history.CommitTimeout)
	})
}

// saveJobs submits jobCount jobs through each of submitters, one per interval, and returns those that are saved 2 s later.
func (s *simulation) saveJobs(submitters []*device, jobCount int, interval time.Duration) []*trackedJob {
	var saved []*trackedJob
	for _, d := range slices.Repeat(submitters, jobCount) {
		job := s.createJob()
		s.sendRequest(d.process, job, s.createPayload(job, sharedProgram, 8), 0, func(answer model.Answer) {
			if answer.State == model.StateSaved {
				saved = append(saved, job)
			}
		})
		s.runFor(interval)
	}
	s.runFor(2 * time.Second)
	if len(saved) == 0 {
		s.fail("no-progress", "none of %d jobs per submitter was saved", jobCount)
	}
	return saved
}

// formMeshForEndlessJobs returns devices whose jobs reach the time limit, and which have run sharedProgram once.
func (s *simulation) formMeshForEndlessJobs(workerCounts ...int) []*device {
	s.tuning.ShardCount = 16
	s.executor = executorProfile{workerCounts: workerCounts, minRunTime: time.Millisecond, maxRunTime: time.Millisecond}
	s.formMesh(len(workerCounts))
	for _, d := range s.listDevices() {
		job := s.createJob()
		s.requestAnswer(d.process, job, s.createPayload(job, sharedProgram, 8), time.Minute)
	}
	timeLimit := model.ComputeCPUTimeLimit(model.MaxCPUTime, model.ReferenceSpeed)
	s.executor.minRunTime, s.executor.maxRunTime = timeLimit, timeLimit
	return s.listDevices()
}

func TestPausedWorkerDoesNotCountAsSurvivingCapacity(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		devices := s.formMeshForEndlessJobs(4, 4, 1)
		s.pauseWorkers(devices[1], time.Hour)
		s.runFor(5 * time.Second)
		saved := s.saveJobs(devices[:1], 20, 0)
		s.crashDevices(devices[:1])
		s.requireCommits("the unpaused worker", history.CommitTimeout, saved...)
	})
}

// One worker could not run the queued saved jobs of the three pausing devices in time.
func TestQueuedSavedJobsCommitInTimeAfterMostWorkersPause(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		largest := s.formMeshForEndlessJobs(4, 4, 4, 1)[:3]
		saved := s.saveJobs(largest, 8, 0)
		for _, d := range largest {
			s.pauseWorkers(d, time.Hour)
		}
		s.requireCommits("the unpaused worker", history.CommitTimeout, saved...)
	})
}

// A device with a free worker asks no other for its load, so it learns of the pause only from the announcement.
func TestUnreportedPauseDoesNotCountAsSurvivingCapacity(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		devices := s.formMeshForEndlessJobs(16, 16, 1)
		s.pauseWorkers(devices[1], time.Hour)
		s.runFor(5 * time.Second)
		saved := s.saveJobs(devices[:1], 12, 200*time.Millisecond)
		s.crashDevices(devices[:1])
		s.requireCommits("the unpaused worker", history.CommitTimeout, saved...)
	})
}

// The jobs are saved against the capacity of a device that has none of them when it pauses.
func TestKnownBugSavedJobsMissTheirDeadlineAfterAPauseAndACrash(t *testing.T) {
	t.Parallel()
	expectLateCommit(t, func(s *simulation) {
		devices := s.formMeshForEndlessJobs(16, 16, 1)
		saved := s.saveJobs(devices[:1], 12, 200*time.Millisecond)
		s.pauseWorkers(devices[1], time.Hour)
		s.crashDevices(devices[:1])
		s.requireCommits("the unpaused worker", history.CommitTimeout, saved...)
	})
}

// expectLateCommit marks run as a known issue in which a saved job misses history.CommitTimeout.
func expectLateCommit(t *testing.T, run func(s *simulation)) {
	t.Helper()
	var violation error
	scenario := Scenario{run: run}
	if failure := scenario.simulate(Options{Seed: 1}).Failure; failure != nil {
		if !strings.Contains(fmt.Sprint(failure), "has not committed in") {
			t.Fatal(failure)
		}
		violation = fmt.Errorf("%v", failure)
	}
	knownbug.Expect(t, violation)
}
