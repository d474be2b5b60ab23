package test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
)

func makeBlobPath(node *harness.Node, content []byte) string {
	digest := model.MakeBlobRef(content).Digest
	return filepath.Join(node.DataDirectory, "replica", "blobs", "v1", hex.EncodeToString(digest[:]))
}

// damageBlob deletes the blob with this content on the first node, and overwrites it on the others.
func damageBlob(t *testing.T, nodes []*harness.Node, content []byte) {
	t.Helper()
	for index, node := range nodes {
		path := makeBlobPath(node, content)
		waitUntil(t, "the node stores the blob", func() bool { _, err := os.Stat(path); return err == nil })
		if index == 0 {
			requireNoError(t, os.Remove(path))
		} else {
			requireNoError(t, os.WriteFile(path, make([]byte, len(content)), 0o600))
		}
	}
}

// addReplicatedNode starts a new device, and waits until it has copied all its shards.
func addReplicatedNode(t *testing.T, cluster *harness.Cluster) *harness.Node {
	t.Helper()
	newcomers, err := cluster.CreateNodes(1)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), newcomers))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	return newcomers[0]
}

func TestOutputLostOnEveryHolderAffectsOnlyItsJob(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 3, 5)
	behaviors, err := os.ReadFile("../internal/node/sandbox/testdata/behaviors.wasm")
	requireNoError(t, err)
	outputs := map[string][]byte{"lost": bytes.Repeat([]byte("l"), 200<<10), "intact": bytes.Repeat([]byte("i"), 200<<10)}
	for id, output := range outputs {
		_, err := nodes[0].GetEndpoint().Client.Run(t.Context(), client.Submission{ID: id, Program: client.NewProgram(behaviors), Input: append([]byte(copySelector), output...)})
		requireNoError(t, err)
	}
	damageBlob(t, nodes, outputs["lost"])

	newcomer := addReplicatedNode(t, cluster)
	if stored, err := os.ReadFile(makeBlobPath(newcomer, outputs["intact"])); err != nil || !bytes.Equal(stored, outputs["intact"]) {
		t.Errorf("the ready newcomer lacks the intact output: %v", err)
	}
	if result := runOnNode(t, newcomer, "", 6, []string{"get", "lost", "--timeout", "1s"}, "output is unavailable", "the job is committed", "submit the same job again"); result.stdout != "" {
		t.Errorf("get wrote %d bytes of a lost output", len(result.stdout))
	}
	_, err = newcomer.GetEndpoint().Client.Submit(t.Context(), client.Submission{ID: "lost", Program: loadProgram(t, "checksum"), Input: []byte("other")})
	if !errors.Is(err, client.CodeSpecMismatch) {
		t.Errorf("another job under the same ID returned %v; expected %s", err, client.CodeSpecMismatch)
	}
}

func TestInputLostOnEveryHolderIsReportedUntilTheJobIsSubmittedAgain(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 3, 5)
	for _, node := range nodes {
		requireNoError(t, node.GetEndpoint().Client.SetPaused(t.Context(), true))
	}
	input := strings.Repeat("input", 40<<10)
	runOnNode(t, nodes[0], input, 0, []string{"submit", "checksum", "-", "--id", "lost"})
	damageBlob(t, nodes, []byte(input))

	newcomer := addReplicatedNode(t, cluster)
	waitUntil(t, "a read names the lost payload", func() bool {
		_, err := newcomer.GetEndpoint().Client.GetJob(t.Context(), "lost", 0)
		return errors.Is(err, client.CodePayloadLost)
	})
	runOnNode(t, newcomer, "", 6, []string{"get", "lost", "--timeout", "1s"}, "is on no reachable device", "submit it again")
	runOnNode(t, newcomer, input, 0, []string{"run", "checksum", "-", "--id", "lost"}, string(programs.ComputeChecksumOutput([]byte(input))))
}

func TestSavedJobCommitsThoughItsWorkerCannotReadTheOutput(t *testing.T) {
	t.Parallel()
	// The delay leaves time to replace the file before the first request for it arrives.
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: 3, Workers: 1, Link: "delay=200ms"})
	nodes := cluster.ListNodes()
	setPaused := func(isPaused bool, nodes ...*harness.Node) {
		for _, node := range nodes {
			requireNoError(t, node.GetEndpoint().Client.SetPaused(t.Context(), isPaused))
		}
	}
	setPaused(true, nodes...)
	behaviors, err := os.ReadFile("../internal/node/sandbox/testdata/behaviors.wasm")
	requireNoError(t, err)
	output := bytes.Repeat([]byte("o"), 200<<10)
	_, err = nodes[0].GetEndpoint().Client.Submit(t.Context(), client.Submission{ID: "photo", Program: client.NewProgram(behaviors), Input: append([]byte(copySelector), output...)})
	requireNoError(t, err)

	setPaused(false, nodes[0])
	path := makeBlobPath(nodes[0], output)
	for deadline := time.Now().Add(time.Minute); os.Remove(path) != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the worker has stored no output")
		}
	}
	requireNoError(t, os.Mkdir(path, 0o700)) // A directory opens, and then fails every read.
	setPaused(false, nodes[1:]...)
	runOnNode(t, nodes[1], "", 0, []string{"get", "photo", "--wait", "--timeout", "60s"}, string(output))
}
