package sim

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// isolateLaggingDevice returns an evicted device that keeps a view of three, and the five members that this view does not list.
// The other two devices of its view are cut off. If receivesFromNewcomers, it has had messages from the five, but no view.
func (s *simulation) isolateLaggingDevice(receivesFromNewcomers bool) (*process, []*device) {
	s.tuning.ShardCount, s.hasDiscovery = 1, false
	s.formMesh(3)
	lagging, classes := s.listDevices()[2], classAll
	if receivesFromNewcomers {
		classes = classViewTransfer | classRound
	}
	s.dropMessages(allSlots, s.selectDevices(lagging), classes)
	s.startJoinStorm(5, time.Second)
	s.runFor(20 * time.Second)
	newcomers := s.listDevices()[3:]
	if receivesFromNewcomers {
		newcomers[0].process.sendViewHint(lagging.process)
	}
	s.runFor(20 * time.Second)
	fault := s.linkFaults[0]
	fault.classes = classAll
	s.startPartition(s.selectDevices(s.listDevices()[:2]...), false, time.Hour)
	s.runFor(20 * time.Second) // Members poll their contacts while they have no leader.
	s.removeLinkFault(fault)
	return lagging.process, newcomers
}

func (p *process) sendViewHint(receiver *process) {
	view := p.core.GetView()
	p.Send(receiver.peer, wire.Envelope{Epoch: view.Epoch, BranchHash: view.GetBranchHash(), Message: &wire.ViewHint{}})
}

func TestLaggingDeviceJoinsThroughEarlierSender(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		p, _ := s.isolateLaggingDevice(true)
		if s.knowsNoReachablePeer(p) {
			t.Error("the device is excused although a reachable member sent it a later epoch")
		}
		if !s.runUntil(20*time.Second, p.isMember) {
			t.Errorf("the device has view %d and is not a member of view %d", p.core.GetView().Epoch, s.latestView.Epoch)
		}
	})
}

func TestMembersFindDeviceThatKnowsOnlyUnreachableAddresses(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		p, _ := s.isolateLaggingDevice(false)
		if !s.runUntil(20*time.Second, p.isMember) {
			t.Errorf("the device has view %d and is not a member of view %d", p.core.GetView().Epoch, s.latestView.Epoch)
		}
	})
}

func TestRestartedDeviceUsesRememberedPeers(t *testing.T) {
	requireNoFailure(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(8)
		devices := s.listDevices()
		s.restartDevice(devices[0])
		for _, other := range devices[1:] {
			if address := other.address; slices.Contains(devices[0].rememberedPeers, address) && !slices.Contains(devices[0].process.contacts, model.Peer{Address: address}) {
				t.Errorf("remembered address %s is no contact", address)
			}
		}
		if count := len(devices[0].rememberedPeers); count < 6 {
			t.Errorf("%d remembered peers; expected at least 6 of 7", count)
		}
	})
}

// decideView installs the successor of the latest view on devices, as if sender had announced it.
func (s *simulation) decideView(change *model.ViewChange, sender *device, devices []*device) {
	change.FieldSizeLimit = uint32(s.latestView.FieldSize)
	decision := &model.Decision{ParentHash: s.latestView.GetShortHash(), Change: change}
	injectMessage(&wire.ViewDecisions{From: s.latestView.Epoch, Decisions: []*model.Decision{decision}}, sender, devices)
}

func injectMessage(message wire.Message, sender *device, receivers []*device) {
	for _, d := range receivers {
		d.process.handleEvent(&event{kind: eventMessage, sender: sender.process.peer, receiver: d, envelope: wire.Envelope{Message: message}})
	}
}

// TestShardRecoversAfterTwoGroupsSkipViews cuts off a group together with its next member. The
// majority closes an epoch, replaces one member and evicts the rest, which return by a snapshot.
func TestShardRecoversAfterTwoGroupsSkipViews(t *testing.T) {
	for name, test := range map[string]struct {
		cutEpoch            model.Epoch
		isReplacedDestroyed bool
	}{
		"all members return":                {},
		"the replaced member is destroyed":  {isReplacedDestroyed: true},
		"a checkpoint follows the interval": {cutEpoch: 62},
	} {
		t.Run(name, func(t *testing.T) {
			requireNoFailure(t, func(s *simulation) {
				s.tuning.ShardCount, s.groupSize, s.tuning.ViewHistoryLength = 1, 3, 2
				s.formMesh(12)
				group := s.listGroupDevices(s.latestView.GetGroup(0))
				replaced := group[0]
				for s.latestView.Epoch < test.cutEpoch {
					s.decideView(&model.ViewChange{}, replaced, s.listDevices())
				}
				nextView := s.latestView.ApplyChange(&model.ViewChange{Removed: []model.DeviceID{replaced.id}})
				isolated := append(s.listGroupDevices(nextView.GetGroup(0)), replaced)
				s.dropMessages(allSlots, s.selectDevices(isolated...), classAll)
				others := removeDevices(s.listDevices(), isolated...)
				s.decideView(&model.ViewChange{}, replaced, others)
				s.decideView(&model.ViewChange{Removed: []model.DeviceID{replaced.id}}, replaced, others)
				s.runFor(20 * time.Second)
				injectMessage(&wire.ViewSnapshot{Snapshot: s.latestView.MakeSnapshot()}, others[0], isolated)
				if test.isReplacedDestroyed {
					s.destroyDevice(replaced)
				}
				s.linkFaults = nil
				s.runFor(10 * time.Second)
				s.finishScenario()
				if stall := s.findUnreadyDevice(func(model.Shard) bool { return false }); stall != "" {
					t.Errorf("a stall was excused: %s", stall)
				}
			})
		})
	}
}

// The group skips the end of its interval and remains the group, so only devices that never held the shard store that view.
func TestShardRecoversAfterItsOnlyGroupSkipsViews(t *testing.T) {
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount, s.groupSize, s.tuning.ViewHistoryLength = 1, 3, 2
		s.formMesh(9)
		group := s.listGroupDevices(s.latestView.GetGroup(0))
		others := removeDevices(s.listDevices(), group...)
		readmitted := *s.latestView.GetGroup(0).Members[0]
		readmitted.Incarnation += 2
		for _, change := range []*model.ViewChange{{}, {Admitted: []*model.Member{&readmitted}}, {}} {
			s.decideView(change, group[0], others)
		}
		injectMessage(&wire.ViewSnapshot{Snapshot: s.latestView.MakeSnapshot()}, others[0], group)
		s.runFor(10 * time.Second)
		s.finishScenario()
		if stall := s.findUnreadyDevice(func(model.Shard) bool { return false }); stall != "" {
			t.Errorf("a stall was excused: %s", stall)
		}
	})
}
