package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// moveAdministratorKey takes the key out of the founder's data directory, and returns the flag that names it.
func moveAdministratorKey(t *testing.T, founder *harness.Node) string {
	t.Helper()
	source, destination := filepath.Join(founder.DataDirectory, client.AdministratorKeyFileName), filepath.Join(t.TempDir(), "key")
	key, err := os.ReadFile(source)
	requireNoError(t, err)
	requireNoError(t, errors.Join(os.WriteFile(destination, key, 0o600), os.Remove(source)))
	return "--admin-key=" + destination
}

// restoreMeshBeforeRevocation backs up three of five devices, revokes the fifth, and commits laterJob.
// It then stops all devices, and recovers the mesh from the three backups alone, with the administrator key if hasKey.
func restoreMeshBeforeRevocation(t *testing.T, hasKey bool) (cluster *harness.Cluster, survivor, revoked *harness.Node, laterJob *client.Job) {
	t.Helper()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	restored, survivor, revoked := nodes[:3], nodes[3], nodes[4]
	keyFlag := moveAdministratorKey(t, nodes[0])
	harness.KillNodes(nodes)
	for _, node := range restored {
		requireNoError(t, node.BackUpDisk())
	}
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	revokedID := revoked.GetDeviceID()
	revoked.Kill()
	runOnNode(t, survivor, "", 0, []string{"revoke", revokedID, keyFlag})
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
	if hasKey {
		runOnNode(t, restored[0], "", 0, []string{"recover", "--yes", keyFlag}, revokedID[16:], "Repeated")
	} else {
		runOnNode(t, restored[0], "", 0, []string{"recover", "--yes"}, "`ceres revoke`", "`ceres invite --replace`", "--admin-key")
	}
	return cluster, survivor, revoked, laterJob
}

// The survivor has the higher rank, and the rest of its view runs in the restored history under the same IDs.
func TestSurvivingDiskBringsItsJobsAndRevocationsToARestoredMesh(t *testing.T) {
	t.Parallel()
	cluster, survivor, revoked, laterJob := restoreMeshBeforeRevocation(t, false)
	requireNoError(t, cluster.StartNode(t.Context(), survivor))
	requireOutcomeOnAll(t, cluster, laterJob)
	requireNoError(t, cluster.StartNode(t.Context(), revoked))
	waitUntil(t, revoked.String()+" is refused", func() bool { return hasProblem(t, revoked, "revoked") })
}

func TestRevocationOutlastsTheRestoreOfAllDevices(t *testing.T) {
	t.Parallel()
	cluster, survivor, revoked, laterJob := restoreMeshBeforeRevocation(t, true)
	requireNoError(t, checkRefusal(t, cluster, revoked))
	revoked.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), survivor))
	requireOutcomeOnAll(t, cluster, laterJob)
}

// No disk in range has the revocation, so the restored devices cannot distinguish this run from one without it.
func TestKnownBugRestoreWithoutTheAdministratorKeyForgetsARevocation(t *testing.T) {
	t.Parallel()
	cluster, _, revoked, _ := restoreMeshBeforeRevocation(t, false)
	knownbug.Expect(t, checkRefusal(t, cluster, revoked))
}

// checkRefusal starts revoked, and returns an error if the mesh admits it.
func checkRefusal(t *testing.T, cluster *harness.Cluster, revoked *harness.Node) (violation error) {
	t.Helper()
	requireNoError(t, cluster.StartNode(t.Context(), revoked))
	waitUntil(t, revoked.String()+" is admitted or refused", func() bool {
		if status, err := revoked.GetStatus(t.Context()); err == nil && status.HasMajority {
			violation = errors.New("the restored mesh admits a device that was revoked after the backups")
		}
		return violation != nil || hasProblem(t, revoked, "revoked")
	})
	return violation
}
