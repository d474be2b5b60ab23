package outbox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
)

// upgradedDevice serves module as every program, and has saved every job with savedProgram.
type upgradedDevice struct {
	*fakeDevice
	savedProgram model.BlobRef
}

func (d upgradedDevice) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(d.module)), nil
}

func (d upgradedDevice) Submit(ctx context.Context, submission node.Submission) (model.Answer, model.Spec, error) {
	answer, spec, err := d.fakeDevice.Submit(ctx, submission)
	answer.Spec.Program = d.savedProgram
	return answer, spec, err
}

func TestEarlierReleaseOfABuiltinProgramIsNoMismatch(t *testing.T) {
	module, err := programs.Load("triage")
	if err != nil {
		t.Fatal(err)
	}
	job := Job{ID: "job", Program: model.MakeBlobRef(module).Digest, Input: []byte("input")}
	for earlierName, expectedMismatchCount := range map[string]int{"triage": 0, "route": 1} {
		digest, _ := model.ParseDigest(programs.ListDigests(earlierName)[0])
		device := upgradedDevice{newFakeDevice(), model.BlobRef{Digest: digest, Size: 1}}
		device.module = module
		outbox := openOutbox(t, t.TempDir(), device)
		if _, err := outbox.Add(job); err != nil {
			t.Fatal(err)
		}
		outbox.flushEntries(t.Context(), selectAll)
		requireCounts(t, outbox, 0, expectedMismatchCount)

		outbox = openOutbox(t, t.TempDir(), device)
		spec := model.Spec{Program: device.savedProgram, Input: model.MakeBlobRef(job.Input)}
		outbox.insertEntry(&Entry{ID: job.ID, Spec: spec, fileName: formatJobFileName(job.ID)})
		entry, err := outbox.Add(job)
		if entry.Spec != spec || (err != nil) != (expectedMismatchCount > 0) || err != nil && !errors.Is(err, ErrSpecMismatch) {
			t.Errorf("beside an entry of %s, Add returned %+v and %v; expected that entry and %d mismatches", earlierName, entry.Spec, err, expectedMismatchCount)
		}
	}
}
