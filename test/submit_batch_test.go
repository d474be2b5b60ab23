//go:build linux

package test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// startFakeNode returns a user with --timeout 0s, whose node passes all requests except those for its status to handler.
func startFakeNode(t *testing.T, handler http.HandlerFunc) user {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/status" {
			writer.Write([]byte(`{"member": true, "has_majority": true}`))
		} else {
			handler(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return user{t: t, environment: []string{"CERES_API=" + server.URL, "CERES_TOKEN=token", "CERES_TIMEOUT=0s"}}
}

func writeOverloadError(writer http.ResponseWriter, message string) {
	writer.WriteHeader(http.StatusTooManyRequests)
	fmt.Fprintf(writer, `{"error": {"code": %q, "message": %q}}`, client.CodeOverloaded, message)
}

func makeBatchArguments(t *testing.T, fileCount, fileSize int, flags ...string) []string {
	paths := writeFiles(t, fileCount, ".jpg", func(int) string { return strings.Repeat("x", fileSize) })
	return append(append([]string{"submit", "triage", "--prefix", "a-"}, flags...), paths...)
}

func TestBatchRetriesWhileItsInputsMayBeUploading(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		reason                                              model.RefusalReason
		fileCount, fileSize, refusalCount, expectedExitCode int
	}{
		"slow uplink":       {model.RefusalUploadBacklog, 2, 6_000_000, 4, 0},
		"upload continues":  {model.RefusalJobInProgress, 2, 6_000_000, 4, 0},
		"upload never ends": {model.RefusalUploadBacklog, 2, 100_000, 1 << 30, 6},
		"busy workers":      {model.RefusalQueueWait, 2, 6_000_000, 4, 6},
		"single job":        {model.RefusalUploadBacklog, 1, 6_000_000, 1, 6},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			u := startFakeNode(t, func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if requestCount.Add(1) <= int64(test.refusalCount) {
					writeOverloadError(writer, fmt.Sprintf("this node is overloaded (%s)", test.reason))
				} else {
					writer.Write([]byte(`{"state": "committed"}`))
				}
			})
			u.runCeres(test.expectedExitCode, makeBatchArguments(t, test.fileCount, test.fileSize)...)
			if count := requestCount.Load(); count > 20 {
				t.Errorf("the node got %d requests; expected a delay between attempts", count)
			}
		})
	}
}

func TestSmallInputOfABatchWaitsBehindALargeOne(t *testing.T) {
	t.Parallel()
	largeInputArrived := make(chan struct{})
	var smallRequestCount atomic.Int32
	u := startFakeNode(t, func(writer http.ResponseWriter, request *http.Request) {
		size, _ := io.Copy(io.Discard, request.Body)
		if size > 1 {
			close(largeInputArrived)
		}
		<-largeInputArrived
		if size == 1 && smallRequestCount.Add(1) <= 2 { // The save of the large input explains only one retry.
			writeOverloadError(writer, "this node is overloaded (upload_backlog)")
			return
		}
		writer.Write([]byte(`{"state": "committed"}`))
	})
	u.runCeres(0, append(makeBatchArguments(t, 1, 6_000_000), writeFile(t, t.TempDir(), "small.jpg", "x"))...)
}

func TestQueuedBatchStaysWithinTheUploadBuffer(t *testing.T) {
	t.Parallel()
	var bufferedSize atomic.Int64
	u := startFakeNode(t, func(writer http.ResponseWriter, request *http.Request) {
		size, _ := io.Copy(io.Discard, request.Body)
		if !strings.HasPrefix(request.URL.Path, "/v1/outbox/") {
			writeOverloadError(writer, "the mesh is overloaded")
			return
		}
		if total := bufferedSize.Add(size); total > 32<<20 {
			t.Errorf("the outbox requests hold %d bytes; expected at most 32 MiB", total)
		}
		time.Sleep(time.Second)
		bufferedSize.Add(-size)
		writer.Write([]byte(`{"state": "queued"}`))
	})
	requireContains(t, u.runCeres(9, makeBatchArguments(t, 8, 7_000_000, "--queue")...).stderr, "8 queued")
}

func TestQueuedBatchRetriesARefusedFileWhileOthersAreQueued(t *testing.T) {
	t.Parallel()
	// The second file is queued during the second attempt of the first, which the arrival of the third file proves.
	retryArrived, thirdFileArrived := make(chan struct{}), make(chan struct{})
	signalThirdFile := sync.OnceFunc(func() { close(thirdFileArrived) })
	var attemptCount atomic.Int32
	u := startFakeNode(t, func(writer http.ResponseWriter, request *http.Request) {
		switch directory, name := path.Split(request.URL.Path); {
		case directory != "/v1/outbox/", name == "a-3-0.jpg" && attemptCount.Add(1) == 1:
			writeOverloadError(writer, "the node is overloaded")
			return
		case name == "a-3-0.jpg" && attemptCount.Load() == 2:
			close(retryArrived)
			<-thirdFileArrived
			writeOverloadError(writer, "this node already holds 32 MiB of uploads")
			return
		case name == "a-3-1.jpg":
			<-retryArrived
		case name == "a-3-2.jpg":
			signalThirdFile()
		}
		writer.Write([]byte(`{"state": "queued"}`))
	})
	requireContains(t, u.runCeres(9, makeBatchArguments(t, 3, 100, "--queue", "--concurrency", "2")...).stderr, "3 queued")
}
