package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestFullDeviceRefusesJobsUntilItsFormerShardsAreDropped(t *testing.T) {
	// The history takes about 55 MiB, and jobs are refused above 48.
	cluster, err := harness.Start(t.Context(), harness.Config{
		Executable: executable, NodeCount: 1, GroupSize: 1, Workers: 1, NodeArguments: []string{"--disk-budget=64"},
		History: harness.History{OutcomesPerNode: 190_000, ShardCount: 256},
	})
	requireNoError(t, err)
	defer func() { requireNoError(t, cluster.Close(nil)) }()
	founder := cluster.ListRunningNodes()[0]
	submission := client.Submission{ID: "job", Program: loadProgram(t, "checksum"), Input: []byte("input")}
	if _, err := founder.GetEndpoint().Client.Submit(t.Context(), submission); !errors.Is(err, client.CodeDiskFull) {
		t.Fatalf("submission to a full device returned %v; expected %s", err, client.CodeDiskFull)
	}
	requireNoError(t, cluster.VerifyHistory(t.Context()))

	newcomers, err := cluster.CreateNodes(2)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), newcomers))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	requireNoError(t, founder.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes > 8<<20 }))
	_, err = founder.GetEndpoint().Client.Submit(t.Context(), submission)
	requireNoError(t, err)
	requireNoError(t, cluster.VerifyHistory(t.Context()))
}

func TestGroupAtItsDiskBudgetRefusesJobs(t *testing.T) {
	t.Parallel()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: 3, GroupSize: 3, Workers: 1, NodeArguments: []string{"--disk-budget=64"}})
	nodes := cluster.ListNodes()
	for _, node := range nodes[1:] {
		requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "replica", "store", "filler"), make([]byte, 50<<20), 0o600))
		requireNoError(t, node.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes == 0 }))
	}
	submission := client.Submission{ID: "job", Program: loadProgram(t, "checksum"), Input: []byte("input")}
	if _, err := nodes[0].GetEndpoint().Client.Submit(t.Context(), submission); !errors.Is(err, client.CodeDiskFull) {
		t.Errorf("submission to a full group returned %v; expected %s", err, client.CodeDiskFull)
	}
	runOnNode(t, nodes[0], "input", 6, []string{"submit", "checksum", "-", "--timeout", "1h"}, "group have no disk space", "--disk-budget", nodes[1].GetDeviceID())
}
