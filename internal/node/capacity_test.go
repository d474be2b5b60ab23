package node

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/node/blob"
	"cepheid.example/ceres/internal/node/datadir"
	"cepheid.example/ceres/internal/protocol/model"
)

// findBlobFile returns the path of the blob on node, or "".
func findBlobFile(t *testing.T, node *Node, ref model.BlobRef) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.config.DataDirectory, datadir.BlobsName, "v1", hex.EncodeToString(ref.Digest[:])+"*"))
	requireNoError(t, err)
	return strings.Join(paths, "")
}

func waitUntilBlobIsIntact(t *testing.T, node *Node, ref model.BlobRef) {
	t.Helper()
	waitUntil(t, func() string {
		if content, _ := os.ReadFile(findBlobFile(t, node, ref)); model.MakeBlobRef(content) != ref {
			return fmt.Sprintf("blob %s has %d bytes with another digest", ref.Digest, len(content))
		}
		return ""
	})
}

// requireRestoration damages the blob on node, has the store notice that, and waits for the new copy.
func requireRestoration(t *testing.T, node *Node, ref model.BlobRef) {
	t.Helper()
	waitUntilBlobIsIntact(t, node, ref)
	requireNoError(t, os.WriteFile(findBlobFile(t, node, ref), bytes.Repeat([]byte{1}, int(ref.Size)), 0o600))
	if _, err := node.driver.Load().blobs.GetPath(ref); err == nil {
		t.Fatalf("blob %s was accepted with other content", ref.Digest)
	}
	waitUntilBlobIsIntact(t, node, ref)
}

func TestCorruptBlobsAreRestoredAndInputsAreDeleted(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 3)
	for _, node := range mesh.nodes {
		requireNoError(t, node.SetAcceptingJobs(false))
	}
	submitter, holder := mesh.nodes[0], mesh.nodes[1]
	program, err := submitter.PutProgram(t.Context(), strings.NewReader(zeroWriterModule))
	requireNoError(t, err)
	input := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(input) // never fails
	submission := makeSubmission("job", program.Digest, input)
	submission.Wait = 0
	answer, spec, err := submitter.Submit(t.Context(), submission)
	if err != nil || answer.State != model.StateSaved {
		t.Fatalf("Submit = %+v, %v; expected a saved job", answer, err)
	}
	waitUntil(t, func() string {
		if count := holder.GetStatus().PendingRecords; count != 1 {
			return fmt.Sprintf("the holder has %d pending records", count)
		}
		return ""
	})
	requireRestoration(t, holder, spec.Input)
	requireRestoration(t, holder, spec.Program)

	requireNoError(t, submitter.SetAcceptingJobs(true))
	answer, err = holder.Get(t.Context(), "job", testTimeout)
	requireNoError(t, err)
	if output := readOutput(t, holder, answer); len(output) != zeroWriterSize {
		t.Fatalf("output has %d bytes; expected %d", len(output), zeroWriterSize)
	}
	// If the job is sampled for a spot check, its input stays until another worker has repeated it.
	requireNoError(t, holder.SetAcceptingJobs(true))
	for index, node := range mesh.nodes {
		waitUntil(t, func() string {
			node.driver.Load().collectBlobs(blob.CollectAll)
			if path := findBlobFile(t, node, spec.Input); path != "" {
				return fmt.Sprintf("device %d keeps the input in %s", index, path)
			}
			return ""
		})
	}
	requireRestoration(t, holder, answer.Outcome.OutputRef)
}
