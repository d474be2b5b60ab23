package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/history"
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
			s.requireMergeToKeepBlockedShards(s.healFork)
			s.requireUnblockedShards(originals[:3])
		})
	}
}

func TestMinorityOfImagesDoesNotStandInForItsOriginals(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, runMinorityOfImages)
}

// The images are the side that goes on. Three of them are off, with its latest jobs, when their running originals move there.
func TestOriginalsDoNotStandInForTheirImages(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize, s.link = 256, 3, linkProfile{roundTripTime: 2 * time.Millisecond}
		s.formMesh(7)
		s.runFor(30 * time.Second)
		s.distributeProgram()
		s.releaseAllHistories()
		originals := s.listDevices()
		side := s.selectDevices(originals...)
		s.dropMessages(side, side.invert(), classAll)
		s.dropMessages(side.invert(), side, classAll)
		for _, d := range originals {
			s.backUpDevice(d)
			s.cloneImage(d, d.backup)
		}
		images := s.listDevices()[len(originals):]
		for _, d := range images {
			d.isForked = true
		}
		for _, d := range originals[3:] {
			s.destroyDevice(d)
		}
		s.runFor(30 * time.Second)
		s.abandonDevices(originals[0], originals[3:])
		s.submitJobsToSecondHistory(images[3], 40, 8, clientWait, history.StatusCommitted)
		s.syncDisks()
		s.crashDevices(images[:3])
		s.runFor(time.Minute)
		s.requireMergeToKeepBlockedShards(func() { s.linkFaults = nil })
		if slices.ContainsFunc(originals, func(d *device) bool { return !d.isDestroyed }) {
			s.fail("set-up", "an original has not moved")
		}
		s.requireUnblockedShards(images[:3])
	})
}

// A restart before the severe step leaves devices that nothing tells from images. Their shards need the operator after the merge.
func TestShardsOfARestartedLoserNeedTheSevereStep(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 64, 3
		s.formMesh(7)
		s.runFor(30 * time.Second)
		for range 40 {
			s.commitNewJob(clientWait)
		}
		losers, winners := s.listDevices()[:3], s.listDevices()[3:]
		s.releaseAllHistories()
		s.fork.answers = slices.Clone(s.history.Operations)
		s.syncDisks()
		s.crashDevices(losers)
		side := s.selectDevices(losers...)
		s.dropMessages(side, side.invert(), classAll)
		s.dropMessages(side.invert(), side, classAll)
		s.startDevices(losers)
		s.runFor(30 * time.Second)
		s.abandonDevices(losers[0], winners)
		s.runFor(30 * time.Second)
		s.submitJobsToSecondHistory(losers[0], 40, 8, clientWait, history.StatusCommitted)
		s.linkFaults = nil
		s.runFor(3 * time.Minute)
		s.abandonDevices(winners[0], losers)
		s.requireMergedJobs()
		if !s.runUntil(time.Minute, func() bool { return s.countBlockedShardsOfAllDevices() == 0 }) {
			s.fail("no-progress", "%d shards are blocked after the severe step; expected 0", s.countBlockedShardsOfAllDevices())
		}
	})
}
