package node

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestSupersededOutcomesAreReportedUntilTheirDirectoryIsDeleted(t *testing.T) {
	t.Parallel()
	n := startMesh(t, 1).nodes[0]
	d := n.driver.Load()
	ids, largeOutput := []string{"inline", "blob", "lost blob"}, bytes.Repeat([]byte("output"), model.MaxInlineSize)
	records := []*model.Record{ledgertest.MakeCommitted(ids[0], 0, 6), ledgertest.MakeCommitted(ids[1], 0, 1<<20), ledgertest.MakeCommitted(ids[2], 0, 1<<20)}
	var err error
	records[1].Outcome.OutputRef, err = d.blobs.Put(bytes.NewReader(largeOutput), blob.MaxSize)
	requireNoError(t, err)
	for index, record := range records {
		record.Outcome.ExecutionID[0] = byte(index)
		requireNoError(t, d.writeSuperseded(record))
	}
	superseded := n.GetStatus().Superseded
	if superseded.Count != len(ids) || !slices.Equal(superseded.JobIDs, ids) {
		t.Errorf("the status has %+v; expected jobs %q", superseded, ids)
	}
	paths, _ := filepath.Glob(filepath.Join(superseded.Directory, "*.output"))
	var outputs [][]byte
	for _, path := range paths {
		output, err := os.ReadFile(path)
		requireNoError(t, err)
		outputs = append(outputs, output)
	}
	if !slices.EqualFunc(outputs, [][]byte{[]byte("inline"), largeOutput}, bytes.Equal) {
		t.Errorf("files %q do not hold the two outputs that the device had", paths)
	}
	requireNoError(t, os.RemoveAll(superseded.Directory))
	if count := n.GetStatus().Superseded.Count; count != 0 {
		t.Errorf("%d outcomes are reported after the deletion; expected 0", count)
	}
}

func TestSupersededOverflowCopyOutlastsItsBlob(t *testing.T) {
	t.Parallel()
	n := startMesh(t, 1).nodes[0]
	d := n.driver.Load()
	output := bytes.Repeat([]byte("output"), model.MaxInlineSize)
	if err := d.writeSupersededOutput("job", model.MakeBlobRef(output), true); err == nil {
		t.Error("a missing blob counts as saved; expected an error")
	}
	ref, err := d.blobs.Put(bytes.NewReader(output), blob.MaxSize)
	requireNoError(t, err)
	for range 2 { // as after a restart
		requireNoError(t, d.writeSupersededOutput("job", ref, true))
	}
	blobPath, err := d.blobs.GetPath(ref)
	requireNoError(t, err)
	requireNoError(t, os.Remove(blobPath))
	superseded := n.GetStatus().Superseded
	paths, _ := filepath.Glob(filepath.Join(superseded.Directory, "*.output"))
	if len(paths) != 1 || !slices.Equal(superseded.JobIDs, []string{"job"}) {
		t.Fatalf("files %q and jobs %q are saved; expected one file of \"job\"", paths, superseded.JobIDs)
	}
	if saved, err := os.ReadFile(paths[0]); err != nil || !bytes.Equal(saved, output) {
		t.Errorf("%s has %d bytes and error %v; expected the output", paths[0], len(saved), err)
	}
	for id := range superseded.ReadArguments("") {
		t.Errorf("ReadArguments yields job %q, whose arguments are unknown", id)
	}
}
