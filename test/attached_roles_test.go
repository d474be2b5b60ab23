//go:build linux

package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestRoleChangesBothWaysWithoutLosingAJob(t *testing.T) {
	t.Parallel()
	// With groups of one, the changing member has the only copy of a third of the jobs.
	cluster, members, _ := startAttachedMesh(t, harness.Config{NodeCount: 3, GroupSize: 1}, 0)
	headquarters, changing := makeUser(t, members[0]), makeUser(t, members[2])
	all := commitJobs(t, members[0].GetEndpoint().Client, "before/", 60)
	headquarters.runCeres(0, "sites", "expect", "Hilltop")
	changing.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	changing.runCeres(2, "role", "guest")
	memberID := changing.getStatus().DeviceID
	changing.runCeres(0, "role", "member")
	requireEqual(t, changing.getStatus().DeviceID, memberID)

	requireContains(t, changing.runCeres(0, "role", "attached", "--timeout", "2m").stderr, "This device is attached")
	changing.waitUntilReady()
	attachedID := changing.getStatus().DeviceID
	if status := headquarters.getStatus(); attachedID == memberID || status.FieldSize != 2 || status.MemberCount != 2 {
		t.Fatalf("the device has the ID %s, and a member the status %+v; expected a new ID and 2 members", attachedID, status)
	}
	members[2].Kill()
	requireListing(t, members[0], "before/", all)
	headquarters.requireSum(0, "100")
	formerStores, _ := filepath.Glob(filepath.Join(changing.dataDirectory, "former-member-*", "store"))
	requireEqual(t, len(formerStores), 1)
	requireNoError(t, os.RemoveAll(filepath.Dir(formerStores[0])))

	requireNoError(t, cluster.StartNode(t.Context(), members[2]))
	changing.runCeres(0, "role", "attached")
	status := changing.getStatus()
	requireEqual(t, status.Role, client.RoleAttached)
	requireEqual(t, status.DeviceID, attachedID)
	requireListing(t, members[2], "before/", all)
	changing.runCeres(0, "sites", "register")

	changing.runCeres(0, "role", "member")
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	requireEqual(t, headquarters.getStatus().FieldSize, 3)
	waitUntil(t, "no sum waits for an earlier ID of the device", func() bool { return headquarters.runProgram(executable, "sum").exitCode == 0 })
	members[2].Kill()
	requireNoError(t, cluster.StartNode(t.Context(), members[2]))
	requireEqual(t, changing.getStatus().Role, client.RoleMember)
	requireListing(t, members[2], "before/", all)
}

func TestRevocationAndInviteReplacementShutOutAttachedDevices(t *testing.T) {
	t.Parallel()
	cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 4}, 2)
	headquarters, lost, other := makeUser(t, members[0]), makeUser(t, attached[0]), makeUser(t, attached[1])
	headquarters.runCeres(0, "sites", "expect", "Hilltop")
	lost.runCeres(0, "sites", "register")
	lost.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	shortID := lost.getStatus().DeviceID[:8]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(attached[:1], harness.DropBothWays, 0)))
	requireContains(t, headquarters.runCeres(10, "sum").stderr, shortID)

	requireContains(t, headquarters.runCeres(0, "revoke", shortID).stderr, "removed it")
	headquarters.requireSum(0, "100")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the device learns of its revocation", func() bool { return hasProblem(t, attached[0], "revoked") })
	requireRefusal(t, attached[0])
	commitJobs(t, attached[1].GetEndpoint().Client, "other/", 3)
	// The refusals of a revoked device are no fork.
	requireEqual(t, len(headquarters.getStatus().Problems), 0)

	headquarters.runCeres(0, "revoke", members[3].GetDeviceID())
	replacement := headquarters.runCeres(0, "invite", "--replace", "--lock-out-attached").stdout
	waitUntil(t, "the device needs the new invite", func() bool { return hasProblem(t, attached[1], "invite_replaced") })
	attached[1].Kill()
	requireNoError(t, os.WriteFile(cluster.GetInviteFile(), []byte(replacement), 0o600))
	policyPath := filepath.Join(other.dataDirectory, "policy")
	requireNoError(t, os.RemoveAll(policyPath))
	requireNoError(t, cluster.StartNode(t.Context(), attached[1]))
	commitJobs(t, attached[1].GetEndpoint().Client, "again/", 3)
	waitUntil(t, "the device has stored the policy", func() bool {
		_, err := os.Stat(policyPath)
		return err == nil
	})

	// A revoked member is no proxy, even after a restart and if no other member is in range.
	attached[1].Kill()
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition([]*harness.Node{attached[1], members[3]}, harness.DropBothWays, 0)))
	requireNoError(t, os.Remove(filepath.Join(other.dataDirectory, "peers")))
	requireNoError(t, cluster.StartNode(t.Context(), attached[1]))
	requireRefusal(t, attached[1])
	if proxy := other.getStatus().Proxy; proxy != nil {
		t.Errorf("the proxy is %+v; expected none", proxy)
	}

	// A former member stays admitted by the certificate that the replacement has retained.
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	makeUser(t, members[2]).runCeres(0, "role", "attached", "--timeout", "2m")
	commitJobs(t, members[2].GetEndpoint().Client, "former/", 3)
}

func TestStatusNamesTheMembersThatWereOffLastNight(t *testing.T) {
	t.Parallel()
	// The night is eight times --stable-after.
	cluster, members, _ := startAttachedMesh(t, harness.Config{NodeCount: 5, NodeArguments: []string{"--stable-after", "1s"}}, 0)
	time.Sleep(3 * time.Second)
	harness.KillNodes(members[2:])
	waitUntil(t, "the mesh has stopped", func() bool { return !makeUser(t, members[0]).getStatus().HasMajority })
	time.Sleep(9 * time.Second)
	requireNoError(t, cluster.StartNodes(t.Context(), members[2:]))
	waitUntil(t, "a member that stayed on advises", func() bool { return hasProblem(t, members[0], "night_majority") })
	requireContains(t, makeUser(t, members[0]).runCeres(0, "doctor").stdout, members[4].GetDeviceID()[:8], "ceres role attached")
}

func TestJoinerAttachesToAMeshWithEnoughMembers(t *testing.T) {
	t.Parallel()
	cluster, members, _ := startAttachedMesh(t, harness.Config{NodeCount: 2, NodeArguments: []string{"--max-members", "2"}}, 0)
	headquarters, joiner := makeUser(t, members[0]), user{t: t, dataDirectory: t.TempDir()}
	epoch := headquarters.getStatus().Epoch
	arguments := []string{"--listen", "127.0.0.1:0", "--no-discovery", "--peer", members[1].Address, "--invite-file", cluster.GetInviteFile()}
	stopJoiner := joiner.startNode(arguments...)
	requireEqual(t, joiner.getStatus().Role, client.RoleAttached)
	requireEqual(t, headquarters.getStatus().Epoch, epoch)
	joiner.withStdin("text").runCeres(0, "run", "checksum", "-")
	requireContains(t, stopJoiner(), "attaches instead")

	joiner.startNode(arguments...)
	joiner.runCeres(0, "role", "member")
	user{t: t, dataDirectory: t.TempDir()}.startNode(append(arguments, "--role", "member")...)
	waitUntil(t, "both chosen members have joined", func() bool { return headquarters.getStatus().MemberCount == 4 })
}
