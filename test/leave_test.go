package test

import (
	"bytes"
	"fmt"
	"os"
	"testing"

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
