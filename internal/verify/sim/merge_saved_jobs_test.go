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
