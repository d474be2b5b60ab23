//go:build linux

package test

import (
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
)

func TestUnknownProgramNameIsAUsageErrorBesideARunningNode(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	for _, command := range []string{"run", "submit"} {
		for _, name := range []string{"missing.wasm", "missing"} {
			requireContains(t, users[0].runCeres(2, command, name).stderr, name, "ceres programs")
		}
	}
}
