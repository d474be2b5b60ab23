package test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// quorumSearchTime is longer than restarted devices take to form a quorum, if they are one.
const quorumSearchTime = 8 * time.Second

func runChecksum(t *testing.T, node *harness.Node, id, input string) *client.Job {
	t.Helper()
	job, err := node.GetEndpoint().Client.Run(t.Context(), client.Submission{ID: id, Program: loadProgram(t, "checksum"), Input: []byte(input)})
	requireNoError(t, err)
	return job
}

func requireOutcomeOnAll(t *testing.T, cluster *harness.Cluster, expected *client.Job) {
	t.Helper()
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	for _, node := range cluster.ListRunningNodes() {
		job, err := node.GetEndpoint().Client.GetJob(t.Context(), expected.ID, 0)
		requireNoError(t, err)
		if job.Outcome.ExecutionID != expected.Outcome.ExecutionID {
			t.Errorf("%v serves execution %s of job %q; expected %s", node, job.Outcome.ExecutionID, job.ID, expected.Outcome.ExecutionID)
		}
	}
}

func requireRefusal(t *testing.T, node *harness.Node) {
	t.Helper()
	runOnNode(t, node, "", 6, []string{"submit", "checksum", "--id", "refused", "--timeout", "0s"})
}

// restoreEarlyMembers backs up a mesh of earlyCount nodes, grows it to 7 and commits a job. It
// then stops the early nodes and restores their backups. The other nodes keep running.
func restoreEarlyMembers(t *testing.T, earlyCount int) (cluster *harness.Cluster, early, later []*harness.Node, committed *client.Job) {
	cluster, early = startGroupedCluster(t, earlyCount, 7)
	harness.KillNodes(early)
	for _, node := range early {
		requireNoError(t, node.BackUpDisk())
	}
	requireNoError(t, cluster.StartNodes(t.Context(), early))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	later, err := cluster.CreateNodes(7 - earlyCount)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), later))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	committed = runChecksum(t, later[0], "tally", "first")
	harness.KillNodes(early)
	waitForMemberCount(t, later[0], len(later))
	for _, node := range early {
		requireNoError(t, node.RestoreDisk(node))
	}
	return cluster, early, later, committed
}

func TestRestoredDirectoriesAreNoQuorum(t *testing.T) {
	t.Parallel()
	for name, earlyCount := range map[string]int{"a lone founder": 1, "a whole early view": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, early, _, committed := restoreEarlyMembers(t, earlyCount)
			requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(early, harness.DropBothWays, 0)))
			for range 2 { // The second start finds the directory as restored as the first did.
				harness.KillNodes(early)
				requireNoError(t, cluster.StartNodes(t.Context(), early))
			}
			time.Sleep(quorumSearchTime)
			requireRefusal(t, early[0])
			runOnNode(t, early[0], "", 0, []string{"status"}, "restored or copied", "ceres recover")

			requireNoError(t, cluster.SetPartition(t.Context(), nil))
			requireOutcomeOnAll(t, cluster, committed)
		})
	}
}

// With --moved, a restored directory is like an image of the whole disk: nothing on the device tells that it is old.
func startAsImages(t *testing.T, cluster *harness.Cluster, nodes []*harness.Node) {
	for _, node := range nodes {
		node.ExtraArguments = []string{"--moved"}
	}
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
}

func TestOldImagesFindTheRunningMesh(t *testing.T) {
	t.Parallel()
	cluster, early, _, committed := restoreEarlyMembers(t, 2)
	// Nodes that start on one side of a partition get only that side as --peer, so the mesh must find them.
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(early, 0, 0)))
	startAsImages(t, cluster, early)
	requireOutcomeOnAll(t, cluster, committed)
	if hasProblem(t, early[0], "fork") {
		t.Error("the old images formed a mesh of their own first")
	}
}

func TestSmallerHistoryStopsAndItsJobsCommitAgain(t *testing.T) {
	t.Parallel()
	cluster, early, later, committed := restoreEarlyMembers(t, 2)
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(early, harness.DropBothWays, 0)))
	startAsImages(t, cluster, early)
	waitForMemberCount(t, early[0], 2)
	runChecksum(t, early[0], "tally", "second")
	uncontested := runChecksum(t, early[0], "camp\n9", "only here")

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireOutcomeOnAll(t, cluster, committed)
	if !slices.ContainsFunc(later, func(node *harness.Node) bool { return hasProblem(t, node, "fork") }) {
		t.Error("no member of the larger history reports the fork")
	}
	for _, node := range early {
		expected := []string{"tally"}
		status := decodeSuccess[client.Status](t, runOnNode(t, node, "", 0, []string{"status", "--json"}))
		if !status.HasFork || !slices.Equal(status.ResendJobIDs, expected) || !hasProblem(t, node, "superseded") {
			t.Errorf("%v reports fork %t and the superseded jobs %q; expected true and %q", node, status.HasFork, status.ResendJobIDs, expected)
		}
	}
	requireOutcomeOnAll(t, cluster, uncontested)
}

// The originals decide no view after the images are made, so the views equal those of a power cut.
func TestOriginalsThatReturnAfterTheirImagesKeepTheirJobs(t *testing.T) {
	t.Parallel()
	cluster, originals := startGroupedCluster(t, 3, 3)
	committed := commitJobs(t, originals[0].GetEndpoint().Client, "shared/", 20)
	images, err := cluster.CreateNodes(len(originals))
	requireNoError(t, err)
	for index, original := range originals {
		requireNoError(t, original.SnapshotDisk())
		requireNoError(t, images[index].RestoreDisk(original))
	}
	maps.Copy(committed, commitJobs(t, originals[0].GetEndpoint().Client, "later/", 20))
	runChecksum(t, originals[0], "tally", "first")
	for _, original := range originals {
		// These writes sync the committed flags of the earlier jobs.
		maps.Copy(committed, commitJobs(t, original.GetEndpoint().Client, "last/"+original.GetDeviceID(), 1))
	}
	harness.KillNodes(originals)

	for image := range slices.Chunk(images, 1) {
		startAsImages(t, cluster, image) // All addresses are new, so each image needs the earlier ones as --peer.
	}
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	second := runChecksum(t, images[0], "tally", "second")
	requireNoError(t, cluster.StartNodes(t.Context(), originals))
	for _, original := range originals {
		waitUntil(t, "the original lists the conflict", func() bool { return hasProblem(t, original, "superseded") })
	}
	requireOutcomeOnAll(t, cluster, second)
	waitUntil(t, "the images list every job with its output", func() bool {
		listed := decodeListing(t, runCeres(t, "", "list", "--json", "--data-dir", images[0].DataDirectory).stdout)
		delete(listed, "tally")
		return maps.Equal(listed, committed)
	})
}

func TestBootsOfOneImageFormOneMesh(t *testing.T) {
	t.Parallel()
	cluster, founders := startGroupedCluster(t, 1, 7)
	founders[0].Kill()
	requireNoError(t, founders[0].BackUpDisk())
	boots, err := cluster.CreateNodes(5)
	requireNoError(t, err)
	for _, node := range boots {
		requireNoError(t, node.RestoreDisk(founders[0]))
		node.ExtraArguments = []string{"--moved"}
		for _, other := range boots {
			node.ExtraArguments = append(node.ExtraArguments, "--peer", other.Address)
		}
	}
	requireNoError(t, cluster.StartNodes(t.Context(), boots))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireOutcomeOnAll(t, cluster, runChecksum(t, boots[0], "tally", "first"))
	if slices.ContainsFunc(boots, func(node *harness.Node) bool { return hasProblem(t, node, "fork") }) {
		t.Error("two of the copies went on alone before they noticed each other")
	}
}

func TestRemnantCannotDisableTheMajority(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 6, 7)
	remnant, majority := nodes[0], nodes[1:]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(nodes[:1], harness.DropBothWays, 0)))
	waitForMemberCount(t, majority[0], len(majority))
	committed := runChecksum(t, majority[0], "tally", "first")
	runOnNode(t, remnant, "", 2, []string{"recover", "--abandon-missing", "--yes"}, "probably the one that is cut off", "Nothing was changed")
	requireRefusal(t, remnant)
	runOnNode(t, remnant, "", 0, []string{"recover", "--abandon-missing", "--yes", "--force"})
	runChecksum(t, remnant, "tally", "second")

	// One member meets the remnant while it has no majority itself.
	majority[0].Kill()
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(nodes[:2], harness.DropBothWays, 0)))
	requireNoError(t, cluster.StartNode(t.Context(), majority[0]))
	waitUntil(t, "the member has met the remnant", func() bool { return hasProblem(t, majority[0], "fork") })

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	requireOutcomeOnAll(t, cluster, committed)
	for _, node := range nodes {
		status, err := node.GetStatus(t.Context())
		requireNoError(t, err)
		if hasLost := len(status.ResendJobIDs) > 0; hasLost != (node == remnant) || hasProblem(t, node, "abandoned") {
			t.Errorf("%v has the problems %+v; expected only the remnant to lose its history", node, status.Problems)
		}
	}
}

// A convoy of 6 is switched off, and the camp of 3 abandons it. The convoy starts out of range and returns.
func TestCampAndConvoyKeepAllJobs(t *testing.T) {
	t.Parallel()
	for name, isConvoyIdle := range map[string]bool{"the convoy is idle": true, "the convoy commits a job": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, nodes := startGroupedCluster(t, 9, 7)
			requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
			camp, convoy := nodes[:3], nodes[3:]
			harness.KillNodes(convoy)
			runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
			jobs, winner := []*client.Job{runChecksum(t, camp[0], "camp", "camp")}, convoy[0]
			requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(camp, harness.DropBothWays, 0)))
			requireNoError(t, cluster.StartNodes(t.Context(), convoy))
			waitForMemberCount(t, convoy[0], len(convoy))
			if !isConvoyIdle {
				jobs = append(jobs, runChecksum(t, convoy[0], "convoy", "convoy"))
			}
			before, err := winner.GetStatus(t.Context())
			requireNoError(t, err)

			requireNoError(t, cluster.SetPartition(t.Context(), nil))
			waitForMemberCount(t, winner, len(nodes))
			for _, job := range jobs {
				requireOutcomeOnAll(t, cluster, job)
			}
			after, err := winner.GetStatus(t.Context())
			requireNoError(t, err)
			if after.DeviceID != before.DeviceID {
				t.Errorf("%v has given up its history; expected that one to go on", winner)
			}
		})
	}
}

// With groups of 3, the three devices that are cut off are the whole group of one shard in 35.
func TestLosingSideKeepsOutcomesFromBeforeTheFork(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 7, 3)
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	commitJobs(t, nodes[0].GetEndpoint().Client, "early/", 200)
	for range 2 { // The first jobs are then older than the fork's last shared epoch.
		nodes[6].Kill()
		requireNoError(t, cluster.StartNode(t.Context(), nodes[6]))
		requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	}
	commitJobs(t, nodes[0].GetEndpoint().Client, "late/", 200)
	listOutcomes := func() map[string]string {
		executions := map[string]string{}
		for _, prefix := range []string{"early/", "late/"} {
			for index := range 200 {
				job, err := nodes[3].GetEndpoint().Client.GetJob(t.Context(), fmt.Sprint(prefix, index), conditionTimeout)
				requireNoError(t, err)
				executions[job.ID] = job.Outcome.ExecutionID
			}
		}
		return executions
	}
	expected := listOutcomes()

	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(nodes[:3], harness.DropBothWays, 0)))
	waitForMemberCount(t, nodes[3], 4)
	runOnNode(t, nodes[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitForMemberCount(t, nodes[3], 7)
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	if actual := listOutcomes(); !maps.Equal(actual, expected) {
		t.Error("an outcome from before the fork has changed")
	}
}
