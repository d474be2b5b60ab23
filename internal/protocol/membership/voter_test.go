package membership

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestV1VoteIsDurableBeforeTheReply(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.receiveCall(wire.Call{Kind: wire.CallAccept, Ballot: makeBallot(2), Change: &model.ViewChange{FieldSizeLimit: 4}})
	machinetest.RequireNoneSent[*wire.RoundReply](t, s.Device)
	s.FinishSyncs()
	if reply := machinetest.TakeLast[*wire.RoundReply](t, s.Device); reply.Votes.Granted == 0 {
		t.Fatalf("the reply is %+v; expected an acceptance", reply)
	}
	s.restartProcess(Origin{})
	if reply := s.exchangeCall(wire.Call{Kind: wire.CallPrepare, Ballot: makeBallot(1)}); reply.Votes.Granted != 0 || reply.Findings.Vote.Promised != makeBallot(2) {
		t.Errorf("a lower ballot gets %+v; expected a refusal that names round 2", reply)
	}
	vote := s.exchangeCall(wire.Call{Kind: wire.CallPrepare, Ballot: makeBallot(3)}).Findings.Vote
	if vote.Accepted != makeBallot(2) || vote.Change == nil || vote.Change.FieldSizeLimit != 4 {
		t.Errorf("a higher ballot gets %+v; expected the change of round 2", vote)
	}
}

func TestV3AcceptanceCarriesTheMarksAndSeals(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s, marks := newScript(t, machinetest.MakeSnapshot(5, 5, 3)), model.Marks{{Positions: 1}}
		if reply := s.exchangeCall(wire.Call{Kind: wire.CallBarrier, Marks: marks}); reply.Votes.Confirmed == 0 {
			t.Fatalf("a barrier gets %+v; expected a confirmation", reply)
		}
		if isRestarted {
			s.restartProcess(Origin{})
		}
		accept := wire.Call{Kind: wire.CallAccept, Ballot: makeBallot(1), Change: &model.ViewChange{}}
		if actual := s.exchangeCall(accept).Findings.Marks; !slices.Equal(actual, marks) {
			t.Errorf("restarted %t: the acceptance carries %v; expected %v", isRestarted, actual, marks)
		}
		if reply := s.exchangeCall(wire.Call{Kind: wire.CallBarrier}); reply.Votes.Confirmed != 0 {
			t.Errorf("restarted %t: a barrier after the acceptance gets %+v; expected no confirmation", isRestarted, reply)
		}
	}
}

func TestV4RestartedProcessVotesButConfirmsNoBarrier(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
		s.restartProcess(Origin{IsCopy: isCopy})
		votes := s.exchangeCall(wire.Call{Kind: wire.CallPrepare, Ballot: makeBallot(1)}).Votes
		if votes.Granted == 0 || votes.Restarted == 0 || votes.Confirmed != 0 || (votes.Copied != 0) != isCopy || (votes.MarksLost != 0) != isCopy {
			t.Errorf("copy %t: the votes are %+v; expected a restarted promise, with lost marks only for a copy", isCopy, votes)
		}
	}
}

func TestV5RestartedProcessSearchesBeforeItAnswersACandidate(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(5, 5, 3))
	s.restartProcess(Origin{})
	s.receiveCall(wire.Call{Kind: wire.CallHeartbeat})
	s.FinishSyncs()
	machinetest.RequireNoneSent[*wire.RoundReply](t, s.Device)
	s.RunFor(searchHeartbeats * s.Env.Tuning.HeartbeatInterval)
	s.receiveCall(wire.Call{Kind: wire.CallHeartbeat})
	s.FinishSyncs()
	machinetest.TakeLast[*wire.RoundReply](t, s.Device)
}

func TestB5WitnessedMarkClosesTheEpochThatEndsItsInterval(t *testing.T) {
	for _, endsInterval := range []bool{false, true} {
		s := newScript(t, machinetest.MakeSnapshot(5, 5, 5))
		request := &wire.WitnessRequest{Epoch: machinetest.Epoch, Position: 2}
		s.Receive(1, request)
		machinetest.RequireNoneSent[*wire.WitnessReply](t, s.Device)
		s.FinishSyncs()
		machinetest.TakeLast[*wire.WitnessReply](t, s.Device)

		change := &model.ViewChange{}
		if endsInterval {
			change.Removed = []model.DeviceID{s.GetPeer(4).Device}
		}
		marks := s.exchangeCall(wire.Call{Kind: wire.CallAccept, Ballot: makeBallot(1), Change: change}).Findings.Marks
		s.Receive(1, request)
		s.FinishSyncs()
		isWitnessedAgain := len(machinetest.TakeSent[*wire.WitnessReply](s.Device)) > 0
		if marks.Get(0).Contains(2) != endsInterval || isWitnessedAgain == endsInterval {
			t.Errorf("interval ends %t: the acceptance carries %v, and a later mark is witnessed: %t", endsInterval, marks, isWitnessedAgain)
		}
	}
}
