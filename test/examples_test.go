//go:build linux

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// buildExample builds a package under examples/go with the flags of docs/writing-jobs.md, and returns the output's path.
func buildExample(t *testing.T, name string, environment ...string) string {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), name)
	command := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-ldflags=-s -w", "-o", outputPath, "../examples/go/"+name)
	command.Env = append(os.Environ(), environment...)
	if result := runCommand(t, command, ""); result.exitCode != 0 {
		t.Fatalf("go build of %s exited with %d: %s", name, result.exitCode, result.stderr)
	}
	return outputPath
}

func TestGoExamples(t *testing.T) {
	t.Parallel()
	modulePath, clientPath := buildExample(t, "lines", "GOOS=wasip1", "GOARCH=wasm"), buildExample(t, "runjob")
	u := startSingleNode(t).withStdin("rice\noil\nsoap\n")
	requireEqual(t, u.runCeres(0, "check", modulePath, "-").stdout, "3\n")
	requireEqual(t, u.runCeres(0, "run", modulePath, "-").stdout, "3\n")

	requireEqual(t, u.runProgram(clientPath, u.dataDirectory, modulePath, "lines/1"), commandResult{stdout: "3\n"})
	mismatch := u.withStdin("rice\n").runProgram(clientPath, u.dataDirectory, modulePath, "lines/1")
	requireEqual(t, mismatch.exitCode, 1)
	requireContains(t, mismatch.stderr, "different input")
}
