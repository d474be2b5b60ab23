package test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node/identity"
	"cepheid.example/ceres/internal/verify/harness"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// Headquarters gives the camp up for lost, and replaces the invite. The camp stops, because its policy admits the devices that refuse it.
func TestForkBehindAReplacedInviteIsReportedAndMergesWithTheInvite(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	headquarters, camp := nodes[:2], nodes[2:]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(headquarters, harness.DropBothWays, 0)))
	runOnNode(t, headquarters[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	invite := runOnNode(t, headquarters[0], "", 0, []string{"invite", "--replace"}).stdout
	uncontested := runChecksum(t, headquarters[0], "uncontested", "")
	campJob := runChecksum(t, camp[0], "before the meeting", "")
	campConflict := runChecksum(t, camp[0], "used on both sides", "first")
	runChecksum(t, headquarters[0], "used on both sides", "second")
	runOnNode(t, headquarters[0], "", 0, []string{"sites", "accept"})

	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitForRefusedFork(t, headquarters[0], camp[0])
	runOnNode(t, headquarters[0], "", 6, []string{"export", t.TempDir()}, "is shut out")
	runOnNode(t, headquarters[0], "", 10, []string{"sum"}, "unreachable", "fork_refused")
	runOnNode(t, headquarters[0], "", 0, []string{"sites", "accept"})
	runOnNode(t, headquarters[0], "", 5, []string{"sum"})
	for _, node := range camp {
		requireStopped(t, node)
	}
	runOnNode(t, camp[0], "", 6, []string{"sum", "--timeout", "2s"}, "fork")
	contested := runChecksum(t, headquarters[0], "contested", "second")

	harness.KillNodes(camp)
	requireNoError(t, os.WriteFile(cluster.GetInviteFile(), []byte(invite), 0o600))
	requireNoError(t, cluster.StartNodes(t.Context(), camp))
	requireOutcomeOnAll(t, cluster, uncontested)
	requireOutcomeOnAll(t, cluster, contested)
	requireOutcomeOnAll(t, cluster, campJob)
	requireOutcomeOnAll(t, cluster, campConflict)
	waitUntil(t, "headquarters reports its replaced outcome", func() bool { return hasProblem(t, headquarters[0], "superseded") })
}

// requireStopped waits until node reports that its side has stopped, and checks that it then accepts no job and omits none.
func requireStopped(t *testing.T, node *harness.Node) {
	t.Helper()
	waitUntil(t, node.String()+" has stopped", func() bool {
		return strings.Contains(runCeres(t, "", "status", "--data-dir", node.DataDirectory).stdout, "saves and commits nothing")
	})
	for _, arguments := range [][]string{{"run", "checksum", "-", "--id", "contested", "--timeout", "2s"}, {"get", "uncontested", "--timeout", "2s"}} {
		runOnNode(t, node, "first", 6, arguments, "fork")
	}
}

func TestRevokedSideOfAForkStops(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	headquarters, camp := nodes[:3], nodes[3:]
	revocation := []string{"revoke", camp[0].GetDeviceID(), camp[1].GetDeviceID()}
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(camp, harness.DropBothWays, 0)))
	runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	runOnNode(t, headquarters[0], "", 0, revocation)
	runChecksum(t, headquarters[0], "uncontested", "")
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	for _, node := range camp {
		requireStopped(t, node)
	}
	runChecksum(t, headquarters[0], "contested", "second")
}

// Each side takes the other's devices for stolen ones. The administrator's later command decides, on either side.
func TestSidesThatShutEachOtherOutCommitOneOutcome(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRevocation, isCampLater bool }{
		"later invite at the camp":         {false, true},
		"later invite at headquarters":     {false, false},
		"later revocation at the camp":     {true, true},
		"later revocation at headquarters": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, nodes := startGroupedCluster(t, 5, 7)
			keyFlag := moveAdministratorKey(t, nodes[0])
			earlier, later := nodes[3:], nodes[:3]
			requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(nodes[3:], harness.DropBothWays, 0)))
			runOnNode(t, nodes[3], "", 0, []string{"recover", "--abandon-missing", "--yes"})
			if test.isCampLater {
				earlier, later = later, earlier
			}
			earlierJob := runChecksum(t, earlier[0], "before the meeting", "")
			shutOut := func(node *harness.Node, others []*harness.Node) string {
				arguments := []string{"invite", "--replace", keyFlag}
				if test.isRevocation {
					arguments = []string{"revoke", keyFlag}
					for _, other := range others {
						arguments = append(arguments, other.GetDeviceID())
					}
				}
				return runOnNode(t, node, "", 0, arguments).stdout
			}
			shutOut(earlier[0], later)
			invite := shutOut(later[0], earlier)
			requireNoError(t, cluster.SetPartition(t.Context(), nil))
			waitForRefusedFork(t, earlier[0], later[0])
			for _, node := range earlier {
				requireStopped(t, node)
			}
			contested := runChecksum(t, later[0], "contested", "second")
			if test.isRevocation {
				return
			}
			harness.KillNodes(earlier)
			requireNoError(t, os.WriteFile(cluster.GetInviteFile(), []byte(invite), 0o600))
			requireNoError(t, cluster.StartNodes(t.Context(), earlier))
			requireOutcomeOnAll(t, cluster, contested)
			requireOutcomeOnAll(t, cluster, earlierJob)
		})
	}
}

// The refusing side must take the camp for stolen devices, which could claim every ID.
func TestRefusingSideCommitsNoIDOfTheRefusedSide(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	headquarters, camp := nodes[:3], nodes[3:]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(camp, harness.DropBothWays, 0)))
	runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	runChecksum(t, camp[0], "contested", "first")
	runOnNode(t, headquarters[0], "", 0, []string{"invite", "--replace"})
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitForRefusedFork(t, headquarters[0], camp[0])
	var violation error
	if runCeres(t, "second", "run", "checksum", "-", "--id", "contested", "--data-dir", headquarters[0].DataDirectory).exitCode == 0 {
		violation = errors.New("the refusing side commits an ID that the refused side had committed before the meeting")
	}
	knownbug.Expect(t, violation)
}

func TestMajorityThatReplacedTheInviteReportsTheFork(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	headquarters, camp := nodes[:3], nodes[3:]
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(camp, harness.DropBothWays, 0)))
	runOnNode(t, camp[0], "", 0, []string{"recover", "--abandon-missing", "--yes"})
	runOnNode(t, headquarters[0], "", 0, []string{"invite", "--replace"})
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitForRefusedFork(t, headquarters[0], camp[0])
}

func waitForRefusedFork(t *testing.T, nodes ...*harness.Node) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, node.String()+" reports the refusal", func() bool { return hasProblem(t, node, "fork_refused") })
	}
}

// replaceInviteWithoutRenewal leaves all members their old certificates, as most of a large mesh keep theirs. It returns the new invite.
func replaceInviteWithoutRenewal(t *testing.T, node *harness.Node) string {
	t.Helper()
	administrator, err := identity.LoadAdministrator(filepath.Join(node.DataDirectory, client.AdministratorKeyFileName))
	requireNoError(t, err)
	policy, err := node.GetEndpoint().Client.GetPolicy(t.Context())
	requireNoError(t, err)
	command, err := json.Marshal(client.PolicyCommand{Challenge: policy.Challenge, InviteGeneration: policy.NextInviteGeneration})
	requireNoError(t, err)
	body, err := json.Marshal(client.SignedCommand{Command: command, Signature: administrator.SignCommand(command)})
	requireNoError(t, err)
	statusCode, _ := user{t: t, dataDirectory: node.DataDirectory}.requestHTTP(http.MethodPost, "/v1/policy/commands", string(body))
	requireEqual(t, statusCode, http.StatusOK)
	return administrator.IssueInvite(policy.NextInviteGeneration).Encode()
}

func TestRefusalByAnOutdatedMemberIsNoFork(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	renewed, outdated := nodes[3], nodes[4]
	replaceInviteWithoutRenewal(t, nodes[0])
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	harness.KillNodes(nodes[3:])
	requireNoError(t, os.RemoveAll(filepath.Join(renewed.DataDirectory, "replica")))
	requireNoError(t, cluster.StartNode(t.Context(), renewed))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	invite := replaceInviteWithoutRenewal(t, nodes[0])
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	renewed.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), renewed))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))

	// The policy of outdated retains only the former ID of renewed.
	requireNoError(t, os.WriteFile(cluster.GetInviteFile(), []byte(invite), 0o600))
	requireNoError(t, cluster.StartNode(t.Context(), outdated))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	runChecksum(t, outdated, "after the return", "")
	if hasProblem(t, renewed, "fork_refused") {
		t.Errorf("%v reports fork_refused; expected no fork", renewed)
	}
}

func TestImageThatReplacedTheInviteReportsTheFork(t *testing.T) {
	t.Parallel()
	cluster, originals := startGroupedCluster(t, 1, 7)
	harness.KillNodes(originals)
	images := createClones(t, cluster, originals[0], 1)
	startAsImages(t, cluster, images)
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	runOnNode(t, images[0], "", 0, []string{"invite", "--replace"})
	harness.KillNodes(images)

	joiners, err := cluster.CreateNodes(2)
	requireNoError(t, err)
	requireNoError(t, cluster.StartNodes(t.Context(), originals))
	requireNoError(t, cluster.StartNodes(t.Context(), joiners))
	requireNoError(t, cluster.WaitUntilReplicated(t.Context()))
	harness.KillNodes(originals) // The image would admit its own ID.
	requireNoError(t, cluster.StartNodes(t.Context(), images))
	waitForRefusedFork(t, joiners[0], images[0])
	requireStopped(t, joiners[0])
}

// The returning device and a member reject each other, but only the member has a majority, and its view descends from the other's.
func TestRefusalByAnExcludedOutdatedDeviceIsNoFork(t *testing.T) {
	t.Parallel()
	cluster, nodes := startGroupedCluster(t, 5, 7)
	renewed, outdated := nodes[3], nodes[4]
	replaceInviteWithoutRenewal(t, nodes[0])
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	harness.KillNodes(nodes[3:])
	requireNoError(t, os.RemoveAll(filepath.Join(renewed.DataDirectory, "replica")))
	requireNoError(t, cluster.StartNode(t.Context(), renewed))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	replaceInviteWithoutRenewal(t, nodes[0])
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	renewed.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), renewed))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))

	requireNoError(t, cluster.StartNode(t.Context(), outdated))
	waitUntil(t, outdated.String()+" is excluded", func() bool { return hasProblem(t, outdated, "invite_replaced") })
	waitUntil(t, renewed.String()+" is rejected", func() bool {
		log, err := os.ReadFile(renewed.LogPath)
		requireNoError(t, err)
		return strings.Contains(string(log), "a peer refused this device")
	})
	// A rejection that counts is reported for a minute.
	for deadline := time.Now().Add(40 * time.Second); hasProblem(t, renewed, "fork_refused"); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%v reports fork_refused; expected no fork", renewed)
		}
	}
}
