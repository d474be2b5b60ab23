//go:build linux

package test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

var (
	timedSheetCount = flag.Int("time-sheets", 0, "run TestSheetTimings with this many sheets on each day")
	timedDayCount   = flag.Int("time-days", 14, "the number of past days in TestSheetTimings")
	timedNodeCount  = flag.Int("time-nodes", 7, "the number of nodes in TestSheetTimings")
)

// logDurations also logs the median of the bytes that all nodes send during one run.
func logDurations(t *testing.T, cluster *harness.Cluster, label string, count int, run func(index int)) {
	countBytes := func() (total float64) {
		for _, count := range cluster.ReadCounterByNode(t.Context(), "bytes_sent") {
			total += count
		}
		return total
	}
	var durations []time.Duration
	var sizes []float64
	for index := range count {
		bytesBefore, start := countBytes(), time.Now()
		run(index)
		durations, sizes = append(durations, time.Since(start).Round(time.Millisecond)), append(sizes, countBytes()-bytesBefore)
	}
	first := durations[0]
	slices.Sort(durations)
	slices.Sort(sizes)
	t.Logf("%s: first %v, median %v, maximum %v of %d; %.0f kB", label, first, durations[count/2], durations[count-1], count, sizes[count/2]/1000)
}

// TestSheetTimings gives the figures of docs/performance.md.
func TestSheetTimings(t *testing.T) {
	if *timedSheetCount == 0 {
		t.Skip("needs -time-sheets")
	}
	cluster, users := startMesh(t, harness.Config{NodeCount: *timedNodeCount, Workers: 2, Link: harness.FieldLink, NodeEnvironment: makeNoonEnvironment()})
	var clients []*client.Client
	for _, u := range users {
		nodeClient, err := client.Open(u.dataDirectory)
		requireNoError(t, err)
		defer nodeClient.Close()
		clients = append(clients, nodeClient)
	}
	send := func(nodeClient *client.Client, day, site, item string, quantity int) (sheet *client.Sheet, err error) {
		content := []byte("site,item,quantity,unit\n")
		for index := range 10 {
			content = fmt.Appendf(content, "%s,%s %d,%d,kg\n", site, item, index, 500+(quantity+index)%500)
		}
		options := client.SheetOptions{Name: "stock.csv", Day: day, ConfirmsDay: day != ""}
		submission := client.SheetSubmission{SheetOptions: options, Content: content, Wait: time.Minute, Token: client.GenerateToken()}
		for attempt := 0; attempt == 0 || attempt < 20 && (client.IsRetryable(err) || err == nil && sheet.State == client.SheetPending); attempt++ {
			time.Sleep(time.Duration(attempt) * 100 * time.Millisecond)
			sheet, err = nodeClient.SendSheet(t.Context(), submission)
		}
		return sheet, err
	}
	timeSends := func(label string) {
		for _, item := range []string{"Item", "Plastic sheeting"} { // an answer about the template may apply to the second
			logDurations(t, cluster, fmt.Sprintf("sending a sheet of %q %s", item, label), 21, func(index int) {
				sheet, err := send(clients[0], "", fmt.Sprint(label, " ", item, " ", index), item, index)
				requireNoError(t, err)
				requireEqual(t, sheet.State, client.SheetCounted)
			})
		}
	}
	timeSends("before")
	sum, err := clients[0].GetSum(t.Context(), "", "")
	requireNoError(t, err)
	today, err := time.Parse(time.DateOnly, sum.Day)
	requireNoError(t, err)
	for age := *timedDayCount; age >= 0; age-- {
		var group errgroup.Group
		group.SetLimit(56)
		for index := range *timedSheetCount {
			group.Go(func() error {
				_, err := send(clients[index%len(clients)], today.AddDate(0, 0, -age).Format(time.DateOnly), fmt.Sprint("Camp ", index), "Item", age)
				return err
			})
		}
		requireNoError(t, group.Wait())
	}
	timeSends("after")
	timeSums := func(label string, nodeClient *client.Client) {
		logDurations(t, cluster, label, 5, func(int) {
			sum, err = nodeClient.GetSum(t.Context(), "", "")
			if sum == nil || len(sum.Sheets) != *timedSheetCount+84 {
				t.Errorf("GetSum returned the error %v; expected all sheets", err)
			}
		})
	}
	timeSums("sums without summaries", clients[0])
	time.Sleep(time.Duration(2**timedDayCount) * time.Second) // for the summaries
	timeSums("sums", clients[0])
	timeSums("sums on another node", clients[1])
	ids := make([]string, 21)
	logDurations(t, cluster, "sending a file again", len(ids), func(index int) {
		sheet, err := send(clients[2], "", fmt.Sprint("after Item ", index), "Item", index)
		requireNoError(t, err)
		requireEqual(t, sheet.Repeated, true)
		ids[index] = sheet.ID
	})
	logDurations(t, cluster, "reading a sheet", len(ids), func(index int) {
		_, err := clients[3].GetSheet(t.Context(), ids[index])
		requireNoError(t, err)
	})
	logDurations(t, cluster, "withdrawing a sheet", len(ids), func(index int) {
		_, err := clients[4].DecideSheet(t.Context(), &client.Sheet{ID: ids[index]}, client.SheetCommand{Action: client.SheetWithdraw})
		requireNoError(t, err)
	})
}
