package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// countIntactCopies counts no more copies at one site than a group may have members there.
func (s *simulation) countIntactCopies(ref model.BlobRef) (count int) {
	siteCounts, limit := map[int]int{}, int(s.latestView.Parameters.MaxSiteMembers)
	for _, d := range s.listDevices() {
		if d.hasIntactBlob(ref) && (limit == 0 || siteCounts[d.slot.site] < limit) {
			siteCounts[d.slot.site]++
			count++
		}
	}
	return count
}

func (s *simulation) requireMajorityOfCopies(refs []model.BlobRef) {
	for index, ref := range refs {
		if count := s.countIntactCopies(ref); 2*count <= s.groupSize {
			s.fail("lost-output", "the output of %s has %d copies within the site limit; expected a majority of %d", s.jobs[index].id, count, s.groupSize)
		}
	}
}

func (s *simulation) requireNoShardLimit() {
	for _, member := range s.latestView.ListPresentMembers() {
		if limit := member.ShardLimit; limit != nil {
			s.fail("no-progress", "%s is limited to %d shards; expected no limit", s.devicesByID[member.Device][0].name, len(limit.Kept))
		}
	}
}

// replaceFounders adds three large disks to six small ones, and then destroys the founders one at a time.
func (s *simulation) replaceFounders() (smallDevices, largeDevices []*device, refs []model.BlobRef) {
	s.blobGracePeriod = 30 * time.Second
	smallDevices, refs = s.growWithSmallDisks()
	founders := removeDevices(s.listDevices(), smallDevices...)
	s.addMembers(3, 0)
	for _, d := range founders {
		s.destroyDevice(d)
		s.runFor(2 * time.Minute)
		s.requireMajorityOfCopies(refs)
	}
	s.requireOutputsOnMajority(refs)
	return smallDevices, removeDevices(s.listDevices(), smallDevices...), refs
}

// growAtThreeSites adds two small and two large disks to the founder of each site.
func (s *simulation) growAtThreeSites() (founders, smallDevices []*device, refs []model.BlobRef) {
	s.link.siteCount, s.blobGracePeriod = 3, 30*time.Second
	smallDevices, refs = s.growWithSmallDisks()
	founders = removeDevices(s.listDevices(), smallDevices...)
	s.addMembers(6, 0)
	if limit := s.latestView.Parameters.MaxSiteMembers; limit != 1 {
		s.fail("set-up", "MaxSiteMembers is %d; expected 1", limit)
	}
	return founders, smallDevices, refs
}

func TestFailedCopiesAreReplacedIfMembersCannotStoreThem(t *testing.T) {
	t.Parallel()
	t.Run("default link", func(t *testing.T) {
		runOnSeedCount(t, 3, func(s *simulation) {
			smallDevices, _, refs := s.replaceFounders()
			s.requireReadableOutputs(smallDevices[0].process, refs)
		})
	})
	t.Run("three sites", func(t *testing.T) {
		runOnSeedCount(t, 3, func(s *simulation) {
			founders, smallDevices, refs := s.growAtThreeSites()
			for _, d := range founders {
				s.destroyDevice(d)
				s.runFor(2 * time.Minute)
				s.requireMajorityOfCopies(refs)
			}
			s.requireReadableOutputs(smallDevices[0].process, refs)
		})
	})
}

func TestDepartureBesideSmallDisksLeavesCopiesAtSeveralSites(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		founders, _, refs := s.growAtThreeSites()
		if remaining := s.runDepartures(5*time.Minute, founders...); len(remaining) > 0 {
			s.fail("no-progress", "%d founders have not left", len(remaining))
		}
		s.requireMajorityOfCopies(refs)
	})
}

// Two devices have space, so only the restarted one can replace its copies.
func TestDamagedCopiesBesideSmallDisksAreReplacedAfterAStart(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		_, largeDevices, refs := s.replaceFounders()
		s.destroyDevice(largeDevices[2])
		s.runFor(2 * time.Minute)
		s.requireMajorityOfCopies(refs)
		s.crashDevice(largeDevices[0])
		for _, ref := range refs {
			if largeDevices[0].hasBlob(ref) {
				s.damageBlob(largeDevices[0], ref.Digest, damage{isCorrupt: true, endTime: never})
			}
		}
		s.startDevice(largeDevices[0])
		s.runFor(3 * time.Minute)
		s.requireMajorityOfCopies(refs)
	})
}

func TestDepartureDoesNotWaitRepeatedlyForSilentCandidates(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 7
		joiners, _ := s.growAfterCommits(150, 5, 4<<20)
		founders := removeDevices(s.listDevices(), joiners...)
		s.addMembers(4, 0)
		s.runFor(10 * time.Minute)
		s.dropMessages(allSlots, s.selectDevices(s.listDevices()[10:]...), classOther)
		if len(s.runDepartures(90*time.Second, founders[0])) > 0 {
			s.fail("no-progress", "%s has not left beside two devices that ignore unusual messages", founders[0].name)
		}
	})
}

func TestCopiesBesideSmallDisksOutlastAPowerCutAndAreReplaced(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		smallDevices, largeDevices, refs := s.replaceFounders()
		s.crashDevices(s.listDevices())
		s.startDevices(s.listDevices())
		s.runFor(2 * time.Minute)
		s.requireMajorityOfCopies(refs)
		s.requireReadableOutputs(smallDevices[0].process, refs)
		s.destroyDevice(largeDevices[0])
		s.runFor(2 * time.Minute)
		s.requireMajorityOfCopies(refs)
	})
}

func TestShardsReturnToMembersThatGainSpace(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		smallDevices, _, refs := s.replaceFounders()
		for _, d := range smallDevices {
			d.diskCapacity = 0
		}
		s.runFor(25 * time.Minute)
		s.requireOutputsOnMajority(refs)
		s.requireNoShardLimit()
	})
}

func TestLargeDisksLeaveOnlyWhileOthersHaveSpace(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		smallDevices, largeDevices, refs := s.replaceFounders()
		if len(s.runDepartures(5*time.Minute, largeDevices[0])) > 0 {
			s.fail("no-progress", "%s has not left, although two other devices have space", largeDevices[0].name)
		}
		s.requireMajorityOfCopies(refs)
		if remaining := s.runDepartures(5*time.Minute, largeDevices[1:]...); len(remaining) < 2 {
			s.fail("lost-output", "%d of the last 2 devices with space remain", len(remaining))
		}
		s.requireReadableOutputs(smallDevices[0].process, refs)
	})
}

// A power cut starts a branch, after which a former holder must verify its records (C7) although its group lacks outputs.
func TestFormerHolderLeavesSmallDisksAfterAPowerCut(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		smallDevices, refs := s.growWithSmallDisks()
		s.crashDevices(s.listDevices())
		s.startDevices(s.listDevices())
		s.runFor(time.Minute)
		founder := removeDevices(s.listDevices(), smallDevices...)[0]
		if len(s.runDepartures(2*time.Minute, founder)) > 0 {
			s.fail("no-progress", "%s has not left, although two other devices hold all of its outputs", founder.name)
		}
		s.requireMajorityOfCopies(refs)
	})
}

// The three founders hold every output, but are no majority of the group that remains.
func TestDeviceLeavesAGroupOfMostlySmallDisks(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 64, 7
		joiners, _ := s.growAfterCommits(60, 4, 4<<20)
		s.runFor(5 * time.Minute)
		if len(s.runDepartures(2*time.Minute, joiners[0])) > 0 {
			s.fail("no-progress", "%s has not left, although three other members hold all of its outputs", joiners[0].name)
		}
	})
}
