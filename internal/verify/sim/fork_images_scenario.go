package sim

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// runMinorityOfImages lets the images of three devices take the severe step, and merges them while their originals are off.
func runMinorityOfImages(s *simulation) {
	originals := s.stopImagedOriginals()
	s.startFork(s.selectDevices(originals...).invert())
	for _, d := range originals[:3] {
		s.cloneImage(d, d.backup)
	}
	s.runFor(30 * time.Second)
	s.abandonDevices(s.listDevices()[len(originals)], originals[3:])
	s.runFor(30 * time.Second)
	s.requireMergeToKeepBlockedShards(s.healFork)
	s.requireUnblockedShards(originals[:3])
	s.verifyProgress()
}

// stopImagedOriginals forms a mesh of seven, backs each device up, commits jobs, and switches off the first three, which are a group.
func (s *simulation) stopImagedOriginals() (originals []*device) {
	s.tuning.ShardCount, s.groupSize, s.link = 256, 3, linkProfile{roundTripTime: 2 * time.Millisecond}
	s.formMesh(7)
	s.runFor(30 * time.Second)
	group := s.listGroupDevices(s.latestView.GetGroup(0))
	originals = slices.Concat(group, removeDevices(s.listDevices(), group...))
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

// requireMergeToKeepBlockedShards calls heal, and requires that the number of blocked shards is the same after the merge.
func (s *simulation) requireMergeToKeepBlockedShards(heal func()) {
	expectedCount := s.countBlockedShardsOfAllDevices()
	if expectedCount == 0 {
		s.fail("set-up", "no shard is blocked before the merge")
	}
	heal()
	s.runFor(3 * time.Minute)
	if count := s.countBlockedShardsOfAllDevices(); count != expectedCount {
		s.fail("wrong-answer", "%d shards are blocked after the merge; expected the %d from before it", count, expectedCount)
	}
}

// requireUnblockedShards starts the devices for which the blocked shards wait.
func (s *simulation) requireUnblockedShards(awaited []*device) {
	s.startDevices(awaited)
	s.runFor(time.Minute)
	if count := s.countBlockedShardsOfAllDevices(); count > 0 {
		s.fail("no-progress", "%d shards are blocked after their devices have returned; expected 0", count)
	}
}
