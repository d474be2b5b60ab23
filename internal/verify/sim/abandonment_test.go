package sim

import (
	"errors"
	"slices"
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

// Phase 1 ends at a bare majority, before the other members have answered.
func TestSevereStepOfAMajorityKeepsEveryConnectedMember(t *testing.T) {
	t.Parallel()
	const deviceCount, survivorCount = 14, 11
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(deviceCount)
		devices := s.listDevices()
		s.crashDevices(devices[survivorCount:])
		s.runFor(20 * time.Second)
		var amendment membership.Amendment
		for _, d := range devices[survivorCount:] {
			amendment.Abandoned = append(amendment.Abandoned, d.id)
		}
		devices[0].process.amend(amendment)
		if !s.runUntil(time.Minute, func() bool { return s.latestView.Policy.AbandonedBefore > 0 }) {
			s.fail("set-up", "the severe step has decided no view")
		}
		if view := s.latestView; view.PresentCount != survivorCount || view.FieldSize != survivorCount {
			t.Errorf("%d members are present at a field size of %d; expected %d for both", view.PresentCount, view.FieldSize, survivorCount)
		}
	})
}

// A member has answered the operator's survey, but its reply to phase 1 is late.
func TestSevereStepOfAMinorityKeepsAMemberThatWasSurveyed(t *testing.T) {
	t.Parallel()
	const deviceCount, survivorCount = 14, 5
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(deviceCount)
		devices := s.listDevices()
		s.crashDevices(devices[survivorCount:])
		s.runFor(20 * time.Second)
		amendment := s.makeSurveyedAmendment()
		s.abandonLostState()
		late := s.selectDevices(devices[2])
		s.dropMessages(late, late.invert(), classAll)
		devices[0].process.amend(amendment)
		if !s.runUntil(time.Minute, func() bool { return s.latestView.Policy.AbandonedBefore > 0 }) {
			s.fail("set-up", "the severe step has decided no view")
		}
		if s.latestView.FieldSize != survivorCount {
			t.Errorf("the field size is %d; expected %d", s.latestView.FieldSize, survivorCount)
		}
	})
}

// The groups of the old views list replaced devices, which the survey of the last view does not name.
// So `ceres recover --abandon-missing` repeats the step for as long as shards name new ones.
func TestRepeatedSevereStepAfterReplacementsLeavesNoShardBlocked(t *testing.T) {
	t.Parallel()
	const deviceCount, survivorCount, replacementCount = 14, 5, 12
	runOnSeedCount(t, 4, func(s *simulation) {
		s.tuning.ShardCount = 256
		s.formMesh(deviceCount)
		survivors := s.listDevices()[:survivorCount]
		for range replacementCount {
			s.crashDevice(s.listReachableDevices()[survivorCount])
			s.startNewDevice(s.addSlot())
			s.runFor(20 * time.Second)
		}
		s.crashDevices(s.listReachableDevices()[survivorCount:])
		s.runFor(10 * time.Second)
		s.abandonLostState()
		s.recoverMesh(true, false)
		s.runFor(time.Minute)
		if s.latestView.PresentCount != survivorCount || s.latestView.Policy.AbandonedBefore == 0 {
			s.fail("set-up", "the severe step has left %d members; expected %d", s.latestView.PresentCount, survivorCount)
		}
		for awaited := s.listMissingDevices(survivors[0].process); len(awaited) > 0; awaited = s.listMissingDevices(survivors[0].process) {
			if !slices.ContainsFunc(awaited, func(device model.DeviceID) bool { return !s.latestView.Policy.IsAbandoned(device) }) {
				s.fail("no-progress", "shards await %d devices that are all abandoned; expected 0", len(awaited))
				return
			}
			s.applyAmendment(survivors[0], membership.Amendment{Abandoned: awaited})
			s.runFor(time.Minute)
		}
	})
}

// The member's reply to the delegate's phase 1 is late.
func TestDelegatedSevereStepKeepsASurveyedMember(t *testing.T) {
	t.Parallel()
	const deviceCount, survivorCount = 14, 5
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 2
		s.formMesh(deviceCount)
		unlisted := s.listDevices()[0]
		cut := s.startPartition(s.selectDevices(unlisted), false, time.Hour)
		s.runFor(time.Minute)
		s.crashDevices(s.listDevices()[1+survivorCount:])
		s.healPartition(cut)
		s.runFor(20 * time.Second)
		if _, member := unlisted.process.core.GetView().FindMember(unlisted.id); member != nil {
			s.fail("set-up", "the view of %s lists it; expected its eviction", unlisted.name)
		}
		amendment := s.makeSurveyedAmendment()
		s.abandonLostState()
		// The delegate is the first member that answers.
		late := s.findReachableProcess(amendment.Answering[survivorCount-1].Device).device
		s.dropMessages(s.selectDevices(late), s.selectDevices(late, unlisted).invert(), classAll)
		unlisted.process.amend(amendment)
		if !s.runUntil(time.Minute, func() bool { return s.latestView.Policy.AbandonedBefore > 0 }) {
			s.fail("set-up", "the severe step has decided no view")
		}
		if _, member := s.latestView.FindMember(late.id); member == nil || member.IsAbsent() {
			s.fail("wrong-eviction", "the severe step has evicted %s, which answered the survey", late.name)
		}
	})
}

// makeSurveyedAmendment abandons the unreachable members of the latest view, and lists the others as answering.
func (s *simulation) makeSurveyedAmendment() (amendment membership.Amendment) {
	for _, member := range s.latestView.Members {
		if s.findReachableProcess(member.Device) == nil {
			amendment.Abandoned = append(amendment.Abandoned, member.Device)
		} else {
			amendment.Answering = append(amendment.Answering, member)
		}
	}
	return amendment
}
