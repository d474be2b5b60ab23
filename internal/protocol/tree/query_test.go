package tree

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestQueryEndsAtAMajorityOnlyIfAskedTo(t *testing.T) {
	for _, endsAtMajority := range []bool{false, true} {
		s := newScript()
		s.Env.ObjectsTo = func(string) bool { return false }
		var result model.QueryResult
		s.tree.QueryMembers(model.Query{Text: "q", EndsAtMajority: endsAtMajority}, func(answered model.QueryResult) { result = answered })
		s.RunFor(0)
		roundID := s.tree.rounds[0].request.ID
		for index := 1; index <= 2; index++ {
			s.Receive(index, &wire.RoundReply{ID: roundID, Votes: wire.Votes{Present: s.getBit(index)}})
		}
		if hasEnded := result.Objections != nil; hasEnded != endsAtMajority {
			t.Errorf("with EndsAtMajority=%t, the result after 3 of 5 answers is %v", endsAtMajority, result)
		}
	}
}

func TestReplyReportsARefusedForkAndAMissingResponder(t *testing.T) {
	s := newScript()
	s.Env.HasRefusedFork = func() bool { return true }
	s.Receive(1, &wire.RoundRequest{ID: 7, Origin: 2, Call: &wire.Call{Query: "q"}})
	if findings := machinetest.TakeLast[*wire.RoundReply](t, s.Device).Findings.Query; !findings.HasRefusedFork || len(findings.ObjectorIndexes) != 1 {
		t.Errorf("the findings are %+v; expected a refused fork and an objection", findings)
	}
}
