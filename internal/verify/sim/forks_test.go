package sim

import (
	"slices"
	"testing"
	"time"
)

// The remnant's view lists 23 members, the silent ones included, and that of the 18 others lists 21.
func TestRemnantThatAbandonsFewDevicesLoses(t *testing.T) {
	t.Parallel()
	const deviceCount, remnantCount, abandonedCount = 30, 12, 7
	for _, healDelay := range []time.Duration{0, 30 * time.Second} {
		requireNoFailure(t, func(s *simulation) {
			others := s.recoverRemnant(deviceCount, remnantCount, abandonedCount)
			s.runFor(healDelay)
			s.healFork()
			s.requireWinners(others)
		})
	}
}

// Images of four devices run out of range of all five originals, and the fifth restarts as the sides meet.
// The checks follow the first history, so only the seeds in which that has the higher hash apply.
func TestOnlyOneOfTwoEqualHistoriesStops(t *testing.T) {
	t.Parallel()
	const deviceCount, seedCount = 5, 60
	checkedCount := 0
	runOnSeedCount(t, seedCount, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(deviceCount)
		originals := s.listDevices()
		s.startFork(s.selectDevices(originals...).invert())
		for _, d := range originals[1:] {
			s.cloneImage(d, &d.image)
			s.restartDevice(d)
		}
		s.runFor(30 * time.Second)
		if clone := s.listDevices()[deviceCount]; clone.process.core.GetView().GetBranchHash() >= s.latestView.GetBranchHash() {
			return
		}
		checkedCount++
		s.restartDevice(originals[0])
		s.healFork()
		s.requireWinners(originals)
	})
	if checkedCount < seedCount/4 {
		t.Errorf("the first history had the higher hash in %d of %d seeds; expected about half", checkedCount, seedCount)
	}
}

// The larger side's last view has fewer present members than the remnant, because it was switched off one device at a time.
func TestRemnantDoesNotAbsorbAMeshThatIsSwitchedOff(t *testing.T) {
	t.Parallel()
	const deviceCount, remnantCount = 30, 13
	requireNoFailure(t, func(s *simulation) {
		others := s.recoverRemnant(deviceCount, remnantCount, deviceCount-remnantCount)
		for _, d := range others {
			s.crashDevice(d)
			s.runFor(10 * time.Second)
		}
		s.healFork()
		for _, d := range slices.Backward(others) {
			s.startDevice(d)
			s.runFor(5 * time.Second)
		}
		s.requireWinners(others)
	})
}
