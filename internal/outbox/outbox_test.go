package outbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/crew/shared/sharedtest"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

var (
	testModule  = []byte("module")
	testProgram = model.MakeBlobRef(testModule)
)

// fakeDevice saves a job unless causes holds its ID, or the empty ID for all jobs.
type fakeDevice struct {
	sheet.Device // for the reads, which only sheets need
	sharedtest.Catalog
	mutex        sync.Mutex
	module       []byte
	causes       map[string]model.Cause
	savedInputs  map[string]string
	attemptCount int
	onSubmit     func()
}

func newFakeDevice() *fakeDevice {
	return &fakeDevice{module: testModule, causes: map[string]model.Cause{}, savedInputs: map[string]string{}, onSubmit: func() {}}
}

func (*fakeDevice) SetAnswersQueries(bool) {}

func (*fakeDevice) ReplaceDeviceID() error { return node.ErrClosed }

func (*fakeDevice) IsAttached() bool { return false }

func (*fakeDevice) SetQueryResponder(func(string) bool) {}

func (*fakeDevice) ClaimDiskSpace(int64) error { return nil }

func (*fakeDevice) GetStatus() node.Status {
	return node.Status{Status: model.Status{HasMajority: true}, HasDiskSpace: true}
}

func (d *fakeDevice) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(testModule)), nil
}

func (d *fakeDevice) PutProgram(_ context.Context, reader io.Reader) (ref model.BlobRef, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.module, err = io.ReadAll(reader)
	return model.MakeBlobRef(d.module), err
}

func (d *fakeDevice) Submit(_ context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	d.onSubmit()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.attemptCount++
	if model.MakeBlobRef(d.module).Digest != submission.Program {
		return model.Answer{}, model.Spec{}, node.ErrUnknownProgram
	}
	if cause := max(d.causes[""], d.causes[submission.ID]); cause != model.CauseNone {
		return model.Answer{Cause: cause}, model.Spec{}, nil
	}
	input, err := io.ReadAll(submission.Input)
	if _, isSaved := d.savedInputs[submission.ID]; !isSaved {
		d.savedInputs[submission.ID] = string(input)
	}
	return model.Answer{State: model.StateSaved, Spec: model.Spec{Program: testProgram, Input: model.MakeBlobRef([]byte(d.savedInputs[submission.ID]))}}, model.Spec{}, err
}

func openOutbox(t *testing.T, directory string, device Device) *Outbox {
	t.Helper()
	outbox, err := Open(directory, device, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return outbox
}

func addJobs(t *testing.T, outbox *Outbox, inputs map[string]string) {
	t.Helper()
	for id, input := range inputs {
		if _, err := outbox.Add(Job{ID: id, Program: testProgram.Digest, Input: []byte(input)}); err != nil {
			t.Fatal(err)
		}
	}
}

func requireCounts(t *testing.T, outbox *Outbox, expectedQueued, expectedRejected int) {
	t.Helper()
	if queued, rejected := outbox.CountEntries(); queued != expectedQueued || rejected != expectedRejected {
		t.Fatalf("entries are %+v; expected %d queued and %d rejected", outbox.List(), expectedQueued, expectedRejected)
	}
}

func TestEntriesSurviveRestartAndLossOfProgram(t *testing.T) {
	directory, device := t.TempDir(), newFakeDevice()
	inputs := map[string]string{"a/b": "first\nsecond\n", "..": "", strings.Repeat("\x01", model.MaxJobIDSize): "\n"}
	addJobs(t, openOutbox(t, directory, device), inputs)

	device.module = nil
	reopened := openOutbox(t, directory, device)
	requireCounts(t, reopened, len(inputs), 0)
	reopened.flushEntries(t.Context(), selectAll)
	if !maps.Equal(device.savedInputs, inputs) {
		t.Errorf("saved %q; expected %q", device.savedInputs, inputs)
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) > 0 || reopened.size != 0 {
		t.Errorf("after the flush: files %v, size %d, error %v; expected an empty outbox", files, reopened.size, err)
	}
}

func TestRunRetriesUntilSavedAndThenIdles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		device := newFakeDevice()
		outbox := openOutbox(t, t.TempDir(), device)
		setCauses := func(causes map[string]model.Cause) {
			device.mutex.Lock()
			device.causes = causes
			device.mutex.Unlock()
			time.Sleep(time.Minute)
			synctest.Wait()
		}
		go outbox.Run(t.Context())
		setCauses(map[string]model.Cause{"": model.CauseNoMajority})
		for index := range 20 {
			addJobs(t, outbox, map[string]string{fmt.Sprint(index): "input"})
		}
		setCauses(map[string]model.Cause{"": model.CauseNoMajority})
		requireCounts(t, outbox, 20, 0)
		setCauses(map[string]model.Cause{"7": model.CauseShardBlocked})
		requireCounts(t, outbox, 1, 0)
		setCauses(nil)
		requireCounts(t, outbox, 0, 0)
		attemptCount := device.attemptCount
		setCauses(nil)
		if len(device.savedInputs) != 20 || device.attemptCount != attemptCount {
			t.Errorf("%d jobs saved and %d attempts while idle; expected 20 and 0", len(device.savedInputs), device.attemptCount-attemptCount)
		}
	})
}

func TestAddIsIdempotentAndRefusesAnotherSpec(t *testing.T) {
	outbox := openOutbox(t, t.TempDir(), newFakeDevice())
	addJobs(t, outbox, map[string]string{"a": "first"})
	addJobs(t, outbox, map[string]string{"a": "first"})
	if entry, err := outbox.Add(Job{ID: "a", Program: testProgram.Digest, Input: []byte("second")}); !errors.Is(err, ErrSpecMismatch) || entry.Spec.Input != model.MakeBlobRef([]byte("first")) {
		t.Errorf("Add returned %+v, %v; expected the first entry and ErrSpecMismatch", entry, err)
	}
	if _, err := outbox.Add(Job{ID: "b", Program: testProgram.Digest, Input: make([]byte, model.MaxPayloadSize-len(testModule)+1)}); !errors.Is(err, node.ErrTooLarge) {
		t.Errorf("Add of an oversized job returned %v", err)
	}
	outbox.size = MaxSize
	if _, err := outbox.Add(Job{ID: "b", Program: testProgram.Digest, Input: []byte("x")}); !errors.Is(err, ErrFull) {
		t.Errorf("Add beyond MaxSize returned %v", err)
	}
	requireCounts(t, outbox, 1, 0)
}

func TestMismatchWithMeshStaysUntilRemoved(t *testing.T) {
	directory, device := t.TempDir(), newFakeDevice()
	device.savedInputs["a"] = "saved earlier"
	addJobs(t, openOutbox(t, directory, device), map[string]string{"a": "queued"})
	var outbox *Outbox
	for range 2 {
		outbox = openOutbox(t, directory, device)
		outbox.flushEntries(t.Context(), selectAll)
		requireCounts(t, outbox, 0, 1)
	}
	if err := outbox.Remove("a"); err != nil {
		t.Fatal(err)
	}
	requireCounts(t, openOutbox(t, directory, device), 0, 0)
}

func TestEntryReplacedDuringSubmissionIsKept(t *testing.T) {
	directory, device := t.TempDir(), newFakeDevice()
	outbox := openOutbox(t, directory, device)
	addJobs(t, outbox, map[string]string{"a": "first"})
	device.onSubmit = func() {
		removeErr := outbox.Remove("a")
		if _, err := outbox.Add(Job{ID: "a", Program: testProgram.Digest, Input: []byte("second")}); err != nil || removeErr != nil {
			t.Error(err, removeErr)
		}
	}
	outbox.flushEntries(t.Context(), selectAll)
	requireCounts(t, openOutbox(t, directory, device), 1, 0)
}

func TestCorruptJobIsNeverSubmittedOrDropped(t *testing.T) {
	directory := t.TempDir()
	addJobs(t, openOutbox(t, directory, newFakeDevice()), map[string]string{"a": "input"})
	path := filepath.Join(directory, formatJobFileName("a"))
	original, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for index := range original {
		flipped := bytes.Clone(original)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, original[:index]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			device := newFakeDevice()
			outbox := openOutbox(t, directory, device)
			outbox.flushEntries(t.Context(), selectAll)
			if _, rejectedCount := outbox.CountEntries(); len(device.savedInputs) > 0 || rejectedCount != 1 {
				t.Fatalf("file %q: saved %q and kept %+v; expected one rejected entry", damaged, device.savedInputs, outbox.List())
			}
		}
	}
}

func FuzzDecodeHeader(f *testing.F) {
	seed, err := encodeJobFile(&Entry{ID: "a", Spec: model.Spec{Program: testProgram}}, []byte("input"))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		if decoded, err := decodeHeader(formatJobFileName("a"), bytes.NewReader(content)); err == nil && decoded.ID != "a" {
			t.Errorf("the file of job a decoded as job %q", decoded.ID)
		}
	})
}

func (d *fakeDevice) IsGroupMember(model.Shard) bool { return false }

func selectAll(*Entry) bool { return true }

func TestDelayedRequestQueuesNoRemovedJob(t *testing.T) {
	directory, device := t.TempDir(), newFakeDevice()
	outbox, job := openOutbox(t, directory, device), Job{ID: "job", Program: testProgram.Digest}
	for _, isDelayed := range []bool{true, false} {
		job.IsDelayed = isDelayed
		_, err := outbox.Add(job)
		if err = errors.Join(err, outbox.Remove(job.ID)); err != nil {
			t.Fatal(err)
		}
		outbox, job.IsDelayed = openOutbox(t, directory, device), true
		if _, err := outbox.Add(job); !errors.Is(err, ErrRemoved) {
			t.Fatalf("Add returned %v; expected %v", err, ErrRemoved)
		}
	}
}
