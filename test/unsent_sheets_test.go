//go:build linux

package test

import (
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func (u user) enqueueSheet(site string) {
	u.t.Helper()
	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(u.t, err)
	defer nodeClient.Close()
	_, err = nodeClient.EnqueueSheet(u.t.Context(), client.SheetSubmission{SheetOptions: client.SheetOptions{Name: "stock.csv"}, Content: []byte(formatSheet(site, 900))})
	requireNoError(u.t, err)
}

func TestSumIsIncompleteFromTheCutUntilTheReturn(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 4, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	users[0].runCeres(0, "sites", "expect", "Hilltop", "Quarry")
	users[0].runCeres(0, "sites", "excuse", "Quarry")
	users[0].sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	cutOff := cluster.ListNodes()[3]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition([]*harness.Node{cutOff}, harness.DropBothWays, 0)))
	users[3].enqueueSheet("Quarry")
	requireContains(t, users[0].runCeres(10, "sum").stderr, "devices are unreachable")

	cutOff.Kill()
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the device has left the view", func() bool { return users[0].getStatus().MemberCount == 3 })
	joiners, err := cluster.CreateNodes(1)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), joiners))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	for _, u := range []user{users[0], {t: t, dataDirectory: joiners[0].DataDirectory}} {
		requireContains(t, u.runCeres(10, "sum").stderr, "devices are unreachable")
	}

	requireNoError(t, cluster.StartNode(t.Context(), cutOff))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	waitUntil(t, "the outbox is empty", func() bool { return users[3].getStatus().QueuedJobs == 0 })
	waitUntil(t, "the sum is complete", func() bool {
		return users[0].runProgram(executable, "sum", "--data-dir", users[0].dataDirectory).exitCode == 0
	})
	users[0].requireSum(0, "1000")
}

func TestExportNeedsTheDirectoryOfEveryMemberForASum(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 4, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	users[3].runCeres(0, "leave")
	requireNoError(t, cluster.ListNodes()[3].Shutdown())
	users[0].runCeres(0, "sites", "expect", "Hilltop")
	users[0].sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	users[0].requireSum(0, "100")
	waitUntil(t, "the members' directories prove the sum", func() bool {
		return users[0].runProgram(executable, "export", t.TempDir(), users[0].dataDirectory, users[1].dataDirectory, users[2].dataDirectory).exitCode == 0
	})
	result := users[0].runProgram(executable, "export", t.TempDir(), users[0].dataDirectory, users[1].dataDirectory, users[3].dataDirectory)
	if result.exitCode != 10 && !strings.Contains(result.stderr, "the sum of ") {
		t.Errorf("an export without a member's directory returned %+v; expected an incomplete sum", result)
	}
}

func TestExportSumsADayWhoseSheetsHaveTheirOwnIDs(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	u, directory := users[0], t.TempDir()
	for _, site := range []string{"Hilltop", "Hiltop"} {
		u.sendFile(0, site+".csv", formatSheet(site, 100), "run", "tally", "--id", "tally/2026-03-01/"+site)
	}
	u.runCeres(10, "export", directory)
	requireContains(t, readFile(t, filepath.Join(directory, "sums", "2026-03-01", "sum.json")), `"complete":false`)
}
