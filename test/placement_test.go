package test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
)

// The mesh starts without placement limits, as one of an earlier release does.
func TestRollingRestartWithSitesAndStableNodesKeepsEveryOutcome(t *testing.T) {
	const nodeCount, groupSize, smallSiteSize, clientTimeout = 9, 3, 2, 30 * time.Second
	origin := time.Now()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: nodeCount, GroupSize: groupSize, Workers: 1, History: harness.History{OutcomesPerNode: 1000}})
	driver, err := load.NewDriver(cluster.GetEndpoints(), origin)
	requireNoError(t, err)
	config := load.MakePersistentConfig(clientTimeout)
	config.Rate, config.Workload, config.Mix = 30, load.SmallJobs, load.AdversarialMix
	running := driver.Start(t.Context(), config, math.MaxInt64)
	nodes := cluster.ListNodes()
	for index, node := range nodes {
		cluster.GetEndpoints().Remove(node.GetEndpoint())
		requireNoError(t, node.Shutdown())
		node.ExtraArguments = []string{"--site", strconv.Itoa(min(index/smallSiteSize, 2))}
		if index%2 == 0 {
			node.ExtraArguments = append(node.ExtraArguments, "--stable-after", "1s")
		}
		requireNoError(t, cluster.StartNode(t.Context(), node))
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	waitUntil(t, "the first site holds one replica of each shard", func() bool {
		heldCount := 0
		for _, node := range nodes[:smallSiteSize] {
			status, err := node.GetEndpoint().Client.GetStatus(t.Context())
			requireNoError(t, err)
			heldCount += status.HeldShards
		}
		return heldCount == model.ShardCount
	})
	latency := running.Stop().Summarize(clientTimeout)
	if latency.JobCount == 0 || latency.MissedCount > 0 {
		t.Errorf("%d of %d jobs were refused or timed out; expected none", latency.MissedCount, latency.JobCount)
	}
	verdict := driver.Judge(t.Context(), &history.History{HasFaults: true}, cluster, load.ReadBackTimeout)
	requireNoError(t, verdict.GetError())
	requireNoError(t, cluster.VerifyHistory(t.Context()))
}
