package export

import (
	"testing"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestSumUsesOnlyTheCommittedOutcomeOfADecision(t *testing.T) {
	makeCopy := func(value string, isCurrent bool) recordCopy {
		job := model.Job{ID: "ceres/site-decision/0", Spec: model.Spec{Program: model.MakeBlobRef(event.GetModule()), Input: model.MakeBlobRef([]byte(value))}}
		outcome := &model.Outcome{Output: []byte(value), OutputRef: job.Spec.Input}
		copy(outcome.ExecutionID[:], job.Spec.Input.Digest[:])
		return recordCopy{Record: &model.Record{Job: job, Outcome: outcome, IsCommitted: true}, isCurrent: isCurrent}
	}
	directories, err := OpenDirectories(nil)
	if err != nil {
		t.Fatal(err)
	}
	conflictCount := 0
	writer, err := NewWriter(t.TempDir(), func([]byte) string { return ".txt" }, func(entry *Entry) error {
		if entry.State == StateConflict {
			conflictCount++
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	err = directories.exportJob([]recordCopy{
		makeCopy(`{"action":"excuse","nonce":"given-up","day":"2026-03-01","sites":["Hilltop"]}`, false),
		makeCopy(`{"action":"expect","nonce":"current","day":"2026-03-01","sites":["Hilltop"]}`, true),
	}, "", writer)
	if err != nil {
		t.Fatal(err)
	}
	sum, err := directories.SumDay(t.Context(), "2026-03-01")
	if err != nil || len(sum.SiteDecisions) != 1 || sum.SiteDecisions[0].ID != "current" || conflictCount != 1 {
		t.Errorf("the decisions are %+v, with %d conflicts and error %v; expected the current one and 1 conflict", sum.SiteDecisions, conflictCount, err)
	}
}

func TestSumFromDirectoriesListsTheMissingShards(t *testing.T) {
	directories, err := OpenDirectories(nil)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := directories.Export(t.Context(), "", nil); err != nil {
		t.Fatal(err)
	}
	sum, err := directories.SumDay(t.Context(), "2026-03-01")
	if err != nil {
		t.Fatal(err)
	}
	if sum.Complete || len(sum.FailedShards) != model.ShardCount {
		t.Errorf("Complete is %t with %d FailedShards; expected false and %d", sum.Complete, len(sum.FailedShards), model.ShardCount)
	}
}

func TestOldBackupProvesNoEmptyOutbox(t *testing.T) {
	view, _ := makeReplicas()
	view.Epoch += 5
	member, departed := view.Members[0], model.MissingDevice{Device: model.DeviceID{200}, Incarnation: 7, AbsentSince: 10}
	view.Missing.Devices = []model.MissingDevice{departed}
	for name, test := range map[string]struct {
		replica replica
		isProof bool
	}{
		"current member":            {replica{device: member.Device, history: view.GetHistory()}, true},
		"backup of a member":        {replica{device: member.Device, incarnation: member.Incarnation}, false},
		"departed device":           {replica{device: departed.Device, incarnation: 7, history: model.History{Epoch: 9}}, true},
		"backup of its last run":    {replica{device: departed.Device, incarnation: 7, history: model.History{Epoch: 2}}, false},
		"backup of its earlier run": {replica{device: departed.Device, incarnation: 5, history: model.History{Epoch: 9}}, false},
	} {
		directories := &Directories{view: view, replicas: []*replica{&test.replica}}
		if hasSheets, isKnown := directories.collectOutboxStates()[test.replica.device]; hasSheets || isKnown != test.isProof {
			t.Errorf("%s: the outbox is known: %t; expected %t", name, isKnown, test.isProof)
		}
	}
}

func TestMissingDevicesOfEveryCurrentDirectoryCount(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		view, _ := makeReplicas()
		view.Epoch += 5
		witness := &replica{device: view.Members[0].Device, missing: model.MissingDevices{Devices: []model.MissingDevice{{Device: model.DeviceID{200}}, {Device: view.Members[1].Device}}}}
		expectedCount := 0 // A resize may have given the device up since the backup.
		if !isBackup {
			witness.history, expectedCount = view.GetHistory(), 1
		}
		directories := &Directories{view: view, replicas: []*replica{witness, witness}}
		directories.mergeMissingDevices()
		if count := view.Missing.CountDevices(); count != expectedCount {
			t.Errorf("with isBackup %t, %d devices are missing; expected %d", isBackup, count, expectedCount)
		}
	}
}

func TestMissingDevicesOfADepartedDirectoryDoNotCount(t *testing.T) {
	view, _ := makeReplicas()
	departed := model.MissingDevice{Device: model.DeviceID{200}, AbsentSince: view.Epoch - 3}
	view.Missing.Devices = []model.MissingDevice{departed}
	hasLeftSince := model.MissingDevices{Devices: []model.MissingDevice{{Device: model.DeviceID{201}}}}
	directories := &Directories{view: view, replicas: []*replica{{device: departed.Device, history: model.History{Epoch: view.Epoch - 4}, missing: hasLeftSince}}}
	directories.mergeMissingDevices()
	if count := view.Missing.CountDevices(); count != 1 {
		t.Errorf("%d devices are missing; expected 1", count)
	}
}
