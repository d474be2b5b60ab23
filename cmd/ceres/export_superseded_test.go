//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestKnownBugExportIgnoresSupersededOutcomesOfOtherDevices(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	holder, other := users[0], users[1]
	directory := filepath.Join(holder.dataDirectory, "superseded")
	requireNoError(t, os.Mkdir(directory, 0o700))
	writeFile(t, directory, "outcome.json", `{"id":"report"}`)
	holder.runCeres(6, "export", t.TempDir())
	var violation error
	if exitCode := other.runProgram(executable, "export", t.TempDir()).exitCode; exitCode != 6 {
		requireEqual(t, exitCode, 0)
		violation = fmt.Errorf("the export through another device exited with %d; expected 6", exitCode)
	}
	knownbug.Expect(t, violation)
}
