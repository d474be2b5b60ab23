package test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"cepheid.example/ceres/internal/verify/bench"
)

func TestClusterServesABenchAndItsNodesDieWithIt(t *testing.T) {
	t.Parallel()
	endpointsPath := filepath.Join(t.TempDir(), "endpoints")
	command := exec.CommandContext(t.Context(), executable, "cluster", "--nodes", "2", "--json", "--data-dir", t.TempDir(), "--endpoints-file", endpointsPath)
	stdout, err := command.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	var cluster struct{ Nodes []struct{ PID int } }
	if err := json.NewDecoder(stdout).Decode(&cluster); err != nil || len(cluster.Nodes) != 2 {
		t.Fatalf("ceres cluster printed %+v with error %v; expected 2 nodes", cluster, err)
	}
	result := runCeres(t, "", "bench", "--endpoints-file", endpointsPath, "--concurrency", "2", "--warmup", "0s", "--duration", "1s", "--json")
	if report := decodeSuccess[bench.Report](t, result); report.NodeCount != 2 || report.JobCount == 0 {
		t.Errorf("unexpected report %s", result.stdout)
	}

	var exits []unix.PollFd
	for _, node := range cluster.Nodes {
		descriptor, err := unix.PidfdOpen(node.PID, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(descriptor)
		exits = append(exits, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	}
	if err := command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = command.Wait()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		exitCount, _ := unix.Poll(exits, 0)
		if exitCount == len(exits) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d nodes exited after SIGKILL of ceres cluster", exitCount, len(exits))
		}
	}
}
