//go:build linux

package test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// attachWithInvite starts a device that knows only invite and a member.
func attachWithInvite(t *testing.T, member *harness.Node, invite string, arguments ...string) (phone user, startNode func() (stopNode func() string)) {
	t.Helper()
	phone = user{t: t, dataDirectory: t.TempDir(), environment: makeNoonEnvironment()}
	arguments = append(arguments, "--listen", "127.0.0.1:0", "--no-discovery", "--workers", "1", "--peer", member.Address, "--invite-file", writeFile(t, t.TempDir(), "invite", invite))
	return phone, func() func() string { return phone.startNode(arguments...) }
}

func TestGuestInviteGivesTheRightsOfAGuestToken(t *testing.T) {
	t.Parallel()
	_, members, _ := startAttachedMesh(t, harness.Config{NodeCount: 3}, 0)
	headquarters := makeUser(t, members[0])
	invite := headquarters.runCeres(0, "invite", "--role", "attached").stdout
	phone, startPhone := attachWithInvite(t, members[1], invite)
	other, startOther := attachWithInvite(t, members[2], invite)
	startPhone()
	startOther()
	requireContains(t, phone.runCeres(0, "status").stdout, "with a guest's rights")
	requireEqual(t, headquarters.getStatus().FieldSize, 3)

	testLargeSharedInputs(t, phone, other)
	testAttachedClosures(t, headquarters, phone)
	phone.withStdin("first").runCeres(0, "publish", "notes", "-")
	phone.withStdin("second").runCeres(0, "publish", "notes", "-")
	requireEqual(t, other.runCeres(0, "shared", "notes").stdout, "second")

	headquarters.runCeres(0, "sites", "expect", "Hilltop", "Quarry")
	phone.runCeres(0, "sites", "excuse", "Quarry")
	id, _ := phone.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "submit", "tally")
	other.runCeres(0, "withdraw", id)
	other.runCeres(0, "undo", id)
	phone.sendFile(0, "stock.csv", formatSheet("Hilltop", 200), "correct", id)
	content := formatSwahiliSheet("Quarry", 20)
	asked, _ := phone.sendFile(3, "quarry.csv", content, "submit", "tally")
	requireContains(t, other.runProgram(executable, "answer", asked).stderr, "another device's file")
	phone.runCeres(0, append([]string{"answer", asked}, swahiliAnswers...)...)
	headquarters.requireSum(0, "220")
	for _, reader := range []user{phone, other} {
		requireEqual(t, reader.runCeres(0, "sum").stdout, headquarters.runCeres(0, "sum").stdout)
	}

	for _, arguments := range [][]string{
		{"list"}, {"sum", "--prefix", "tally/"}, {"role", "member"}, {"unpublish", "notes"}, {"publish", "notes", "main_test.go"}, {"sites", "close", "Quarry"},
		{"closures", "reopen", other.listClosureIDs()[0]},
	} {
		if result := other.runProgram(executable, arguments...); result.exitCode == 0 || !strings.Contains(result.stderr, "a guest's rights") {
			t.Errorf("ceres %q returned %+v; expected a refusal that names a guest's rights", arguments, result)
		}
	}
	storedID := fmt.Sprintf("ceres/sheet-input/%x", sha256.Sum256([]byte(content)))
	headquarters.runCeres(0, "get", storedID)
	signIn := decodeJSON[client.SignIn](t, headquarters.runCeres(0, "web", "--json").stdout)
	visitor := user{t: t, dataDirectory: t.TempDir()}
	origin, _, _ := strings.Cut(signIn.URL, "/#")
	tokenPath := writeFile(t, t.TempDir(), "token", signIn.Token)
	requireContains(t, visitor.runProgram(executable, "get", storedID, "--api", strings.TrimPrefix(origin, "http://"), "--token-file", tokenPath).stderr, "stored file of a sheet")
	phone.runCeres(0, "leave")
	headquarters.requireSum(0, "220")

	fresh := user{t: t, dataDirectory: t.TempDir()}
	requireContains(t, fresh.runCeres(2, "node", "--role", "member", "--invite-file", writeFile(t, t.TempDir(), "invite", invite)).stderr, "only attached devices")
}

func TestReplacedInviteEndsEnrolmentAndKeepsAttachedDevices(t *testing.T) {
	t.Parallel()
	_, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 1)
	headquarters, trusted := makeUser(t, members[0]), makeUser(t, attached[0])
	invite := headquarters.runCeres(0, "invite", "--role", "attached").stdout
	sleeping, startSleeping := attachWithInvite(t, members[1], invite)
	startSleeping()()
	trusted.runCeres(0, "list")

	replacement := headquarters.runCeres(0, "invite", "--replace", "--role", "attached").stdout
	stopSleeping := startSleeping()
	waitUntil(t, "a device with the members' old invite is a guest", func() bool { return trusted.getStatus().Guest })
	for _, phone := range []user{sleeping, trusted} {
		phone.withStdin(phone.dataDirectory).runCeres(0, "run", "checksum", "-")
	}
	late := user{t: t, dataDirectory: t.TempDir()}
	arguments := []string{"node", "--listen", "127.0.0.1:0", "--no-discovery", "--peer", members[1].Address, "--invite-file"}
	requireContains(t, late.runProgram(executable, append(arguments, writeFile(t, t.TempDir(), "invite", invite))...).stderr, "invite has been replaced")
	late.startNode(append(arguments[1:], writeFile(t, t.TempDir(), "invite", replacement))...)

	// A revocation through the API alone also ends the wait of the sums.
	headquarters.runCeres(0, "sites", "expect", "Hilltop")
	sleeping.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
	sleeping.runCeres(0, "sites", "register")
	id := sleeping.getStatus().DeviceID
	stopSleeping()
	headquarters.runCeres(10, "sum")
	administrator, err := client.LoadAdministrator(filepath.Join(headquarters.dataDirectory, client.AdministratorKeyFileName))
	requireNoError(t, err)
	_, err = headquarters.openClient().RevokeDevices(t.Context(), administrator, id)
	requireNoError(t, err)
	headquarters.requireSum(0, "100")

	headquarters.runCeres(2, "invite", "--lock-out-attached")
	headquarters.runCeres(0, "invite", "--replace", "--lock-out-attached")
	waitUntil(t, "the device needs a new invite", func() bool { return hasProblem(t, attached[0], "invite_replaced") })
}

// A copy that is started with --moved stands for a clone of the whole disk.
func TestCloneOfAnAttachedSenderCompletesNoSumForIt(t *testing.T) {
	t.Parallel()
	for _, isImagedWhileRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("isImagedWhileRunning=", isImagedWhileRunning), func(t *testing.T) {
			t.Parallel()
			cluster, members, attached := startAttachedMesh(t, harness.Config{NodeCount: 3}, 2)
			headquarters, original, clone := makeUser(t, members[0]), makeUser(t, attached[0]), makeUser(t, attached[1])
			headquarters.runCeres(0, "sites", "expect", "Hilltop")
			headquarters.sendFile(0, "stock.csv", formatSheet("Hilltop", 100), "run", "tally")
			original.runCeres(0, "sites", "register")
			id := original.getStatus().DeviceID
			attached[1].Kill()
			if !isImagedWhileRunning {
				attached[0].Kill()
			}
			requireNoError(t, os.RemoveAll(clone.dataDirectory))
			requireNoError(t, os.CopyFS(clone.dataDirectory, os.DirFS(original.dataDirectory)))
			attached[1].ExtraArguments = []string{"--moved"}
			requireNoError(t, cluster.StartNode(t.Context(), attached[1]))
			clone.runCeres(0, "sites", "register")
			requireEqual(t, clone.getStatus().DeviceID, id)
			if !isImagedWhileRunning {
				requireNoError(t, cluster.StartNode(t.Context(), attached[0]))
			}

			requireNoError(t, cluster.SetPartition(t.Context(), cluster.PlanPartition(attached[1:], harness.DropBothWays, 0)))
			waitUntil(t, "the clone misses its proxy", func() bool { return hasProblem(t, attached[1], "no_proxy") })
			clone.sendFile(9, "stock.csv", formatSheet("Hilltop", 900), "submit", "tally", "--queue")
			waitUntil(t, "the original has another ID", func() bool {
				requireContains(t, headquarters.runCeres(10, "sum").stderr, id[:8])
				return original.getStatus().DeviceID != id
			})
			original.waitUntilReady()
			for _, reader := range []user{headquarters, original} {
				requireContains(t, reader.runCeres(10, "sum").stderr, id[:8])
			}
		})
	}
}
