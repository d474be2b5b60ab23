package export

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

func checkFileName(t rapid.TB, job *client.Job) string {
	id, name := job.ID, makeFileName(job, "")
	elements := strings.Split(name, "/")
	if !filepath.IsLocal(name) || len(elements) > 2 || strings.ContainsAny(name, "\\:*?\"<>| ~\x00\n") {
		t.Fatalf("ID %q has the file name %q", id, name)
	}
	for _, element := range elements {
		stem, _, _ := strings.Cut(element, ".")
		if stem == "" || stem[0] == '-' || len(element) > 100 || windowsDeviceName.MatchString(stem) {
			t.Fatalf("ID %q has the path element %q", id, element)
		}
	}
	return name
}

func TestFileNamesAreLocalAndDistinct(t *testing.T) {
	long := strings.Repeat("é", 120)
	ids := map[string]string{}
	for _, id := range []string{
		"a", "A", "a.", "a ", "a_", "a/", "/a", "a/b", "A/b", "a//b", `a\b`, ".", "..", "../a", "../../a", "/", "C:a", "-a",
		"con", "CON/x", "nul.txt", "\u00e9", "e\u0301", "\x00", "\n", "😀", "😁", long + "1", long + "2", long + "/1",
	} {
		folded := norm.NFC.String(cases.Fold().String(checkFileName(t, &client.Job{ID: id})))
		if other, exists := ids[folded]; exists {
			t.Errorf("IDs %q and %q share the name %q", id, other, folded)
		}
		ids[folded] = id
	}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(1, -1, model.MaxJobIDSize).Draw(t, "text")
		checkFileName(t, &client.Job{ID: text})
		origin := &client.Origin{FileName: text}
		derived := checkFileName(t, &client.Job{ID: client.DeriveJobID("", nil), Origin: origin})
		random := checkFileName(t, &client.Job{ID: client.GenerateJobID(), Origin: origin})
		if stem := sanitizeName(text) + "."; derived == random || !strings.HasPrefix(derived, stem) || !strings.HasPrefix(random, stem) {
			t.Fatalf("the names are %q and %q; expected distinct ones that start with %q", derived, random, stem)
		}
	})
}

func TestWriterKeepsEachConflictingOutput(t *testing.T) {
	directory := t.TempDir()
	var files []string
	writer, err := NewWriter(directory, func([]byte) string { return ".txt" }, func(entry *Entry) error {
		files = append(files, entry.File)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	outputs := []string{"first", "second"}
	for _, output := range outputs {
		err := writer.Add(Entry{Job: client.Job{ID: "a", State: StateConflict, Outcome: &client.Outcome{ExecutionID: output}}}, []byte(output))
		if err != nil {
			t.Fatal(err)
		}
	}
	report, err := writer.Finish("", nil, nil)
	if err != nil || report.Complete || report.ConflictCount != 2 {
		t.Fatalf("report is %+v, error %v; expected 2 conflicts", report, err)
	}
	for index, file := range files {
		content, _ := os.ReadFile(filepath.Join(directory, file))
		if string(content) != outputs[index] || !strings.HasPrefix(file, unconfirmedName) {
			t.Errorf("%s holds %q; expected %q under %s", file, content, outputs[index], unconfirmedName)
		}
	}
}

func TestMergeCopies(t *testing.T) {
	makeDone := func(execution byte, isCommitted, isCurrent bool) recordCopy {
		return recordCopy{Record: &model.Record{Outcome: &model.Outcome{ExecutionID: [16]byte{execution}}, IsCommitted: isCommitted}, isCurrent: isCurrent}
	}
	accepted := recordCopy{Record: &model.Record{}, isCurrent: true}
	saved := recordCopy{Record: &model.Record{Receipt: &model.Receipt{}}, isCurrent: true}
	for name, test := range map[string]struct {
		copies   []recordCopy
		expected []client.State
	}{
		"one flag suffices":        {[]recordCopy{saved, makeDone(1, false, true), makeDone(1, true, true)}, []client.State{client.StateCommitted}},
		"commit overrides Done":    {[]recordCopy{makeDone(2, false, true), makeDone(1, true, true)}, []client.State{client.StateCommitted}},
		"Done is no commit":        {[]recordCopy{makeDone(1, false, true), makeDone(1, false, true)}, []client.State{StateUnconfirmed}},
		"two uncommitted outcomes": {[]recordCopy{makeDone(1, false, true), makeDone(2, false, true)}, []client.State{StateUnconfirmed, StateUnconfirmed}},
		"unverified commit":        {[]recordCopy{makeDone(1, true, false)}, []client.State{StateUnconfirmed}},
		"verified elsewhere":       {[]recordCopy{makeDone(1, true, false), makeDone(1, true, true)}, []client.State{client.StateCommitted}},
		"replaced after recovery":  {[]recordCopy{makeDone(1, true, false), makeDone(2, true, true)}, []client.State{StateConflict, client.StateCommitted}},
		"Done before recovery":     {[]recordCopy{makeDone(1, false, false), makeDone(2, true, true)}, []client.State{StateConflict, client.StateCommitted}},
		"two commits":              {[]recordCopy{makeDone(1, true, true), makeDone(2, true, true)}, []client.State{StateConflict, StateConflict}},
		"saved":                    {[]recordCopy{accepted, saved}, []client.State{client.StateSaved}},
		"accepted":                 {[]recordCopy{accepted}, []client.State{StateUnconfirmed}},
	} {
		var states []client.State
		for _, merged := range mergeCopies(test.copies) {
			states = append(states, merged.State)
		}
		if !slices.Equal(states, test.expected) {
			t.Errorf("%s: states are %v; expected %v", name, states, test.expected)
		}
	}
}

// makeReplicas returns a view of five members in groups of three, and their replicas, with the group of shard 0 first.
func makeReplicas() (*placement.View, []*replica) {
	snapshot := &model.Snapshot{Epoch: 10, GroupSize: 3}
	for index := range byte(5) {
		snapshot.Members = append(snapshot.Members, &model.Member{Peer: model.Peer{Device: model.DeviceID{index + 1}}})
	}
	view := placement.BuildView(snapshot, 1)
	var replicas []*replica
	for _, member := range view.Members {
		r := &replica{device: member.Device, history: view.GetHistory()}
		if view.GetGroup(0).FindDevice(member.Device) < 0 {
			replicas = append(replicas, r)
			continue
		}
		r.shards = map[model.Shard]*wire.ShardState{0: {Coverage: model.EpochSet{{From: 1, To: 5}}, InSyncSince: 5}}
		replicas = slices.Insert(replicas, 0, r)
	}
	return view, replicas
}

func TestShardProof(t *testing.T) {
	for name, test := range map[string]struct {
		indexes       []int
		change        func(replicas []*replica)
		expectedCause string
	}{
		"all":                     {indexes: []int{0, 1, 2, 3, 4}},
		"both majorities":         {indexes: []int{0, 1, 3}},
		"minority of the group":   {indexes: []int{0, 3, 4}, expectedCause: CauseFewCopies},
		"one device twice":        {indexes: []int{0, 0, 3, 4}, expectedCause: CauseFewCopies},
		"minority of the view":    {indexes: []int{0, 1}, expectedCause: CauseLaterView},
		"outside the group":       {indexes: []int{3, 4}, expectedCause: CauseNoCopy},
		"sealed":                  {[]int{0, 1, 3}, func(r []*replica) { r[0].isSealed = true }, CauseLaterView},
		"all sealed":              {[]int{0, 1, 2, 3, 4}, func(r []*replica) { r[0].isSealed, r[1].isSealed, r[2].isSealed = true, true, true }, ""},
		"old backup":              {[]int{0, 1, 3, 4}, func(r []*replica) { r[1].history.Epoch = 8 }, CauseFewCopies},
		"one copy missed a write": {[]int{0, 1, 3}, func(r []*replica) { r[0].shards[0].InSyncSince = 6 }, ""},
		"both missed a write":     {[]int{0, 1, 3}, func(r []*replica) { r[0].shards[0].InSyncSince, r[1].shards[0].InSyncSince = 6, 7 }, CauseNoCopy},
		"fork":                    {[]int{0, 1, 2, 3, 4}, func(r []*replica) { r[4].history.Hash++ }, CauseFork},
	} {
		view, replicas := makeReplicas()
		if test.change != nil {
			test.change(replicas)
		}
		var selected []*replica
		for _, index := range test.indexes {
			selected = append(selected, replicas[index])
		}
		p := newProof(view, 0, selected)
		p.checkShard(0, selected)
		cause := ""
		for _, gap := range p.gaps.ListGaps() {
			cause += gap.Cause
		}
		if cause != test.expectedCause {
			t.Errorf("%s: cause is %q; expected %q", name, cause, test.expectedCause)
		}
	}
}

func TestGroupThatStoppedBeforeTheLastViewChangeProvesItsEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		absentCount, expectedGapCount int
	}{"all": {0, 0}, "a majority of the group": {1, 0}, "a minority of the group": {2, 1}} {
		previous, replicas := makeReplicas()
		view := previous.ApplyChange(&model.ViewChange{})
		replicas[4].history = view.GetHistory() // it is not in the group
		replicas = replicas[test.absentCount:]
		p := newProof(view, 0, replicas)
		p.previousView = previous
		p.checkShard(0, replicas)
		if gaps := p.gaps.ListGaps(); len(gaps) != test.expectedGapCount || len(gaps) > 0 && gaps[0].Cause != CauseNoCopy {
			t.Errorf("%s: the gaps are %+v; expected %d with the cause %q", name, gaps, test.expectedGapCount, CauseNoCopy)
		}
	}
}

func TestRecordedForkNeedsEveryDevice(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount, missingCount, expectedCount int
	}{"all": {5, 0, 0}, "a member's directory is absent": {4, 0, 1}, "a device is missing": {5, 1, 1}} {
		view, replicas := makeReplicas()
		view.Policy.Forks = []model.ForkRecord{{Epoch: view.Epoch - 1}}
		view.Missing.Devices = slices.Repeat([]model.MissingDevice{{Device: model.DeviceID{200}}}, test.missingCount)
		replicas = replicas[:test.replicaCount]
		p := newProof(view, 0, replicas)
		p.checkShard(0, replicas)
		if gaps := p.gaps.ListGaps(); len(gaps) != test.expectedCount || len(gaps) > 0 && (gaps[0].Cause != CauseFork || len(gaps[0].Devices) != 1) {
			t.Errorf("%s: the gaps are %+v; expected %d with the cause %q and one device", name, gaps, test.expectedCount, CauseFork)
		}
	}
}

func TestRecordedForkWithUnknownDevicesIsAGap(t *testing.T) {
	view, replicas := makeReplicas()
	view.Policy.Forks, view.Missing.IsPartial = []model.ForkRecord{{Epoch: view.Epoch - 1}}, true
	p := newProof(view, 0, replicas)
	p.checkShard(0, replicas)
	if gaps := p.gaps.ListGaps(); len(gaps) != 1 || gaps[0].Cause != CauseFork {
		t.Errorf("the gaps are %+v; expected one with the cause %q", gaps, CauseFork)
	}
}

func TestReportedForkWithoutARecordIsAGap(t *testing.T) {
	for name, test := range map[string]struct {
		forks         []model.ForkRecord
		expectedCount int
	}{"no record": {nil, 1}, "a record of an earlier fork": {[]model.ForkRecord{{Epoch: 8}}, 1}} {
		view, replicas := makeReplicas()
		view.Policy.Forks, replicas[1].HasForkReport = test.forks, true
		p := newProof(view, 0, replicas)
		p.checkShard(0, replicas)
		if gaps := p.gaps.ListGaps(); len(gaps) != test.expectedCount || len(gaps) > 0 && gaps[0].Cause != CauseFork {
			t.Errorf("%s: the gaps are %+v; expected %d with the cause %q", name, gaps, test.expectedCount, CauseFork)
		}
	}
}

func TestRecoveryAndForkVoidFlags(t *testing.T) {
	view, replicas := makeReplicas()
	check := func(p *proof, r *replica, ballotEpoch model.Epoch, expected bool) {
		t.Helper()
		if actual := p.isCurrent(r, 0, &model.Record{Ballot: model.Ballot{Epoch: ballotEpoch}}); actual != expected {
			t.Errorf("isCurrent is %t for ballot epoch %d; expected %t", actual, ballotEpoch, expected)
		}
	}
	replicas[0].shards[0].VerifiedEpoch, replicas[2].IsSetAside = 7, true
	recovered := newProof(view, 7, replicas)
	check(recovered, replicas[0], 6, true)
	check(recovered, replicas[1], 6, false)
	check(recovered, replicas[1], 7, true)
	check(recovered, replicas[2], 7, false)
	replicas[1].history.Hash++
	forked := newProof(view, 0, replicas)
	check(forked, replicas[0], 3, true)
	check(forked, replicas[0], 10, false)
}
