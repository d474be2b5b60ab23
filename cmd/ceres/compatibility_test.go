//go:build linux

package main

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/harness"
	"cepheid.example/ceres/internal/model"
)

// A fixture is an archive of the data directories of a killed mesh. Its keys
// belong to that mesh alone. Every later version must pass with every fixture.
const (
	fixturePattern      = "testdata/mesh-*.zip"
	fixtureManifestName = "manifest.json"

	// The first five bytes of this program's input select what it does.
	behaviorsProgram = "../../internal/sandbox/testdata/behaviors.wasm"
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
}

func TestDataDirectoriesOfEarlierVersions(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob(fixturePattern)
	requireEqual(t, len(paths) > 0, true)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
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
		})
	}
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
		u.spawnNode(arguments...)
		waitUntil(t, "the node answers", func() bool { return u.runProgram(executable, "peers").exitCode == 0 })
		users, arguments = append(users, u), append(arguments, "--peer", u.getStatus().MeshAddress)
	}
	for _, u := range users {
		u.waitUntilReady()
	}
	return manifest, users
}

func (u user) checkCommittedJobs(expectedJobs []client.Job) {
	nodeClient, err := client.Open(u.dataDirectory)
	requireNoError(u.t, err)
	defer nodeClient.Close()
	for _, expected := range expectedJobs {
		job := decodeJSON[client.Job](u.t, u.runProgram(executable, "get", expected.ID, "--json", "--timeout", "1m").stdout)
		if job.Spec != expected.Spec || !reflect.DeepEqual(job.Outcome, expected.Outcome) {
			u.t.Fatalf("job %q is %+v with %+v; expected %+v with %+v", expected.ID, job.Spec, job.Outcome, expected.Spec, expected.Outcome)
		}
		_, err := nodeClient.ReadOutput(u.t.Context(), &job) // verifies the digest
		requireNoError(u.t, err)
	}
}

func TestWriteFixture(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("needs -write-fixture")
	}
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	nodes := cluster.ListNodes()
	manifest := fixtureManifest{Unfinished: map[string]string{"pending": "pending output", "queued": "queued output"}}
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
	writeFixture(t, manifest, users)
}

func writeFixture(t *testing.T, manifest fixtureManifest, users []user) {
	root := t.TempDir()
	for index, u := range users {
		// Without its address file, no command contacts the address of the killed node.
		requireNoError(t, os.Remove(filepath.Join(u.dataDirectory, client.AddressFileName)))
		requireNoError(t, os.CopyFS(filepath.Join(root, manifest.DeviceIDs[index]), os.DirFS(u.dataDirectory)))
	}
	content, err := json.Marshal(manifest)
	requireNoError(t, err)
	writeFile(t, root, fixtureManifestName, string(content))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	requireNoError(t, writer.AddFS(os.DirFS(root)))
	requireNoError(t, writer.Close())
	requireNoError(t, os.WriteFile(*newFixturePath, archive.Bytes(), 0o644))
}
