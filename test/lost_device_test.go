package test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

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

// createKeyClone returns a new node with the key of original, as earlier releases made of each copy.
func createKeyClone(t *testing.T, cluster *harness.Cluster, original *harness.Node) *harness.Node {
	t.Helper()
	clone := createClones(t, cluster, original, 1)[0]
	requireNoError(t, os.RemoveAll(filepath.Join(clone.DataDirectory, "replica")))
	return clone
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
	clone := createKeyClone(t, cluster, original)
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
	clone := createKeyClone(t, cluster, original)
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
	clone := createKeyClone(t, cluster, original)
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
	clone := createKeyClone(t, cluster, original)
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
	checkMergeWithUnknownClones(t, 0)
}

func TestRevocationAcrossAForkLosesNoJobOfClonesThatAreOff(t *testing.T) {
	t.Parallel()
	checkMergeWithUnknownClones(t, 4)
}

// checkMergeWithUnknownClones switches stoppedCount of the camp's four clones off while the sides merge.
func checkMergeWithUnknownClones(t *testing.T, stoppedCount int) {
	t.Helper()
	const cloneCount = 4
	cluster, nodes := startGroupedCluster(t, 7, 3)
	headquarters, camp, original := nodes[:4], nodes[4:6], nodes[6]
	originalID := original.GetDeviceID()
	original.Kill()
	for _, node := range nodes[:6] {
		waitForMemberCount(t, node, 6) // Shards keep waiting for the original if the camp forks before it has this view.
	}
	clones := createClones(t, cluster, original, cloneCount)
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(headquarters, harness.DropBothWays, 0)))
	runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes", "--force"})
	requireNoError(t, cluster.StartNodes(t.Context(), clones))
	waitForMemberCount(t, camp[0], len(camp)+cloneCount)
	expected := commitJobs(t, camp[0].GetEndpoint().Client, "camp/", 100)
	runOnNode(t, headquarters[0], "", 0, []string{"revoke", originalID})

	harness.KillNodes(clones[:stoppedCount])
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitForMemberCount(t, headquarters[0], len(headquarters)+len(camp)+cloneCount-stoppedCount)
	requireNoError(t, cluster.StartNodes(t.Context(), clones[:stoppedCount]))
	waitUntil(t, "headquarters lists the camp's jobs", func() bool {
		result := runCeres(t, "", "list", "--json", "--data-dir", headquarters[0].DataDirectory)
		return result.exitCode == 0 && maps.Equal(decodeListing(t, result.stdout), expected)
	})
	waitForMemberCount(t, headquarters[0], len(headquarters)+len(camp)+cloneCount)
	requireNoError(t, cluster.StartNode(t.Context(), original))
	waitUntil(t, "the original is refused", func() bool { return hasProblem(t, original, "revoked") })
}
