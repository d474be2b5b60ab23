// Package test holds end-to-end tests of the ceres binary on loopback.
package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/longtest"
)

var executable string

func TestMain(m *testing.M) {
	// Each takes half a minute or more, and two cores run only two tests at once.
	longtest.SkipOnFewCores(
		"TestAbandonedDeviceJoinsASmallRemnantAfterItsOwnSevereStep",
		"TestAbandonedMajorityRejoinsWithItsJobs",
		"TestBenchRunsOnCampsOfEveryKind",
		"TestCampAndConvoyKeepAllJobs",
		"TestClearMajorityResumesAfterEveningShutdown",
		"TestForkBehindAReplacedInviteIsReportedAndMergesWithTheInvite",
		"TestLosingSideKeepsOutcomesFromBeforeTheFork",
		"TestMeshThatAnOperatorHasShrunkReplacesItsDevices",
		"TestMildRecoveryOfTwoOfThreeDevices",
		"TestRecoveryOfBlockedShards",
		"TestRemnantCannotDisableTheMajority",
		"TestReplacedInviteRetainsDirectoriesAndNotKeys",
		"TestRevocationAcrossAForkLosesNoJobOfAnUnknownClone",
		"TestRevocationAcrossAForkLosesNoJobOfClonesThatAreOff",
		"TestRevocationOutlastsTheRestoreOfAllDevices",
		"TestRevokedDeviceCannotReturn",
		"TestRevokedSideOfAForkStops",
		"TestRollingRestartWithSitesAndStableNodesKeepsEveryOutcome",
		"TestRollingUpgrade",
		"TestRollingUpgradeOfTheLeaderLast",
		"TestSevereRecoveryAfterLostMajority",
		"TestSidesThatShutEachOtherOutCommitOneOutcome",
		"TestSurvivingDiskBringsItsJobsAndRevocationsToARestoredMesh",
	)
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	directory, err := os.MkdirTemp("", "ceres-test-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "ceres")
	if runtime.GOOS == "windows" {
		executable += ".exe"
	}
	if output, err := exec.Command("go", "build", "-o", executable, "../cmd/ceres").CombinedOutput(); err != nil {
		fmt.Fprintf(os.Stderr, "go build: %v\n%s", err, output)
		return 1
	}
	return m.Run()
}

func requireLinux(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("pauses and process accounting require Linux")
	}
}

type commandResult struct {
	stdout, stderr string
	exitCode       int
}

func runCeres(t *testing.T, stdin string, arguments ...string) commandResult {
	t.Helper()
	return runCommand(t, exec.CommandContext(t.Context(), executable, arguments...), stdin)
}

// runCommand may be called from any goroutine. A command that cannot start fails the test, and has exit code -1.
func runCommand(t *testing.T, command *exec.Cmd, stdin string) commandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = bytes.NewBufferString(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		t.Errorf("run %q: %v", command.Args, err)
	}
	return commandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// decodeSuccess requires exit code 0, and decodes stdout as a T.
func decodeSuccess[T any](t *testing.T, result commandResult) *T {
	t.Helper()
	value := new(T)
	if err := json.Unmarshal([]byte(result.stdout), value); err != nil || result.exitCode != 0 {
		t.Fatalf("exit code %d, JSON error %v\nstdout: %s\nstderr: %s", result.exitCode, err, result.stdout, result.stderr)
	}
	return value
}

func startCluster(t *testing.T, nodeCount int) *harness.Cluster {
	t.Helper()
	return startConfiguredCluster(t, harness.Config{NodeCount: nodeCount})
}

func startConfiguredCluster(t *testing.T, config harness.Config) *harness.Cluster {
	t.Helper()
	config.Executable = cmp.Or(config.Executable, executable)
	cluster, err := harness.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		var failure error
		if t.Failed() {
			failure = errors.New("the test failed")
		}
		if err := cluster.Close(failure); err != nil {
			t.Error(err)
		}
	})
	if err := cluster.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster
}
