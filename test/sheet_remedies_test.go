//go:build linux

package test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/verify/harness"
)

// parseRemedy returns the arguments of the suggested command that follows label in text. None of them may be quoted.
func parseRemedy(t *testing.T, text, label string) []string {
	t.Helper()
	match := regexp.MustCompile(label + `: ceres (.*)`).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("expected a command after %q in:\n%s", label, text)
	}
	return strings.Fields(match[1])
}

func TestPrintedCommandAnswersOnlyItsQuestion(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	u.sendFile(0, "morning.csv", formatSheet("Hilltop", 480), "run", "tally")
	today, err := time.Parse(time.DateOnly, decodeJSON[client.Sum](t, u.runCeres(0, "sum", "--json").stdout).Day)
	requireNoError(t, err)
	u.sendFile(0, "stock.csv", formatSheet("Hilltop", 500), "run", "--day", today.AddDate(0, 0, -1).Format(time.DateOnly), "tally")
	_, first := u.sendFile(7, "stock.csv", formatSheet("Hilltop", 500), "submit", "tally")
	_, second := u.sendFile(7, "stock.csv", formatSheet("Hilltop", 500), "submit", "--again", "tally")
	u.runCeres(7, parseRemedy(t, first.stderr, "To count it as it is")...)
	u.requireSum(7, "480")
	u.runRemedy(second.stderr, "If it adds to it")
	for _, label := range []string{"If it replaces that sheet", "To drop it"} {
		requireContains(t, u.runCeres(2, parseRemedy(t, second.stderr, label)...).stderr, "has changed since it was read")
	}
	u.requireSum(0, "980")
}

func TestWithdrawalShowsTheTotalsOfAnUndecidedSheet(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	id, _ := u.sendFile(0, "hilltop.csv", formatSheet("Hilltop", 500), "submit", "tally")
	_, correction := u.sendFile(7, "riverside.csv", formatSheet("Riverside", 3000), "correct", id)
	requireContains(t, u.runCeres(0, parseRemedy(t, correction.stderr, "To drop it")...).stderr, "Riverside, Rice: 3000 kg")
}

// The proxy makes the first listing one that has overlapped the correction: it has its job, and none of its records.
func TestMergedListingThatOverlapsACorrection(t *testing.T) {
	t.Parallel()
	_, users := startMesh(t, harness.Config{NodeCount: 1, Workers: 1, NodeEnvironment: makeNoonEnvironment()})
	u := users[0]
	id, _ := u.sendFile(0, "stock.csv", formatSheet("Hilltop", 500), "submit", "tally")
	u.sendFile(0, "stock.csv", formatSheet("Riverside", 500), "correct", "--other-sites", id)
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: readAPIAddress(t, u)})
	var hasListed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("records") != "true" || hasListed.Load() {
			node.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		request.Header.Del("Accept-Encoding")
		node.ServeHTTP(response, request)
		var page client.JobPage
		if err := json.Unmarshal(response.Body.Bytes(), &page); err != nil {
			t.Error(err)
		}
		hasListed.Store(page.NextCursor == "")
		page.Jobs = slices.DeleteFunc(page.Jobs, func(job client.ListedJob) bool { return strings.Contains(job.ID, "/ceres/") })
		writer.Header().Set("Content-Type", "application/json")
		if err := json.NewEncoder(writer).Encode(page); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	rows := u.runCeres(0, "list", "--api", server.Listener.Addr().String(), "--token-file", filepath.Join(u.dataDirectory, client.TokenFileName),
		"--prefix", "tally/", "--format", "merged-csv").stdout
	if !hasListed.Load() || strings.Contains(rows, "Hilltop") || !strings.Contains(rows, "Riverside") {
		t.Errorf("the rows are %q, with hasListed=%t; expected only that of Riverside", rows, hasListed.Load())
	}
}
