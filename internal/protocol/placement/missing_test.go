package placement

import (
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestMissingDevices(t *testing.T) {
	const memberCount = 5
	full := makeView(memberCount, 1)
	lost := full.Members[0]
	removal := &model.ViewChange{Removed: []model.DeviceID{lost.Device}, FieldSizeLimit: memberCount}
	view, clone := full.ApplyChange(removal), makeMember(99, 1)
	clone.Address = lost.Address
	left := full.ApplyChange(&model.ViewChange{Removed: removal.Removed, FieldSizeLimit: memberCount - 1})
	fork := &model.Policy{Forks: []model.ForkRecord{{Epoch: full.Epoch + 1}}}
	admit := func(member *model.Member) *View {
		return view.ApplyChange(&model.ViewChange{Admitted: []*model.Member{member}, FieldSizeLimit: memberCount})
	}
	revocation := &model.Policy{RevokedKeys: []model.KeyFingerprint{lost.Device.GetKeyFingerprint()}}
	abandon := func(device model.DeviceID) *View {
		policy := &model.Policy{AbandonedBefore: view.Epoch + 1, AbandonedDevices: []model.DeviceID{device}}
		return view.ApplyChange(&model.ViewChange{Policy: policy, Removed: []model.DeviceID{view.Members[0].Device}, FieldSizeLimit: 1})
	}
	for name, test := range map[string]struct {
		view          *View
		expectedCount int
	}{
		"removal":                         {view, 1},
		"joiner":                          {admit(makeMember(99, 1)), 1},
		"return":                          {admit(lost), 0},
		"clone at its address":            {admit(clone), 1},
		"fork":                            {full.ApplyChange(&model.ViewChange{Policy: fork, FieldSizeLimit: memberCount}), 1},
		"resize":                          {view.ApplyChange(&model.ViewChange{FieldSizeLimit: 1}), 0},
		"severe step that evicts another": {abandon(lost.Device), 1},
		"severe step for a member":        {abandon(view.Members[0].Device), 1},
		"revocation":                      {view.ApplyChange(&model.ViewChange{Policy: revocation, FieldSizeLimit: memberCount}), 0},
		"leave":                           {left, 0},
	} {
		if test.view.Missing.CountDevices() != test.expectedCount {
			t.Errorf("%s: Missing is %v; expected %d devices", name, test.view.Missing, test.expectedCount)
		}
		if restored := BuildView(test.view.MakeSnapshot(), 1); restored.Missing.CountDevices() != test.expectedCount || !reflect.DeepEqual(restored.Policy, test.view.Policy) {
			t.Errorf("%s: the snapshot gives %v and %v; expected %v and %v", name, restored.Missing, restored.Policy, test.view.Missing, test.view.Policy)
		}
	}
}

func TestOnlyAResizeClearsTheMissingDevicesOfASoleMember(t *testing.T) {
	full := makeView(3, 1)
	cutOff, abandoned := full.Members[1].Device, full.Members[2].Device
	severe := &model.Policy{TrustedBefore: full.Epoch + 1, AbandonedBefore: full.Epoch + 1, AbandonedDevices: []model.DeviceID{abandoned}}
	view := full.ApplyChange(&model.ViewChange{Policy: severe, Removed: []model.DeviceID{cutOff, abandoned}, FieldSizeLimit: 1})
	if view.FieldSize != 1 {
		t.Fatalf("FieldSize is %d; expected 1", view.FieldSize)
	}
	amendPolicy := func(amend func(*model.Policy)) model.ViewChange {
		policy := view.Policy
		amend(&policy)
		return model.ViewChange{Policy: &policy}
	}
	for name, test := range map[string]struct {
		change        model.ViewChange
		expectedCount int
	}{
		"restart":                      {model.ViewChange{Admitted: []*model.Member{view.Members[0]}}, 1},
		"joiner":                       {model.ViewChange{Admitted: []*model.Member{makeMember(99, 1)}}, 1},
		"return":                       {model.ViewChange{Admitted: []*model.Member{full.Members[1]}}, 0},
		"mild step":                    {amendPolicy(func(p *model.Policy) { p.TrustedBefore++ }), 1},
		"new invite":                   {amendPolicy(func(p *model.Policy) { p.InviteGeneration = 2 }), 1},
		"revocation of another device": {amendPolicy(func(p *model.Policy) { p.RevokedKeys = []model.KeyFingerprint{cutOff.GetKeyFingerprint() + 1} }), 1},
		"fork":                         {amendPolicy(func(p *model.Policy) { p.Forks = []model.ForkRecord{{Epoch: view.Epoch + 1}} }), 2},
		"resize":                       {amendPolicy(func(*model.Policy) {}), 0},
	} {
		test.change.FieldSizeLimit = 1
		if missing := view.ApplyChange(&test.change).Missing; missing.CountDevices() != test.expectedCount {
			t.Errorf("%s: Missing is %v; expected %d devices", name, missing, test.expectedCount)
		}
	}
}

func TestDroppedMissingDevicesStillCount(t *testing.T) {
	const memberCount, removedCount = 3 * model.MaxMissingDevices, model.MaxMissingDevices + 1
	view := makeView(memberCount, 1)
	removed, removal := view.Members[:removedCount], &model.ViewChange{FieldSizeLimit: memberCount}
	for _, member := range removed {
		removal.Removed = append(removal.Removed, member.Device)
	}
	view = view.ApplyChange(removal)
	if len(view.Missing.Devices) != model.MaxMissingDevices {
		t.Errorf("Missing has %d devices; expected %d", len(view.Missing.Devices), model.MaxMissingDevices)
	}
	view = view.ApplyChange(&model.ViewChange{Admitted: append([]*model.Member{makeMember(memberCount, 1)}, removed[1:]...), FieldSizeLimit: memberCount})
	if missing := BuildView(view.MakeSnapshot(), 1).Missing; missing.CountDevices() != 1 {
		t.Errorf("CountDevices is %d; expected 1", missing.CountDevices())
	}
}
