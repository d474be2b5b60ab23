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
