//go:build linux

package test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/verify/harness"
)

// startAttachedMesh returns the members, and then attachedCount attached devices.
func startAttachedMesh(t *testing.T, config harness.Config, attachedCount int) (cluster *harness.Cluster, members, attached []*harness.Node) {
	t.Helper()
	config.Workers, config.NodeEnvironment = 1, append(makeNoonEnvironment(), config.NodeEnvironment...)
	cluster = startConfiguredCluster(t, config)
	members = cluster.ListNodes()
	attached, err := cluster.CreateNodes(attachedCount)
	requireNoError(t, err)
	for _, node := range attached {
		node.IsAttached = true
	}
	requireNoError(t, cluster.StartNodes(t.Context(), attached))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	return cluster, members, attached
}

func makeUser(t *testing.T, node *harness.Node) user {
	return user{t: t, dataDirectory: node.DataDirectory}
}

// These are the tests of members, with an attached device in each part.
func TestCommandsAndClientsWorkOnAttachedDevices(t *testing.T) {
	t.Parallel()
	for name, tests := range map[string][]func(t *testing.T, first, second user){
		"jobs":   {testGeneratedID, testSpecialIDs, testExitCodes, testIdenticalOutcome, testBatch, testPythonClient, testHealthyDoctor},
		"shared": {testArguments, testSharedRoute, testLargeSharedInputs, testConcurrentPublication, testOrigin, testSharedRefusals},
		"others": {testAttachedListings, testAttachedClosures, testMemberCommands},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, _, attached := startAttachedMesh(t, harness.Config{NodeCount: 5, GroupSize: 3, NodeEnvironment: []string{"CERES_NAME=Clinic laptop"}}, 2)
			for _, test := range tests {
				test(t, makeUser(t, attached[0]), makeUser(t, attached[1]))
			}
		})
	}
}

// testAttachedListings lists more than fits a message.
func testAttachedListings(t *testing.T, first, second user) {
	prefix := strings.Repeat("long/", 40)
	expected := commitJobs(t, first.openClient(), prefix, 300)
	listed := decodeListing(t, second.runCeres(0, "list", "--json", "--prefix", prefix).stdout)
	requireEqual(t, len(listed), len(expected))
	for id, digest := range expected {
		requireEqual(t, listed[id], digest)
	}
	requireContains(t, second.runCeres(0, "describe", prefix+"7").stdout, "committed")
	view := decodeJSON[client.View](t, first.runCeres(0, "peers", "--json").stdout)
	requireEqual(t, len(view.Peers), 5)
	first.runCeres(0, "peers")
	for _, path := range []string{"/v1/overview", "/v1/activity", "/metrics", "/"} {
		statusCode, _ := first.requestHTTP("GET", path, "")
		requireEqual(t, statusCode, http.StatusOK)
	}
}

func testAttachedClosures(t *testing.T, first, second user) {
	first.withStdin(testRoads).runCeres(0, "publish", "roads", "-")
	requireContains(t, second.planRoute(0).stdout, directPath)
	id := first.addClosure(0, directPosition)
	requireSameIDs(t, second.listClosureIDs(), id)
	requireContains(t, second.planRoute(0).stdout, detourPath)
}

func testMemberCommands(t *testing.T, u, _ user) {
	status := u.getStatus()
	if status.Role != client.RoleAttached || status.Member || status.Proxy == nil || status.FieldSize != 5 || len(status.Problems) > 0 {
		t.Fatalf("the status is %+v; expected that of a healthy attached device beside 5 members", status)
	}
	requireContains(t, u.runCeres(0, "status").stdout, "attached to the member "+status.Proxy.DeviceID[:8])
	for _, arguments := range [][]string{{"recover", "--yes"}, {"resize"}} {
		result := u.runProgram(executable, arguments...)
		if result.exitCode == 0 || !strings.Contains(result.stderr, "run the command on a member") {
			t.Errorf("ceres %q returned %+v; expected a refusal that names a member", arguments, result)
		}
	}
	u.runCeres(0, "pause")
	u.runCeres(0, "resume")
}

func TestSumsWaitForTheOutboxOfAnAttachedSender(t *testing.T) {
	t.Parallel()
	cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 2)
	headquarters, sender, bystander := makeUser(t, members[0]), makeUser(t, attached[0]), makeUser(t, attached[1])
	headquarters.runCeres(0, "sites", "expect", "Hilltop", "Quarry")
	headquarters.runCeres(0, "sites", "excuse", "Quarry")
	headquarters.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	bystander.requireSum(0, "100") // An attached device that has sent no sheet delays no sum.

	sender.runCeres(0, "sites", "register")
	// A connected sender answers through its proxy, whichever device asks.
	for _, node := range cluster.ListNodes() {
		makeUser(t, node).requireSum(0, "100")
	}
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(attached, harness.DropBothWays, 0)))
	waitUntil(t, "both devices miss their proxies", func() bool { return hasProblem(t, attached[0], "no_proxy") && hasProblem(t, attached[1], "no_proxy") })
	_, refusal := bystander.sendFile(6, "stock.csv", formatSheet("River", 7), "submit", "tally", "--queue")
	requireContains(t, refusal.stderr, "no sum would wait")
	sender.sendFile(9, "stock.csv", formatSheet("Quarry", 900), "submit", "tally", "--queue")
	shortID := sender.getStatus().DeviceID[:8]
	requireContains(t, headquarters.runCeres(10, "sum").stderr, shortID)
	requireContains(t, sender.runCeres(6, "doctor").stdout, "reaches no member")

	attached[0].Kill()
	requireNoError(t, cluster.StartNode(t.Context(), attached[0]))
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the outbox is empty", func() bool { return sender.getStatus().QueuedJobs == 0 })
	sender.requireSum(0, "1000")
	waitUntil(t, "the sender answers again", func() bool { return headquarters.runProgram(executable, "sum").exitCode == 0 })

	// An acceptance ends with the device's return, although it has noticed no absence.
	requireNoError(t, syscall.Kill(attached[0].GetProcessID(), syscall.SIGSTOP))
	requireContains(t, headquarters.runCeres(0, "sites", "accept", "--json").stdout, shortID)
	requireNoError(t, syscall.Kill(attached[0].GetProcessID(), syscall.SIGCONT))
	headquarters.requireSum(0, "1000")
	waitUntil(t, "the device has registered again", func() bool {
		return headquarters.runProgram(executable, "get", sheet.FormatSenderPrefix(shortID)+"/2/register").exitCode == 0
	})
	attached[0].Kill()
	requireContains(t, headquarters.runCeres(10, "sum").stderr, shortID)
	requireNoError(t, cluster.StartNode(t.Context(), attached[0]))
	sender.waitUntilReady()
	sender.runCeres(0, "leave")
	attached[0].Kill()
	headquarters.requireSum(0, "1000")
	arguments := []string{"export", t.TempDir()}
	for _, node := range cluster.ListNodes() {
		arguments = append(arguments, node.DataDirectory)
	}
	headquarters.runCeres(0, arguments...)
}

func TestDataDirectoryKeepsItsRole(t *testing.T) {
	t.Parallel()
	cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 2}, 1)
	member, phone := makeUser(t, members[1]), makeUser(t, attached[0])
	id := phone.getStatus().DeviceID
	harness.KillNodes([]*harness.Node{attached[0]})
	arguments := []string{"--listen", "127.0.0.1:0", "--no-discovery"}
	requireContains(t, phone.runCeres(2, append([]string{"node", "--role", "member"}, arguments...)...).stderr, "belongs to an attached device")
	requireContains(t, phone.runCeres(2, append([]string{"node", "--role", "guest"}, arguments...)...).stderr, "expected member or attached")

	// It needs neither its role, nor the invite, nor a peer again.
	stopNode := phone.startNode(arguments...)
	status := phone.getStatus()
	requireEqual(t, status.Role, client.RoleAttached)
	requireEqual(t, status.DeviceID, id)
	stopNode()
	if _, err := os.Stat(filepath.Join(phone.dataDirectory, "replica", "store")); err == nil {
		t.Error("an attached device has a store; expected none")
	}

	copied := user{t: t, dataDirectory: filepath.Join(t.TempDir(), "copy")}
	requireNoError(t, os.CopyFS(copied.dataDirectory, os.DirFS(phone.dataDirectory)))
	requireContains(t, copied.runCeres(2, append([]string{"node"}, arguments...)...).stderr, "another machine or path")
	copied.startNode(slices.Concat(arguments, []string{"--invite-file", cluster.GetInviteFile()})...)
	if copied.getStatus().DeviceID == id {
		t.Errorf("a copy has its original's ID %s; expected a new one", id)
	}

	// A start that never joined decides nothing.
	fresh := user{t: t, dataDirectory: t.TempDir()}
	fresh.runCeres(2, append([]string{"node"}, arguments...)...)
	fresh.startNode(slices.Concat(arguments, []string{"--role", "attached", "--invite-file", cluster.GetInviteFile(), "--peer", members[0].Address})...)

	members[1].Kill()
	requireContains(t, member.runCeres(2, append([]string{"node", "--role", "attached"}, arguments...)...).stderr, "belongs to a member")
	requireNoError(t, cluster.StartNode(t.Context(), members[1]))
	requireEqual(t, member.getStatus().Role, client.RoleMember)
}

func TestWebPageOfAnAttachedDevice(t *testing.T) {
	t.Parallel()
	page := startBrowser(t)
	cluster, _, attached := startAttachedMesh(t, harness.Config{NodeCount: 3, NodeArguments: []string{"--web", "127.0.0.1:0"}}, 1)
	phone := makeUser(t, attached[0])
	page.runActions(chromedp.Navigate(strings.TrimSpace(phone.runCeres(0, "web").stdout)))
	page.waitForText("#health", "Healthy")
	page.pressButton("Mesh")
	page.waitForText("#member-count", "3 of 3")
	page.waitForText("#mesh-sites", "127.")
	page.pressButton("Send")
	page.submitFile("stock.csv", "", formatSheet("Hilltop", 100))
	page.waitForText(newestCard+" table", "Hilltop")

	phone.runCeres(0, "sites", "register")
	requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(attached, harness.DropBothWays, 0)))
	page.waitForText("#problems", "Keep sending: it queues your files")
	page.submitFile("other.csv", "", formatSheet("Quarry", 900))
	waitUntil(t, "the sheet is queued", func() bool { return phone.getStatus().QueuedJobs == 1 })
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	page.waitForText(newestCard+" table", "Quarry")
	page.waitForText("#health", "Healthy")
}
