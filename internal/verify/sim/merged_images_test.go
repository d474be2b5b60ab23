package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// The originals commit jobs after the images were made. Most of some groups is switched off while the images merge.
func TestMergedImagesDoNotStandInForTheirOriginals(t *testing.T) {
	t.Parallel()
	for _, takesSevereStep := range []bool{false, true} {
		runOnSeedCount(t, 4, func(s *simulation) {
			originals := s.stopImagedOriginals()
			if images := s.startImages(originals); takesSevereStep {
				s.destroyDevice(images[6])
				s.runFor(20 * time.Second)
				s.abandonDevices(images[0], images[6:])
				s.runFor(10 * time.Second)
			}
			if err := s.checkMergeKeepsBlockedShards(); err != nil {
				s.fail("wrong-answer", "%v", err)
			}
			s.startDevices(originals[:3])
			s.runFor(time.Minute)
			if count := s.countBlockedShardsOfAllDevices(); count > 0 {
				s.fail("no-progress", "%d shards are blocked after the originals have returned; expected 0", count)
			}
		})
	}
}

// Their disks and messages equal those of three devices that take the severe step after a power cut, whose shards must open.
func TestKnownBugMinorityOfImagesStandsInForItsOriginals(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 1, func(s *simulation) {
		originals := s.stopImagedOriginals()
		s.startFork(s.selectDevices(originals...).invert())
		for _, d := range originals[:3] {
			s.cloneImage(d, d.backup)
		}
		s.runFor(30 * time.Second)
		s.abandonDevices(s.listDevices()[len(originals)], originals[3:])
		s.runFor(30 * time.Second)
		knownbug.Expect(t, s.checkMergeKeepsBlockedShards())
	})
}

// stopImagedOriginals forms a mesh of seven, backs each device up, commits jobs, and switches the first three off.
func (s *simulation) stopImagedOriginals() (originals []*device) {
	s.tuning.ShardCount, s.groupSize, s.link = 256, 3, linkProfile{roundTripTime: 2 * time.Millisecond}
	s.formMesh(7)
	s.runFor(30 * time.Second)
	originals = s.listDevices()
	for _, d := range originals {
		s.backUpDevice(d)
	}
	for range 40 {
		s.commitNewJob(clientWait)
	}
	s.syncDisks()
	s.crashDevices(originals[:3])
	return originals
}

func (s *simulation) countBlockedShardsOfAllDevices() int {
	isBlocked := map[model.Shard]bool{}
	for _, d := range s.listDevices() {
		if d.process != nil {
			for _, shard := range d.process.core.GetStatus().BlockedShards {
				isBlocked[shard] = true
			}
		}
	}
	return len(isBlocked)
}

// checkMergeKeepsBlockedShards heals the fork, and returns an error if the number of blocked shards changes.
func (s *simulation) checkMergeKeepsBlockedShards() error {
	expectedCount := s.countBlockedShardsOfAllDevices()
	if expectedCount == 0 {
		s.fail("set-up", "no shard is blocked before the merge")
	}
	s.healFork()
	s.runFor(3 * time.Minute)
	if count := s.countBlockedShardsOfAllDevices(); count != expectedCount {
		return fmt.Errorf("%d shards are blocked after the merge; expected the %d from before it", count, expectedCount)
	}
	return nil
}
