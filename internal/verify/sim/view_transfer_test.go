package sim

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// deliverEnvelope passes message to p as sent by from in epoch, and runs until p has answered.
func (s *simulation) deliverEnvelope(p *process, from *model.Peer, epoch model.Epoch, message wire.Message) {
	p.scheduleCallback(0, func() {
		p.core.HandleEnvelope(from, wire.Envelope{Epoch: epoch, BranchHash: s.latestView.GetBranchHash(), Message: message})
	})
	s.runFor(50 * time.Millisecond)
}

// A full queue rarely passes all fragments of a long reply, and the repeated replies keep it full.
func TestViewTransferGrowsOnlyWithAcknowledgements(t *testing.T) {
	t.Parallel()
	requireNoFailure(t, func(s *simulation) {
		const maxReplyCount = 4
		s.tuning.ShardCount = 1
		s.formMesh(100)
		server, listed := s.listDevices()[0].process, s.listDevices()[1]
		var reply *wire.ViewDecisions
		s.onSend = func(sent sentMessage) {
			if decisions, isReply := sent.message.(*wire.ViewDecisions); isReply && sent.sender == server.device {
				reply = decisions
			}
		}
		// The unlisted device goes first, so that the transfers of the forming have expired for the listed one.
		for index, requester := range []*model.Peer{{Device: model.DeviceID{1}, Incarnation: 1}, listed.process.peer} {
			name := []string{"unlisted", "listed"}[index]
			requestViews := func(epoch model.Epoch) (nextEpoch model.Epoch, size int) {
				reply = &wire.ViewDecisions{}
				s.deliverEnvelope(server, requester, epoch, &wire.ViewRequest{})
				return epoch + model.Epoch(len(reply.Decisions)), len(wire.AppendEnvelope(nil, server.peer, wire.Envelope{Message: reply}))
			}
			for range 3 {
				s.runFor(2 * time.Second)
				if nextEpoch, size := requestViews(1); nextEpoch == 1 || size > datagramPayloadSize {
					t.Errorf("%s: a first reply has %d decisions in %d bytes; expected some, in at most %d", name, nextEpoch-1, size, datagramPayloadSize)
				}
			}
			s.runFor(2 * time.Second)
			epoch := model.Epoch(1)
			for range maxReplyCount {
				epoch, _ = requestViews(epoch)
			}
			if epoch != s.latestView.Epoch {
				t.Errorf("%s: %d acknowledged replies reach epoch %d; expected %d", name, maxReplyCount, epoch, s.latestView.Epoch)
			}
		}
	})
}

func TestUnansweredViewFetchesBackOff(t *testing.T) {
	t.Parallel()
	runOnSeedCount(t, 3, func(s *simulation) {
		const minCount, maxCount = 12, 36
		s.tuning.ShardCount = 1
		s.formMesh(3)
		laggard, source := s.listDevices()[0].process, &model.Peer{Device: model.DeviceID{1}, Incarnation: 1}
		sendHints := func() (requestCount int) {
			s.onSend = func(sent sentMessage) {
				if _, isRequest := sent.message.(*wire.ViewRequest); isRequest && sent.receiver == nil {
					requestCount++
				}
			}
			for endTime := s.now + time.Minute; s.now < endTime; {
				s.deliverEnvelope(laggard, source, s.latestView.Epoch+2, &wire.ViewHint{})
			}
			return requestCount
		}
		sendHints()
		if count := sendHints(); count < minCount || count > maxCount {
			t.Errorf("%d ViewRequest messages in the second minute; expected %d to %d", count, minCount, maxCount)
		}
	})
}

// Admitted newcomers that receive no view would leave the other members without a majority.
func TestNewcomerIsAdmittedOnlyWithARecentView(t *testing.T) {
	t.Parallel()
	runOnSeeds(t, func(s *simulation) {
		s.tuning.ShardCount = 1
		s.formMesh(5)
		members, newcomer := s.listDevices(), s.startNewDevice(s.addSlot())
		s.onSend = func(sent sentMessage) {
			if sent.sender == newcomer && newcomer.process.core.GetView() != nil {
				s.onSend = nil
				s.dropMessages(s.selectDevices(newcomer), allSlots, classAll)
				s.dropMessages(allSlots, s.selectDevices(newcomer), classAll)
			}
		}
		s.runFor(10 * time.Second)
		for _, d := range members[:3] {
			s.restartDevice(d)
			s.runFor(10 * time.Second)
		}
		s.linkFaults = nil
		s.dropMessages(allSlots, s.selectDevices(newcomer), classAll)
		if s.runUntil(20*time.Second, func() bool { return s.latestView.FindPresentMember(newcomer.id) != nil }) {
			t.Errorf("view %d admits a newcomer that has view %d", s.latestView.Epoch, newcomer.process.core.GetView().Epoch)
		}
		s.linkFaults = nil
		if !s.runUntil(20*time.Second, newcomer.process.isMember) {
			s.fail("no-progress", "the newcomer is no member 20 s after it can receive again")
		}
	})
}
