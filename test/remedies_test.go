//go:build linux

package test

import (
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestDoctorAdvisesARestartForALostDeviceKey(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	u.runCeres(0, "init")
	path := filepath.Join(u.dataDirectory, identity.DeviceFileName)
	requireNoError(t, os.Truncate(path, 10))
	requireContains(t, u.runCeres(6, "doctor").stdout, "restores the key")
	requireNoError(t, os.Remove(path))
	requireContains(t, u.runCeres(6, "doctor").stdout, "restores the key")
}

func TestRelocatedMeshIsAdvisedToUseMoved(t *testing.T) {
	t.Parallel()
	cluster, _ := startMesh(t, harness.Config{NodeCount: 2})
	originals := cluster.ListNodes()
	harness.KillNodes(originals)
	copies, err := cluster.CreateNodes(len(originals))
	requireNoError(t, err)
	for index, original := range originals {
		requireNoError(t, original.BackUpDisk())
		requireNoError(t, copies[index].RestoreDisk(original))
		copies[index].ExtraArguments = []string{"--peer", copies[1-index].Address}
	}
	requireNoError(t, cluster.StartNodes(t.Context(), copies))
	u := user{t: t, dataDirectory: copies[0].DataDirectory}
	requireContains(t, u.runCeres(2, "recover", "--abandon-missing", "--force", "--yes").stderr, "--moved")
	requireContains(t, u.runCeres(6, "doctor").stdout, "--moved")
}
