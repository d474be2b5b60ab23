package sim

import (
	"testing"
	"time"
)

func TestMemberBehindASlowLinkIsNotEvicted(t *testing.T) {
	t.Parallel()
	for _, deviceCount := range []int{7, 40} {
		runOnSeedCount(t, 3, func(s *simulation) {
			s.tuning.ShardCount = 8
			s.formMesh(deviceCount)
			slow := s.drawProcess(func(p *process) bool { return !p.core.GetStatus().IsLeader })
			incarnation := slow.peer.Incarnation
			slow.device.slot.extraDelay = 550 * time.Millisecond
			s.startLoad(loadProfile{rate: 20, minInputSize: 64, maxInputSize: 64, retryDelay: time.Second}, 90*time.Second)
			s.startJoinStorm(10, 90*time.Second)
			s.runFor(90 * time.Second)
			if slow.peer.Incarnation != incarnation {
				s.fail("no-progress", "of %d devices, the one with a round trip of 1.15 s was evicted", deviceCount)
			}
		})
	}
}

func TestIdleSitesUseLittleOfTheirBackhauls(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount = 8
		s.useBackhauls()
		s.formMesh(200)
		s.runFor(10 * time.Second)
		s.measureBackhauls("idle", func() { s.runFor(20 * time.Second) })
		// A heartbeat that reached each member across a backhaul would take about 35 kbit/s of each.
		if rate := s.statistics.BackhaulPhases[0].BitsPerSecond; rate > 10e3 {
			t.Errorf("an idle mesh uses %.0f bit/s of each backhaul; expected at most 10,000", rate)
		}
	})
}

// Every round then needs longer than a heartbeat interval for its quorum.
func TestDeadMemberIsEvictedWhileAllLinksAreSlow(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.tuning.ShardCount = 8
		s.formMesh(40)
		s.link.roundTripTime = 700 * time.Millisecond
		s.runFor(10 * time.Second)
		dead := s.drawProcess(func(p *process) bool { return !p.core.GetStatus().IsLeader }).device
		s.crashDevice(dead)
		s.runFor(time.Minute)
		if view := s.latestView; view.FindPresentMember(dead.id) != nil || view.PresentCount != 39 {
			s.fail("no-progress", "%d members are present a minute after one of 40 has died", view.PresentCount)
		}
	})
}
