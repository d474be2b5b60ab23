//go:build linux

package test

import (
	"archive/zip"
	"bufio"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/export"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/harness"
)

type exportResult struct {
	report  export.Report
	entries map[string][]export.Entry
	stderr  string
	// rows has the cells of the table by job ID and column.
	rows map[string]map[string]string
}

func readFile(t *testing.T, elements ...string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	requireNoError(t, err)
	return string(content)
}

// runExport also checks each file against its outcome's digest.
func (u user) runExport(expectedExitCode int, arguments ...string) exportResult {
	u.t.Helper()
	directory := u.t.TempDir()
	stderr := u.runCeres(expectedExitCode, append([]string{"export", directory}, arguments...)...).stderr
	exported := exportResult{decodeJSON[export.Report](u.t, readFile(u.t, directory, export.ReportName)), map[string][]export.Entry{}, stderr, map[string]map[string]string{}}
	requireEqual(u.t, exported.report.Complete, expectedExitCode == 0 || expectedExitCode == 3)
	for line := range strings.Lines(readFile(u.t, directory, export.IndexName)) {
		entry := decodeJSON[export.Entry](u.t, line)
		exported.entries[entry.ID] = append(exported.entries[entry.ID], entry)
		if entry.Outcome != nil && entry.Error == "" {
			requireEqual(u.t, fmt.Sprintf("%x", sha256.Sum256([]byte(readFile(u.t, directory, entry.File)))), entry.Outcome.OutputSHA256)
		}
	}
	table, err := csv.NewReader(strings.NewReader(readFile(u.t, directory, export.TableName))).ReadAll()
	requireNoError(u.t, err)
	requireEqual(u.t, len(table)-1, strings.Count(readFile(u.t, directory, export.IndexName), "\n"))
	for _, cells := range table[1:] {
		exported.rows[cells[0]] = map[string]string{}
		for index, column := range table[0] {
			exported.rows[cells[0]][column] = cells[index]
		}
	}
	return exported
}

// describeFiles returns the digest and modification time of everything under root.
func describeFiles(t *testing.T, root string) map[string]string {
	files := map[string]string{}
	requireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		requireNoError(t, err)
		info, err := entry.Info()
		requireNoError(t, err)
		files[path] = info.ModTime().String()
		if !entry.IsDir() {
			files[path] += fmt.Sprint(sha256.Sum256([]byte(readFile(t, path))))
		}
		return nil
	}))
	return files
}

func TestExportOfEarlierVersions(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob(fixturePattern)
	// The archive's nodes were killed before any had stored the committed flag of these jobs.
	unconfirmedIDs := map[string][]string{"testdata/mesh-format-2.zip": {"checksum/é 9"}, "testdata/mesh-0.2.0.zip": {"checksum/é 9"}}
	var firstDirectories []string
	for _, path := range paths {
		archive, err := zip.OpenReader(path)
		requireNoError(t, err)
		root := t.TempDir()
		requireNoError(t, os.CopyFS(root, archive))
		requireNoError(t, archive.Close())
		manifest := decodeJSON[fixtureManifest](t, readFile(t, root, fixtureManifestName))
		var directories []string
		for _, deviceID := range manifest.DeviceIDs {
			directories = append(directories, filepath.Join(root, deviceID))
		}
		firstDirectories = append(firstDirectories, directories[0])
		u, filesBefore := user{t: t}, describeFiles(t, root)
		exported := u.runExport(6, directories...)
		requireEqual(t, maps.Equal(describeFiles(t, root), filesBefore), true)
		requireContains(t, exported.stderr, "the outbox of", "1 jobs are saved and have no outcome")
		requireEqual(t, len(exported.report.MissingShards), 0)
		for _, expected := range manifest.Committed {
			expected.Outcome.Output = nil
			requireEqual(t, len(exported.entries[expected.ID]), 1)
			actual := exported.entries[expected.ID][0]
			if slices.Contains(unconfirmedIDs[path], expected.ID) {
				expected.State = export.StateUnconfirmed
			}
			if actual.State != expected.State || !actual.Spec.Equal(expected.Spec) || !reflect.DeepEqual(actual.Outcome, expected.Outcome) {
				t.Errorf("%s: job %q is %+v; expected %+v", path, expected.ID, actual, expected)
			}
		}

		// One intact copy of an output suffices, and a damaged one is never exported.
		for index, directory := range directories {
			blobs := filepath.Join(directory, "replica/blobs/v1")
			writeFile(t, blobs, exported.entries["blob output"][0].Outcome.OutputSHA256, "damaged")
			requireEqual(t, u.runExport(6, directories...).report.MissingOutputCount, (index+1)/len(directories))
		}
		tables, _ := filepath.Glob(filepath.Join(directories[0], "replica/store/*.sst"))
		requireNoError(t, os.Truncate(tables[0], 10))
		damaged := u.runExport(6, directories...)
		requireContains(t, damaged.stderr, "store is damaged")
		requireEqual(t, damaged.report.CommittedCount, len(manifest.Committed)-len(unconfirmedIDs[path]))
		firstDirectories[len(firstDirectories)-1] = directories[1]
	}
	requireContains(t, user{t: t}.runCeres(2, append([]string{"export", t.TempDir()}, firstDirectories...)...).stderr, "different meshes")
	requireContains(t, user{t: t}.runCeres(2, "export", t.TempDir(), t.TempDir()).stderr, "is not a data directory")
	requireContains(t, user{t: t}.runCeres(2, "export", firstDirectories[0], firstDirectories[0]).stderr, "not empty")
}

func TestExport(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	u := users[0]
	ids := []string{"day/a", "day/A", "../../a", "large"}
	for index, id := range ids {
		u.withStdin(copyToStdout+strings.Repeat("x", index*model.MaxInlineSize)).runCeres(0, "run", behaviorsProgram, "-", "--id", id)
	}
	requireEqual(t, u.runExport(0, "--prefix", "day/").report.CommittedCount, 2)

	follower := u.newCommand(executable, "export", t.TempDir(), "--follow", "--prefix", "late")
	stdout, err := follower.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, follower.Start())
	followedLines := bufio.NewReader(stdout)
	for _, member := range users {
		member.runCeres(0, "pause")
	}
	u.runCeres(0, "submit", "checksum", "--id", "late-1")
	requireEqual(t, u.runExport(8).entries["late-1"][0].State, client.StateSaved)
	waiter := u.newCommand(executable, "export", t.TempDir(), "--wait")
	stderr, err := waiter.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, waiter.Start())
	notice, _ := bufio.NewReader(stderr).ReadString('\n')
	requireContains(t, notice, "waiting for 1 jobs")
	u.runCeres(0, "resume")
	requireNoError(t, waiter.Wait())
	for _, id := range []string{"late-1", "late-2"} {
		u.runCeres(0, "run", "checksum", "--id", id)
		line, _ := followedLines.ReadString('\n')
		requireContains(t, line, id+"\tcommitted\toutputs/")
	}
	requireNoError(t, follower.Process.Signal(os.Interrupt))
	_ = follower.Wait()
	requireEqual(t, follower.ProcessState.ExitCode(), 130)

	fromMesh := u.runExport(0)
	requireEqual(t, fromMesh.report.CommittedCount, len(ids)+2)
	// A committed flag reaches the disk within two seconds.
	waitUntil(t, "the running node has stored every flag", func() bool {
		return strings.Count(u.runProgram(executable, "export", t.TempDir(), u.dataDirectory).stdout, "\tcommitted\t") == len(ids)+2
	})
	harness.KillNodes(cluster.ListNodes()[1:])
	waitUntil(t, "the last node reports no majority", func() bool { return !u.getStatus().HasMajority })
	requireContains(t, u.runExport(6, "--timeout", "1s").stderr, "4096 shards: 0-4095", "DATA_DIRECTORY")
	fromOne := u.runExport(6, u.dataDirectory)
	requireContains(t, fromOne.stderr, "too_few_copies: 4096 shards: 0-4095", cluster.ListNodes()[1].GetDeviceID())
	requireEqual(t, fromOne.report.CommittedCount, len(ids)+2)
	fromAll := u.runExport(0, u.dataDirectory, users[1].dataDirectory, users[2].dataDirectory)
	requireEqual(t, reflect.DeepEqual(fromAll.entries, fromMesh.entries), true)

	for _, stopped := range users[1:] {
		logs, _ := filepath.Glob(filepath.Join(stopped.dataDirectory, "replica/store/*.log"))
		newestLog := logs[len(logs)-1]
		requireNoError(t, os.Truncate(newestLog, int64(len(readFile(t, newestLog))/2)))
	}
	requireContains(t, u.runExport(6, u.dataDirectory, users[1].dataDirectory, users[2].dataDirectory).stderr, "lacks its latest writes", "too_few_copies")
}

func TestExportNamesSendersAndParameters(t *testing.T) {
	t.Parallel()
	u := user{t: t, dataDirectory: t.TempDir()}
	u.runCeres(0, "init")
	stopNode := u.startNode("--workers", "1", "--name", "Boat 2")
	u.runCeres(0, "publish", "roads", writeFile(t, t.TempDir(), "roads.osm", "roads"))
	inputPath := writeFile(t, t.TempDir(), "=north, 1.txt", "input")
	job := decodeJSON[client.Job](t, u.runCeres(0, "run", "checksum", inputPath, "--json", "--shared", "roads", "--env", "K=V", "--", "-x").stdout)
	u.runCeres(3, "run", "triage", inputPath, "--id", "failed")
	deviceID, fromMesh := u.getStatus().DeviceID, u.runExport(3)
	stopNode()

	requireEqual(t, len(fromMesh.rows), 2)
	row := fromMesh.rows[job.ID]
	requireEqual(t, row["output_file"], fromMesh.entries[job.ID][0].File)
	requireContains(t, row["output_file"], "outputs/_north__1_txt.")
	requireEqual(t, [4]string{row["device_id"], row["device_name"], row["file"], row["failure"]}, [4]string{deviceID, "Boat 2", "'=north, 1.txt", ""})
	requireEqual(t, row["sent_at"], job.Origin.Time.Format(time.RFC3339))
	requireContains(t, row["parameters"], `"-x"`, `"K":"V"`, job.Spec.SharedInputs[0].Digest)
	requireContains(t, fromMesh.rows["failed"]["failure"], "JPEG")
	requireContains(t, fromMesh.rows["failed"]["output_file"], "outputs/failed.")
	fromDirectory := u.runExport(3, u.dataDirectory)
	requireEqual(t, reflect.DeepEqual(fromDirectory.rows, fromMesh.rows), true)
	requireEqual(t, reflect.DeepEqual(fromDirectory.entries, fromMesh.entries), true)
}

func TestExportReportsDirectoriesThatDisagree(t *testing.T) {
	t.Parallel()
	users := []user{{t: t, dataDirectory: t.TempDir()}, {t: t, dataDirectory: t.TempDir()}}
	users[0].runCeres(0, "init")
	requireNoError(t, os.CopyFS(users[1].dataDirectory, os.DirFS(users[0].dataDirectory)))
	for index, u := range users {
		stopNode := u.startNode("--moved", "--workers", "1")
		u.withStdin(fmt.Sprint(index)).runCeres(0, "run", "checksum", "-", "--id", "job")
		stopNode()
	}
	requireEqual(t, users[0].runExport(0, users[0].dataDirectory).report.CommittedCount, 1)
	exported := users[0].runExport(7, users[0].dataDirectory, users[1].dataDirectory)
	requireEqual(t, exported.report.CommittedCount, 0)
	requireEqual(t, exported.report.ConflictCount, 2)
	requireEqual(t, exported.report.MissingShards[0].Cause, export.CauseFork)
}
