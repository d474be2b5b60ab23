package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// startStreamServer passes job streams to handleStream, and saves the job of each PUT. Every submission of the client counts as concurrent.
func startStreamServer(t *testing.T, handleStream http.HandlerFunc) *Client {
	nodeClient := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			writeResponse(writer, http.StatusAccepted, `{"id":"a","state":"saved"}`)
			return
		}
		_ = http.NewResponseController(writer).EnableFullDuplex()
		handleStream(writer, request)
	})
	t.Cleanup(nodeClient.Close)
	nodeClient.submissionCount.Store(1)
	return nodeClient
}

func waitForOpenStream(nodeClient *Client) {
	for nodeClient.findOpenStream(true) == nil {
		time.Sleep(time.Millisecond)
	}
}

func TestJobsDoNotWaitForAStreamThatDoesNotOpen(t *testing.T) {
	for name, handleStream := range map[string]http.HandlerFunc{
		"earlier release": http.NotFound,
		"buffering proxy": func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) },
	} {
		var streamCount atomic.Int64
		nodeClient := startStreamServer(t, func(writer http.ResponseWriter, request *http.Request) {
			streamCount.Add(1)
			handleStream(writer, request)
		})
		start := time.Now()
		for index := 0; index < 50 || streamCount.Load() == 0; index++ {
			if _, err := nodeClient.Submit(t.Context(), Submission{ID: "a"}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if count := streamCount.Load(); count > 1+int64(time.Since(start)/streamIdleTimeout) {
			t.Errorf("%s: %d attempts to open a stream; expected one per %v", name, count, streamIdleTimeout)
		}
	}
}

func TestSequentialJobsOpenNoStream(t *testing.T) {
	nodeClient := startStreamServer(t, http.NotFound)
	nodeClient.submissionCount.Store(0)
	for range 3 {
		if _, err := nodeClient.Submit(t.Context(), Submission{ID: "a"}); err != nil || nodeClient.stream.Load() != nil {
			t.Fatalf("Submit opened a stream, or returned %v", err)
		}
	}
}

func TestRetryAvoidsAFailedStream(t *testing.T) {
	for name, answer := range map[string]string{"silent": "", "not JSON": "<html>\n", "without a job": `{"line":1,"status":200}` + "\n"} {
		nodeClient := startStreamServer(t, func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).Flush()
			_, _ = request.Body.Read(make([]byte, 1))
			fmt.Fprint(writer, answer)
			_ = http.NewResponseController(writer).Flush()
			_, _ = io.Copy(io.Discard, request.Body)
		})
		waitForOpenStream(nodeClient)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		job, err := nodeClient.Submit(ctx, Submission{ID: "a"})
		cancel()
		if !IsRetryable(err) {
			t.Errorf("%s: Submit returned %+v, %v; expected a retryable error", name, job, err)
		}
		if _, err := nodeClient.Submit(t.Context(), Submission{ID: "a"}); err != nil {
			t.Errorf("%s: the retry returned %v", name, err)
		}
	}
}
