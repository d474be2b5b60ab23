package test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func requireShutOut(t *testing.T, cluster *harness.Cluster, node *harness.Node) {
	t.Helper()
	requireNoError(t, cluster.StartNode(t.Context(), node))
	waitUntil(t, node.String()+" asks for the new invite", func() bool { return hasProblem(t, node, "invite_replaced") })
}

// createClones copies the directory of original, which is stopped, to count new nodes.
func createClones(t *testing.T, cluster *harness.Cluster, original *harness.Node, count int) []*harness.Node {
	t.Helper()
	requireNoError(t, original.BackUpDisk())
	clones, err := cluster.CreateNodes(count)
	requireNoError(t, err)
	for _, clone := range clones {
		requireNoError(t, clone.RestoreDisk(original))
	}
	return clones
}

func TestReplacedInviteRetainsNoSilentMember(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 4, 3)
	nodes[3].Kill()
	waitForMemberCount(t, nodes[0], 3)
	nodes[2].Kill() // V2 keeps it present.
	runOnNode(t, nodes[0], "", 2, []string{"invite", "--replace"}, "only 2 members answer", "ceres resize")
	runOnNode(t, nodes[0], "", 0, []string{"resize"})
	runOnNode(t, nodes[0], "", 0, []string{"invite", "--replace"})
	requireShutOut(t, cluster, nodes[2])
}

func TestReplacedInviteRetainsDirectoriesAndNotKeys(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 4, 3)
	original, justLost := nodes[3], nodes[2]
	original.Kill()
	clone := createClones(t, cluster, original, 1)[0]
	waitForMemberCount(t, nodes[0], 3)
	requireNoError(t, cluster.StartNode(t.Context(), clone))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	justLost.Kill()
	runOnNode(t, nodes[0], "", 0, []string{"invite", "--replace"})
	requireShutOut(t, cluster, justLost)
	requireShutOut(t, cluster, original)

	// A later copy of a retained directory is refused, and the directory itself is admitted under a new ID.
	waitForMemberCount(t, clone, 3)
	clone.Kill()
	requireShutOut(t, cluster, createClones(t, cluster, clone, 1)[0])
	requireNoError(t, cluster.StartNode(t.Context(), clone))
	waitForMemberCount(t, clone, 3)
	runOnNode(t, nodes[0], "", 0, []string{"resize"})
	clone.Kill()
	requireNoError(t, os.RemoveAll(filepath.Join(clone.DataDirectory, "replica")))
	requireNoError(t, cluster.StartNode(t.Context(), clone))
	waitForMemberCount(t, clone, 3)
}

func TestRevocationRemovesNoUnnamedClone(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 4, 3)
	original := nodes[3]
	originalID := original.GetDeviceID()
	original.Kill()
	clone := createClones(t, cluster, original, 1)[0]
	requireNoError(t, cluster.StartNode(t.Context(), clone))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	runOnNode(t, nodes[0], "", 2, []string{"revoke", originalID}, clone.GetDeviceID())
	runChecksum(t, clone, "after the refusal", "")
	runOnNode(t, nodes[0], "", 0, []string{"revoke", originalID, clone.GetDeviceID()})
	waitUntil(t, "the named clone is revoked", func() bool { return hasProblem(t, clone, "revoked") })
}

func TestRevocationShutsOutNoUnnamedAbandonedClone(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 4, 7)
	original := nodes[3]
	originalID := original.GetDeviceID()
	original.Kill()
	clone := createClones(t, cluster, original, 1)[0]
	requireNoError(t, cluster.StartNode(t.Context(), clone))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(nodes[:2], harness.DropBothWays, 0)))
	runOnNode(t, nodes[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	runOnNode(t, nodes[0], "", 2, []string{"revoke", originalID}, clone.GetDeviceID())
	runOnNode(t, nodes[0], "", 0, []string{"revoke", originalID, clone.GetDeviceID()})
	runOnNode(t, nodes[0], "", 0, []string{"invite", "--replace"}) // The revoked clone blocks no later amendment.
}

// The view removes the clone, whose outbox may hold sheets.
func TestRevocationShutsOutNoUnnamedMissingClone(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 7, 3)
	original := nodes[6]
	originalID := original.GetDeviceID()
	original.Kill()
	clone := createClones(t, cluster, original, 1)[0]
	requireNoError(t, cluster.StartNode(t.Context(), clone))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	cloneID := clone.GetDeviceID()
	clone.Kill()
	waitForMemberCount(t, nodes[0], 6)
	runOnNode(t, nodes[0], "", 2, []string{"revoke", originalID}, cloneID)
	runOnNode(t, nodes[0], "", 0, []string{"revoke", originalID, cloneID})
}

// Headquarters cannot know the clones, which are the whole group of some of the camp's jobs.
func TestRevocationAcrossAForkLosesNoJobOfAnUnknownClone(t *testing.T) {
	t.Parallel()
	checkMergeWithUnknownClones(t, 4, func(*harness.Cluster, []*harness.Node) {})
}

func TestRevocationAcrossAForkAwaitsACloneThatRestarts(t *testing.T) {
	t.Parallel()
	checkMergeWithUnknownClones(t, 1, func(cluster *harness.Cluster, clones []*harness.Node) {
		requireNoError(t, clones[0].Shutdown())
		time.Sleep(15 * time.Second)
		requireNoError(t, cluster.StartNodes(t.Context(), clones))
		requireNoError(t, clones[0].WaitForStatus(t.Context(), time.Minute, func(status *client.Status) bool { return status.Member }))
	})
}

// checkMergeWithUnknownClones calls onCampStopped while the camp waits for its clones, and then has those leave.
func checkMergeWithUnknownClones(t *testing.T, cloneCount int, onCampStopped func(cluster *harness.Cluster, clones []*harness.Node)) {
	t.Helper()
	cluster, nodes := startGroupedCluster(t, 7, 3)
	headquarters, camp, original := nodes[:4], nodes[4:6], nodes[6]
	originalID := original.GetDeviceID()
	original.Kill()
	for _, node := range nodes[:6] {
		waitForMemberCount(t, node, 6) // Shards keep waiting for the original if the camp forks before it has this view.
	}
	clones := createClones(t, cluster, original, cloneCount)
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(headquarters, harness.DropBothWays, 0)))
	// The first step finds that some shards still await the original.
	runCeres(t, "", "recover", "--abandon-missing", "--yes", "--force", "--data-dir", camp[0].DataDirectory)
	runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	requireNoError(t, cluster.StartNodes(t.Context(), clones))
	waitForMemberCount(t, camp[0], len(camp)+cloneCount)
	expected := commitJobs(t, camp[0].GetEndpoint().Client, "camp/", 100)
	runOnNode(t, headquarters[0], "", 0, []string{"revoke", originalID})

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the camp waits for its clones to leave", func() bool {
		return strings.Contains(runCeres(t, "", "status", "--data-dir", camp[0].DataDirectory).stdout, "run `ceres leave` on each")
	})
	time.Sleep(5 * time.Second)
	onCampStopped(cluster, clones)
	for _, clone := range clones {
		runOnNode(t, clone, "", 0, []string{"leave"})
	}
	waitUntil(t, "headquarters lists the camp's jobs", func() bool {
		result := runCeres(t, "", "list", "--json", "--data-dir", headquarters[0].DataDirectory)
		return result.exitCode == 0 && maps.Equal(decodeListing(t, result.stdout), expected)
	})
}
