package sim

import (
	"testing"
	"time"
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
		s.dropMessages(isolated, others, ^messageClass(0))
		s.dropMessages(others, isolated, ^messageClass(0))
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
