package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// In groups of 3 among 9 devices, most holders of the losing side are outside a job's new group.
func TestListingIsCompleteWhileMergedJobsWaitForAWorker(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 64, 3
		s.formMesh(9)
		s.releaseAllHistories()
		losers, winners := s.listDevices()[:3], s.listDevices()[3:]
		s.splitHistory(losers, winners)
		s.runFor(time.Minute)
		s.executor.minRunTime, s.executor.maxRunTime = time.Hour, time.Hour
		for _, d := range s.listDevices() {
			d.process.executorPausedUntil = never
		}
		for _, d := range winners {
			s.pauseWorkers(d, time.Hour)
		}
		jobs := s.submitJobsToSecondHistory(losers[0], 3, 8, 0, history.StatusSaved)
		s.linkFaults = nil
		s.runFor(2 * time.Minute)
		s.requireSingleView()
		reader := winners[0].process
		s.callCore(reader, func(done func()) {
			reader.core.ListPage(model.ListFilter{}, model.JobKey{}, 1<<30, func(page model.ListPage) {
				if page.Cause != model.CauseNone || len(page.Failures) > 0 || len(page.Jobs) != len(jobs) {
					s.fail("no-progress", "the listing has cause %d, failures %v and %d jobs; expected only %d jobs", page.Cause, page.Failures, len(page.Jobs), len(jobs))
				}
				for _, job := range page.Jobs {
					if job.Outcome != nil {
						s.fail("set-up", "job %s has committed; expected it to wait", job.ID)
					}
				}
				done()
			})
		})
	})
}

func TestSavedJobsOfTheLoserPauseOnlyTheirShards(t *testing.T) {
	t.Parallel()
	const maxPause = 20 * time.Second
	runOnSeeds(t, func(s *simulation) {
		others := s.recoverRemnant(12, 4, 8)
		s.runFor(30 * time.Second)
		for _, d := range removeDevices(s.listDevices(), others...) {
			s.pauseWorkers(d, time.Hour)
		}
		saved := s.submitJobsToSecondHistory(s.listDevices()[0], 1, 8, 0, history.StatusSaved)[0]
		s.meetSecondHistory(others[0])
		s.runFor(maxPause)
		job := s.createJob()
		for job.key.GetShard() == saved.key.GetShard() {
			job = s.createJob()
		}
		if answer := s.requestAnswer(others[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait); answer.State != model.StateCommitted {
			s.fail("no-progress", "a new job of another shard has cause %d, %v after the meeting; expected a commit", answer.Cause, maxPause)
		}
		if state := s.requestAnswer(others[0].process, saved, nil, 0).State; state == model.StateNotFound {
			s.fail("fork-lost-job", "the saved job %s reads as not found", saved.id)
		}
	})
}
