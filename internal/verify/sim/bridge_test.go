package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// The test sets the flag that the driver's probes set on a real node.
func TestIsolatedMembersLeaveTheirGroups(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		const deviceCount, isolatedCount = 15, 6
		s.tuning.ShardCount = 16
		s.formMesh(deviceCount)
		s.runFor(5 * time.Second)
		var followers []*device
		for _, d := range s.listDevices() {
			if !d.process.core.GetStatus().IsLeader {
				followers = append(followers, d)
			}
		}
		isolated, others := s.selectDevices(followers[:isolatedCount]...), s.selectDevices(followers[isolatedCount:]...)
		requirePresentCount := func(isIsolated bool, expectedCount int) {
			for _, d := range followers[:isolatedCount] {
				d.process.scheduleCallback(0, func() { d.process.core.SetIsolated(isIsolated) })
			}
			s.runFor(20 * time.Second)
			if s.runUntil(time.Minute, func() bool { return s.latestView.PresentCount != expectedCount }) {
				s.fail("no-progress", "PresentCount is %d; expected %d", s.latestView.PresentCount, expectedCount)
			}
		}
		s.dropMessages(isolated, others, classAll)
		s.dropMessages(others, isolated, classAll)
		requirePresentCount(true, deviceCount-isolatedCount)
		for _, d := range followers[:isolatedCount] {
			if quorumUntil, _ := d.process.core.GetQuorumUntil(); d.process.Now()-quorumUntil > 30*time.Second {
				s.fail("no-progress", "%s has no evidence of the majority, so its driver would end the isolation", d.name)
			}
		}
		s.linkFaults = nil
		requirePresentCount(false, deviceCount)
	})
}

func TestMembersThatCannotVerifyLeaveTheirGroups(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize = 1, 3
		s.formMesh(9)
		s.commitNewJob(clientWait)
		s.syncDisks()
		devices, impaired := s.listDevices(), s.listGroupDevices(s.latestView.GetGroup(0))[:2]
		s.crashDevices(devices)
		s.dropMessages(s.selectDevices(devices...), s.selectDevices(impaired...), classOther|classPromise|classAccepted)
		s.startDevices(devices)
		s.runFor(45 * time.Second)
		job := s.createJob()
		answer := s.requestAnswer(removeDevices(devices, impaired...)[0].process, job, s.createPayload(job, sharedProgram, 8), clientWait)
		if answer.State != model.StateCommitted {
			s.fail("no-progress", "job %s has state %d and cause %d", job.id, answer.State, answer.Cause)
		}
	})
}
