//go:build linux

package test

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestRepeatedUndoCancelsOneDecision(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	u.sendFile(0, "north.csv", formatSheet("Northgate", 5), "run", "tally")
	id, _ := u.sendFile(0, "trial.csv", formatSheet("Hilltop", 700), "submit", "tally")
	u.runCeres(0, "assign", "none", id)
	u.runCeres(0, "withdraw", id)
	u.runCeres(0, "undo", id)
	u.runCeres(0, "undo", id, "--decision-count", "2")
	requireContains(t, u.runCeres(2, "undo", id, "--decision-count", "1").stderr, "has changed since it was read")
	repetition := u.runCeres(5, "undo", id)
	requireEqual(t, decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).Items[0].Quantity, "5")
	u.runRemedy(repetition.stderr, "before it too")
	requireContains(t, u.runCeres(2, "withdraw", id, "--decision-count", "1").stderr, "has changed since it was read")
	requireEqual(t, decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).Items[0].Quantity, "705")
}

func TestRepairedSheetIsAnnouncedUnderItsOwnID(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	u.sendFile(0, "stock.csv", formatSheet("Northgate", 5), "submit", "tally")
	for command, site := range map[string]string{"run": "Hilltop", "submit": "Riverside"} {
		firstRows, lastRow := formatSheet(site, 500)+",Beans,20,kg\n", ",Soap,7,kg\n"
		rejectedID, _ := u.sendFile(3, "truck.csv", firstRows+"\n"+lastRow, "submit", "--add", "tally")
		u.runCeres(0, "withdraw", rejectedID)
		_, repaired := u.sendFile(0, "truck.csv", firstRows+lastRow, command, "--add", "tally")
		var announcedID string
		_, err := fmt.Sscanf(repaired.stderr, "job ID: %s", &announcedID)
		requireNoError(t, err)
		u.runCeres(0, "withdraw", announcedID)
		u.requireSum(0, "5")
	}
}

func TestQueuedRepairIsFoundByItsAnnouncedID(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[2]
	firstRows, lastRow := formatSheet("Hilltop", 500)+",Beans,20,kg\n", ",Soap,7,kg\n"
	rejectedID, _ := u.sendFile(3, "truck.csv", firstRows+"\n"+lastRow, "submit", "--add", "tally")
	u.runCeres(0, "withdraw", rejectedID)
	isolateNode(t, cluster, cluster.ListNodes()[2])
	queuedID, _ := u.sendFile(9, "truck.csv", firstRows+lastRow, "submit", "--queue", "--add", "tally")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the sum is complete with the repair", func() bool {
		output := u.runProgram(executable, "sum", "--json")
		return output.exitCode == 0 && len(decodeJSON[client.Sum](t, output.stdout).Items) > 0
	})
	u.runCeres(0, "withdraw", queuedID)
	u.requireSum(0, "0")
}
