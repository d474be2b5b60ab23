package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// isolateFounder returns the founder's process and a member, neither of which knows the address of the other.
// The other two devices of the founder's view are cut off. If hasClone, the latest view lists a clone of the founder.
func (s *simulation) isolateFounder(hasClone bool) (founder, member *process) {
	s.tuning.ShardCount, s.hasDiscovery = 1, false
	s.createMesh(3, 0)
	s.runFor(20 * time.Second)
	devices := s.listDevices()
	founder = devices[0].process
	s.dropMessages(allSlots, s.selectDevices(devices[0]), classAll)
	s.dropMessages(s.selectDevices(devices[0]), allSlots, classAll)
	if hasClone {
		s.cloneDevice(devices[0], false)
	}
	s.startJoinStorm(5, time.Second)
	s.runFor(40 * time.Second)
	s.linkFaults = nil
	s.startPartition(s.selectDevices(devices[1:]...), false, time.Hour)
	for _, member = range s.listReachableProcesses() {
		member.contacts = nil
	}
	return founder, member
}

func TestCopyIsExcusedOnlyIfNeitherSideKnowsAnAddress(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(s *simulation, founder, member *process)
		isExempt bool
	}{
		"the view lists the holder as absent": {func(*simulation, *process, *process) {}, false},
		"a member has the holder as a contact": {func(_ *simulation, founder, member *process) {
			member.contacts = []model.Peer{{Address: founder.device.address}}
		}, false},
		"the holder has a member as a contact": {func(_ *simulation, founder, member *process) {
			founder.contacts = []model.Peer{{Address: member.device.address}}
		}, false},
		"no partition": {func(s *simulation, _, _ *process) { s.replacePartitionWithCrashes() }, false},
	} {
		requireNoFailure(t, func(s *simulation) {
			s.tuning.MinViewShare = 3 // No absent member is removed.
			founder, member := s.isolateFounder(false)
			test.prepare(s, founder, member)
			// The founder is the whole group of epoch 1.
			if isExempt := s.getReachableRegion().findEpochExemption(0, 1) != ""; isExempt != test.isExempt {
				t.Errorf("%s: the excuse is %t; expected %t", name, isExempt, test.isExempt)
			}
		})
	}
}

func (s *simulation) replacePartitionWithCrashes() {
	for _, d := range s.listDevices() {
		if s.isCutOff(d.slot) {
			s.crashDevice(d)
		}
	}
	s.healAllPartitions()
}

func TestReplacedProcessIsExcusedOnlyIfItReachesOnlyItsClone(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(s *simulation, founder, clone, member *process)
		isExempt bool
	}{
		"only the clone is a contact": {func(_ *simulation, _, _, _ *process) {}, true},
		"a member is a contact": {func(_ *simulation, founder, _, member *process) {
			founder.contacts = append(founder.contacts, model.Peer{Address: member.device.address})
		}, false},
		"a member's session has its address": {func(_ *simulation, founder, _, member *process) { member.learnAddress(founder.peer) }, false},
		"the clone has stopped":              {func(s *simulation, _, clone, _ *process) { s.crashDevice(clone.device) }, false},
		"no partition":                       {func(s *simulation, _, _, _ *process) { s.replacePartitionWithCrashes() }, false},
	} {
		requireNoFailure(t, func(s *simulation) {
			s.groupSize = 9 // Outside the group, the clone would drop its copy of epoch 1.
			founder, member := s.isolateFounder(true)
			clone := s.devicesByID[founder.device.id][1].process
			founder.contacts = []model.Peer{{Address: clone.device.address}}
			test.prepare(s, founder, clone, member)
			if isExempt := s.knowsNoReachablePeer(founder); isExempt != test.isExempt {
				t.Errorf("%s: the excuse is %t; expected %t", name, isExempt, test.isExempt)
			}
			if s.getReachableRegion().findEpochExemption(0, 1) != "" {
				t.Errorf("%s: epoch 1 is excused although a process with the founder's ID is connected", name)
			}
		})
	}
}

func TestMeshReachesAnEvictedFounder(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		founder, _ := s.isolateFounder(false)
		if !s.runUntil(20*time.Second, founder.isMember) {
			t.Error("the founder has not joined although the members know its address")
		}
	})
}
