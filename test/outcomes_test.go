//go:build linux

package test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/programs"
	"cepheid.example/ceres/internal/verify/harness"
)

func TestForeignAndFailedOutcomesAreNoSuccess(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1})
	u, directory := users[0], t.TempDir()

	// An empty custom section changes the digest and keeps the output.
	module, err := programs.Load("tally")
	requireNoError(t, err)
	input := writeFile(t, directory, "stock.csv", tallyInput)
	u.runCeres(0, "run", writeFile(t, directory, "foreign.wasm", string(module)+"\x00\x02\x01x"), input, "--id", "foreign")
	for _, command := range []string{"run", "submit"} {
		requireContains(t, u.runCeres(7, command, "tally", input, "--id", "foreign", "--json").stdout, string(client.CodeSpecMismatch))
	}

	succeeding, failing := writeFile(t, directory, "a", copyToStdout), writeFile(t, directory, "b", exitWithCode7)
	submit := []string{"submit", behaviorsProgram, succeeding, failing, "--prefix", "batch/"}
	u.runCeres(0, "pause")
	requireContains(t, u.runCeres(0, submit...).stderr, "2 of the saved jobs have no outcome yet")
	u.runCeres(0, "resume")
	exported := u.runExport(3, "--prefix", "batch/", "--wait")
	requireEqual(t, exported.report.FailedCount, 1)
	requireContains(t, exported.stderr, "batch/b: the job exited with code 7")
	requireContains(t, u.runCeres(3, submit...).stderr, "2 jobs: 1 saved, 0 queued, 0 mismatched, 1 failed")
	requireEqual(t, u.runExport(0, "--prefix", "batch/a").report.FailedCount, 0)

	program := writeFile(t, directory, "grow.wasm", memoryLimitModule)
	u.runCeres(4, "run", program, "--id", "limit")
	u.runCeres(4, "submit", program, "--id", "limit")
	requireEqual(t, u.runExport(3, "--prefix", "limit").report.FailedCount, 1)
}

// serveCommittedJob returns a user of a mock node on which every ID belongs to job.
func serveCommittedJob(t *testing.T, job *client.Job) user {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/status":
			_ = json.NewEncoder(writer).Encode(client.Status{Member: true, HasMajority: true})
		case request.URL.Path == "/v1/closures":
			_ = json.NewEncoder(writer).Encode(client.ClosureList{Version: client.ClosuresNone})
		case request.Method == http.MethodGet:
			_ = json.NewEncoder(writer).Encode(job)
		default:
			writer.WriteHeader(http.StatusConflict)
			_ = json.NewEncoder(writer).Encode(client.ErrorResponse{Error: &client.Error{Code: client.CodeSpecMismatch, Message: "mismatch"}, Job: job})
		}
	}))
	t.Cleanup(server.Close)
	return user{t: t, environment: []string{"CERES_API=" + server.URL, "CERES_TOKEN=token"}}
}

func TestJobOfAnEarlierReleaseIsNoMismatch(t *testing.T) {
	t.Parallel()
	const content = "earlier"
	contentDigest := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	for name, otherName := range map[string]string{"tally": "route", "route": "checksum", "triage": "tally"} {
		u := serveCommittedJob(t, &client.Job{
			ID: "job", State: client.StateCommitted, Spec: client.Spec{Program: programs.ListDigests(name)[0], InputSHA256: contentDigest},
			Outcome: &client.Outcome{Kind: client.KindResult, Output: []byte(content), OutputSize: len(content), OutputSHA256: contentDigest},
		}).withStdin(content)
		requireEqual(t, u.runCeres(0, "run", name, "-", "--id", "job").stdout, content)
		requireContains(t, u.runCeres(0, "submit", name, "-", "--id", "job").stdout, "committed; the job belongs to another release")
		u.runCeres(7, "run", otherName, "-", "--id", "job")
		u.withStdin("other input").runCeres(7, "run", name, "-", "--id", "job")
	}
}
