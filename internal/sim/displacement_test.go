package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/membership"
)

// Eight of ten devices are replaced within 12 s. They return beside the other two, out of range of the newcomers.
func TestNewcomersDoNotDisplaceMembersFasterThanFieldChurn(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(10)
		originals := slices.Clone(s.listDevices())
		for _, d := range originals[2:] {
			s.startNewDevice(s.addSlot())
			s.crashDevice(d)
			s.runFor(1500 * time.Millisecond)
		}
		s.runFor(6 * time.Second)
		newcomers := removeDevices(s.listDevices(), originals...)
		s.startPartition(s.selectDevices(newcomers...), false, time.Hour)
		for _, d := range originals[2:] {
			s.startDevice(d)
		}
		s.runFor(time.Minute)
		if newcomers[0].process.core.GetStatus().HasMajority {
			t.Errorf("%d of %d devices have a quorum", len(newcomers), len(s.listDevices()))
		}
	})
}

// Five of 21 devices are replaced at once. Each amendment then starts another leader.
func TestLeaderChangesDoNotRefillTheRemovalBudget(t *testing.T) {
	t.Parallel()
	const deviceCount, replacedCount, maxRemovalCount = 21, 5, 2
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(deviceCount)
		s.runFor(time.Minute)
		originals := slices.Clone(s.listDevices())
		for _, d := range originals[deviceCount-replacedCount:] {
			s.crashDevice(d)
		}
		s.runFor(8 * time.Second)
		s.startJoinStorm(replacedCount, time.Second)
		s.runFor(4 * time.Second)
		for _, d := range originals[:replacedCount] {
			d.process.amend(membership.Amendment{TrustsRestarted: true})
			s.runFor(time.Second)
		}
		if actual := deviceCount + replacedCount - len(s.latestView.Members); actual < 1 || actual > maxRemovalCount {
			t.Errorf("%d members were removed within 9 s; expected 1 to %d", actual, maxRemovalCount)
		}
	})
}
