package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

// Two members of a group of three restart as soon as they are admitted, so neither becomes a voter.
func TestRestartingMinorityDoesNotOccupyAGroup(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		group := s.formSingleShardMesh(3)
		endTime := s.now + 2*history.CommitTimeout
		var restartMembers func()
		restartMembers = func() {
			for _, d := range group[1:] {
				if d.process.isMember() {
					s.restartDevice(d)
				}
			}
			if s.now < endTime {
				s.schedule(20*time.Millisecond, restartMembers)
			}
		}
		restartMembers()
		for s.now+history.CommitTimeout < endTime {
			s.runFor(5 * time.Second)
			if !s.runUntil(history.CommitTimeout/2, func() bool { return s.canCommit(group[:1]) }) {
				s.fail("no-progress", "no job commits although only 2 of %d devices restart", len(s.slots))
			}
		}
		s.runFor(endTime - s.now)
		s.finishScenario()
	})
}

// One of four devices can only send. Its requests shorten the heartbeats, which then end before the reply from the other site.
func TestJoinerThatCannotReceiveIsDelayedInASmallMesh(t *testing.T) {
	t.Parallel()
	const sampleCount = 120
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.link.siteCount, s.link.siteRoundTripTime = 1, 2, 600*time.Millisecond
		s.formMesh(4)
		d := s.listDevices()[3]
		s.crashDevice(d)
		s.runFor(10 * time.Second)
		s.startDevice(d)
		if !s.runUntil(10*time.Second, func() bool { return d.process.core.GetView().Epoch == s.latestView.Epoch }) {
			s.fail("set-up", "%s has not fetched view %d", d.name, s.latestView.Epoch)
		}
		s.startPartition(s.selectDevices(d).invert(), true, time.Hour)
		presentCount := 0
		for range sampleCount {
			s.runFor(time.Second)
			if s.latestView.FindPresentMember(d.id) != nil {
				presentCount++
			}
		}
		if presentCount == 0 || presentCount > sampleCount/2 {
			s.fail("no-progress", "%s is a present member in %d of %d samples; expected 1 to %d", d.name, presentCount, sampleCount, sampleCount/2)
		}
	})
}
