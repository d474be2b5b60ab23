package test

import (
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/verify/harness"
)

func requireFieldSize(t *testing.T, node *harness.Node, expected int) {
	t.Helper()
	status, err := node.GetStatus(t.Context())
	requireNoError(t, err)
	if status.FieldSize != expected {
		t.Fatalf("the field size is %d; expected %d", status.FieldSize, expected)
	}
}

// replaceDisks restarts each of nodes with an empty disk, and commits a job through it before the next.
func replaceDisks(t *testing.T, cluster *harness.Cluster, nodes []*harness.Node) {
	t.Helper()
	for _, node := range nodes {
		node.Kill()
		requireNoError(t, node.EraseDisk())
		requireNoError(t, cluster.StartNode(t.Context(), node))
		requireNoError(t, node.WaitUntilReady(t.Context()))
		commitJobs(t, node.GetEndpoint().Client, fmt.Sprintf("replaced/%d/", node.Index), 1)
	}
}

func TestMeshOutlastsTheReplacementOfEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	all := commitJobs(t, nodes[0].GetEndpoint().Client, "before/", 20)
	replaceDisks(t, cluster, nodes)
	requireFieldSize(t, nodes[0], len(nodes))
	requireListing(t, nodes[0], "before/", all)
}

func TestLargerSideOfAPartitionReplacesItsDevices(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 10, 7)
	all := commitJobs(t, nodes[0].GetEndpoint().Client, "before/", 20)
	larger, smaller := nodes[:6], nodes[6:]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(smaller, harness.DropBothWays, 0)))
	waitForMemberCount(t, larger[0], len(larger))
	replaceDisks(t, cluster, larger[1:])
	requireRefusal(t, smaller[0])
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitForMemberCount(t, smaller[0], len(nodes))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	requireFieldSize(t, smaller[0], len(nodes))
	requireListing(t, smaller[0], "before/", all)
}

func TestMeshThatAnOperatorHasShrunkReplacesItsDevices(t *testing.T) {
	t.Parallel()
	const remainingCount = 3
	for command, shrinkMesh := range map[string]func(t *testing.T, remaining, departing *harness.Node){
		"leave": func(t *testing.T, _, departing *harness.Node) {
			runOnNode(t, departing, "", 0, []string{"leave"}, "has left the mesh")
			departing.Kill()
		},
		"revoke": func(t *testing.T, remaining, departing *harness.Node) {
			runOnNode(t, remaining, "", 0, []string{"revoke", departing.GetDeviceID()})
			departing.Kill()
		},
		"resize": func(t *testing.T, remaining, departing *harness.Node) {
			departing.Kill()
			runOnNode(t, remaining, "", 0, []string{"resize"}, "Resized")
		},
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster, nodes := startGroupedCluster(t, 7, 7)
			all := commitJobs(t, nodes[0].GetEndpoint().Client, "before/", 20)
			for _, departing := range nodes[remainingCount:] {
				shrinkMesh(t, nodes[0], departing)
				requireNoError(t, cluster.WaitUntilReady(t.Context()))
			}
			requireFieldSize(t, nodes[0], remainingCount)
			replaceDisks(t, cluster, nodes[:remainingCount])
			requireFieldSize(t, nodes[0], remainingCount)
			requireListing(t, nodes[0], "before/", all)
		})
	}
}
