package sim

import (
	"errors"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/membership"
	"cepheid.example/ceres/internal/protocol/model"
)

// The cut-off device abandons all others but one, so it has no quorum until the partition heals.
func TestPendingSevereRecoveryIsRefusedAfterThePartitionHeals(t *testing.T) {
	t.Parallel()
	const deviceCount = 10
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(deviceCount)
		devices := s.listDevices()
		cut := s.startPartition(s.selectDevices(devices[0]), false, time.Hour)
		s.runFor(10 * time.Second)
		var amendment membership.Amendment
		for _, d := range devices[2:] {
			amendment.Abandoned = append(amendment.Abandoned, d.id)
		}
		p, actual := devices[0].process, membership.ErrAmendmentTimeout
		p.scheduleCallback(0, func() { p.core.Amend(amendment, func(err error) { actual = err }) })
		s.runFor(5 * time.Second)
		s.healPartition(cut)
		s.runFor(30 * time.Second)
		if !errors.Is(actual, membership.ErrAmendmentRefused) || s.latestView.PresentCount != deviceCount {
			t.Errorf("error %v and %d members present; expected a refusal and %d", actual, s.latestView.PresentCount, deviceCount)
		}
	})
}

// The others grant the ballot of the recovery before its proposer has synced its own vote.
func TestSevereRecoveryKeepsAProposerWithASlowDisk(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.link = 2, linkProfile{roundTripTime: time.Millisecond}
		s.formMesh(7)
		devices := s.listDevices()
		s.startPartition(s.selectDevices(devices[6]), false, time.Hour)
		s.runFor(10 * time.Second)
		devices[1].slot.isSlow = true
		p, actual := devices[1].process, membership.ErrAmendmentTimeout
		p.scheduleCallback(0, func() {
			p.core.Amend(membership.Amendment{Abandoned: []model.DeviceID{devices[6].id}}, func(err error) { actual = err })
		})
		s.runFor(30 * time.Second)
		if actual != nil {
			t.Errorf("the recovery returned %v; expected no error", actual)
		}
	})
}
