package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/history"
)

// The six small disks have space for 30 copies, and the 40 outputs need 80. The three large disks are a majority of few groups.
func TestMergeOntoSmallDisksHidesNoConfirmedJob(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 64, 3
		s.executor.blobOutputThreshold, s.executor.blobSize = 255, 512<<10
		s.formMesh(9)
		s.releaseAllHistories()
		losers, winners := s.listDevices()[:3], s.listDevices()[3:]
		s.splitHistory(losers, winners)
		s.runFor(time.Minute)
		jobs := s.submitJobsToSecondHistory(losers[0], 40, 8, clientWait, history.StatusCommitted)
		for _, d := range winners {
			d.diskCapacity = 4 << 20
		}
		s.linkFaults = nil
		s.runFor(6 * time.Minute) // A merge pauses reads of unknown IDs for at most 5 minutes.
		s.requireSingleView()
		// These requests bypass the history checker, which has no submission of the second history's jobs.
		reader, notFoundCount, omittedCount := winners[0].process, 0, 0
		for _, job := range jobs {
			s.callCore(reader, func(done func()) {
				reader.core.Read(job.id, 0, func(answer model.Answer) {
					if answer.State == model.StateNotFound {
						notFoundCount++
					}
					done()
				})
			})
		}
		var listedPage model.ListPage
		s.callCore(reader, func(done func()) {
			reader.core.ListPage(model.ListFilter{}, model.JobKey{}, 1<<30, func(page model.ListPage) {
				listedPage = page
				if page.Cause == model.CauseNone && len(page.Failures) == 0 && page.Next == (model.JobKey{}) {
					omittedCount = len(jobs) - len(page.Jobs)
				}
				done()
			})
		})
		if notFoundCount > 0 || omittedCount > 0 {
			s.fail("lost-job", "of %d confirmed jobs whose holders are members, %d read as not found and a complete listing omits %d",
				len(jobs), notFoundCount, omittedCount)
		}
		s.requireCompleteListing(reader, "ceres/shared/")
		if len(listedPage.Failures) > len(jobs)-len(listedPage.Jobs) {
			s.fail("no-progress", "%d shards fail with %d of %d jobs listed; expected at most one per missing job", len(listedPage.Failures), len(listedPage.Jobs), len(jobs))
		}
		for _, d := range s.listDevices() {
			d.diskCapacity = 0
		}
		s.requireMergedJobs()
		s.runFor(time.Minute)
		s.requireCompleteListing(reader, "")
	})
}

// About 34 of the 120 jobs have a group of small disks alone, and those disks have space for 20 copies in all.
// The large disks join last, so they have never been in those groups and hold none of their records.
func TestSupersededOutputOfALateHolderIsSaved(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		winners, jobs, refs := s.forkWithSmallDisks(120, 30*time.Second)
		s.commitCompetingJobs(winners[0], jobs)
		holders := slices.DeleteFunc(removeDevices(s.listDevices(), winners...), func(d *device) bool { return d.diskCapacity > 0 })
		s.crashDevices(holders)
		s.linkFaults = nil
		s.runFor(2 * time.Minute)
		s.startDevices(holders)
		s.runFor(time.Minute)
		// No fetch of a superseded output has to wait for space.
		for _, d := range s.listDevices() {
			d.diskCapacity = 0
		}
		s.runFor(5 * time.Minute)
		s.requireSingleView()
		if unsaved := s.listUnsavedOutputs(refs); len(unsaved) > 0 {
			if slices.ContainsFunc(unsaved, func(ref model.BlobRef) bool { return s.countIntactCopies(ref) == 0 }) {
				s.fail("lost-output", "a superseded output is neither saved nor on any device")
			}
			s.fail("lost-output", "no device has saved %d of %d superseded outputs, although members have their files", len(unsaved), len(refs))
		}
	})
}

func TestBlobsOfSupersededOutputsAreDeleted(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		winners, jobs, refs := s.forkWithSmallDisks(40, 0)
		s.commitCompetingJobs(winners[0], jobs)
		s.linkFaults = nil
		s.runFor(10 * time.Minute)
		s.awaitEndOfDisputes()
		if unsaved := s.listUnsavedOutputs(refs); len(unsaved) > 0 {
			s.fail("set-up", "no device has saved %d of %d superseded outputs", len(unsaved), len(refs))
		}
		for _, d := range s.listDevices() {
			d.diskCapacity = 0
		}
		s.runFor(25 * time.Minute)
		s.requireNoShardLimit()
		if slices.ContainsFunc(refs, func(ref model.BlobRef) bool { return s.countIntactCopies(ref) > 0 }) {
			s.fail("no-progress", "a blob remains after every superseded output was saved")
		}
	})
}

// listUnsavedOutputs returns the refs that no device has passed to KeepSuperseded with their files.
func (s *simulation) listUnsavedOutputs(refs []model.BlobRef) []model.BlobRef {
	return slices.DeleteFunc(slices.Clone(refs), func(ref model.BlobRef) bool { return slices.Contains(s.fork.supersededOutputs, ref) })
}

func (s *simulation) requireSingleView() {
	for _, d := range s.listDevices() {
		if count := d.process.core.GetView().PresentCount; count != len(s.listDevices()) {
			s.fail("no-progress", "%s has a view of %d members; expected %d", d.name, count, len(s.listDevices()))
		}
	}
}
