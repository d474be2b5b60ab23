package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// Four of seven members accept a write of their own side. Its marks would name the other three.
func TestSideThatCannotReceiveBlocksNoShard(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(20)
		minority := s.listGroupDevices(s.latestView.GetGroup(0))[:4]
		s.startPartition(s.selectDevices(minority...), true, time.Hour).reverse()
		job := s.createJob()
		s.sendRequest(minority[0].process, job, s.createPayload(job, sharedProgram, 8), 0, func(model.Answer) {})
		s.runFor(30 * time.Second)
		if stall := s.findUnreadyDevice(func(model.Shard) bool { return false }); stall != "" {
			s.fail("blocked-shard", "%s", stall)
		}
	})
}
