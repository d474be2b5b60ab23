package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// runStatusAfterCut cuts off the whole group of shard 0 and checks what every device on each side reports.
func runStatusAfterCut(s *simulation) {
	s.tuning.ShardCount, s.groupSize = 16, 7
	s.formMesh(30)
	minority := s.listGroupDevices(s.latestView.GetGroup(0))
	majority := removeDevices(s.listDevices(), minority...)
	s.startPartition(s.selectDevices(minority...), false, time.Hour)
	s.runFor(30 * time.Second)
	for _, d := range majority {
		if shards := d.process.core.GetStatus().MeshBlockedShards; !slices.Contains(shards, model.Shard(0)) {
			s.fail("no-progress", "%s reports the blocked shards %v; expected shard 0 among them", d.name, shards)
		}
	}
	for _, d := range minority {
		if awaited := d.process.core.GetStatus().AwaitedDevices; len(awaited) != len(majority) {
			s.fail("no-progress", "%s awaits %d devices; expected %d", d.name, len(awaited), len(majority))
		}
	}
}

func TestEveryDeviceReportsBlockedShardsAndMissingDevices(t *testing.T) {
	for seed := range uint64(20) {
		if failure := (&Scenario{run: runStatusAfterCut}).simulate(Options{Seed: seed}).Failure; failure != nil {
			t.Errorf("seed %d: %v", seed, failure)
		}
	}
}
