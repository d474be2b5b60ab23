package barrier

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// script is the first member of a flat view of five, and so its own runner.
type script struct {
	*machinetest.Device
	tree   *tree.Tree
	client *Client
	runner *Runner
}

func newScript(fieldSize int) *script { return newScriptInView(5, fieldSize) }

func newScriptInView(memberCount, fieldSize int) *script {
	s := &script{Device: machinetest.NewMember(machinetest.MakeSnapshot(memberCount, fieldSize, 3))}
	s.tree = tree.New(s.Env, func(_ *wire.RoundRequest, bit uint64) (wire.Votes, wire.Findings) {
		return wire.Votes{Present: bit, Confirmed: bit}, wire.Findings{}
	})
	s.client, s.runner = NewClient(s.Env, s.tree), NewRunner(s.Env, s.tree)
	s.Deliver = func(from *model.Peer, envelope wire.Envelope) {
		switch message := envelope.Message.(type) {
		case *wire.RoundRequest:
			s.tree.HandleRequest(from, message)
		case *wire.RoundReply:
			s.tree.HandleReply(from, message)
		case *wire.BarrierRequest:
			s.runner.HandleRequest(from, message)
		case *wire.BarrierResult:
			s.client.HandleResult(message)
		}
	}
	return s
}

// requestBarrier returns the round that the request starts, and the variable that receives the barrier's epoch.
func (s *script) requestBarrier(t *testing.T, mark model.Mark) (*wire.RoundRequest, *model.Epoch) {
	t.Helper()
	result := new(model.Epoch)
	s.client.Request(mark, func(epoch model.Epoch) { *result = epoch })
	s.RunFor(s.Env.Tuning.BarrierInterval)
	return machinetest.TakeLast[*wire.RoundRequest](t, s.Device), result
}

func (s *script) replyToRound(round *wire.RoundRequest, index int, isSealed bool) {
	votes := wire.Votes{Present: 1 << s.tree.GetLayout().Locations[index].Offset}
	if !isSealed {
		votes.Confirmed = votes.Present
	}
	s.Receive(index, &wire.RoundReply{ID: round.ID, Votes: votes})
}

func TestB1BarrierNeedsAMajorityOfTheViewAndOfTheField(t *testing.T) {
	for fieldSize, expectedCount := range map[int]int{5: 3, 6: 4, 9: 5} {
		s := newScript(fieldSize)
		round, result := s.requestBarrier(t, model.Mark{})
		for count := 2; count <= expectedCount; count++ {
			s.replyToRound(round, count-1, false)
			if (*result == machinetest.Epoch) != (count == expectedCount) {
				t.Errorf("with field size %d, %d members give epoch %d; expected success from %d members", fieldSize, count, *result, expectedCount)
			}
		}
	}
}

func TestB1SealedMembersConfirmNothing(t *testing.T) {
	s := newScript(5)
	round, result := s.requestBarrier(t, model.Mark{})
	for index := 1; index < 5; index++ {
		s.replyToRound(round, index, index > 1)
	}
	if *result != 0 {
		t.Errorf("two unsealed members of five give epoch %d; expected no result", *result)
	}
}

func TestB2RoundServesOnlyEarlierRequests(t *testing.T) {
	s := newScript(5)
	firstMark, secondMark := model.Mark{Positions: 1}, model.Mark{Shard: 1, Positions: 2}
	firstRound, firstResult := s.requestBarrier(t, firstMark)
	secondRound, secondResult := s.requestBarrier(t, secondMark)
	if marks := secondRound.Call.Marks; !slices.Equal(marks, model.Marks{firstMark, secondMark}) {
		t.Errorf("the second round carries %v; expected both marks", marks)
	}
	s.replyToRound(firstRound, 1, false)
	s.replyToRound(firstRound, 2, false)
	if *firstResult == 0 || *secondResult != 0 {
		t.Errorf("the first round gives the epochs %d and %d; expected a result for the first request only", *firstResult, *secondResult)
	}
}

func TestMarksReachNoLaterEpochWithoutAFieldMajority(t *testing.T) {
	s := newScript(9)
	s.requestBarrier(t, model.Mark{Positions: 1})
	s.Env.LacksFieldMajority = true
	s.tree.OnViewInstalled(s.Env.View)
	s.runner.OnViewInstalled()
	s.RunFor(time.Minute)
	machinetest.RequireNoneSent[*wire.RoundRequest](t, s.Device)
}

func TestFallbackRunnerIsPacedOnlyWhileTheLeaderRunsRounds(t *testing.T) {
	const memberCount, requestCount, requestGap = 40, 10, 100 * time.Millisecond
	for _, isLeaderRunning := range []bool{true, false} {
		s, roundIDs := newScriptInView(memberCount, memberCount), map[uint64]bool{}
		s.Env.QuorumUntil = s.Now() + time.Hour
		s.RunFor(s.Env.Tuning.HeartbeatInterval)
		for sequence := range uint64(requestCount) {
			if isLeaderRunning {
				s.runner.ObserveRound(1, &wire.Call{IsShared: true, HasQuorum: true})
			}
			s.Receive(2, &wire.BarrierRequest{Sequence: sequence + 1})
			s.RunFor(requestGap)
			for _, sent := range machinetest.TakeSent[*wire.RoundRequest](s.Device) {
				roundIDs[sent.Message.ID] = true
			}
		}
		if isPaced := len(roundIDs) <= 2; isPaced != isLeaderRunning || len(roundIDs) == 0 {
			t.Errorf("with isLeaderRunning %t, %d rounds start in 1 s; expected 1 or 2 with a leader, and more without", isLeaderRunning, len(roundIDs))
		}
	}
}
