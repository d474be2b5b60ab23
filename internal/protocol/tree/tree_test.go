package tree

import (
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// script is the first member of a flat view of five.
type script struct {
	*machinetest.Device
	tree *Tree
}

func newScript() *script {
	s := &script{Device: machinetest.NewMember(machinetest.MakeSnapshot(5, 5, 3))}
	s.tree = New(s.Env, func(_ *wire.RoundRequest, bit uint64) (wire.Votes, wire.Findings) {
		return wire.Votes{Present: bit}, wire.Findings{}
	})
	s.Deliver = func(from *model.Peer, envelope wire.Envelope) {
		switch message := envelope.Message.(type) {
		case *wire.RoundRequest:
			s.tree.HandleRequest(from, message)
		case *wire.RoundReply:
			s.tree.HandleReply(from, message)
		}
	}
	return s
}

func (s *script) startRound() *Round {
	round := s.tree.StartRound(wire.Call{Kind: wire.CallHeartbeat}, PresentMembers, func(*Round) {})
	s.RunFor(0)
	machinetest.TakeSent[*wire.RoundRequest](s.Device)
	return round
}

func (s *script) getBit(index int) uint64 {
	_, bit := s.tree.locateMember(index)
	return bit
}

func TestB2MemberCountsOnce(t *testing.T) {
	s := newScript()
	round := s.startRound()
	for _, members := range []uint64{s.getBit(1), s.getBit(1), s.getBit(1) | s.getBit(2), 1 << 40} {
		s.Receive(1, &wire.RoundReply{ID: round.request.ID, Votes: wire.Votes{Present: members, Confirmed: members}})
	}
	s.Receive(3, &wire.RoundReply{ID: round.request.ID + 1, Votes: wire.Votes{Present: s.getBit(3)}})
	if round.Counts.Present.Total != 3 || round.Counts.Confirmed != 2 {
		t.Errorf("the round counts %+v; expected 3 present and 2 confirmed members", round.Counts)
	}
}

func TestV1RoundReportsTheHighestAcceptedChange(t *testing.T) {
	s := newScript()
	round, changes := s.startRound(), []*model.ViewChange{{}, {}, {}}
	for index, ballotRound := range []uint64{2, 3, 1} {
		vote := wire.ViewVote{Accepted: model.Ballot{Epoch: machinetest.Epoch, Round: ballotRound}, Change: changes[index]}
		s.Receive(index+1, &wire.RoundReply{ID: round.request.ID, Votes: wire.Votes{Present: s.getBit(index + 1)}, Findings: wire.Findings{Vote: vote}})
	}
	if vote := round.Findings.Vote; vote.Accepted.Round != 3 || vote.Change != changes[1] {
		t.Errorf("the round reports %+v; expected the change of round 3", vote)
	}
}

func TestRoundIsRepeatedToSilentMembersUntilTheViewEnds(t *testing.T) {
	s := newScript()
	round := s.startRound()
	s.Receive(1, &wire.RoundReply{ID: round.request.ID, Votes: wire.Votes{Present: s.getBit(1) | s.getBit(2) | s.getBit(3)}})
	s.RunFor(time.Second / 2)
	sent := machinetest.TakeSent[*wire.RoundRequest](s.Device)
	if len(sent) == 0 || sent[0].To != s.GetPeer(4).Device {
		t.Fatalf("the retransmissions are %v; expected the first to go to member 4", sent)
	}
	s.tree.OnViewInstalled(s.Env.View)
	s.RunFor(time.Minute)
	machinetest.RequireNoneSent[*wire.RoundRequest](t, s.Device)
}
