//go:build linux

package test

import (
	"testing"

	"cepheid.example/ceres/internal/export"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestExportOfAbandonedDirectoriesIsIncomplete(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 2, Workers: 1})
	users[0].withStdin("input").runCeres(0, "run", "checksum", "-")
	deviceID := users[1].getStatus().DeviceID
	waitUntil(t, "the directories prove a complete export", func() bool {
		return users[0].runProgram(executable, "export", t.TempDir(), users[0].dataDirectory, users[1].dataDirectory).exitCode == 0
	})
	harness.KillNodes(cluster.ListNodes())
	writeFile(t, users[1].dataDirectory, "abandoned", deviceID)
	requireContains(t, users[0].runExport(6, users[0].dataDirectory, users[1].dataDirectory).stderr, export.CauseLaterView)
}
