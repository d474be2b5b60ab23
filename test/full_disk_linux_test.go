package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// TestRefusalsPrecedeAFullDisk needs the privilege to mount a tmpfs. Each disk has 64 MiB, so its reserve is 16 MiB.
func TestRefusalsPrecedeAFullDisk(t *testing.T) {
	t.Parallel()
	cluster, _ := startGroupedCluster(t, 1, 3)
	small, err := cluster.CreateNodes(2)
	requireNoError(t, err)
	for _, node := range small {
		requireNoError(t, os.MkdirAll(node.DataDirectory, 0o700))
		if err := syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, "size=64m,mode=0700"); err != nil {
			t.Skipf("cannot mount a small file system: %v", err)
		}
		t.Cleanup(func() {
			node.Kill()
			requireNoError(t, syscall.Unmount(node.DataDirectory, syscall.MNT_DETACH))
		})
	}
	requireNoError(t, cluster.StartNodes(t.Context(), small))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	founder := cluster.ListNodes()[0]
	runOnNode(t, founder, "input", 0, []string{"run", "checksum", "-", "--id", "before"})

	for _, node := range small {
		requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "filler"), make([]byte, 50<<20), 0o600))
		requireNoError(t, node.WaitForStatus(t.Context(), harness.ReadyTimeout, func(status *client.Status) bool { return status.FreeDiskBytes == 0 }))
	}
	runOnNode(t, small[0], "input", 6, []string{"run", "checksum", "-", "--timeout", "1s"}, "not enough disk space")
	runOnNode(t, founder, "input", 6, []string{"run", "checksum", "-", "--timeout", "1s"}, "group have no disk space", small[0].GetDeviceID(), small[1].GetDeviceID())
	submission := client.Submission{ID: "refused", Program: loadProgram(t, "checksum"), Input: []byte("input")}
	_, err = founder.GetEndpoint().Client.Submit(t.Context(), submission)
	if refusal, isResponse := errors.AsType[*client.Error](err); !isResponse || refusal.Code != client.CodeDiskFull || !slices.Contains(refusal.AwaitedDevices, small[0].GetDeviceID()) {
		t.Errorf("the submission returned %v; expected %s with the full devices", err, client.CodeDiskFull)
	}
	runOnNode(t, small[0], "", 0, []string{"get", "before"})

	requireNoError(t, os.Remove(filepath.Join(small[0].DataDirectory, "filler")))
	runOnNode(t, founder, "input", 0, []string{"run", "checksum", "-", "--id", "refused"})
	requireNoError(t, cluster.GetCrashError())
}
