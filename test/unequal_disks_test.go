package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// Three disks of one group fill together, and then hand their outputs to devices that join with space.
func TestFullDisksHandTheirShardsToDevicesWithSpace(t *testing.T) {
	t.Parallel()
	const outputCount, outputSize, fillerSize = 24, 512 << 10, 38 << 20
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: 3, GroupSize: 3, Workers: 1, NodeArguments: []string{"--disk-budget=64"}})
	founders := cluster.ListNodes()
	behaviors, err := os.ReadFile("../internal/node/sandbox/testdata/behaviors.wasm")
	requireNoError(t, err)
	outputs, random := map[string][]byte{}, rand.NewChaCha8([32]byte{})
	for index := range outputCount {
		id, output := fmt.Sprint("photo-", index), make([]byte, outputSize)
		_, _ = random.Read(output)
		outputs[id] = output
		_, err := founders[0].GetEndpoint().Client.Run(t.Context(), client.Submission{ID: id, Program: client.NewProgram(behaviors), Input: append([]byte(copySelector), output...)})
		requireNoError(t, err)
	}
	for _, node := range founders {
		requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "replica", "store", "filler"), make([]byte, fillerSize), 0o600))
	}
	waitUntil(t, "the first disk is full", func() bool { return hasProblem(t, founders[0], "disk_full") })

	joiners, err := cluster.CreateNodes(3)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), joiners))
	for _, node := range founders {
		requireNoError(t, node.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes > 6<<20 }))
	}
	runChecksum(t, founders[0], "new", "input")
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	founders[1].Kill()
	for id, expected := range outputs {
		if actual := runOnNode(t, joiners[0], "", 0, []string{"get", id}); !bytes.Equal([]byte(actual.stdout), expected) {
			t.Errorf("%s has an output of %d bytes that differs from the committed one", id, len(actual.stdout))
		}
	}
}
