//go:build linux

package test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

var senderCount = flag.Int("senders", 5, "the number of devices in TestFinishedDayIsCompleteWhileItsSendersAreOff")

func TestFinishedDayIsCompleteWhileItsSendersAreOff(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: *senderCount, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	headquarters, expectedQuantity := users[0], fmt.Sprint(10*len(users))
	id, _ := headquarters.sendFile(0, "first.csv", formatSheet("Camp 0", 1), "submit", "tally")
	today, err := time.Parse(time.DateOnly, strings.Split(id, "/")[1])
	requireNoError(t, err)
	yesterday := today.AddDate(0, 0, -1).Format(time.DateOnly)
	for index, u := range users {
		u.sendFile(0, "stock.csv", formatSheet(fmt.Sprint("Camp ", index), 10), "submit", "tally", "--day", yesterday)
	}
	offCount := len(users) / 4
	for index := 1; index <= offCount; index++ {
		waitUntil(t, "the sender has finished yesterday", func() bool {
			declarationID := "tally/ceres/finish/" + yesterday + "/" + users[index].getStatus().DeviceID[:8]
			return headquarters.runProgram(executable, "get", declarationID).exitCode == 0
		})
		requireNoError(t, cluster.ListNodes()[index].Shutdown())
	}
	headquarters.requireSum(0, expectedQuantity, yesterday)
	sum := decodeJSON[client.Sum](t, headquarters.runCeres(10, "sum", "--json").stdout)
	requireEqual(t, sum.UnreachableDevices, offCount)
}
