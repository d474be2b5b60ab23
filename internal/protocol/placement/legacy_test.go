package placement

import (
	"os"
	"reflect"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// readFormat3Values returns what the code of 83571f4 has encoded: view 4, which has every tagged field of store format
// 3, and the next three decisions. The first replaces the invite as 0.2.0 did, which leaves the snapshot's fields in the
// policy. The second has a field that is retired, and the third is a resize.
func readFormat3Values(t *testing.T) (snapshot *model.Snapshot, decisions []*model.Decision) {
	content, err := os.ReadFile("testdata/format3.hex")
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Fields(string(content))
	for _, line := range lines[1:] {
		decisions = append(decisions, decodeHex(t, wire.DecisionFormat, line))
	}
	return decodeHex(t, wire.SnapshotFormat, lines[0]), decisions
}

func TestSnapshotOfStoreFormat3KeepsItsFields(t *testing.T) {
	old, _ := readFormat3Values(t)
	rewritten, err := wire.SnapshotFormat.Decode(wire.SnapshotFormat.Append(nil, BuildView(old, 2).MakeSnapshot()))
	if err != nil {
		t.Fatal(err)
	}
	for _, snapshot := range []*model.Snapshot{old, rewritten} {
		view := BuildView(snapshot, 2)
		actual := []any{view.Members[1].Version, view.Members[1].Name, view.Missing.Devices, view.Departed, view.Policy}
		expected := []any{
			"0.2.0", "pi2", []model.MissingDevice{{Device: model.DeviceID{4}, Incarnation: 1, AbsentSince: 3}}, []model.DeviceID{{3}},
			model.Policy{
				InviteGeneration: 2, RetainedDevices: []model.DeviceID{{1}, {2}}, RevokedDevices: []model.DeviceID{{9}},
				Recoveries: []model.Recovery{{Epoch: 3, Class: model.QuorumRunning}},
			},
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("the fields are %+v; expected %+v", actual, expected)
		}
	}
}

func TestViewsOfStoreFormat3KeepTheirHashes(t *testing.T) {
	snapshot, decisions := readFormat3Values(t)
	view := BuildView(snapshot, 2)
	for index, expected := range []struct {
		hash                    uint64
		kind                    model.ChangeKind
		fieldSize, missingCount int
	}{{0x90a21c0de20998, model.ChangeRoutine, 3, 1}, {0xb1f97d5b62b667, model.ChangeRoutine, 3, 1}, {0x30020d8a3451e4, model.ChangeResize, 2, 0}} {
		kind := view.GetChangeKind(decisions[index].Change)
		view = view.ApplyChange(decisions[index].Change)
		if view.GetShortHash() != expected.hash || kind != expected.kind || view.FieldSize != expected.fieldSize ||
			view.Missing.CountDevices() != expected.missingCount {
			t.Errorf("view %d has hash %x, kind %d, field size %d and %v; expected %+v",
				view.Epoch, view.GetShortHash(), kind, view.FieldSize, view.Missing, expected)
		}
		if !decisions[index].IsByRunningMajority || view.Policy.RetainedDevices != nil {
			t.Errorf("view %d retains %v after %+v; expected no device, and a running majority", view.Epoch, view.Policy.RetainedDevices, decisions[index])
		}
	}
}

// Such a change has the same limit and policy as a resize, so only its kind tells them apart.
func TestRoutineChangeOfASoleMemberIsNoResize(t *testing.T) {
	view := makeView(2, 1)
	view = view.ApplyChange(&model.ViewChange{Kind: model.ChangeSevereRecovery, Removed: []model.DeviceID{view.Members[1].Device}, FieldSizeLimit: 1})
	for kind, expectedCount := range map[model.ChangeKind]int{model.ChangeRoutine: 1, model.ChangeResize: 0} {
		next := view.ApplyChange(&model.ViewChange{Kind: kind, Policy: &view.Policy, FieldSizeLimit: 1})
		if count := next.Missing.CountDevices(); count != expectedCount {
			t.Errorf("%d devices are missing after a change of kind %d; expected %d", count, kind, expectedCount)
		}
	}
}
