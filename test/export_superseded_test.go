//go:build linux

package test

import (
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
)

func TestExportReportsSupersededOutcomesOfOtherDevices(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	holder, other := users[0], users[1]
	directory := filepath.Join(holder.dataDirectory, "superseded")
	requireNoError(t, os.Mkdir(directory, 0o700))
	writeFile(t, directory, "outcome.json", `{"id":"report"}`)
	holder.runCeres(6, "export", t.TempDir())
	waitForExitCode := func(expected int) {
		waitUntil(t, "the export through another device has the expected exit code", func() bool {
			return other.runProgram(executable, "export", t.TempDir()).exitCode == expected
		})
	}
	waitForExitCode(6)
	requireNoError(t, os.RemoveAll(directory))
	waitForExitCode(0)
}
