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

var timedSheetCount = flag.Int("time-sheets", 0, "run TestSheetTimings with this many sheets on each of 15 days")

func logDurations(t *testing.T, label string, count int, run func(index int)) {
	var durations []time.Duration
	for index := range count {
		start := time.Now()
		run(index)
		durations = append(durations, time.Since(start).Round(time.Millisecond))
	}
	first := durations[0]
	slices.Sort(durations)
	t.Logf("%s: first %v, median %v, maximum %v of %d", label, first, durations[count/2], durations[count-1], count)
}

// TestSheetTimings gives the figures of docs/performance.md.
func TestSheetTimings(t *testing.T) {
	if *timedSheetCount == 0 {
		t.Skip("needs -time-sheets")
	}
	_, users := startMesh(t, harness.Config{NodeCount: 7, Workers: 2, Link: harness.FieldLink, NodeEnvironment: makeNoonEnvironment()})
	var clients []*client.Client
	for _, u := range users {
		nodeClient, err := client.Open(u.dataDirectory)
		requireNoError(t, err)
		defer nodeClient.Close()
		clients = append(clients, nodeClient)
	}
	send := func(nodeClient *client.Client, day, site string, quantity int) (sheet *client.Sheet, err error) {
		content := []byte("site,item,quantity,unit\n")
		for index := range 10 {
			content = fmt.Appendf(content, "%s,Item %d,%d,kg\n", site, index, 500+(quantity+index)%500)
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
		logDurations(t, "sending a sheet "+label, 21, func(index int) {
			sheet, err := send(clients[0], "", fmt.Sprint(label, " ", index), index)
			requireNoError(t, err)
			requireEqual(t, sheet.State, client.SheetCounted)
		})
	}
	timeSends("before")
	sum, err := clients[0].GetSum(t.Context(), "", "")
	requireNoError(t, err)
	today, err := time.Parse(time.DateOnly, sum.Day)
	requireNoError(t, err)
	for age := 14; age >= 0; age-- {
		var group errgroup.Group
		group.SetLimit(56)
		for index := range *timedSheetCount {
			group.Go(func() error {
				_, err := send(clients[index%len(clients)], today.AddDate(0, 0, -age).Format(time.DateOnly), fmt.Sprint("Camp ", index), age)
				return err
			})
		}
		requireNoError(t, group.Wait())
	}
	timeSends("after")
	timeSums := func(label string, nodeClient *client.Client) {
		logDurations(t, label, 5, func(int) {
			sum, err = nodeClient.GetSum(t.Context(), "", "")
			if sum == nil || len(sum.Sheets) != *timedSheetCount+42 {
				t.Errorf("GetSum returned the error %v; expected all sheets", err)
			}
		})
	}
	timeSums("sums while the summaries are stored", clients[0])
	time.Sleep(30 * time.Second)
	timeSums("sums", clients[0])
	timeSums("sums on another node", clients[1])
}
