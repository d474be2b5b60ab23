package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/verify/history"
)

// The minority revokes most of the majority. The rest of that side keeps a quorum of its view in the smaller mesh, and none in the larger.
func TestHistoriesMergeAlthoughRevocationsEndAMajority(t *testing.T) {
	t.Parallel()
	for deviceCount, isWinExpected := range map[int]bool{5: true, 13: false} {
		runOnSeeds(t, func(s *simulation) {
			s.tuning.ShardCount = 2
			s.formMesh(deviceCount)
			s.runFor(10 * time.Second)
			s.releaseAllHistories()
			minority, majority := s.listDevices()[:deviceCount/2], s.listDevices()[deviceCount/2:]
			side := s.selectDevices(minority...)
			s.dropMessages(side, side.invert(), classAll)
			s.dropMessages(side.invert(), side, classAll)
			s.runFor(10 * time.Second)
			s.abandonDevices(minority[0], majority)
			var revocation membership.Amendment
			for _, d := range majority[1:] {
				revocation.Revoked = append(revocation.Revoked, d.id)
			}
			s.applyAmendment(minority[0], revocation)
			s.runFor(20 * time.Second)
			for _, d := range []*device{minority[0], majority[0]} {
				s.submitJobsToSecondHistory(d, 3, 8, clientWait, history.StatusCommitted)
			}
			s.linkFaults = nil
			s.runFor(time.Minute)
			for _, d := range majority[1:] {
				s.destroyDevice(d)
			}
			s.requireMergedJobs()
			if majority[0].isDestroyed == isWinExpected {
				s.fail("wrong-winner", "the rest of the majority has moved: %t; expected %t", majority[0].isDestroyed, !isWinExpected)
			}
		})
	}
}
