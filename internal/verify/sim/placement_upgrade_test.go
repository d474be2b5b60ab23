package sim

import (
	"testing"
	"time"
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
