package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/identity"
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

// Images leave no trace of the restore. The clock was far ahead at the lost replacements, so only the record beside the key orders them.
func TestRestoredImagesReuseNoInviteAndRegainTheReplacement(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 3, 7)
	keyFlag := moveAdministratorKey(t, nodes[0])
	getInvite := func(expectedNotice string, arguments ...string) client.Invite {
		return *decodeSuccess[client.Invite](t, runOnNode(t, nodes[0], "", 0, append([]string{"invite", "--json", keyFlag}, arguments...), expectedNotice))
	}
	harness.KillNodes(nodes)
	for _, node := range nodes {
		requireNoError(t, node.BackUpDisk())
	}
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	const generationOf2090 = 64 * 365 * 24 * 3600
	recordPath := strings.TrimPrefix(keyFlag, "--admin-key=") + identity.CommandRecordSuffix
	policy, err := nodes[0].GetEndpoint().Client.GetPolicy(t.Context())
	requireNoError(t, err)
	_, err = identity.UpdateCommandRecord(recordPath, identity.CommandRecord{MeshID: policy.MeshID, LatestGeneration: generationOf2090})
	requireNoError(t, err)
	stolen, latest := getInvite("", "--replace"), getInvite("", "--replace")

	restoreImages := func() {
		harness.KillNodes(nodes)
		for _, node := range nodes {
			requireNoError(t, node.RestoreDisk(node))
		}
		startAsImages(t, cluster, nodes)
		requireNoError(t, cluster.WaitUntilReady(t.Context()))
	}
	requireRefused := func(invite client.Invite) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "invite")
		requireNoError(t, os.WriteFile(path, []byte(invite.Text), 0o600))
		result := runCeres(t, "", "node", "--data-dir", t.TempDir(), "--invite-file", path, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0",
			"--no-discovery", "--workers", "0", "--peer", nodes[0].Address)
		if result.exitCode == 0 || !strings.Contains(result.stderr, "replaced") {
			t.Errorf("a node with the invite of generation %d exited with %d; expected a refusal: %s", invite.Generation, result.exitCode, result.stderr)
		}
	}
	restoreImages()
	if shown := getInvite("ceres recover --admin-key"); shown != latest {
		t.Errorf("the restored mesh shows the invite of generation %d; expected %d", shown.Generation, latest.Generation)
	}
	runOnNode(t, nodes[1], "", 6, []string{"recover", "--dry-run", keyFlag}, "replacement of the invite")
	runOnNode(t, nodes[1], "repeat\n", 0, []string{"recover", keyFlag}, "Repeated")
	requireRefused(stolen)

	restoreImages()
	if next := getInvite("", "--replace"); next.Generation <= latest.Generation {
		t.Errorf("the new invite has generation %d; expected one above %d", next.Generation, latest.Generation)
	}
	requireRefused(latest)
}
