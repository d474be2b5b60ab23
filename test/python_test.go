//go:build linux

package test

import (
	"io/fs"
	"os"
	"slices"
	"testing"
)

const pythonDirectory = "../python"

// runPython runs the interpreter with the package in pythonDirectory.
func (u user) runPython(arguments ...string) commandResult {
	u.t.Helper()
	// The test cache tracks only the files that this process opens.
	requireNoError(u.t, fs.WalkDir(os.DirFS(pythonDirectory), ".", func(_ string, _ fs.DirEntry, err error) error { return err }))
	u.environment = slices.Concat(u.environment, []string{"PYTHONPATH=" + pythonDirectory, "PYTHONDONTWRITEBYTECODE=1"})
	return u.runProgram(findProgram(u.t, "python3"), arguments...)
}

func TestPythonPackage(t *testing.T) {
	t.Parallel()
	u := user{t: t, environment: append(makeNoonEnvironment(), "CERES_EXECUTABLE="+executable)}
	actual := u.runPython("-W", "error", "-m", "unittest", "discover", "-s", pythonDirectory+"/tests", "-t", pythonDirectory)
	if actual.exitCode != 0 {
		t.Fatal(actual.stderr)
	}
	requireContains(t, actual.stderr, "\nOK\n")
}
