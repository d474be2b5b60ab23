package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
	"cepheid.example/ceres/internal/verify/history"
)

func (s *simulation) requireTiers(isExpected bool) {
	if hasTiers := s.latestView.Parameters.HasTiers; hasTiers != isExpected {
		s.fail("wrong-status", "HasTiers is %t in epoch %d; expected %t", hasTiers, s.latestView.Epoch, isExpected)
	}
}

func TestUpgradedMeshKeepsItsPlacementWhileAShardIsBlocked(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize, s.hasEarlierFounder = 4, 3, true
		s.formMesh(9)
		s.requireTiers(false)
		lateDevices := s.listGroupDevices(s.latestView.GetGroup(0))
		s.crashDevices(lateDevices)
		s.runFor(2 * time.Minute)
		s.requireTiers(false)
		s.startDevices(lateDevices)
		s.runFor(time.Minute)
		s.requireTiers(true)
	})
}

// keepEarlierPlacement makes the mesh ignore disk space, as an upgraded one does while a shard is blocked.
func (s *simulation) keepEarlierPlacement() {
	s.hasEarlierFounder, s.tuning.PlacementUpgradeDelay = true, 24*time.Hour
}

func TestGroupsOfLowDisksAnswerBeforeThePlacementUpgrade(t *testing.T) {
	t.Parallel()
	for _, joinerCount := range []int{4, 16} {
		runOnSeedCount(t, 2, func(s *simulation) {
			s.keepEarlierPlacement()
			founders, joiners := s.growWithLowDisks(3, joinerCount)
			s.requireCommittedReads(joiners[0].process)
			if joinerCount == 4 {
				s.requireListedJobCount(founders[0].process, len(s.jobs))
			}
			s.requireTiers(false)
		})
	}
}

// restartWithOverflowCopies restarts holder with the outputs of refs as store format 3 has kept them, and deletes all other copies.
func (s *simulation) restartWithOverflowCopies(holder *device, jobs []*trackedJob, refs []model.BlobRef) {
	for index, ref := range refs {
		for _, d := range s.listDevices() {
			delete(d.blobs, ref.Digest)
		}
		holder.blobs[ref.Digest] = s.now
		holder.process.Set(slices.Concat([]byte{'x'}, jobs[index].key[:], ref.Digest[:]), wire.BlobRefFormat.Append(nil, &ref))
	}
	holder.process.finishStep()
	holder.process.persistSteps(holder.process.countUnsyncedSteps())
	s.restartDevice(holder)
}

func (s *simulation) requireNoOverflowCopy(holder *device) {
	holder.disk.Scan([]byte{'x'}, []byte{'x' + 1}, func(_, _ []byte) bool {
		s.fail("no-progress", "%s still has an output without its record", holder.name)
		return false
	})
}

func TestOverflowCopiesOfAnEarlierReleaseReachTheirGroups(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize, s.blobGracePeriod = 16, 3, 10*time.Second
		joiners, refs := s.growAfterCommits(40, 9, 0)
		s.runFor(3 * time.Minute)
		s.restartWithOverflowCopies(joiners[0], s.jobs, refs)
		s.requireDepartures(joiners[0])
		s.requireOutputsOnMajority(refs)
	})
}

// The devices with the records lack the outputs, and the mesh has merged before it could convert them.
func TestOverflowCopiesOfALostForkCommitOrAreSaved(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize, s.blobGracePeriod = 16, 3, 30*time.Second
		s.executor.blobOutputThreshold, s.executor.blobSize = 255, 64<<10
		s.formMesh(9)
		s.releaseAllHistories()
		losers, winners := s.listDevices()[:3], s.listDevices()[3:]
		s.splitHistory(losers, winners)
		s.runFor(time.Minute)
		jobs := s.submitJobsToSecondHistory(losers[0], 20, 8, clientWait, history.StatusCommitted)
		var refs []model.BlobRef
		for _, job := range jobs {
			refs = append(refs, losers[0].readRecord(job.key).Outcome.OutputRef)
		}
		s.commitCompetingJobs(winners[0], jobs[:10])
		s.restartWithOverflowCopies(winners[1], jobs, refs)
		s.linkFaults = nil
		s.runFor(3 * time.Minute)
		s.awaitEndOfDisputes()
		s.requireNoOverflowCopy(winners[1])
		if unsaved := s.listUnsavedOutputs(refs[:10]); len(unsaved) > 0 {
			s.fail("lost-output", "no device has saved %d of 10 superseded outputs", len(unsaved))
		}
		for index, ref := range refs[10:] {
			if count := s.countIntactCopies(ref); count < s.groupSize {
				s.fail("lost-output", "the output of %s has %d copies; expected %d", jobs[10+index].id, count, s.groupSize)
			}
		}
	})
}
