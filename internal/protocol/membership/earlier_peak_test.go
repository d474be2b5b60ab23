package membership

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/machine/machinetest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func TestV6FieldSizeAfterAnUpgradeCountsTheDevicesThatStoppedForIt(t *testing.T) {
	// Only disk formats 1 and 2 have no limit.
	for fieldSizeLimit, expected := range map[uint32]int{0: 7, 1: 2} {
		s := newScript(t, machinetest.MakeSnapshot(7, 7, 3))
		for len(s.Env.View.Members) > 2 {
			change := &model.ViewChange{Removed: []model.DeviceID{s.Env.View.Members[2].Device}, FieldSizeLimit: fieldSizeLimit}
			s.membership.installer.applyDecision(&model.Decision{ParentHash: s.Env.View.GetShortHash(), Change: change})
		}
		s.FinishSyncs()
		s.restartProcess(Origin{})
		round := s.awaitRound()
		for round.Call.Kind != wire.CallAccept {
			if round = s.grantRound(round, wire.Findings{}, 1); round == nil {
				round = s.awaitRound()
			}
		}
		if actual := s.Env.View.ApplyChange(round.Call.Change).FieldSize; actual != expected {
			t.Errorf("after changes with FieldSizeLimit %d, the field size is %d; expected %d", fieldSizeLimit, actual, expected)
		}
	}
}

func TestV6FieldSizeAfterAnUpgradeIgnoresRestarts(t *testing.T) {
	s := newScript(t, machinetest.MakeSnapshot(7, 7, 3))
	members := s.Env.View.Members
	var changes []*model.ViewChange
	for _, member := range members[2:] {
		changes = append(changes, &model.ViewChange{Removed: []model.DeviceID{member.Device}})
	}
	// Member 1 restarts twice. Member 2 returns, and then restarts.
	for _, index := range []int{1, 1, 2, 2} {
		changes = append(changes, &model.ViewChange{Admitted: []*model.Member{members[index]}})
	}
	for _, change := range changes {
		s.membership.installer.applyDecision(&model.Decision{ParentHash: s.Env.View.GetShortHash(), Change: change})
	}
	var change model.ViewChange
	s.membership.leader.restoreEarlierPeak(&change)
	if actual := change.GetEarlierPeak(); actual != 7 {
		t.Errorf("the earlier peak is %d; expected 7", actual)
	}
}
