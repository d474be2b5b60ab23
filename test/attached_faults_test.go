//go:build linux

package test

import (
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

const attachedLink = "delay=10ms,jitter=5ms,loss=1%"

// startAttachedLoad sends jobs only through the attached devices. Some inputs are blobs.
func startAttachedLoad(t *testing.T, attached []*harness.Node, config load.Config) (*load.Driver, *load.Load) {
	t.Helper()
	endpoints := &harness.EndpointSet{}
	for _, node := range attached {
		endpoints.Add(node.GetEndpoint())
	}
	driver, err := load.NewDriver(endpoints, time.Now())
	requireNoError(t, err)
	config.Rate, config.Workload = 20, load.Workload{MinInputSize: 1 << 10, MaxInputSize: 64 << 10}
	return driver, driver.Start(t.Context(), config, history.Forever)
}

// waitForCommits waits until each of nodes has reported count commits of requests that start from now on.
func waitForCommits(t *testing.T, driver *load.Driver, nodes []*harness.Node, count int) {
	t.Helper()
	start := driver.Recorder.Now()
	waitUntil(t, "the devices report commits", func() bool {
		counts := map[int]int{}
		for _, operation := range driver.Recorder.ListOperations() {
			if operation.Start > start && operation.Status == history.StatusCommitted {
				counts[operation.Node]++
			}
		}
		return !slices.ContainsFunc(nodes, func(node *harness.Node) bool { return counts[node.Index] < count })
	})
}

func findProxy(t *testing.T, device *harness.Node, members []*harness.Node) *harness.Node {
	t.Helper()
	proxy := makeUser(t, device).getStatus().Proxy
	index := slices.IndexFunc(members, func(member *harness.Node) bool { return proxy != nil && member.GetDeviceID() == proxy.DeviceID })
	if index < 0 {
		t.Fatalf("the proxy of %v is %+v; expected one of %v", device, proxy, members)
	}
	return members[index]
}

func TestNoRequestFailsWhenAProxyDiesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 5, Link: attachedLink}, 4)
	// These clients never repeat a request, so each must survive the move to another proxy.
	driver, running := startAttachedLoad(t, attached, load.Config{Timeout: conditionTimeout})
	for range 2 {
		waitForCommits(t, driver, attached, 5)
		findProxy(t, attached[0], members).Kill()
	}
	waitForCommits(t, driver, attached, 5)
	for _, sample := range running.Stop() {
		if sample.Result != load.ResultCommitted {
			t.Errorf("a job of node %d ended with %v: %s; expected a commit", sample.Node, sample.Result, sample.LastError)
		}
	}
	verdict := driver.Judge(t.Context(), &history.History{HasFaults: true}, cluster, load.ReadBackTimeout)
	requireNoError(t, verdict.GetError())
}

func TestPartitionSeparatesDevicesFromTheirProxies(t *testing.T) {
	t.Parallel()
	cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 5, Link: attachedLink}, 6)
	config := load.MakePersistentConfig(conditionTimeout)
	config.Mix = load.AdversarialMix
	driver, running := startAttachedLoad(t, attached, config)
	waitForCommits(t, driver, attached, 1)

	// The first device loses its proxy to the minority. The others join that proxy, and outnumber the majority's members.
	lostProxy := findProxy(t, attached[0], members)
	partition := cluster.PlanPartition(append([]*harness.Node{lostProxy}, attached[1:]...), harness.DropBothWays, 0)
	requireNoError(t, cluster.SetPartition(t.Context(), partition))
	cut := history.Partition{Interval: history.Interval{Start: driver.Recorder.Now()}}
	cut.Minority, _ = partition.ListIndexes()
	waitForCommits(t, driver, attached[:1], 10)
	for _, node := range attached[1:] {
		waitUntil(t, "the device uses the minority's member", func() bool { return hasProblem(t, node, "no_majority") })
		requireEqual(t, findProxy(t, node, members), lostProxy)
	}
	requireRefusal(t, attached[1])
	runOnNode(t, attached[2], "", 6, []string{"list", "--timeout", "0s"}, "majority")
	runOnNode(t, attached[3], "input", 9, []string{"submit", "checksum", "-", "--id", "queued", "--queue"})
	cut.End = driver.Recorder.Now()

	// The devices now reach every member, and must leave a proxy that still answers but has no majority.
	for _, node := range cluster.ListNodes() {
		var dropped []string
		for _, member := range members {
			if !node.IsAttached && (node == lostProxy) != (member == lostProxy) {
				dropped = append(dropped, member.Address)
			}
		}
		requireNoError(t, node.GetEndpoint().Client.SetDropFilter(t.Context(), dropped))
	}
	waitForCommits(t, driver, attached, 3)
	running.Stop()
	waitUntil(t, "the queued job is committed", func() bool {
		job, err := attached[0].GetEndpoint().Client.GetJob(t.Context(), "queued", 0)
		return err == nil && job.State == client.StateCommitted
	})
	verdict := driver.Judge(t.Context(), &history.History{HasFaults: true, Partitions: []history.Partition{cut}}, cluster, load.ReadBackTimeout)
	requireNoError(t, verdict.GetError())
	requireEqual(t, makeUser(t, attached[0]).getStatus().FieldSize, len(members))
}

func TestNightSwitchesOffMostAttachedDevices(t *testing.T) {
	t.Parallel()
	cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 6)
	all := commitJobs(t, attached[1].GetEndpoint().Client, "evening/", 10)
	harness.KillNodes(attached[1:4])
	requireNoError(t, attached[4].Shutdown())
	requireNoError(t, attached[5].Shutdown())
	status := makeUser(t, members[0]).getStatus()
	if status.FieldSize != 3 || status.MemberCount != 3 || status.AbsentCount != 0 {
		t.Errorf("the status is %+v; expected 3 present members and no other", status)
	}
	members[0].Kill()
	commitJobs(t, attached[0].GetEndpoint().Client, "night/", 10)
	requireNoError(t, cluster.StartNodes(t.Context(), attached[1:]))
	for _, node := range attached[1:] {
		requireListing(t, node, "evening/", all)
	}
}
