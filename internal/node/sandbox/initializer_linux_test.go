package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/verify/knownbug"
)

// Values of an executor's os.Args[0] that select a package initializer of a program that embeds a node.
const (
	printingInitializer    = "printing-initializer"
	environmentInitializer = "environment-initializer"
)

func init() {
	switch os.Args[0] {
	case printingInitializer:
		// The text exceeds a pipe's buffer, and ends within a line and with a part of startMarker.
		fmt.Print(strings.Repeat("\x00\x00\x00\x00starting\x00\x00\x00\x00\n", 8<<10), startMarker[:8])
	case environmentInitializer:
		if os.Getenv("PATH") == "" {
			fmt.Fprintln(os.Stderr, "the variable PATH is not set")
			os.Exit(1)
		}
	}
}

func runJobAfterInitializer(t *testing.T, initializer string) error {
	pool := newTestPool(t, Config{})
	pool.executorConfig.makeCommand = func(arguments []string) (*exec.Cmd, error) {
		arguments[0] = initializer
		return makeExecutorCommand(arguments)
	}
	result, err := pool.Run(t.Context(), makeRequest(t, loadModule(t, "checksum"), nil))
	if err == nil && (result.ExitCode != 0 || result.OutputRef.Size == 0) {
		return fmt.Errorf("the result is %+v; expected exit code 0 and an output", result)
	}
	return err
}

func TestJobRunsAfterAnInitializerWritesToStdout(t *testing.T) {
	t.Parallel()
	requireNoError(t, runJobAfterInitializer(t, printingInitializer))
}

func TestKnownBugInitializerThatNeedsAVariableStopsJobs(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, runJobAfterInitializer(t, environmentInitializer))
}
