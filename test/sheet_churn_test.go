//go:build linux

package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

var churningSenderCount = flag.Int("churning-senders", 0, "run TestYesterdayIsCompleteUnderChurn with this many devices, half of them attached")

// setMidnight writes a time zone in which the day ends at the returned time, which is at least delay from now.
func setMidnight(t *testing.T, path string, delay time.Duration) time.Time {
	midnight := time.Now().UTC().Add(delay + time.Minute).Truncate(time.Minute)
	offset := -midnight.Sub(midnight.Truncate(24 * time.Hour))
	requireNoError(t, os.Rename(writeZoneFile(t, t.TempDir(), offset), path))
	return midnight
}

// churnSenders kills one of nodes at the field's rate, and starts another node: half of the time an earlier victim.
func churnSenders(ctx context.Context, t *testing.T, cluster *harness.Cluster, nodes []*harness.Node) {
	interval := time.Duration(float64(time.Minute) / (harness.FieldChurnRate * float64(len(nodes))))
	var victims []*harness.Node
	for harness.Sleep(ctx, interval) == nil {
		victim := nodes[rand.IntN(len(nodes))]
		if !victim.IsRunning() {
			continue
		}
		victim.Kill()
		started, err := cluster.CreateReplacements([]*harness.Node{victim})
		if len(victims) > 0 && rand.Float64() < harness.FieldReturnShare {
			started, victims = victims[:1], victims[1:]
		}
		victims = append(victims, victim)
		if err != nil || cluster.StartNodes(context.WithoutCancel(ctx), started) != nil {
			t.Errorf("cannot start a node in place of %v: %v", victim, err)
		}
	}
}

// sendOrQueueSheet gives a sheet to the node's outbox if isQueued. It outlasts a restart of the node.
func sendOrQueueSheet(ctx context.Context, node *harness.Node, day string, isQueued bool) (err error) {
	submission := client.SheetSubmission{
		SheetOptions: client.SheetOptions{Name: "stock.csv"}, Content: []byte(formatSheet(fmt.Sprint("Camp ", node.Index), 10)),
		Wait: 10 * time.Second, SubmittedOn: day, Token: client.GenerateToken(),
	}
	for range 60 {
		var nodeClient *client.Client
		if nodeClient, err = client.Open(node.DataDirectory); err == nil {
			send := map[bool]func(context.Context, client.SheetSubmission) (*client.Sheet, error){false: nodeClient.SendSheet, true: nodeClient.EnqueueSheet}
			_, err = send[isQueued](ctx, submission)
			nodeClient.Close()
		}
		if err == nil {
			return nil
		}
		time.Sleep(time.Second)
	}
	return fmt.Errorf("%v: %w", node, err)
}

func TestYesterdayIsCompleteUnderChurn(t *testing.T) {
	if *churningSenderCount == 0 {
		t.Skip("needs -churning-senders")
	}
	zonePath := filepath.Join(t.TempDir(), "localtime")
	setMidnight(t, zonePath, 10*time.Minute)
	cluster, users := startMesh(t, harness.Config{
		NodeCount: *churningSenderCount, AttachedShare: 0.5, Workers: 1, Link: harness.FieldLink, NodeEnvironment: []string{"TZ=:" + zonePath},
	})
	senders, headquarters := cluster.ListNodes(), users[0]
	midnight := setMidnight(t, zonePath, 15*time.Second)
	day, expectedQuantity := midnight.AddDate(0, 0, -1).Format(time.DateOnly), fmt.Sprint(10*len(senders))
	var sending errgroup.Group
	for index, node := range senders {
		sending.Go(func() error {
			time.Sleep(rand.N(10 * time.Second))
			err := sendOrQueueSheet(t.Context(), node, day, index%4 == 3)
			if index%20 == 3 { // its sheet is still in its outbox
				node.Kill()
			}
			return err
		})
	}
	requireNoError(t, sending.Wait())
	runChurn := func(run func()) {
		ctx, cancel := context.WithCancel(t.Context())
		var churning sync.WaitGroup
		churning.Go(func() { churnSenders(ctx, t, cluster, senders[1:]) })
		defer churning.Wait()
		defer cancel()
		run()
	}
	readSum := func() (sum client.Sum) {
		startTime, result := time.Now(), headquarters.runProgram(executable, "sum", day, "--json")
		if result.stdout != "" {
			sum = decodeJSON[client.Sum](t, result.stdout)
		}
		t.Logf("%v after midnight: exit code %d after %v, %d sheets, %d awaited senders, %d failed shards", startTime.Sub(midnight).Round(time.Second),
			result.exitCode, time.Since(startTime).Round(10*time.Millisecond), len(sum.Sheets), sum.UnreachableDevices, len(sum.FailedShards))
		if sum.Complete {
			requireEqual(t, sum.Items[0].Quantity, expectedQuantity)
		}
		return sum
	}
	connectAwaited := func(sum client.Sum) {
		requireNoError(t, cluster.StartNodes(t.Context(), slices.DeleteFunc(slices.Clone(senders), func(node *harness.Node) bool {
			return node.IsRunning() || !slices.ContainsFunc(sum.UnreachableSenders, func(sender client.Sender) bool { return strings.HasPrefix(node.GetDeviceID(), sender.Device) })
		})))
	}

	var sum client.Sum
	runChurn(func() {
		time.Sleep(time.Until(midnight.Add(10 * time.Second)))
		sum = readSum()
	})
	requireEqual(t, sum.Complete, false)
	// Only the senders that were off at midnight, or within seconds of it, need to return.
	waitUntil(t, "the sum is complete", func() bool {
		connectAwaited(sum)
		runChurn(func() {
			time.Sleep(10 * time.Second)
			sum = readSum()
		})
		return sum.Complete
	})

	harness.KillNodes(slices.DeleteFunc(cluster.ListRunningNodes(), func(node *harness.Node) bool { return !node.IsAttached }))
	runChurn(func() {
		for _, node := range harness.FilterMembers(slices.Clone(senders[1:]))[:len(senders)/20] {
			node.Kill()
			time.Sleep(2 * time.Second)
			requireEqual(t, readSum().Complete, true)
		}
	})
	t.Logf("%d of %d senders are off", len(slices.DeleteFunc(slices.Clone(senders), (*harness.Node).IsRunning)), len(senders))
}
