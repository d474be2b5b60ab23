package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The originals commit jobs after the images were made. Most of some groups is switched off while the images merge.
func TestMergedImagesDoNotStandInForTheirOriginals(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) { s.mergeImagesBesideStoppedOriginals(false) })
	runOnSeedCount(t, 4, func(s *simulation) { s.mergeImagesBesideStoppedOriginals(true) })
}

func (s *simulation) mergeImagesBesideStoppedOriginals(takesSevereStep bool) {
	s.tuning.ShardCount, s.groupSize, s.link = 256, 3, linkProfile{roundTripTime: 2 * time.Millisecond}
	s.formMesh(7)
	s.runFor(30 * time.Second)
	originals := s.listDevices()
	for _, d := range originals {
		s.backUpDevice(d)
	}
	for range 40 {
		s.commitNewJob(clientWait)
	}
	s.syncDisks()
	s.crashDevices(originals[:3])
	if images := s.startImages(originals); takesSevereStep {
		s.destroyDevice(images[6])
		s.runFor(20 * time.Second)
		s.abandonDevices(images[0], images[6:])
		s.runFor(10 * time.Second)
	}
	listBlockedShards := func() map[model.Shard]bool {
		isBlocked := map[model.Shard]bool{}
		for _, d := range s.listDevices() {
			if d.process != nil {
				for _, shard := range d.process.core.GetStatus().BlockedShards {
					isBlocked[shard] = true
				}
			}
		}
		return isBlocked
	}
	expectedCount := len(listBlockedShards())
	s.healFork()
	s.runFor(3 * time.Minute)
	if count := len(listBlockedShards()); expectedCount == 0 || count != expectedCount {
		s.fail("wrong-answer", "%d shards are blocked after the merge; expected the %d from before it, and at least 1", count, expectedCount)
	}
	s.startDevices(originals[:3])
	s.runFor(time.Minute)
	if count := len(listBlockedShards()); count > 0 {
		s.fail("no-progress", "%d shards are blocked after the originals have returned; expected 0", count)
	}
}
