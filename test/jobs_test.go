//go:build linux

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/creack/pty"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestJobs(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	for name, test := range map[string]func(t *testing.T, submitter, reader user){
		"generated ID":      testGeneratedID,
		"special IDs":       testSpecialIDs,
		"exit codes":        testExitCodes,
		"identical outcome": testIdenticalOutcome,
		"batch":             testBatch,
		"terminal":          testTerminal,
		"Python client":     testPythonClient,
		"doctor":            testHealthyDoctor,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, user{t: t, dataDirectory: users[0].dataDirectory}, user{t: t, dataDirectory: users[1].dataDirectory})
		})
	}
}

func testGeneratedID(t *testing.T, submitter, reader user) {
	run := submitter.withStdin(tallyInput).runCeres(0, "run", "tally", "-")
	requireEqual(t, run.stdout, tallyOutput)
	var id string
	_, err := fmt.Sscanf(run.stderr, "job ID: %s", &id)
	requireNoError(t, err)
	requireEqual(t, reader.runCeres(0, "get", id).stdout, tallyOutput)

	runChecksum := func(arguments ...string) string {
		return decodeJSON[client.Job](t, submitter.withStdin("text").runCeres(0, append([]string{"run", "checksum", "-", "--json"}, arguments...)...).stdout).ID
	}
	derivedID := runChecksum()
	requireEqual(t, reader.withStdin("text").runCeres(0, "submit", "checksum", "-").stdout, derivedID+"\tcommitted\n")
	requireEqual(t, runChecksum("--random-id") != derivedID, true)
}

func testSpecialIDs(t *testing.T, submitter, reader user) {
	for index, id := range []string{"/", ".", "..", "%", "%2F", "x", "x/output", "a,b", "洪水 ?#", "-x"} {
		input := fmt.Sprintf("site,item,quantity\na,b,%d\n", index+1)
		submitter.withStdin(input).runCeres(0, "submit", "tally", "-", "--id="+id)
		requireEqual(t, reader.runCeres(0, "get", "--wait", "--", id).stdout, fmt.Sprintf("site,item,quantity,unit\na,b,%d,\n", index+1))
	}
}

func testExitCodes(t *testing.T, submitter, reader user) {
	requireContains(t, submitter.withStdin("site,item,quantity\na,b,many\n").runCeres(3, "run", "tally", "-", "--id", "bad").stderr, "many")
	reader.runCeres(3, "get", "bad")
	limited := submitter.runCeres(4, "run", writeFile(t, t.TempDir(), "grow.wasm", memoryLimitModule), "--json")
	requireEqual(t, decodeJSON[client.Job](t, limited.stdout).Outcome.Limit, "memory")
	requireEqual(t, decodeJSON[client.ErrorResponse](t, reader.runCeres(5, "get", "unknown", "--json").stdout).Error.Code, client.CodeNotFound)
	mismatch := decodeJSON[client.ErrorResponse](t, reader.withStdin(tallyInput).runCeres(7, "run", "tally", "-", "--id", "bad", "--json").stdout)
	requireContains(t, mismatch.Outcome.Stderr, "many")
	requireContains(t, submitter.runCeres(2, "run", writeFile(t, t.TempDir(), "text.wasm", "text")).stderr, "module")
	reader.environment = []string{"CERES_API=" + readAPIAddress(t, reader), "CERES_TOKEN=wrong"}
	requireContains(t, reader.runCeres(2, "get", "bad").stderr, "token")
}

func readAPIAddress(t *testing.T, u user) string {
	address, err := os.ReadFile(filepath.Join(u.dataDirectory, client.AddressFileName))
	requireNoError(t, err)
	return string(address)
}

// The row counts give outputs that are inline, embedded from a blob, and not embedded.
func testIdenticalOutcome(t *testing.T, submitter, reader user) {
	for _, rowCount := range []int{1, 3000, 6000} {
		var input, expected strings.Builder
		for index := range rowCount {
			fmt.Fprintf(&input, "site-%05d,a,1\n", index)
			fmt.Fprintf(&expected, "site-%05d,a,1,\n", index)
		}
		id := fmt.Sprint("rows/", rowCount)
		type rawJob struct{ Outcome json.RawMessage }
		first := decodeJSON[rawJob](t, submitter.withStdin("site,item,quantity\n"+input.String()).runCeres(0, "run", "tally", "-", "--id", id, "--json").stdout)
		requireEqual(t, string(decodeJSON[rawJob](t, reader.runCeres(0, "get", id, "--json").stdout).Outcome), string(first.Outcome))
		requireEqual(t, strings.Contains(string(first.Outcome), `"output":`), rowCount <= 3000)
		requireEqual(t, reader.runCeres(0, "get", id).stdout, "site,item,quantity,unit\n"+expected.String())
	}
}

func writeTallyFiles(t *testing.T, fileCount int) (paths []string) {
	directory := t.TempDir()
	for index := range fileCount {
		paths = append(paths, writeFile(t, directory, fmt.Sprintf("%d, north.csv", index), tallyInput))
	}
	return paths
}

func testBatch(t *testing.T, submitter, reader user) {
	paths := writeTallyFiles(t, 20)
	arguments := append([]string{"submit", "tally", "--prefix", "day-3/"}, paths...)
	requireContains(t, submitter.runCeres(0, arguments...).stderr, "20 saved")
	original := reader.runCeres(0, "get", "day-3/7, north.csv", "--wait", "--json").stdout

	requireNoError(t, os.WriteFile(paths[7], []byte(tallyInput+"Camp 7,Rice,1\n"), 0o600))
	requireNoError(t, os.Remove(paths[8]))
	repeated := reader.runCeres(7, arguments...)
	requireContains(t, repeated.stdout, "day-3/7, north.csv\tmismatch", "day-3/8, north.csv\tfailed")
	requireContains(t, repeated.stderr, "18 saved, 0 queued, 1 mismatched, 1 failed", "new ID")
	requireEqual(t, submitter.runCeres(0, "get", "day-3/7, north.csv", "--json").stdout, original)

	errorCodes := map[string]client.Code{}
	for line := range strings.Lines(reader.runCeres(7, append(arguments, "--json")...).stdout) {
		result := decodeJSON[struct {
			ID, File string
			Error    client.Error
		}](t, line)
		requireEqual(t, result.ID, "day-3/"+filepath.Base(result.File))
		errorCodes[result.File] = result.Error.Code
	}
	requireEqual(t, len(errorCodes), 20)
	requireEqual(t, [3]client.Code{errorCodes[paths[6]], errorCodes[paths[7]], errorCodes[paths[8]]}, [3]client.Code{"", client.CodeSpecMismatch, "usage"})
}

func (u user) runOnTerminal(arguments ...string) string {
	u.t.Helper()
	command := u.newCommand(executable, arguments...)
	terminal, err := pty.StartWithSize(command, &pty.Winsize{Rows: 40, Cols: 120})
	requireNoError(u.t, err)
	defer terminal.Close()
	screen, _ := io.ReadAll(terminal) // Linux reports the end of a terminal as EIO
	if err := command.Wait(); err != nil {
		u.t.Fatalf("%v\n%s", err, screen)
	}
	return string(screen)
}

func testTerminal(t *testing.T, submitter, _ user) {
	screen := submitter.runOnTerminal(append([]string{"submit", "tally", "--prefix", "\x1b]0;title/"}, writeTallyFiles(t, 5)...)...)
	requireContains(t, screen, "5/5 jobs", `\x1b]0;title/0, north.csv`, `\x1b]0;title/4, north.csv`)
	input := writeFile(t, t.TempDir(), "input.csv", "site,item,quantity\nCamp\x1b]0;title,Rice,1\n")
	screen += submitter.runOnTerminal("run", "tally", input)
	requireContains(t, screen, "Rice,1")
	requireEqual(t, strings.Contains(screen, "\x1b]"), false)

	const id = "controls/\u009b31m\u202e\u007f"
	submitter.withStdin("site,item,quantity\nCamp\u202e,Rice;=1+1,1\n").runCeres(0, "run", "tally", "-", "--id", id)
	for _, command := range []string{
		"list", "list --format csv --outputs", "list --json", "list --format merged-csv --prefix controls/", "describe " + id, "describe --json " + id, "get --json " + id,
		"sum --prefix controls/", "sum --prefix controls/ --json", "sum --prefix controls/ --csv sites", "confirm --json " + id,
	} {
		screen := submitter.runOnTerminal(strings.Split(command, " ")...)
		if strings.ContainsAny(screen, "\u009b\u202e\u007f") || strings.Contains(screen, ";=") {
			t.Errorf("ceres %q wrote a control character or a formula: %q", command, screen)
		}
	}
	requireEqual(t, decodeJSON[client.Job](t, submitter.runOnTerminal("get", "--json", id)).ID, id)
}

func testPythonClient(t *testing.T, submitter, reader user) {
	runPython := func(program, input string) commandResult {
		return submitter.runPython("../examples/python/run_job.py", submitter.dataDirectory, program, writeFile(t, t.TempDir(), "input", input), "python/é ..")
	}
	requireEqual(t, runPython("tally", tallyInput), commandResult{stdout: tallyOutput})
	requireEqual(t, reader.runCeres(0, "get", "python/é ..").stdout, tallyOutput)
	requireContains(t, runPython(writeFile(t, t.TempDir(), "grow.wasm", memoryLimitModule), "").stderr, "different program")
	requireContains(t, runPython("tally", strings.Repeat("x", 9<<20)).stderr, "limited to 8388608")
}

func testHealthyDoctor(t *testing.T, submitter, _ user) {
	requireContains(t, submitter.runCeres(0, "doctor").stdout, "confirmed a read")
	requireNoError(t, os.Chmod(filepath.Join(submitter.dataDirectory, client.TokenFileName), 0o644))
	requireContains(t, submitter.runCeres(0, "doctor", "--json").stdout, "exposed_secret")
}

func TestQueueWhileCutOff(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	majority, isolated, isolatedNode := users[0], users[2], cluster.ListNodes()[2]
	isolateNode(t, cluster, isolatedNode)

	requireContains(t, isolated.runCeres(6, "doctor").stdout, "majority", "--queue")
	requireContains(t, isolated.runCeres(6, "run", "checksum", "--id", "refused", "--timeout", "0s").stderr, "not known to be saved", "majority")
	arguments := append([]string{"submit", "tally", "--queue", "--prefix", "field/"}, writeTallyFiles(t, 10)...)
	requireEqual(t, strings.Count(isolated.runCeres(9, arguments...).stdout, "\tqueued, not saved\n"), 10)
	isolated.withStdin("other").runCeres(7, "submit", "tally", "-", "--queue", "--id", "field/1, north.csv")
	majority.runCeres(5, "get", "field/1, north.csv", "--timeout", "1m")
	majority.runCeres(0, "run", "checksum", "--id", "field/0, north.csv", "--timeout", "1m")

	isolatedNode.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), isolatedNode))
	requireEqual(t, isolated.getStatus().QueuedJobs, 10)
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the outbox has drained", func() bool { return isolated.getStatus().QueuedJobs == 0 })
	for index := 1; index < 10; index++ {
		requireEqual(t, majority.runCeres(0, "get", fmt.Sprintf("field/%d, north.csv", index), "--wait").stdout, tallyOutput)
	}

	requireContains(t, isolated.runCeres(0, "outbox").stdout, "field/0, north.csv", "rejected")
	requireContains(t, isolated.runCeres(6, "doctor").stdout, "ceres outbox")
	requireEqual(t, isolated.runCeres(0, "outbox", "--remove", "field/0, north.csv", "--json").stdout, `{"entries":[]}`+"\n")
}
