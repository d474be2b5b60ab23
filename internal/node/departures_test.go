package node

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
)

func TestTurnoverListsDevicesUntilTheyReturn(t *testing.T) {
	t.Parallel()
	makeMember := func(id byte) *model.Member { return &model.Member{Peer: model.Peer{Device: model.DeviceID{id}}} }
	view := placement.BuildView(&model.Snapshot{Epoch: 1, GroupSize: 1, Members: []*model.Member{makeMember(1), makeMember(2), makeMember(3), makeMember(4)}}, 1)
	turnover := &Turnover{}
	for _, step := range []struct {
		change   model.ViewChange
		expected []byte
	}{
		{model.ViewChange{Removed: []model.DeviceID{{4}}, Evicted: []model.DeviceID{{2}}, Admitted: []*model.Member{makeMember(3), makeMember(5)}}, []byte{2, 4}},
		{model.ViewChange{Removed: []model.DeviceID{{1}, {2}}, Admitted: []*model.Member{makeMember(4)}}, []byte{2, 1}},
	} {
		previous := view
		view = view.ApplyChange(&step.change)
		turnover = turnover.applyView(previous, view, time.Time{})
		var ids []byte
		for _, departure := range turnover.Departures {
			ids = append(ids, departure.Member.Device[0])
		}
		if !slices.Equal(ids, step.expected) {
			t.Errorf("view %d has the departures %v; expected %v", view.Epoch, ids, step.expected)
		}
	}
}
