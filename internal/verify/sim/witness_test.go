package sim

import (
	"testing"
	"time"
)

func TestMarksSurviveRestoredWitnesses(t *testing.T) {
	t.Parallel()
	runScenarioOnSeeds(t, &Scenario{run: runRestoredWitnesses}, Options{DeviceCount: 60}, 9)
}

func TestDevicesWithDifferentTuningFollowTheViewParameters(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		group := s.formSingleShardMesh(5)
		original := s.tuning.GetViewParameters()
		s.tuning.MaxFlatViewSize, s.tuning.WitnessCount = 2, 3
		for _, d := range s.listDevices() {
			s.restartDevice(d)
			s.runFor(15 * time.Second)
			s.commitNewJob(clientWait)
		}
		actual, expected := s.latestView.Parameters, s.tuning.GetViewParameters()
		if actual.HasTiers = false; actual != expected || actual == original {
			t.Errorf("the view has parameters %v; expected %v", actual, expected)
		}
		s.writeWithoutMember(group, func() {})
	})
}
