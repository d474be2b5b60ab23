package sim

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/wire"
)

// Unpaced views and handover queries make the backhauls drop over 40% here, and stall larger meshes.
func TestSitesJoinThroughOneContact(t *testing.T) {
	runSeedSubtests(t, func(t *testing.T, seed uint64) {
		const maxDropShare = 0.36
		result := (&Scenario{run: runSingleContact}).simulate(Options{Seed: seed, DeviceCount: 80, BackhaulRate: 0.5e6, Duration: 2 * time.Second, JobRate: 5})
		if result.Failure != nil {
			t.Fatal(result.Failure)
		}
		if share := result.BackhaulPhases[0].DropShare; share > maxDropShare || result.HealthyEvictionCount > 0 {
			t.Errorf("forming drops %.2f of the datagrams and evicts %d healthy devices; expected at most %.2f and 0", share, result.HealthyEvictionCount, maxDropShare)
		}
	})
}

func TestJoinerBacksOffWhileTheMeshHasNoQuorum(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(3)
		devices := s.listDevices()
		s.crashDevices(devices[1:])
		s.onlyContact = devices[0].address
		joiner := s.startNewDevice(s.addSlot())
		s.runFor(20 * time.Second)
		traffic := s.traffic[reflect.TypeFor[*wire.Join]()]
		previousCount := traffic.MessageCount
		s.runFor(time.Minute)
		if count := traffic.MessageCount - previousCount; count == 0 || count > 120 {
			s.fail("join-rate", "%d Join messages in a minute; expected 1 to 120", count)
		}
		s.startDevices(devices[1:])
		if !s.runUntil(30*time.Second, joiner.process.isMember) {
			s.fail("no-progress", "the joiner is no member 30 s after the other devices have started")
		}
	})
}

// Late rounds charge so little silence that the joiner backs off, and its request expires, before its wait (V6) has ended.
func TestJoinerIsAdmittedWhileEveryHeartbeatIsLateAndIncomplete(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		const roundTripTime = 1200 * time.Millisecond
		s.tuning.ShardCount = 2
		s.formMesh(12)
		devices := s.listDevices()
		followers := slices.DeleteFunc(slices.Clone(devices), func(d *device) bool { return d.process.core.GetStatus().IsLeader })
		members := s.selectDevices(devices...)
		s.link.roundTripTime = roundTripTime
		var joiner *device
		for step := 0; joiner == nil || !joiner.process.isMember(); step++ {
			switch step {
			case 3:
				joiner = s.startNewDevice(s.addSlot())
			case 53:
				s.fail("no-progress", "the joiner is no member after 60 s")
				return
			}
			s.addLinkFault(&linkFault{senders: s.selectDevices(followers[step%len(followers)]), receivers: members, classes: classViewVote, endTime: s.now + 3*roundTripTime})
			s.runFor(roundTripTime)
		}
	})
}

// Such a process learns neither of its admission nor of its removal, and repeats its first request.
func TestRemovedMemberThatCannotReceiveIsNotReadmitted(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(12)
		victim := s.listDevices()[11]
		s.addLinkFault(&linkFault{senders: s.selectDevices(victim).invert(), receivers: s.selectDevices(victim), classes: classAll, endTime: never})
		s.crashDevice(victim)
		s.startDevices([]*device{victim})
		s.runFor(20 * time.Second)
		for range 120 {
			s.runFor(250 * time.Millisecond)
			if s.latestView.FindPresentMember(victim.id) != nil {
				s.fail("no-progress", "%s, which receives nothing, is present in view %d", victim.name, s.latestView.Epoch)
				return
			}
		}
	})
}
