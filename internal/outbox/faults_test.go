package outbox

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared"
	"cepheid.example/ceres/internal/protocol/model"
)

func (meshDevice) ClaimDiskSpace(int64) error { return nil }

// reportingDevice has testProgram.
type reportingDevice struct {
	meshDevice
}

func (d *reportingDevice) OpenProgram(digest model.Digest) (io.ReadCloser, error) {
	if digest == testProgram.Digest {
		return io.NopCloser(bytes.NewReader(testModule)), nil
	}
	return d.meshDevice.OpenProgram(digest)
}

type faultFixture struct {
	*Outbox
	t    *testing.T
	mesh *reportingDevice
}

func newFaultFixture(t *testing.T) *faultFixture {
	t.Helper()
	device := &reportingDevice{meshDevice: newMeshDevice()}
	return &faultFixture{openOutbox(t, filepath.Join(t.TempDir(), DirectoryName), device), t, device}
}

func (f *faultFixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *faultFixture) restartOutbox() {
	f.Outbox = openOutbox(f.t, f.directory, f.mesh)
}

func (f *faultFixture) flushAll() {
	f.flushEntries(f.t.Context(), selectAll)
	f.flushSheets(f.t.Context(), true)
	f.reportQueuedSheets()
}

func (f *faultFixture) getJobPath(id string) string {
	return filepath.Join(f.directory, formatJobFileName(id))
}

// flipBit counts a negative offset from the end of the file.
func (f *faultFixture) flipBit(path string, offset int) {
	content, err := os.ReadFile(path)
	f.requireNoError(err)
	content[(offset+len(content))%len(content)] ^= 1
	f.requireNoError(os.WriteFile(path, content, 0o600))
}

func (f *faultFixture) publishFloods(content string) {
	_, err := f.shared.Publish(f.t.Context(), shared.Publication{Name: "floods", Content: []byte(content)})
	f.requireNoError(err)
}

func (f *faultFixture) addJobWithFloods() {
	_, err := f.Add(Job{ID: "a", Program: testProgram.Digest, Parameters: client.Parameters{SharedInputs: []string{"floods"}}})
	f.requireNoError(err)
}

func (f *faultFixture) requireUnsentSheets(expected bool) {
	f.t.Helper()
	if result, _ := f.mesh.QueryMembers(f.t.Context(), model.Query{Text: "unsent"}); result.Objections[f.mesh.ID] != expected {
		f.t.Fatalf("a query reports unsent sheets: %v; expected %v for %+v", !expected, expected, f.List())
	}
	entries, err := ReadStoredEntries(filepath.Dir(f.directory))
	if stored := slices.ContainsFunc(entries, func(entry Entry) bool { return entry.IsUnsentSheet() }); err != nil || stored != expected {
		f.t.Fatalf("the directory has unsent sheets: %v; expected %v", stored, expected)
	}
}

func TestRepeatedAttemptKeepsItsSharedInputs(t *testing.T) {
	// The mesh stops answering at each point of the first attempt in turn.
	for answerCount := int64(0); ; answerCount++ {
		f := newFaultFixture(t)
		f.publishFloods("09:00")
		f.addJobWithFloods()
		var callCount atomic.Int64
		f.mesh.Intercept = func() bool { return callCount.Add(1) <= answerCount }
		f.flushAll()
		f.mesh.Intercept = nil
		if len(f.List()) == 0 {
			return
		}
		f.restartOutbox()
		f.publishFloods("09:05")
		f.flushAll()
		requireCounts(t, f.Outbox, 0, 0)
	}
}

// A client repeats a request whose response was lost, after the node has submitted the job and the name was published again.
func TestRepeatedEnqueueIsRecognizedAfterAPublication(t *testing.T) {
	f := newFaultFixture(t)
	enqueue := func(requestID string) {
		_, err := f.Add(Job{ID: "a", Program: testProgram.Digest, Parameters: client.Parameters{SharedInputs: []string{"floods"}}, RequestID: requestID})
		f.requireNoError(err)
		f.restartOutbox()
		f.flushAll()
	}
	f.publishFloods("09:00")
	enqueue("first")
	requireCounts(t, f.Outbox, 0, 0)
	f.publishFloods("09:05")
	enqueue("first")
	requireCounts(t, f.Outbox, 0, 0)
	enqueue("second") // asks for the new version under a used ID
	requireCounts(t, f.Outbox, 0, 1)
}

func TestRejectionSurvivesRestart(t *testing.T) {
	f := newFaultFixture(t)
	f.addJobWithFloods()
	f.flushAll()
	requireCounts(t, f.Outbox, 0, 1)
	f.publishFloods("09:00")
	f.restartOutbox()
	f.flushAll()
	requireCounts(t, f.Outbox, 0, 1)
}

func TestQueueingAgainRepairsFiles(t *testing.T) {
	for _, isRejectedFirst := range []bool{false, true} {
		f := newFaultFixture(t)
		addEntries := func() string {
			addJobs(t, f.Outbox, map[string]string{"a": "input"})
			return addSheet(t, f.Outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
		}
		for _, path := range []string{f.getJobPath(addEntries()), f.getJobPath("a"), filepath.Join(f.directory, formatProgramFileName(testProgram))} {
			f.flipBit(path, -1)
		}
		if isRejectedFirst {
			f.flushAll()
			f.restartOutbox()
		}
		addEntries()
		f.flushAll()
		requireCounts(t, f.Outbox, 0, 0)
		requireCountedOutputs(t, f.mesh.meshDevice, "A,Rice,100,kg")
	}
}

func TestDamagedSheetIsUnsentUntilRemoved(t *testing.T) {
	for _, offset := range []int{0, -1} {
		f := newFaultFixture(t)
		f.flipBit(f.getJobPath(addSheet(t, f.Outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")), offset)
		f.restartOutbox()
		f.requireUnsentSheets(true)
		f.flushAll()
		f.requireUnsentSheets(true)
		f.requireNoError(f.Remove(f.List()[0].ID))
		f.requireUnsentSheets(false)
	}
}

func TestSheetIsUnsentUntilSavedWhateverItsID(t *testing.T) {
	f := newFaultFixture(t)
	addJobs(t, f.Outbox, map[string]string{"photo": "input"})
	f.requireUnsentSheets(false)
	addJobs(t, f.Outbox, map[string]string{"tally/2027-01-08/stock.csv": "input"})
	f.requireUnsentSheets(true)
	addSheet(t, f.Outbox, client.SheetOptions{Name: "bad.csv"}, "B,Rice,many,kg")
	f.flushAll()
	requireCounts(t, f.Outbox, 0, 1)
	f.requireUnsentSheets(false)
	addJobs(t, f.Outbox, map[string]string{"tally/2027-01-08/stock.csv": "another input"})
	f.flushAll()
	f.requireUnsentSheets(true)
}

func TestReadErrorAffectsOnlyItsEntry(t *testing.T) {
	f := newFaultFixture(t)
	addJobs(t, f.Outbox, map[string]string{"a": "input", "b": "input"})
	addSheet(t, f.Outbox, client.SheetOptions{Name: "b.csv"}, "B,Rice,1,kg")
	paths := []string{f.getJobPath("a"), f.getJobPath(addSheet(t, f.Outbox, client.SheetOptions{Name: "a.csv"}, "A,Rice,1,kg"))}
	for _, path := range paths {
		f.requireNoError(os.Rename(path, path+".intact"))
		f.requireNoError(os.Mkdir(path, 0o700))
	}
	f.flushAll()
	requireCounts(t, f.Outbox, len(paths), 0)
	for _, entry := range f.List() {
		if entry.Failure == "" {
			t.Errorf("entry %q has no Failure; expected the read error", entry.ID)
		}
	}
	for _, path := range paths {
		f.requireNoError(os.Remove(path))
		f.requireNoError(os.Rename(path+".intact", path))
	}
	f.flushAll()
	requireCounts(t, f.Outbox, 0, 0)
}

func TestUnopenableFileIsRejectedEntry(t *testing.T) {
	f := newFaultFixture(t)
	addJobs(t, f.Outbox, map[string]string{"intact": "input"})
	if err := os.Symlink(f.getJobPath("loop"), f.getJobPath("loop")); err != nil {
		t.Skip(err)
	}
	f.restartOutbox()
	f.flushAll()
	requireCounts(t, f.Outbox, 0, 1)
	f.requireUnsentSheets(true)
}

func TestNameRepeatsEntryThatWasQueuedWithItsDigest(t *testing.T) {
	f := newFaultFixture(t)
	f.publishFloods("09:00")
	expected := model.MakeBlobRef([]byte("09:00"))
	_, err := f.Add(Job{ID: "a", Program: testProgram.Digest, Parameters: client.Parameters{SharedInputs: []string{"floods@" + expected.Digest.String()}}})
	f.requireNoError(err)
	f.restartOutbox()
	f.addJobWithFloods()
	f.publishFloods("09:05")
	f.flushAll()
	answer, err := f.mesh.Get(t.Context(), "a", 0)
	if actual := answer.Spec.Parameters.Decode().SharedInputs; err != nil || len(actual) != 1 || actual[0] != expected {
		t.Errorf("the job has the shared inputs %v, error %v; expected %v", actual, err, expected)
	}
}
