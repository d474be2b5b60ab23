package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// commitBlobOutputs returns the outputs of jobCount new jobs by ID.
func commitBlobOutputs(t *testing.T, node *harness.Node, jobCount int) map[string][]byte {
	t.Helper()
	behaviors, err := os.ReadFile("../internal/node/sandbox/testdata/behaviors.wasm")
	requireNoError(t, err)
	outputs := map[string][]byte{}
	for index := range jobCount {
		id := fmt.Sprintf("photo-%02d", index)
		outputs[id] = bytes.Repeat([]byte(id), 10<<10)
		_, err := node.GetEndpoint().Client.Run(t.Context(), client.Submission{ID: id, Program: client.NewProgram(behaviors), Input: append([]byte(copySelector), outputs[id]...)})
		requireNoError(t, err)
	}
	return outputs
}

func TestLeaveHandsOverTheOnlyCopyOfOutputs(t *testing.T) {
	t.Parallel()
	_, nodes := startGroupedCluster(t, 3, 1)
	outputs := commitBlobOutputs(t, nodes[2], 20)
	for range 2 { // The first response may be lost.
		runOnNode(t, nodes[2], "", 0, []string{"leave"}, "has left the mesh")
	}
	nodes[2].Kill()
	for id, output := range outputs {
		runOnNode(t, nodes[0], "", 0, []string{"get", id}, string(output))
	}
}

// startClusterWithLowDisks starts one group, whose last lowCount nodes copy no committed output.
// They join after the others have committed some.
func startClusterWithLowDisks(t *testing.T, largeCount, lowCount int) []*harness.Node {
	t.Helper()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: largeCount, GroupSize: 7, Workers: 1, NodeArguments: []string{"--disk-budget=64"}})
	commitBlobOutputs(t, cluster.ListNodes()[0], 10)
	joiners, err := cluster.CreateNodes(lowCount)
	requireNoError(t, err)
	for _, node := range joiners {
		directory := filepath.Join(node.DataDirectory, "outbox", "filler")
		requireNoError(t, os.MkdirAll(directory, 0o700))
		requireNoError(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 36<<20), 0o600))
	}
	requireNoError(t, cluster.StartNodes(t.Context(), joiners))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	waitUntil(t, "the low disk lacks outputs", func() bool { return hasProblem(t, joiners[0], "outputs_missing") })
	return cluster.ListNodes()
}

func TestDeviceWithALowDiskLeaves(t *testing.T) {
	t.Parallel()
	runOnNode(t, startClusterWithLowDisks(t, 3, 1)[3], "", 0, []string{"leave"}, "has left the mesh")
}

func TestLeaveEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	holder := startClusterWithLowDisks(t, 1, 2)[0]
	startTime := time.Now()
	runOnNode(t, holder, "", 6, []string{"leave", "--timeout=2s"}, "stays a member", "repeat `ceres leave`")
	if elapsed := time.Since(startTime); elapsed > 15*time.Second {
		t.Errorf("leave --timeout=2s took %v", elapsed)
	}
}
