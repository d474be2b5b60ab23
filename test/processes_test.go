package test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/internal/verify/history"
)

// The history checker confirms a blocked shard from these periods and device IDs.
func TestHarnessRecordsWhenEachDeviceRan(t *testing.T) {
	t.Parallel()
	origin := time.Now()
	cluster := startCluster(t, 3)
	victim := cluster.ListNodes()[2]
	victim.Kill()
	restartTime := time.Since(origin)
	if err := cluster.StartNode(t.Context(), victim); err != nil {
		t.Fatal(err)
	}
	if err := cluster.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	processes := slices.DeleteFunc(cluster.ListProcesses(origin), func(process history.Process) bool {
		return hex.EncodeToString(process.Device[:]) != victim.GetDeviceID() || process.Node != victim.Index
	})
	if len(processes) != 2 || processes[0].End == history.Forever || processes[1].Start < restartTime || processes[1].End != history.Forever {
		t.Errorf("the victim has the processes %+v; expected one that has ended, and one since %v", processes, restartTime)
	}
}
