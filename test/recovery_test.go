package test

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
)

// filterSurvivingJobs returns the jobs that some device outside lost stores as committed.
func filterSurvivingJobs(t *testing.T, node *harness.Node, jobs map[string]string, lost []*harness.Node) map[string]string {
	t.Helper()
	surviving := maps.Clone(jobs)
	maps.DeleteFunc(surviving, func(id, _ string) bool {
		description, err := node.GetEndpoint().Client.DescribeJob(t.Context(), id)
		requireNoError(t, err)
		return !slices.ContainsFunc(description.Devices, func(device client.DescribedDevice) bool {
			return device.Record == "committed" && !slices.ContainsFunc(lost, func(node *harness.Node) bool { return node.GetDeviceID() == device.DeviceID })
		})
	})
	return surviving
}

// requireRecoveredJobs requires every surviving job, and no outcome that differs from the original.
func requireRecoveredJobs(t *testing.T, node *harness.Node, all, surviving map[string]string) {
	t.Helper()
	listed := decodeListing(t, runOnNode(t, node, "", 0, []string{"list", "--json", "--prefix", "before/"}).stdout)
	for id, digest := range all {
		if actual, isListed := listed[id]; actual != digest && (isListed || surviving[id] != "") {
			t.Errorf("job %q has output digest %q after the recovery; expected %s", id, actual, digest)
		}
	}
	t.Logf("%d of %d jobs had a surviving copy, and %d are listed", len(surviving), len(all), len(listed))
}

// recoverFromLostMajority abandons the last three of five nodes, and leaves only those running.
// It returns the jobs from before and after the recovery.
func recoverFromLostMajority(t *testing.T) (cluster *harness.Cluster, nodes []*harness.Node, all, after map[string]string) {
	t.Helper()
	cluster, nodes = startGroupedCluster(t, 5, 3)
	runOnNode(t, nodes[0], "", 0, []string{"recover"}, "Nothing more is needed")
	all = commitJobs(t, nodes[0].GetEndpoint().Client, "before/", 200)
	lost := nodes[2:]
	surviving := filterSurvivingJobs(t, nodes[0], all, lost)
	harness.KillNodes(lost)

	runOnNode(t, nodes[0], "recover\n", 6, []string{"recover"}, "2 of 5 members answer", "mild step cannot help", lost[0].GetDeviceID())
	runOnNode(t, nodes[0], "yes\n", 1, []string{"recover", "--abandon-missing"}, "are lost", "nothing was changed")
	runOnNode(t, nodes[0], "", 2, []string{"recover", "--yes", "--abandon", nodes[1].GetDeviceID()}, "does not wait for")
	runOnNode(t, nodes[0], "", 2, []string{"recover", "--yes", "--abandon", lost[0].GetDeviceID()[:8]}, "no majority")
	runOnNode(t, nodes[0], "abandon\n", 0, []string{"recover", "--abandon-missing"}, "every shard answers")
	requireRecoveredJobs(t, nodes[1], all, surviving)
	after = commitJobs(t, nodes[1].GetEndpoint().Client, "after/", 100)
	waitForMemberCount(t, nodes[0], 2)

	// A remnant without a majority only tells the abandoned devices of their state.
	nodes[1].Kill()
	waitUntil(t, "the remnant has no majority", func() bool { return hasProblem(t, nodes[0], "no_majority") })
	requireNoError(t, cluster.StartNodes(t.Context(), lost))
	for _, node := range lost {
		waitUntil(t, "the abandoned device reports its state", func() bool { return hasProblem(t, node, "abandoned") })
	}
	status, err := nodes[0].GetStatus(t.Context())
	requireNoError(t, err)
	if status.MemberCount != 2 {
		t.Errorf("MemberCount is %d beside the abandoned devices; expected 2", status.MemberCount)
	}

	// Out of the recovered mesh's range they are a majority of their last view, and the mild step would start it.
	harness.KillNodes(nodes)
	requireNoError(t, cluster.StartNodes(t.Context(), lost))
	runOnNode(t, lost[0], "", 6, []string{"recover", "--yes"}, "1 of 5 members answer", "would start a second mesh")
	runOnNode(t, lost[0], "", 9, []string{"submit", "checksum", "--id", "second mesh", "--queue"})
	runOnNode(t, lost[0], "", 0, []string{"status"}, "abandoned")
	return cluster, nodes, all, after
}

func TestSevereRecoveryAfterLostMajority(t *testing.T) {
	t.Parallel()
	cluster, nodes, _, after := recoverFromLostMajority(t)
	lost := nodes[2:]
	harness.KillNodes(lost)
	requireNoError(t, cluster.StartNodes(t.Context(), nodes[:2]))
	requireNoError(t, lost[0].EraseDisk())
	requireNoError(t, cluster.StartNode(t.Context(), lost[0]))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	waitForMemberCount(t, nodes[0], 3)
	requireListing(t, lost[0], "after/", after)
}

func TestAbandonedMajorityRejoinsWithItsJobs(t *testing.T) {
	t.Parallel()
	cluster, nodes, all, after := recoverFromLostMajority(t)
	requireNoError(t, cluster.StartNodes(t.Context(), nodes[:2]))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	waitUntil(t, "the mesh lists every job from before the recovery", func() bool {
		return maps.Equal(decodeListing(t, runCeres(t, "", "list", "--json", "--prefix", "before/", "--data-dir", nodes[0].DataDirectory).stdout), all)
	})
	waitForMemberCount(t, nodes[0], 5)
	requireListing(t, nodes[2], "after/", after)
}

func TestMildRecoveryAfterMassRestart(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	all := commitJobs(t, nodes[0].GetEndpoint().Client, "before/", 100)
	harness.KillNodes(nodes)
	requireNoError(t, cluster.StartNodes(t.Context(), nodes[:3]))

	plan := runOnNode(t, nodes[1], "", 6, []string{"recover", "--dry-run", "--json"}, "3 of 5 members answer, 3 of them after a restart")
	if !strings.Contains(plan.stdout, `"step":"mild"`) {
		t.Errorf("plan is %s; expected the mild step", plan.stdout)
	}
	runOnNode(t, nodes[1], "recover\n", 0, []string{"recover"}, "older copy", "every shard answers")
	maps.Copy(all, commitJobs(t, nodes[2].GetEndpoint().Client, "after/", 20))
	requireListing(t, nodes[0], "", all)

	// The mild step abandons nobody.
	requireNoError(t, cluster.StartNodes(t.Context(), nodes[3:]))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireListing(t, nodes[4], "", all)
}

func TestRecoveryOfBlockedShards(t *testing.T) {
	t.Parallel()
	_, nodes := startGroupedCluster(t, 7, 3)
	all := commitJobs(t, nodes[0].GetEndpoint().Client, "before/", 400)
	lost := nodes[4:]
	surviving := filterSurvivingJobs(t, nodes[0], all, lost)
	harness.KillNodes(lost)
	waitUntil(t, "a shard is blocked", func() bool { return hasProblem(t, nodes[0], "shard_blocked") })

	partial := runOnNode(t, nodes[1], "", 6, []string{"list", "--json"}, "incomplete", "shard_blocked", lost[0].GetDeviceID())
	listed, namedShards, blockedID := decodeListing(t, partial.stdout), strings.Fields(partial.stderr), ""
	for id := range all {
		if shard := strconv.Itoa(int(model.HashJobID(id).GetShard())); listed[id] != all[id] {
			blockedID = id
			if !slices.Contains(namedShards, shard) {
				t.Fatalf("job %q is missing, but its shard %s is not named:\n%s", id, shard, partial.stderr)
			}
		}
	}
	runOnNode(t, nodes[1], "", 0, []string{"describe", blockedID}, "blocked shard", lost[0].GetDeviceID())

	// Neither the mild step nor abandoning a part of a group gives up what a missing device may still hold.
	runOnNode(t, nodes[1], "", 6, []string{"recover", "--yes"}, "Applied", "still waits")
	runOnNode(t, nodes[1], "", 6, []string{"recover", "--yes", "--abandon", lost[0].GetDeviceID() + "," + lost[1].GetDeviceID()}, "Applied", "still waits")
	runOnNode(t, nodes[2], "", 0, []string{"recover", "--yes", "--abandon", lost[2].GetDeviceID()}, "every shard answers")
	requireRecoveredJobs(t, nodes[3], all, surviving)
	commitJobs(t, nodes[3].GetEndpoint().Client, "before/", 400)
	requireListing(t, nodes[0], "", all)
}

// The survivors take over shards whose earlier groups consisted of replaced devices, which the first plan cannot name.
func TestOneSevereRecoveryAfterReplacementsOpensEveryShard(t *testing.T) {
	t.Parallel()
	const survivorCount, nodeCount = 3, 8
	cluster, nodes := startGroupedCluster(t, nodeCount, 3)
	for range 3 {
		harness.KillNodes(cluster.ListRunningNodes()[survivorCount:][:1])
		replacements, err := cluster.CreateNodes(1)
		requireNoError(t, err)
		requireNoError(t, cluster.StartNodes(t.Context(), replacements))
		requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	}
	harness.KillNodes(cluster.ListRunningNodes()[survivorCount:])
	result := runOnNode(t, nodes[0], "", 0, []string{"recover", "--abandon-missing", "--yes"}, "every shard answers")
	t.Logf("the command took %d steps", strings.Count(result.stderr, "The severe step abandons"))
	requireListing(t, nodes[1], "", commitJobs(t, nodes[2].GetEndpoint().Client, "after/", 100))
}
