package sim

import (
	"fmt"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// The last view before the fork admits a device, and the losing side is the whole group of some shards.
func TestKnownBugForkAfterAJoinLeavesShardsBlocked(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 1, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 3
		s.formMesh(6)
		s.startNewDevice(s.addSlot())
		s.runFor(time.Minute)
		s.distributeProgram()
		s.releaseAllHistories()
		winners, losers := s.listDevices()[:4], s.listDevices()[4:]
		side := s.selectDevices(losers...)
		s.dropMessages(side, side.invert(), classAll)
		s.dropMessages(side.invert(), side, classAll)
		s.runFor(10 * time.Second)
		s.abandonDevices(losers[0], winners)
		s.runFor(10 * time.Second)
		s.linkFaults = nil
		s.runFor(3 * time.Minute)
		s.requireSingleView()
		var violation error
		if count := len(winners[0].process.core.GetStatus().BlockedShards); count > 0 {
			violation = fmt.Errorf("%d shards are blocked although every device is a member; expected 0", count)
		}
		knownbug.Expect(t, violation)
	})
}
