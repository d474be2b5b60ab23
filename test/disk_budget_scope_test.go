package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"cepheid.example/ceres/internal/outbox"
	"cepheid.example/ceres/internal/verify/harness"
)

// checkBudgetCountsDirectory returns an error unless a file in directoryName can use up a node's budget.
func checkBudgetCountsDirectory(t *testing.T, directoryName string) error {
	t.Helper()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: 1, GroupSize: 1, Workers: 1, NodeArguments: []string{"--disk-budget=64"}})
	node := cluster.ListNodes()[0]
	directory := filepath.Join(node.DataDirectory, directoryName)
	requireNoError(t, os.MkdirAll(directory, 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 50<<20), 0o600))
	var freeSize int64
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status, err := node.GetEndpoint().Client.GetStatus(t.Context())
		requireNoError(t, err)
		if status.FreeDiskBytes == 0 {
			return nil
		}
		freeSize = status.FreeDiskBytes
	}
	return fmt.Errorf("%d bytes are free with 50 MiB in %s; expected 0", freeSize, directoryName)
}

func TestDiskBudgetCountsTheOutbox(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkBudgetCountsDirectory(t, outbox.DirectoryName))
}

func TestDiskBudgetCountsDamagedStores(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkBudgetCountsDirectory(t, "damaged-20270101T000000Z"))
}
