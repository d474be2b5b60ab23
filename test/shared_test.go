//go:build linux

package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/programs/toolchain"
	"cepheid.example/ceres/internal/verify/harness"
)

const (
	directPath = "[[34.8,-19.8],[34.82,-19.8]]"
	detourPath = "[[34.8,-19.8],[34.81,-19.79],[34.82,-19.8]]"
	// testRoads has a direct road and a detour, which testFlood leaves open.
	testRoads = `{"type":"FeatureCollection","features":[
{"type":"Feature","properties":{"highway":"primary","name":"Direct Road"},"geometry":{"type":"LineString","coordinates":` + directPath + `}},
{"type":"Feature","properties":{"highway":"primary","name":"Hill Road"},"geometry":{"type":"LineString","coordinates":` + detourPath + `}}]}`
	testFlood  = `{"type":"Feature","properties":{"flooded":true},"geometry":{"type":"Point","coordinates":[34.81,-19.8]}}`
	noFlood    = `{"type":"FeatureCollection","features":[]}`
	routeStart = "--from=-19.8,34.8"
	routeEnd   = "--to=-19.8,34.82"
)

func TestParametersAndSharedFiles(t *testing.T) {
	t.Parallel()
	// With groups of 3, most files are not on the device that uses them, and the submitter runs no job.
	_, users := startMesh(t, harness.Config{NodeCount: 5, GroupSize: 3, Workers: 1, NodeEnvironment: []string{"CERES_NAME=Clinic laptop"}})
	users[1].runCeres(0, "pause")
	for name, test := range map[string]func(t *testing.T, publisher, submitter user){
		"arguments":              testArguments,
		"route":                  testSharedRoute,
		"large inputs":           testLargeSharedInputs,
		"concurrent publication": testConcurrentPublication,
		"origin":                 testOrigin,
		"refusals":               testSharedRefusals,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, user{t: t, dataDirectory: users[0].dataDirectory}, user{t: t, dataDirectory: users[1].dataDirectory})
		})
	}
}

func testArguments(t *testing.T, publisher, submitter user) {
	module, err := toolchain.CompileModule("./testdata/echo", "local")
	requireNoError(t, err)
	path := writeFile(t, t.TempDir(), "echo.wasm", string(module))
	parameters := []string{"-", "--env", "B=2,3", "--env", "A=", "--", "", "--json", "a&b=é;", "--"}
	const expected = `["job" "" "--json" "a&b=é;" "--"] ["A=" "B=2,3"] "text"`
	requireEqual(t, submitter.withStdin("text").runCeres(0, append([]string{"check", path}, parameters...)...).stdout, expected)
	requireContains(t, publisher.runCeres(0, "publish", "echo", path).stdout, "program", "from echo.wasm")
	requireEqual(t, submitter.withStdin("text").runCeres(0, append([]string{"run", "echo", "--id", "echo"}, parameters...)...).stdout, expected)
	requireContains(t, submitter.withStdin("text").runCeres(7, "run", "echo", "-", "--id", "echo", "--", "other").stderr, "different argument list and environment")
	requireEqual(t, submitter.runCeres(0, "run", "echo").stdout, `["job"] [] ""`)
	requireEqual(t, submitter.runCeres(0, "run", "echo", "--", "second").stdout, `["job" "second"] [] ""`)

	statusCode, body := publisher.requestHTTP("PUT", "/v1/jobs/echo?program=echo&wait=1m&env=A=&env=B=2,3&arg=&arg=--json&arg=a%26b=%C3%A9%3B&arg=--", "text")
	requireEqual(t, statusCode, http.StatusOK)
	requireContains(t, body, `"environment":{"A":"","B":"2,3"}`)
	_, body = submitter.requestHTTP("POST", "/v1/job-stream", `{"id":"echo/stream","program":"echo","arguments":["x"],"environment":{"K":"V"},"wait":"1m"}`)
	requireEqual(t, string(decodeJSON[client.StreamAnswer](t, body).Job.Outcome.Output), `["job" "x"] ["K=V"] ""`)

	submitter.runCeres(0, "run", "checksum", "--id", "builtin", "--", "first")
	submitter.runCeres(7, "run", "checksum", "--id", "builtin", "--", "second")
}

func testSharedRoute(t *testing.T, publisher, submitter user) {
	publisher.withStdin(testRoads).runCeres(0, "publish", "roads", "-")
	arguments := []string{"run", "route", "--shared", "roads", "--shared", "floods", "--json", "--", routeStart, routeEnd}
	requireContains(t, submitter.runCeres(5, arguments...).stderr, `nothing is published as "floods"`)
	var jobs []client.Job
	for _, step := range []struct{ floods, expectedPath string }{{noFlood, directPath}, {testFlood, detourPath}, {noFlood, directPath}} {
		publisher.withStdin(step.floods).runCeres(0, "publish", "floods", "-")
		job := decodeJSON[client.Job](t, submitter.runCeres(0, arguments...).stdout)
		requireContains(t, string(job.Outcome.Output), step.expectedPath)
		_, body := submitter.requestHTTP("POST", "/v1/jobs?program=route&shared=roads&shared=floods&arg="+routeStart+"&arg="+routeEnd, "")
		requireEqual(t, decodeJSON[client.Job](t, body).ID, job.ID)
		jobs = append(jobs, job)
	}
	requireEqual(t, jobs[2].Outcome.ExecutionID, jobs[0].Outcome.ExecutionID)
	requireEqual(t, decodeJSON[client.SharedFile](t, submitter.withStdin(noFlood).runCeres(0, "publish", "floods", "-", "--json").stdout).Version, 3)
	requireContains(t, submitter.runCeres(0, "shared").stdout, "floods", "roads", "by Clinic laptop")

	publisher.runCeres(0, "unpublish", "floods")
	submitter.runCeres(5, "shared", "floods")
	requireEqual(t, strings.Contains(submitter.runCeres(0, "shared").stdout, "floods"), false)
	requireEqual(t, submitter.runCeres(0, "shared", jobs[1].Spec.SharedInputs[1].Digest).stdout, testFlood)
}

func testLargeSharedInputs(t *testing.T, publisher, submitter user) {
	large, input := bytes.Repeat([]byte("0123456789"), 300_000), bytes.Repeat([]byte("x"), 100_000)
	_, err := publisher.openClient().Publish(t.Context(), "large", large, "")
	requireNoError(t, err)
	submission := client.Submission{
		ID: "large", Program: client.Program{Digest: "checksum"}, Input: input, Parameters: client.Parameters{SharedInputs: []string{"large", "large"}}, Wait: time.Minute,
	}
	job, err := submitter.openClient().Submit(t.Context(), submission)
	requireNoError(t, err)
	requireEqual(t, string(job.Outcome.Output), string(programs.ComputeChecksumOutput(bytes.Join([][]byte{large, large, input}, nil))))
	submission.ID, submission.Input, submission.SharedInputs = "too large", nil, []string{"large", "large", "large"}
	_, err = submitter.openClient().Submit(t.Context(), submission)
	requireEqual(t, errors.Is(err, client.CodeTooLarge), true)
	submitter.runCeres(5, "get", submission.ID)
	requireContains(t, submitter.runCeres(5, "sum", "--json").stdout, `"sheets":[]`)
}

// Each publisher appends its number to what it has read, until it is not refused.
func testConcurrentPublication(t *testing.T, publisher, submitter user) {
	const versionCount = 12
	clients := []*client.Client{publisher.openClient(), submitter.openClient()}
	publisher.withStdin(";").runCeres(0, "publish", "contended", "-")
	appendNumber := func(index int) (*client.SharedFile, error) {
		content, err := clients[index%2].ReadShared(t.Context(), "contended")
		if err != nil {
			return nil, err
		}
		publication := client.Publication{Name: "contended", Replaces: []string{client.NewProgram(content).Digest}, Content: fmt.Append(content, index, ";")}
		publication.RequestID = string(publication.Content)
		return client.Retry(t.Context(), func() (*client.SharedFile, error) { return clients[index%2].PublishFile(t.Context(), publication) })
	}
	errs := make([]error, versionCount)
	var group sync.WaitGroup
	for index := range errs {
		group.Go(func() {
			for errs[index] = client.CodeVersionMismatch; errors.Is(errs[index], client.CodeVersionMismatch) || client.IsRetryable(errs[index]); {
				_, errs[index] = appendNumber(index)
			}
		})
	}
	group.Wait()
	requireNoError(t, errors.Join(errs...))
	for _, reader := range []user{publisher, submitter} {
		content := reader.runCeres(0, "shared", "contended").stdout
		for index := range versionCount {
			requireEqual(t, strings.Count(content, fmt.Sprint(";", index, ";")), 1)
		}
		requireEqual(t, decodeJSON[client.SharedFileList](t, reader.runCeres(0, "shared", "contended", "--json").stdout).Files[0].Version, versionCount+1)
	}
}

func testOrigin(t *testing.T, first, second user) {
	requireContains(t, first.runCeres(0, "status").stdout, "Clinic laptop")
	requireEqual(t, strings.Count(first.runCeres(0, "peers").stdout, "Clinic laptop"), 5)
	startTime := time.Now().Truncate(time.Second)
	first.runCeres(0, "run", "checksum", writeFile(t, t.TempDir(), "=São.txt", "text"), "--id", "origin")
	repeated := second.runCeres(0, "run", "checksum", writeFile(t, t.TempDir(), "copy.txt", "text"), "--id", "origin", "--json").stdout
	origin := *decodeJSON[client.Job](t, repeated).Origin
	requireEqual(t, origin, client.Origin{DeviceID: first.getStatus().DeviceID, DeviceName: "Clinic laptop", Time: origin.Time, FileName: "=São.txt"})
	requireEqual(t, origin.Time.Before(startTime) || origin.Time.After(time.Now()), false)
	requireEqual(t, *decodeJSON[client.ListedJob](t, second.runCeres(0, "list", "--prefix", "origin", "--json").stdout).Origin, origin)
	requireContains(t, second.runCeres(0, "list", "--prefix", "origin", "--format", "csv").stdout, origin.DeviceID+",Clinic laptop,'=São.txt,")
}

func testSharedRefusals(t *testing.T, u, _ user) {
	u.withStdin("text").runCeres(0, "publish", "notes", "-")
	for message, arguments := range map[string][]string{
		"built-in program":         {"publish", "route", "-"},
		"expected 1 to 64":         {"publish", "Road Map", "-"},
		"expected KEY=VALUE":       {"run", "checksum", "--env", "A"},
		"each KEY once":            {"run", "checksum", "--env", "A=1", "--env", "A=2"},
		"the limits are":           {"run", "checksum", "--", strings.Repeat("x", 4096)},
		"tally takes no":           {"submit", "tally", "--shared", "notes"},
		"put the input before":     {"submit", "checksum", "--", "main_test.go"},
		"`ceres shared` the publi": {"run", "missing"},
	} {
		requireContains(t, u.withStdin("text").runCeres(2, arguments...).stderr, message)
	}
	requireContains(t, u.runCeres(2, "publish", "empty", "-").stderr, "the file is empty")
	requireContains(t, u.withStdin("\x00asm broken").runCeres(2, "publish", "broken", "-").stderr, "invalid WebAssembly module")
	requireContains(t, u.withStdin(memoryLimitModule).runCeres(2, "publish", "notes", "-").stderr, "unpublish it first")
	for query, message := range map[string]string{
		"program=checksum&arg=a;b":                                  "malformed",
		"program=checksum&arg=%00":                                  "without NUL",
		"program=checksum&env==1":                                   "nonempty name",
		"program=checksum" + strings.Repeat("&shared=notes", 9):     "at most 8",
		"program=checksum&shared=sha256:" + strings.Repeat("0", 64): "shared_missing",
		"program=notes":                                             "published as an input",
		"program=tally&arg=1":                                       "tally takes no",
	} {
		_, body := u.requestHTTP("PUT", "/v1/jobs/refused?"+query, "")
		requireContains(t, body, message)
	}
	u.runCeres(5, "get", "refused")
}

func TestQueuedJobGetsTheLatestSharedInput(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 3, Workers: 1})
	majority, isolated, isolatedNode := users[0], users[2], cluster.ListNodes()[2]
	isolated.withStdin("old").runCeres(0, "publish", "floods", "-")
	isolated.runCeres(0, "run", "checksum", "--shared", "floods")
	isolateNode(t, cluster, isolatedNode)
	majority.runCeres(0, "shared", "floods", "--timeout", "1m")
	majority.withStdin("new").runCeres(0, "publish", "floods", "-", "--timeout", "1m")
	isolated.runCeres(6, "run", "checksum", "--shared", "floods", "--timeout", "0s")
	path := writeFile(t, t.TempDir(), "points.txt", " points")
	isolated.runCeres(9, "submit", "checksum", path, "--shared", "floods", "--queue", "--id", "queued", "--", "\x01")
	queueTime := time.Now()
	isolated.runCeres(7, "submit", "checksum", path, "--shared", "floods", "--queue", "--id", "queued")

	isolatedNode.Kill()
	requireNoError(t, cluster.StartNode(t.Context(), isolatedNode))
	requireNoError(t, cluster.SetPartition(t.Context(), nil))
	waitUntil(t, "the outbox has drained", func() bool { return isolated.getStatus().QueuedJobs == 0 })
	job := decodeJSON[client.Job](t, majority.runCeres(0, "get", "queued", "--wait", "--json").stdout)
	requireEqual(t, string(job.Outcome.Output), string(programs.ComputeChecksumOutput([]byte("new points"))))
	requireEqual(t, job.Spec.Arguments[0]+job.Origin.FileName, "\x01points.txt")
	requireEqual(t, job.Origin.Time.After(queueTime), false)
}

func TestSavedJobRunsWithoutItsSubmitter(t *testing.T) {
	t.Parallel()
	cluster, users := startMesh(t, harness.Config{NodeCount: 4, GroupSize: 3, Workers: 1})
	content := strings.Repeat("roads ", 100_000)
	users[0].withStdin(content).runCeres(0, "publish", "roads", "-")
	deviceID := users[0].getStatus().DeviceID
	for _, u := range users {
		u.runCeres(0, "pause")
	}
	users[0].runCeres(0, "submit", "checksum", "--shared", "roads", "--id", "orphan")
	cluster.ListNodes()[0].Kill()
	for _, u := range users[1:] {
		u.runCeres(0, "resume")
	}
	job := decodeJSON[client.Job](t, users[1].runCeres(0, "get", "orphan", "--wait", "--json", "--timeout", "1m").stdout)
	requireEqual(t, string(job.Outcome.Output), string(programs.ComputeChecksumOutput([]byte(content))))
	requireEqual(t, job.Origin.DeviceID, deviceID)
}

func TestPublishedTableIsNoSheet(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0].withStdin(tallyOutput)
	u.runCeres(0, "publish", "table", "-")
	u.runCeres(0, "run", "tally", "-")
	requireEqual(t, strings.Count(u.runCeres(0, "list").stdout, "\n"), 1)
	requireEqual(t, strings.Count(u.runCeres(0, "list", "--format", "merged-csv").stdout, "Camp 7,Rice,100"), 1)
	requireContains(t, u.runCeres(0, "list", "--prefix", "ceres/shared/").stdout, "ceres/shared/content/sha256:")
}

func TestHolderStoresUnchangedContentOnce(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	for range 3 {
		users[0].sendFile(0, "roads.osm", strings.Repeat("x", 1<<16), "publish", "roads")
	}
	requireEqual(t, strings.Count(users[0].runCeres(0, "list", "--prefix", "ceres/shared/content/").stdout, "\n"), 1)
}
