package test

import (
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestReplacementAfterARestoreEndsTheInvitesOfTheLostViews(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 1, 7)
	replaceInvite := func() uint32 {
		return decodeSuccess[client.Invite](t, runOnNode(t, nodes[0], "", 0, []string{"invite", "--replace", "--json"})).Generation
	}
	harness.KillNodes(nodes)
	for _, node := range nodes {
		requireNoError(t, node.BackUpDisk())
	}
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	replaceInvite()
	lostGeneration := replaceInvite()
	harness.KillNodes(nodes)
	for _, node := range nodes {
		requireNoError(t, node.RestoreDisk(node))
	}
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
	waitUntil(t, "the restored devices answer", func() bool {
		plan, err := nodes[0].GetEndpoint().Client.PlanRecovery(t.Context())
		return err == nil && plan.AnsweringCount == len(nodes)
	})
	runOnNode(t, nodes[0], "", 0, []string{"recover", "--yes"})
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	if generation := replaceInvite(); generation <= lostGeneration {
		t.Errorf("the new invite has generation %d; expected one above %d", generation, lostGeneration)
	}
}
