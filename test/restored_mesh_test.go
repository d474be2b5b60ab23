package test

import (
	"errors"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// restoreMeshBeforeRevocation backs up three of five devices, revokes the fifth, and commits laterJob.
// It then stops all devices, and recovers the mesh from the three backups alone.
func restoreMeshBeforeRevocation(t *testing.T) (cluster *harness.Cluster, survivor, revoked *harness.Node, laterJob *client.Job) {
	t.Helper()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	restored, survivor, revoked := nodes[:3], nodes[3], nodes[4]
	harness.KillNodes(nodes)
	for _, node := range restored {
		requireNoError(t, node.BackUpDisk())
	}
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	revokedID := revoked.GetDeviceID()
	revoked.Kill()
	runOnNode(t, survivor, "", 0, []string{"revoke", revokedID, "--admin-key", filepath.Join(nodes[0].DataDirectory, "admin-key")})
	laterJob = runChecksum(t, survivor, "after the backup", "")
	requireNoError(t, survivor.Shutdown())
	harness.KillNodes(restored)
	for _, node := range restored {
		requireNoError(t, node.RestoreDisk(node))
	}
	requireNoError(t, cluster.StartNodes(t.Context(), restored))
	waitUntil(t, "the restored devices answer", func() bool {
		plan, err := restored[0].GetEndpoint().Client.PlanRecovery(t.Context())
		return err == nil && plan.AnsweringCount == len(restored)
	})
	runOnNode(t, restored[0], "", 0, []string{"recover", "--yes"}, "`ceres revoke`", "`ceres invite --replace`")
	return cluster, survivor, revoked, laterJob
}

// The survivor has the higher rank, and the rest of its view runs in the restored history under the same IDs.
func TestSurvivingDiskBringsItsJobsAndRevocationsToARestoredMesh(t *testing.T) {
	t.Parallel()
	cluster, survivor, revoked, laterJob := restoreMeshBeforeRevocation(t)
	requireNoError(t, cluster.StartNode(t.Context(), survivor))
	requireOutcomeOnAll(t, cluster, laterJob)
	requireNoError(t, cluster.StartNode(t.Context(), revoked))
	waitUntil(t, revoked.String()+" is refused", func() bool { return hasProblem(t, revoked, "revoked") })
}

// No disk in range has the revocation, so the restored devices cannot distinguish this run from one without it.
func TestRevocationOutlastsTheRestoreOfAllDevices(t *testing.T) {
	t.Parallel()
	cluster, _, revoked, _ := restoreMeshBeforeRevocation(t)
	requireNoError(t, cluster.StartNode(t.Context(), revoked))
	var violation error
	waitUntil(t, revoked.String()+" is admitted or refused", func() bool {
		if status, err := revoked.GetStatus(t.Context()); err == nil && status.HasMajority {
			violation = errors.New("the restored mesh admits a device that was revoked after the backups")
		}
		return violation != nil || hasProblem(t, revoked, "revoked")
	})
	knownbug.Expect(t, violation)
}
