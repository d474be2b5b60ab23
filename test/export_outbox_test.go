//go:build linux

package test

import (
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestExportReportsARejectedOutboxEntryUnderItsPrefix(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	u, nodeClient := users[0], cluster.ListNodes()[0].GetEndpoint().Client
	u.withStdin("first").runCeres(0, "run", "checksum", "-", "--id", "flight-4/image")
	module, err := programs.Load("checksum")
	requireNoError(t, err)
	_, err = nodeClient.Enqueue(t.Context(), client.Submission{ID: "flight-4/image", Program: client.NewProgram(module), Input: []byte("second")})
	requireNoError(t, err)
	waitUntil(t, "the entry is rejected", func() bool { return u.getStatus().QueuedJobs == 0 })

	requireContains(t, u.runExport(6).stderr, "outbox held 1 jobs")
	u.runExport(6, "--prefix", "flight-4/")
	u.runExport(0, "--prefix", "flight-5/")
	requireNoError(t, nodeClient.RemoveOutboxEntry(t.Context(), "flight-4/image"))
	u.runExport(0)
}
