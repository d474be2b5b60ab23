package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/programs"
)

func TestOutcomeOutlivesItsSubmitter(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3).ListNodes()
	module, err := programs.Load("checksum")
	if err != nil {
		t.Fatal(err)
	}
	programPath := filepath.Join(t.TempDir(), "checksum.wasm")
	if err := os.WriteFile(programPath, module, 0o600); err != nil {
		t.Fatal(err)
	}
	const id = "camp 7/día ."
	input := strings.Repeat("a large input travels as a blob\n", 40_000)
	expected := string(programs.ComputeChecksumOutput([]byte(input)))

	if result := runCeres(t, input, "submit", programPath, "-", "--id", id, "--data-dir", nodes[0].DataDirectory); result.exitCode != 0 {
		t.Fatalf("submit: %+v", result)
	}
	nodes[0].Kill()
	if result := runCeres(t, "", "get", id, "--wait", "--data-dir", nodes[1].DataDirectory); result.exitCode != 0 || result.stdout != expected {
		t.Fatalf("get: %+v; expected output %q", result, expected)
	}
	if result := runCeres(t, input, "run", programPath, "-", "--id", id, "--data-dir", nodes[2].DataDirectory); result.exitCode != 0 || result.stdout != expected {
		t.Fatalf("resubmission: %+v; expected output %q", result, expected)
	}
	mismatch := runCeres(t, "another input", "run", programPath, "-", "--id", id, "--data-dir", nodes[2].DataDirectory)
	notFound := runCeres(t, "", "get", "never submitted", "--data-dir", nodes[2].DataDirectory)
	if mismatch.exitCode == 0 || notFound.exitCode == 0 || mismatch.exitCode == notFound.exitCode || mismatch.stdout+notFound.stdout != "" {
		t.Errorf("mismatch: %+v; not found: %+v; expected distinct nonzero exit codes and no output", mismatch, notFound)
	}
}
