package test

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/history"
	"cepheid.example/ceres/internal/verify/load"
	"cepheid.example/ceres/internal/version"
)

// buildNextRelease compiles the source as a release that also supports the next feature level.
func buildNextRelease(t *testing.T) (executablePath string) {
	executablePath = filepath.Join(t.TempDir(), "ceres")
	output, err := exec.CommandContext(t.Context(), "go", "build",
		"-ldflags=-X cepheid.example/ceres/internal/version.addedLevelCount=1", "-o", executablePath, "../cmd/ceres").CombinedOutput()
	if err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return executablePath
}

func countMembersWithLevel(t *testing.T, node *harness.Node, level uint32) (count int) {
	view := decodeSuccess[client.View](t, runOnNode(t, node, "", 0, []string{"peers", "--json"}))
	for _, peer := range slices.Concat(view.Peers, view.AbsentPeers) {
		if peer.MaxFeatureLevel == level {
			count++
		}
	}
	return count
}

func TestRollingUpgrade(t *testing.T) { runRollingUpgrade(t, true) }

func TestRollingUpgradeOfTheLeaderLast(t *testing.T) { runRollingUpgrade(t, false) }

// runRollingUpgrade upgrades all nodes but one under load, raises the feature level without that one, and upgrades it last.
func runRollingUpgrade(t *testing.T, isLeaderFirst bool) {
	t.Helper()
	requireLinux(t)
	const nodeCount, clientTimeout = 18, 30 * time.Second // Rounds have relays above 16 members.
	nextRelease, nextLevel, installed := buildNextRelease(t), version.GetMaxFeatureLevel()+1, filepath.Join(t.TempDir(), "ceres")
	installRelease := func(path string) {
		requireNoError(t, os.RemoveAll(installed))
		requireNoError(t, os.Symlink(path, installed))
	}
	installRelease(executable)
	origin := time.Now()
	cluster := startConfiguredCluster(t, harness.Config{NodeCount: nodeCount, Workers: 1, Executable: installed})
	stopNode := func(node *harness.Node) {
		cluster.GetEndpoints().Remove(node.GetEndpoint()) // A device that has left refuses its own clients.
		requireNoError(t, node.Shutdown())
	}
	driver, err := load.NewDriver(cluster.GetEndpoints(), origin)
	requireNoError(t, err)
	config := load.MakePersistentConfig(clientTimeout)
	config.Rate, config.Workload, config.Mix = 30, load.SmallJobs, load.AdversarialMix
	running := driver.Start(t.Context(), config, math.MaxInt64)

	installRelease(nextRelease)
	oldNodes, upgraded := cluster.ListNodes(), (*harness.Node)(nil)
	raiseLevel := []string{"raise-level", "--admin-key", filepath.Join(oldNodes[0].DataDirectory, client.AdministratorKeyFileName)}
	for len(oldNodes) > 1 {
		index := max(0, slices.IndexFunc(oldNodes, func(node *harness.Node) bool {
			status, err := node.GetStatus(t.Context())
			requireNoError(t, err)
			return status.Leader == isLeaderFirst
		}))
		upgraded, oldNodes = oldNodes[index], slices.Concat(oldNodes[:index], oldNodes[index+1:])
		stopNode(upgraded)
		requireNoError(t, cluster.StartNode(t.Context(), upgraded))
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
		if count := countMembersWithLevel(t, upgraded, nextLevel); count != nodeCount-len(oldNodes) {
			t.Errorf("%d members support level %d; expected %d", count, nextLevel, nodeCount-len(oldNodes))
		}
	}

	late := oldNodes[0]
	runOnNode(t, upgraded, "", 2, raiseLevel, "do not support feature level", late.GetDeviceID()[:8])
	stopNode(late)
	runOnNode(t, upgraded, "", 0, []string{"resize"})
	runOnNode(t, upgraded, "", 0, []string{"status"}, "ceres raise-level")
	runOnNode(t, upgraded, "", 0, raiseLevel)

	// The level is stored: a downgraded device does not start, and one that has missed the rise is refused.
	installRelease(executable)
	stopNode(upgraded)
	if result := runCeres(t, "", "node", "--data-dir", upgraded.DataDirectory, "--listen", upgraded.Address, "--no-discovery", "--api", "127.0.0.1:0"); result.exitCode == 0 ||
		!strings.Contains(result.stderr, "upgrade this device") {
		t.Errorf("the downgraded node exited with %d and %q; expected it to ask for the upgrade", result.exitCode, result.stderr)
	}
	requireNoError(t, cluster.StartNode(t.Context(), late))
	waitUntil(t, "both sides ask for the late device's upgrade", func() bool {
		return hasProblem(t, late, "upgrade_needed") &&
			slices.ContainsFunc(cluster.ListRunningNodes(), func(node *harness.Node) bool { return hasProblem(t, node, "peer_needs_upgrade") })
	})
	late.Kill()
	installRelease(nextRelease)
	requireNoError(t, cluster.StartNodes(t.Context(), []*harness.Node{upgraded, late}))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	for _, node := range cluster.ListNodes() {
		if status, err := node.GetStatus(t.Context()); err != nil || status.FeatureLevel != nextLevel {
			t.Errorf("%v has the status %+v, error %v; expected feature level %d", node, status, err, nextLevel)
		}
	}
	requireEveryJobCommitted(t, cluster, driver, running.Stop(), clientTimeout)
}

func requireEveryJobCommitted(t *testing.T, cluster *harness.Cluster, driver *load.Driver, samples load.Samples, timeout time.Duration) {
	t.Helper()
	latency := samples.Summarize(timeout)
	t.Logf("%+v", latency)
	if latency.JobCount == 0 || latency.MissedCount > 0 {
		t.Errorf("%d of %d jobs were refused or timed out; expected none", latency.MissedCount, latency.JobCount)
		for _, sample := range samples.Filter(func(sample *load.Sample) bool { return sample.Result != load.ResultCommitted }) {
			t.Logf("%+v", sample)
		}
	}
	verdict := driver.Judge(t.Context(), &history.History{HasFaults: true}, cluster, load.ReadBackTimeout)
	requireNoError(t, verdict.GetError())
	if count, isCounted := cluster.MeasureUsage(t.Context()).Counters["malformed_messages"]; !isCounted || count > 0 {
		t.Errorf("malformed_messages is %v (reported: %v); expected 0", count, isCounted)
	}
}
