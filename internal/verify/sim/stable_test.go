package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const testStableAge = time.Minute

func (s *simulation) formStableMesh(deviceCount int) {
	s.tuning.ShardCount, s.tuning.StableAge = 32, testStableAge
	s.syncPeriodically()
	s.formMesh(deviceCount)
	s.requireStability(s.listDevices(), 0)
	s.startLoad(s.getMixedLoad(), 2*testStableAge)
	s.runFor(2*testStableAge + 5*time.Second)
	s.requireStability(s.listDevices(), model.MaxStability)
}

func (s *simulation) requireStability(devices []*device, expected uint8) {
	for _, d := range devices {
		if member := s.latestView.FindPresentMember(d.id); member == nil || member.Stability != expected {
			s.fail("stability", "%s is listed as %+v; expected stability %d", d.name, member, expected)
		}
	}
}

func TestEachDepartureCostsStabilityButNoPowerCutDoes(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.options.JobRate = 2
		s.formStableMesh(20)
		devices := s.listDevices()
		s.crashDevices(devices)
		s.startDevices(devices[1:])
		s.runFor(20 * time.Second)
		s.startDevice(devices[0])
		s.runFor(10 * time.Second)
		s.requireStability(devices, model.MaxStability)
		for _, expected := range []uint8{2, 1, 0, 0} {
			s.crashDevice(devices[0])
			s.runFor(10 * time.Second)
			s.startDevice(devices[0])
			s.runFor(10 * time.Second)
			s.requireStability(devices[:1], expected)
		}
		s.finishScenario()
	})
}

func TestStableMemberWithALowDiskGivesUpItsShards(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.options.JobRate = 2
		s.formStableMesh(20)
		devices := s.listDevices()
		devices[0].diskCapacity = 1
		s.runFor(3 * testStableAge)
		if count := devices[0].process.core.GetStatus().HeldShards; count > 0 {
			s.fail("no-progress", "%s is in %d groups; expected 0", devices[0].name, count)
		}
		s.requireStability(devices[1:], model.MaxStability)
	})
}

func TestJoinStormBesideStableMembersMovesFewReplicas(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 2, func(s *simulation) {
		s.options.JobRate = 2
		s.formStableMesh(60)
		s.startJoinStorm(60, 10*time.Second)
		s.runFor(30 * time.Second)
		if _, stableShare := s.countHeldShards(); stableShare < 0.95 {
			s.fail("stability", "stable members hold %.2f of the replicas; expected at least 0.95", stableShare)
		}
		s.finishScenario()
	})
}

// A mesh in one subnet has no site limit, like one of an earlier release.
func TestGroupsSpreadWhileDevicesMoveToThreeSites(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		s.options.JobRate, s.tuning.ShardCount, s.link.siteRoundTripTime = 5, 64, s.link.roundTripTime
		s.formMesh(30)
		s.startLoad(s.getMixedLoad(), 3*time.Minute)
		s.runFor(time.Minute)
		for index, d := range s.listDevices() {
			s.crashDevice(d)
			d.slot.site = index % 3
			s.assignAddress(d)
			s.startDevice(d)
			s.runFor(4 * time.Second)
		}
		s.runFor(10 * time.Second)
		for site := range 3 {
			if count := s.countMajorityGroups(func(candidate *slot) bool { return candidate.site == site }); count != 0 {
				s.fail("site-majority", "site %d holds the majority of %d groups; expected none", site, count)
			}
		}
		s.finishScenario()
		s.checkDisks()
	})
}
