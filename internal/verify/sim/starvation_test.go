package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestStarvedRunsCommitInTime(t *testing.T) {
	for name, starveExecutors := range map[string]func(*simulation){
		"one device": func(s *simulation) {
			s.onExecution = func(worker *process, _ *model.Job) {
				worker.executorPausedUntil, s.onExecution = s.now+time.Hour, nil
			}
		},
		"two devices in a row": func(s *simulation) {
			var first *model.Job
			starvedCount := 0
			s.onExecution = func(worker *process, job *model.Job) {
				first = cmp.Or(first, job)
				if job.ID == first.ID && starvedCount < 2 {
					worker.executorPausedUntil, starvedCount = s.now+time.Hour, starvedCount+1
				}
			}
		},
		"one device, just before a slow run ends": func(s *simulation) {
			s.executor.minRunTime, s.executor.maxRunTime = 30*time.Second, 30*time.Second
			s.onExecution = func(worker *process, _ *model.Job) {
				s.executor.minRunTime, s.executor.maxRunTime, s.onExecution = model.MaxCPUTime, model.MaxCPUTime, nil
				s.schedule(29*time.Second, func() { worker.executorPausedUntil = s.now + time.Hour })
			}
		},
		"one device, just before a slow run ends, and then another": func(s *simulation) {
			s.executor.minRunTime, s.executor.maxRunTime = 34*time.Second, 34*time.Second
			s.onExecution = func(worker *process, first *model.Job) {
				runTime := model.ComputeCPUTimeLimit(model.MaxCPUTime, model.ReferenceSpeed)
				s.executor.minRunTime, s.executor.maxRunTime = runTime, runTime
				s.schedule(33*time.Second, func() { worker.executorPausedUntil = s.now + time.Hour })
				s.onExecution = func(successor *process, job *model.Job) {
					if job.ID == first.ID {
						successor.executorPausedUntil, s.onExecution = s.now+time.Hour, nil
					}
				}
			}
		},
		"every device, for twice the run timeout": func(s *simulation) { s.executor.minRunTime, s.executor.maxRunTime = 50*time.Second, 50*time.Second },
		"every device": func(s *simulation) { s.executor.minRunTime, s.executor.maxRunTime = 28*time.Second, 28*time.Second },
	} {
		scenario := &Scenario{JobRate: 1, run: func(s *simulation) {
			s.tuning.ShardCount, s.executor.workerCount = 16, 8
			s.formMesh(7)
			starveExecutors(s)
			const loadDuration = 5 * time.Second
			// One window in 150 draws no job.
			for len(s.jobs) == 0 {
				s.startLoad(s.getMixedLoad(), loadDuration)
				s.runFor(loadDuration)
			}
			s.runFor(2*time.Minute - loadDuration)
			// If every run outlasts clientTimeout, a job that waits for a save permit commits after its client has given up.
			mayGiveUp := s.executor.minRunTime > clientTimeout
			for _, job := range s.jobs {
				if !s.hasCommittedCopy(job) || !job.isCommitted && (job.isSaved || !mayGiveUp) {
					s.fail("no-progress", "job %s has not committed, after %d executions of %d jobs", job.id, s.history.ExecutionCount, len(s.jobs))
				}
			}
			if s.history.ExecutionCount == 0 {
				s.fail("set-up", "no job was executed")
			}
		}}
		t.Run(name, func(t *testing.T) { runScenarioOnSeeds(t, scenario, Options{}, 20) })
	}
}

// Three endless jobs on one core take 30 s, which exceeds the run timeout. Two starved workers with such a timeout would exceed the 60 s of P4.
func TestKnownBugThreeEndlessJobsOnOneCoreRunTwice(t *testing.T) {
	knownbug.Expect(t, findRepeatedEndlessJobs(t, 3))
}

func TestKnownBugFourEndlessJobsOnOneCoreRunTwice(t *testing.T) {
	knownbug.Expect(t, findRepeatedEndlessJobs(t, 4))
}

// findRepeatedEndlessJobs returns an error if a job runs twice while each run has 1/jobsPerCore of a core.
func findRepeatedEndlessJobs(t *testing.T, jobsPerCore int) (violation error) {
	t.Helper()
	scenario := &Scenario{JobRate: 2, run: func(s *simulation) {
		s.tuning.ShardCount, s.executor.workerCount = 16, jobsPerCore
		s.formMesh(7)
		runTime := time.Duration(jobsPerCore) * model.ComputeCPUTimeLimit(model.MaxCPUTime, model.ReferenceSpeed)
		s.executor.minRunTime, s.executor.maxRunTime = runTime, runTime
		s.startLoad(s.getMixedLoad(), 5*time.Second)
		s.runFor(2 * time.Minute)
		if int(s.history.ExecutionCount) > len(s.jobs) {
			violation = fmt.Errorf("%d jobs had %d executions; expected one each", len(s.jobs), s.history.ExecutionCount)
		}
	}}
	runScenarioOnSeeds(t, scenario, Options{}, 1)
	return violation
}
