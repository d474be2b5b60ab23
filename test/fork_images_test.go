package test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// The originals of three images are off, and hold the only copies of some jobs that are later than the images.
func TestMinorityOfImagesDoesNotStandInForItsOriginals(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 7, 3)
	originals, others := nodes[:3], nodes[3:]
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	images, err := cluster.CreateNodes(len(originals))
	requireNoError(t, err)
	for index, original := range originals {
		requireNoError(t, original.SnapshotDisk())
		requireNoError(t, images[index].RestoreDisk(original))
	}
	expected := commitJobs(t, others[0].GetEndpoint().Client, "later/", 300)
	harness.KillNodes(originals)
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(images, harness.DropBothWays, 0)))
	for image := range slices.Chunk(images, 1) {
		startAsImages(t, cluster, image) // All addresses are new, so each image needs the earlier ones as --peer.
	}
	waitUntil(t, "the images answer", func() bool {
		plan, err := images[2].GetEndpoint().Client.PlanRecovery(t.Context())
		return err == nil && plan.AnsweringCount == len(images)
	})
	runOnNode(t, images[2], "", 0, []string{"recover", "--abandon-missing", "--yes"})

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the merge has ended", func() bool {
		status, err := others[0].GetStatus(t.Context())
		return err == nil && status.MemberCount == len(nodes) && runCeres(t, "", "get", "unused", "--timeout", "0s", "--data-dir", others[0].DataDirectory).exitCode != 6
	})
	var blockedCount atomic.Int64
	var reads sync.WaitGroup
	for ids := range slices.Chunk(slices.Collect(maps.Keys(expected)), 10) {
		reads.Go(func() {
			for _, id := range ids {
				if _, err := others[0].GetEndpoint().Client.GetJob(t.Context(), id, 0); errors.Is(err, client.CodeNotFound) {
					t.Errorf("the committed job %s reads as not found", id)
				} else if err != nil {
					blockedCount.Add(1)
				}
			}
		})
	}
	reads.Wait()
	t.Logf("%d of %d jobs wait for the originals", blockedCount.Load(), len(expected))
	requireNoError(t, cluster.StartNodes(t.Context(), originals))
	waitUntil(t, "the mesh lists every job", func() bool {
		result := runCeres(t, "", "list", "--json", "--data-dir", others[0].DataDirectory)
		return result.exitCode == 0 && maps.Equal(decodeListing(t, result.stdout), expected)
	})
}

// One device of the other side is in range. It has no quorum, and may not move, because its side outranks this one.
func TestStalledForkAcceptsNoJobUntilTheOperatorAbandonsIt(t *testing.T) {
	t.Parallel()
	cluster, founders := startGroupedCluster(t, 1, 7)
	harness.KillNodes(founders)
	image := createClones(t, cluster, founders[0], 1)
	joiners, err := cluster.CreateNodes(2)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), founders))
	requireNoError(t, cluster.StartNodes(t.Context(), joiners))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	runChecksum(t, joiners[0], "contested", "first")
	harness.KillNodes(slices.Concat(founders, joiners))
	startAsImages(t, cluster, image)
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	runOnNode(t, image[0], "", 2, []string{"recover", "--abandon-fork", "--yes"}, "not stalled")

	requireNoError(t, cluster.StartNode(t.Context(), joiners[0]))
	waitUntil(t, "status names the command", func() bool {
		return strings.Contains(runCeres(t, "", "status", "--data-dir", image[0].DataDirectory).stdout, "ceres recover --abandon-fork")
	})
	runOnNode(t, image[0], "second", 6, []string{"run", "checksum", "-", "--id", "contested", "--timeout", "15s"}, "fork")
	runOnNode(t, image[0], "", 6, []string{"recover", "--dry-run", "--abandon-fork"}, "second outcome")
	runOnNode(t, image[0], "abandon\n", 0, []string{"recover", "--abandon-fork"})
	runChecksum(t, image[0], "new", "")
	runOnNode(t, image[0], "", 0, []string{"list"}, "new")
}

// Nothing tells this camp from images, because it has restarted before its severe step.
func TestStatusNamesTheRemedyForTheShardsOfARestartedLoser(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 7, 3)
	camp, others := nodes[:3], nodes[3:]
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	expected := commitJobs(t, others[0].GetEndpoint().Client, "before/", 200)
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(camp, harness.DropBothWays, 0)))
	harness.KillNodes(camp)
	requireNoError(t, cluster.StartNodes(t.Context(), camp))
	runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	maps.Copy(expected, commitJobs(t, camp[0].GetEndpoint().Client, "camp/", 100))

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "status explains the blocked shards", func() bool {
		return slices.ContainsFunc(others, func(node *harness.Node) bool {
			return strings.Contains(runCeres(t, "", "status", "--data-dir", node.DataDirectory).stdout, "rejoined under new IDs")
		})
	})
	runOnNode(t, others[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	waitUntil(t, "the mesh lists every job", func() bool {
		result := runCeres(t, "", "list", "--json", "--data-dir", others[0].DataDirectory)
		return result.exitCode == 0 && maps.Equal(decodeListing(t, result.stdout), expected)
	})
}
