package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// A revocation is accepted, and the mesh loses its quorum before the decision. The first view of the recovery must adopt it.
func TestRecoveryGivesUpAJobOnlyIfAllItsHoldersAreRevoked(t *testing.T) {
	t.Parallel()
	for holderCount, isGivenUpExpected := range map[int]bool{1: true, 2: false} {
		runOnSeedCount(t, 3, func(s *simulation) {
			s.tuning.ShardCount, s.groupSize = 1, 3
			s.formMesh(5)
			group := s.listGroupDevices(s.latestView.GetGroup(0))
			others, revoked := removeDevices(s.listDevices(), group...), group[0]
			for _, d := range group[holderCount:] {
				s.backUpDevice(d)
			}
			job := s.createJob()
			s.requestAnswer(revoked.process, job, s.createPayload(job, sharedProgram, 8), clientWait)
			s.runFor(5 * time.Second)

			s.onSend = func(sent sentMessage) {
				if sent.class == classViewAccept && sent.sender == others[0] && len(s.linkFaults) == 0 {
					s.dropMessages(allSlots, allSlots, classViewVote)
				}
			}
			others[0].process.amend(membership.Amendment{Revoked: []model.DeviceID{revoked.id}})
			s.runUntil(clientWait, func() bool { return len(s.linkFaults) > 0 })
			s.runFor(time.Second)
			s.onSend, s.linkFaults = nil, nil
			for _, d := range append(others, group[:holderCount]...) {
				s.backUpDevice(d)
			}
			for _, d := range s.listDevices() {
				s.restoreImage(d, d.backup, true)
			}
			s.runFor(20 * time.Second)
			if s.latestView.Policy.IsRevoked(revoked.id) {
				s.fail("set-up", "the revocation was decided before the recovery")
			}

			s.verifyRecovery()
			s.checkDisks()
			if isRevoked := s.latestView.Policy.IsRevoked(revoked.id); !isRevoked || job.isGivenUp != isGivenUpExpected {
				t.Errorf("%d holders: revoked is %t and isGivenUp is %t; expected true and %t", holderCount, isRevoked, job.isGivenUp, isGivenUpExpected)
			}
		})
	}
}
