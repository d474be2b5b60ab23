//go:build linux

package test

import (
	"archive/zip"
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/verify/harness"
)

// A fixture is an archive of the data directories of a killed mesh. Its keys
// belong to that mesh alone. Every later version must pass with every fixture.
const (
	fixturePattern      = "testdata/mesh-*.zip"
	fixtureManifestName = "manifest.json"

	// The first five bytes of this program's input select what it does.
	behaviorsProgram = "../internal/node/sandbox/testdata/behaviors.wasm"
	copyToStdout     = "\x00\x01\x00\x00\x00"
	exitWithCode7    = "\x01\x07\x00\x00\x00"
)

var newFixturePath = flag.String("write-fixture", "", "the path of a new archive that matches "+fixturePattern)

type fixtureManifest struct {
	// DeviceIDs are also the names of the data directories.
	DeviceIDs []string
	Committed []client.Job
	// Unfinished maps the IDs of saved and queued jobs to the outputs that they must get.
	Unfinished map[string]string
	// Administration is nil in an archive of a mesh that had no recovery or revocation.
	Administration *fixtureAdministration
	// Sums holds what the archive's release printed for each argument of `ceres sum`.
	Sums map[string]client.Sum `json:",omitempty"`
}

type fixtureAdministration struct {
	Policy client.Policy
	// AbandonedDeviceID names the data directory of a device that has learned of its abandonment.
	AbandonedDeviceID string
}

func TestDataDirectoriesOfEarlierVersions(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob(fixturePattern)
	requireEqual(t, len(paths) > 0, true)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	manifest, users := startFixtureMesh(t, path)
	for index, u := range users {
		requireEqual(t, u.getStatus().DeviceID, manifest.DeviceIDs[index])
		u.checkCommittedJobs(manifest.Committed)
		u.runCeres(0, "resume")
	}
	for _, u := range users {
		waitUntil(t, "the outbox is empty", func() bool { return u.getStatus().QueuedJobs == 0 })
	}
	for id, expectedOutput := range manifest.Unfinished {
		requireEqual(t, users[0].runCeres(0, "get", id, "--wait").stdout, expectedOutput)
	}
	requireEqual(t, strings.Count(users[0].runCeres(0, "list").stdout, "\n"), len(manifest.Committed)+len(manifest.Unfinished))
	if expected := manifest.Administration; expected != nil {
		expected.Policy.FeatureLevel = max(expected.Policy.FeatureLevel, 1) // Earlier wire versions reported none.
		if policy := users[0].getPolicy(); !reflect.DeepEqual(policy, expected.Policy) {
			t.Fatalf("the policy is %+v; expected %+v", policy, expected.Policy)
		}
		// This device knows no running peer, so only its data directory can tell it of the abandonment.
		abandoned := user{t: t, dataDirectory: filepath.Join(filepath.Dir(users[0].dataDirectory), expected.AbandonedDeviceID)}
		abandoned.spawnNode("--moved", "--workers", "0")
		abandoned.waitUntilAbandoned()
	}
}

// getPolicy omits the challenge, which is not stored.
func (u user) getPolicy() client.Policy {
	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(u.t, err)
	defer nodeClient.Close()
	policy, err := nodeClient.GetPolicy(u.t.Context())
	requireNoError(u.t, err)
	policy.Challenge, policy.NextInviteGeneration, policy.Generation, policy.RenewalKeys = "", 0, 0, nil // All are derived.
	return *policy
}

func (u user) waitUntilAbandoned() {
	waitUntil(u.t, "the node reports its abandonment", func() bool {
		return strings.Contains(u.runProgram(executable, "status", "--json").stdout, `"code":"abandoned"`)
	})
}

// startFixtureMesh runs a copy of the archive's devices, on new addresses.
func startFixtureMesh(t *testing.T, path string) (manifest fixtureManifest, users []user) {
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	defer archive.Close()
	root := t.TempDir()
	requireNoError(t, os.CopyFS(root, archive))
	content, err := os.ReadFile(filepath.Join(root, fixtureManifestName))
	requireNoError(t, err)
	manifest = decodeJSON[fixtureManifest](t, string(content))

	arguments := []string{"--moved", "--workers", "1"}
	for _, deviceID := range manifest.DeviceIDs {
		u := user{t: t, dataDirectory: filepath.Join(root, deviceID)}
		checkViewHashes(t, u.dataDirectory)
		u.spawnNode(arguments...)
		waitUntil(t, "the node answers", func() bool { return u.runProgram(executable, "peers").exitCode == 0 })
		users, arguments = append(users, u), append(arguments, "--peer", u.getStatus().MeshAddress)
	}
	for _, u := range users {
		u.waitUntilReady()
	}
	return manifest, users
}

// checkViewHashes replays the stored decisions, each of which holds the hash that its writer computed for the previous view.
func checkViewHashes(t *testing.T, dataDirectory string) {
	storage, err := store.OpenReadOnly(filepath.Join(dataDirectory, node.StorePath))
	requireNoError(t, err)
	defer storage.Close()
	views := ledger.New(storage)
	checkpoint := views.GetCheckpoint()
	view := placement.BuildView(checkpoint, 1)
	for decision := views.GetDecision(view.Epoch); decision != nil; decision = views.GetDecision(view.Epoch) {
		requireEqual(t, view.GetShortHash(), decision.ParentHash)
		view = view.ApplyChange(decision.Change)
	}
	if view.Epoch < checkpoint.Epoch+2 {
		t.Fatalf("%s has the decisions of epochs %d to %d; expected at least two", dataDirectory, checkpoint.Epoch, view.Epoch-1)
	}
}

func (u user) checkCommittedJobs(expectedJobs []client.Job) {
	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(u.t, err)
	defer nodeClient.Close()
	for _, expected := range expectedJobs {
		job := decodeJSON[client.Job](u.t, u.runProgram(executable, "get", expected.ID, "--json", "--timeout", "1m").stdout)
		if !job.Spec.Equal(expected.Spec) || !reflect.DeepEqual(job.Outcome, expected.Outcome) {
			u.t.Fatalf("job %q is %+v with %+v; expected %+v with %+v", expected.ID, job.Spec, job.Outcome, expected.Spec, expected.Outcome)
		}
		_, err := nodeClient.ReadOutput(u.t.Context(), &job) // verifies the digest
		requireNoError(u.t, err)
	}
}

func TestDataDirectoriesOfThisVersion(t *testing.T) {
	t.Parallel()
	path := cmp.Or(*newFixturePath, filepath.Join(t.TempDir(), "mesh.zip"))
	createFixture(t, path)
	checkFixture(t, path)
}

// excludeNodes kills and abandons lost, revokes its last node and replaces the invite.
func excludeNodes(t *testing.T, cluster *harness.Cluster, founder user, lost []*harness.Node) *fixtureAdministration {
	abandonedID, revokedID := lost[0].GetDeviceID(), lost[len(lost)-1].GetDeviceID()
	harness.KillNodes(lost)
	founder.runCeres(0, "recover", "--abandon-missing", "--yes")
	// The abandoned node would rejoin a mesh that has a majority.
	stopped := cluster.ListRunningNodes()[1:]
	harness.KillNodes(stopped)
	waitUntil(t, "the founder reports no majority", func() bool { return !founder.getStatus().HasMajority })
	requireNoError(t, cluster.StartNode(t.Context(), lost[0]))
	user{t: t, dataDirectory: lost[0].DataDirectory}.waitUntilAbandoned()
	lost[0].Kill()
	requireNoError(t, cluster.StartNodes(t.Context(), stopped))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	founder.runCeres(0, "revoke", revokedID)
	founder.runCeres(0, "invite", "--replace")
	return &fixtureAdministration{Policy: founder.getPolicy(), AbandonedDeviceID: abandonedID}
}

func createFixture(t *testing.T, path string) {
	const memberCount = 3
	cluster, users := startMesh(t, harness.Config{NodeCount: 2 * memberCount, Workers: 1})
	nodes, lost := cluster.ListNodes()[:memberCount], cluster.ListNodes()[memberCount:]
	users = users[:memberCount]
	manifest := fixtureManifest{
		Unfinished:     map[string]string{"pending": "pending output", "queued": "queued output"},
		Administration: excludeNodes(t, cluster, users[0], lost),
	}
	commitJob := func(expectedExitCode int, id, program, input string) {
		u := users[len(manifest.Committed)%len(users)].withStdin(input)
		manifest.Committed = append(manifest.Committed, decodeJSON[client.Job](t, u.runCeres(expectedExitCode, "run", program, "-", "--id", id, "--json").stdout))
	}
	for index := range 10 {
		commitJob(0, fmt.Sprint("checksum/é ", index), "checksum", strings.Repeat("x", index))
	}
	// A restart moves the records so far from the store's log into its tables.
	harness.KillNodes(nodes)
	requireNoError(t, cluster.StartNodes(t.Context(), nodes))
	requireNoError(t, cluster.WaitUntilReady(t.Context()))
	commitJob(0, "blob output", behaviorsProgram, copyToStdout+strings.Repeat("0123456789", model.MaxInlineSize))
	commitJob(3, "exit code", behaviorsProgram, exitWithCode7)
	commitJob(4, "memory limit", writeFile(t, t.TempDir(), "grow.wasm", memoryLimitModule), "")

	for _, u := range users {
		u.runCeres(0, "pause")
		manifest.DeviceIDs = append(manifest.DeviceIDs, u.getStatus().DeviceID)
	}
	users[1].withStdin(copyToStdout+manifest.Unfinished["pending"]).runCeres(0, "submit", behaviorsProgram, "-", "--id", "pending")
	users[1].runCeres(8, "get", "pending")
	harness.KillNodes(nodes[:2])
	waitUntil(t, "the last node reports no majority", func() bool { return !users[2].getStatus().HasMajority })
	users[2].withStdin(copyToStdout+manifest.Unfinished["queued"]).runCeres(9, "submit", behaviorsProgram, "-", "--id", "queued", "--queue")
	nodes[2].Kill()
	writeFixture(t, path, manifest, slices.Concat(nodes, lost[:1]))
}

func writeFixture(t *testing.T, path string, manifest fixtureManifest, nodes []*harness.Node) {
	root := t.TempDir()
	for _, node := range nodes {
		// Without its address file, no command contacts the address of the killed node.
		requireNoError(t, os.Remove(filepath.Join(node.DataDirectory, client.AddressFileName)))
		requireNoError(t, os.CopyFS(filepath.Join(root, node.GetDeviceID()), os.DirFS(node.DataDirectory)))
	}
	content, err := json.Marshal(manifest)
	requireNoError(t, err)
	writeFile(t, root, fixtureManifestName, string(content))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	requireNoError(t, writer.AddFS(os.DirFS(root)))
	requireNoError(t, writer.Close())
	requireNoError(t, os.WriteFile(path, archive.Bytes(), 0o644))
}
