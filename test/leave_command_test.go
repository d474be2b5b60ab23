//go:build linux

package test

import (
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestDeviceLeavesAfterItsQueuedSheetRaisedAQuestion(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 4, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	users[0].sendFile(0, "morning.csv", formatSheet("Quarry", 100), "run", "tally")
	users[3].enqueueSheet("Quarry")
	waitUntil(t, "the outbox shows the question", func() bool { return users[3].hasRejectedEntry() })
	users[3].runCeres(0, "leave")
	cluster.ListNodes()[3].Kill()

	result := users[0].runProgram(executable, "sum", "--data-dir", users[0].dataDirectory)
	if result.exitCode == 0 || !strings.Contains(result.stderr, "undecided") || !strings.Contains(result.stderr, "stock.csv") {
		t.Errorf("the sum returned %+v; expected a question about stock.csv", result)
	}
}

func TestDeviceStaysWithARejectedJobThatIsNotSaved(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 4, Workers: 1})
	users[0].sendFile(0, "first.csv", formatSheet("Quarry", 100), "run", "tally", "--id", "count")
	nodeClient := users[3].openClient()
	tally, err := nodeClient.InstallBuiltinProgram(t.Context(), "tally")
	requireNoError(t, err)
	_, err = nodeClient.Enqueue(t.Context(), client.Submission{ID: "count", Program: *tally, Input: []byte(formatSheet("Quarry", 200))})
	requireNoError(t, err)
	waitUntil(t, "the outbox rejects the job", func() bool { return users[3].hasRejectedEntry() })
	requireContains(t, users[3].runCeres(2, "leave").stderr, "no other device has")
}

func (u user) hasRejectedEntry() bool {
	return slices.ContainsFunc(u.getStatus().Problems, func(problem client.Problem) bool { return problem.Code == "outbox_rejected" })
}
