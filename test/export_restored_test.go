//go:build linux

package test

import (
	"testing"

	"cepheid.example/ceres/internal/export"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestExportDistrustsARestoredDirectoryThatHasBeenStarted(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 2, Workers: 1})
	u, restored := users[1], cluster.ListNodes()[1]
	u.runCeres(0, "run", "checksum", "--id", "job")
	harness.KillNodes(cluster.ListNodes())
	requireNoError(t, restored.BackUpDisk())
	requireNoError(t, restored.RestoreDisk(restored))
	requireNoError(t, cluster.StartNode(t.Context(), restored))
	requireContains(t, u.runCeres(6, "doctor").stdout, "restored")
	restored.Kill()
	requireEqual(t, append(u.runExport(6, u.dataDirectory).report.MissingShards, export.Gap{})[0].Cause, export.CauseFewCopies)
}
