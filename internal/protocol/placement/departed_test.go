package placement

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestDepartedDeviceIsListedUntilTheFieldSizeCountsItAgain(t *testing.T) {
	const memberCount = 7
	view := makeView(memberCount, 1)
	departing, stopped := view.Members[0], view.Members[1]
	admitMember := func(view *View, member *model.Member) *View {
		return view.ApplyChange(&model.ViewChange{Admitted: []*model.Member{member}, FieldSizeLimit: uint32(view.FieldSize)})
	}
	view = view.ApplyChange(&model.ViewChange{Evicted: []model.DeviceID{stopped.Device}, FieldSizeLimit: memberCount})
	left := view.ApplyChange(&model.ViewChange{Removed: []model.DeviceID{departing.Device}, FieldSizeLimit: memberCount - 1})
	rejoined := admitMember(left, departing)
	for name, test := range map[string]struct {
		view     *View
		expected bool
	}{
		"leave":             {left, true},
		"rejoin":            {rejoined, true},
		"growth without it": {admitMember(admitMember(left, stopped), makeMember(99, 1)), true},
		"growth with it":    {admitMember(rejoined, stopped), false},
		"resize":            {rejoined.ApplyChange(&model.ViewChange{FieldSizeLimit: 1}), false},
		"removal":           {view.ApplyChange(&model.ViewChange{Removed: []model.DeviceID{departing.Device}, FieldSizeLimit: memberCount}), false},
	} {
		restored := BuildView(test.view.MakeSnapshot(), 1)
		if test.view.HasDeparted(departing.Device) != test.expected || restored.HasDeparted(departing.Device) != test.expected {
			t.Errorf("%s: Departed is %v, and %v from the snapshot; expected the device in it: %t", name, test.view.Departed, restored.Departed, test.expected)
		}
	}
}
