//go:build linux

package test

import (
	"os/exec"
	"testing"
)

// The archives in audit/upgrade/testdata have uncommitted jobs, outboxes, decided sheets and published files.
func TestArchivedMeshesOfReleasesOpenWhole(t *testing.T) {
	t.Parallel()
	// The script has a timeout for each of its steps, and ends its nodes.
	command := exec.Command(findProgram(t, "python3"), "-B", "-m", "audit.upgrade", "fixtures", "--binary", executable)
	command.Dir = ".."
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
