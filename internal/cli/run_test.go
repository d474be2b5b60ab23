package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func runArguments(t *testing.T, expectedExitCode int, arguments ...string) (stdout string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*remoteStatusTimeout)
	defer cancel()
	var output, messages bytes.Buffer
	if exitCode := Run(ctx, arguments, &Console{Stdout: &output, Stderr: &messages}); exitCode != expectedExitCode {
		t.Errorf("%q exited with %d; expected %d: %s", arguments, exitCode, expectedExitCode, &messages)
	}
	return output.String()
}

func TestOnlyFlagsSelectJSONErrors(t *testing.T) {
	for suffix, expectsJSON := range map[string]bool{"--json": true, "--json=true": true, "--json=false": false, "-- --json": false} {
		stdout := runArguments(t, exitUnavailable, append([]string{"run", "checksum", "--data-dir", t.TempDir()}, strings.Fields(suffix)...)...)
		if (stdout != "") != expectsJSON {
			t.Errorf("with %s, stdout is %q", suffix, stdout)
		}
	}
}

func TestPublishedProgramIsUnavailableWithoutNode(t *testing.T) {
	for _, command := range []string{"run", "submit"} {
		runArguments(t, exitUnavailable, command, "resize", "--data-dir", t.TempDir())
	}
}

func TestProgramMayBeDigest(t *testing.T) {
	digest := "sha256:" + strings.Repeat("ab", 32)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" || request.URL.Query().Get("program") == digest {
			fmt.Fprintf(writer, `{"state":"committed","spec":{"program":%q},"outcome":{"kind":"result"}}`, digest)
		} else {
			http.Error(writer, `{"error":{"code":"not_found"}}`, http.StatusNotFound)
		}
	}))
	defer server.Close()
	runArguments(t, exitSuccess, "submit", digest, "--api", server.URL, "--token", "token", "--data-dir", t.TempDir())
}

func TestTimeoutEndsRequestToSuspendedNode(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 1 {
			<-request.Context().Done()
		}
		fmt.Fprint(writer, "{}")
	}))
	defer server.Close()
	runArguments(t, exitUnavailable, "get", "a", "--timeout", "1s", "--api", server.URL, "--token", "token", "--data-dir", t.TempDir())
}

func TestMergedTableReportsQueuedJobs(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"entries":[{"id":"count/stock.csv","state":"queued"}]}`)
	}))
	defer server.Close()
	for prefix, exitCode := range map[string]int{"count/": exitQueued, "other/": exitSuccess} {
		runArguments(t, exitCode, "list", "--prefix", prefix, "--format", "merged-csv", "--api", server.URL, "--token", "token", "--data-dir", t.TempDir())
	}
}

func TestLatestListingHasSharedFiles(t *testing.T) {
	const id = "ceres/shared/name/1"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"jobs":[{"id":%q,"state":"saved"}]}`, id)
	}))
	defer server.Close()
	stdout := runArguments(t, exitSuccess, "list", "--latest", "--prefix", "ceres/shared/", "--api", server.URL, "--token", "token", "--data-dir", t.TempDir())
	if !strings.Contains(stdout, id) {
		t.Errorf("stdout is %q; expected %s", stdout, id)
	}
}

// limitedWriter fails with io.ErrShortWrite once it has accepted remainingSize bytes.
type limitedWriter struct{ remainingSize int }

func (w *limitedWriter) Write(content []byte) (int, error) {
	size := min(len(content), w.remainingSize)
	if w.remainingSize -= size; size < len(content) {
		return size, io.ErrShortWrite
	}
	return size, nil
}

func TestReportsFailIfStdoutIsFull(t *testing.T) {
	for command, problems := range map[string]string{"doctor": ``, "status": `{"severity": "warning"}`} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			if request.URL.Path == "/v1/status" {
				fmt.Fprintf(writer, `{"problems": [%s]}`, problems)
				return
			}
			writer.WriteHeader(http.StatusNotFound)
			fmt.Fprint(writer, `{"error": {"code": "not_found"}}`)
		}))
		defer server.Close()
		t.Setenv("CERES_TOKEN", "token")
		arguments := []string{command, "--api", server.URL}
		// The last line of doctor has a duration of varying length.
		output := &limitedWriter{len(runArguments(t, exitSuccess, arguments...)) - 10}
		if exitCode := Run(t.Context(), arguments, &Console{Stdout: output, Stderr: io.Discard}); exitCode != exitFailure {
			t.Errorf("%s exited with %d after a short write; expected %d", command, exitCode, exitFailure)
		}
	}
}
