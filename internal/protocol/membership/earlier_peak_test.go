package membership

import (
	"fmt"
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
	if err := checkEarlierPeak(replayRestartsBeforeUpgrade(t), 7); err != nil {
		t.Error(err)
	}
}

func TestV6FieldSizeAfterAnUpgradeIgnoresRestartsBeforeTheCheckpoint(t *testing.T) {
	s := replayRestartsBeforeUpgrade(t)
	s.membership.leader.ledger.PutCheckpoint(s.Env.View.MakeSnapshot())
	if err := checkEarlierPeak(s, 7); err != nil {
		t.Error(err)
	}
}

func replayRestartsBeforeUpgrade(t *testing.T) *script {
	t.Helper()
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
	return s
}

func checkEarlierPeak(s *script, expected int) error {
	var change model.ViewChange
	s.membership.leader.restoreEarlierPeak(&change)
	if actual := int(change.EarlierPeak); actual != expected {
		return fmt.Errorf("the earlier peak is %d; expected %d", actual, expected)
	}
	return nil
}
