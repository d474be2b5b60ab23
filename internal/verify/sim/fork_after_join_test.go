package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The last view before the fork admits a device, and the losing side is the whole group of some shards.
func TestForkAfterAJoinLeavesNoShardBlocked(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 3
		s.formMesh(6)
		s.startNewDevice(s.addSlot())
		s.runFor(time.Minute)
		s.distributeProgram()
		s.releaseAllHistories()
		if err := s.checkShardsAfterFork(s.listDevices()[:4], s.listDevices()[4:], nil); err != nil {
			s.fail("no-progress", "%v", err)
		}
	})
}

// The last view before the fork removes a destroyed device, and no newcomer has copied the shards that it shared with the losing side.
func TestForkDuringACatchUpLeavesNoShardBlocked(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 3
		s.formMesh(7)
		s.runFor(time.Minute)
		s.distributeProgram()
		s.releaseAllHistories()
		devices := s.listDevices()
		winners, losers := devices[:4], devices[4:6]
		s.dropMessages(s.selectDevices(losers...), s.selectDevices(winners...), classSyncReply)
		s.destroyDevice(devices[6])
		s.runFor(20 * time.Second)
		if err := s.checkShardsAfterFork(winners, losers, nil); err != nil {
			s.fail("no-progress", "%v", err)
		}
	})
}

// The losing side installs no view without the destroyed device, and is the rest of some of its groups.
func TestMergedDevicesAwaitNoThirdThatWasDestroyedAtTheFork(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 256, 3
		s.formMesh(7)
		s.runFor(time.Minute)
		s.distributeProgram()
		s.releaseAllHistories()
		devices := s.listDevices()
		s.destroyDevice(devices[6])
		if err := s.checkShardsAfterFork(devices[:4], devices[4:6], devices[6:]); err != nil {
			s.fail("no-progress", "%v", err)
		}
	})
}

// checkShardsAfterFork cuts losers off, has them abandon winners and destroyedMembers, and lets the sides merge. It reports blocked shards.
func (s *simulation) checkShardsAfterFork(winners, losers, destroyedMembers []*device) error {
	side := s.selectDevices(losers...)
	s.dropMessages(side, side.invert(), classAll)
	s.dropMessages(side.invert(), side, classAll)
	s.runFor(10 * time.Second)
	s.abandonDevices(losers[0], slices.Concat(winners, destroyedMembers))
	s.runFor(10 * time.Second)
	s.linkFaults = nil
	s.runFor(3 * time.Minute)
	s.requireSingleView()
	for _, d := range s.listDevices() {
		if count := len(d.process.core.GetStatus().BlockedShards); count > 0 {
			return fmt.Errorf("%d shards are blocked on %s although every running device is a member; expected 0", count, d.name)
		}
	}
	return nil
}
