package tree

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestSurveyCountsDevicesThatOnlyOthersMiss(t *testing.T) {
	s := newScript()
	var survey model.OutboxSurvey
	s.tree.SurveyOutboxes(func(result model.OutboxSurvey) { survey = result })
	s.RunFor(0)
	roundID := s.tree.rounds[0].request.ID
	for index, count := range []uint32{0, 12, 9, 0} {
		findings := wire.Findings{Outboxes: wire.OutboxFindings{MissingCount: count}}
		s.Receive(index+1, &wire.RoundReply{ID: roundID, Votes: wire.Votes{Present: s.getBit(index + 1)}, Findings: findings})
	}
	if survey.UnnamedCount != 12 {
		t.Errorf("UnnamedCount is %d; expected 12", survey.UnnamedCount)
	}
}

func TestSurveyCountsARefusedFork(t *testing.T) {
	s := newScript()
	s.Env.HasRefusedFork = func() bool { return true }
	s.Receive(1, &wire.RoundRequest{ID: 7, Origin: 2, Call: &wire.Call{IsOutboxSurvey: true}})
	if count := machinetest.TakeLast[*wire.RoundReply](t, s.Device).Findings.Outboxes.MissingCount; count != 1 {
		t.Errorf("the reply counts %d missing devices; expected 1", count)
	}
}
