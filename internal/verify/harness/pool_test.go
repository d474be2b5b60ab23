package harness

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
)

// startCountingServer returns a server and the number of connections that it has accepted.
func startCountingServer(t *testing.T, handle http.HandlerFunc) (*httptest.Server, *atomic.Int32) {
	server, connectionCount := httptest.NewUnstartedServer(handle), &atomic.Int32{}
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	return server, connectionCount
}

// echoInput answers a submission with a job whose output is the input.
func echoInput(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if request.Header.Get("Authorization") != "Bearer token" {
		writer.WriteHeader(http.StatusUnauthorized)
	}
	if request.URL.Path == "/v1/jobs/close" {
		writer.Header().Set("Connection", "close")
	}
	_ = json.NewEncoder(writer).Encode(client.Job{Outcome: &client.Outcome{Output: body}}) // chunked above 2 KiB
}

func requireEcho(t *testing.T, nodeClient *client.Client, id string, size int) {
	t.Helper()
	input := bytes.Repeat([]byte{byte(size)}, size)
	job, err := nodeClient.Submit(t.Context(), client.Submission{ID: id, Input: input})
	if err != nil || !bytes.Equal(job.Outcome.Output, input) {
		t.Fatalf("job %q with %d bytes returned another output, or the error %v", id, size, err)
	}
}

func TestPoolReusesAndReplacesConnections(t *testing.T) {
	server, connectionCount := startCountingServer(t, echoInput)
	nodeClient := client.New(server.URL, "token", withConnectionPool)
	for _, step := range []struct {
		name          string
		prepare       func()
		expectedCount int32
	}{
		{"first requests", func() {}, 1},
		{"before the idle timeout", func() {}, 1},
		{"closed by the server while idle", server.CloseClientConnections, 2},
		{"Connection: close", func() { requireEcho(t, nodeClient, "close", 1) }, 3},
		{"Client.Close", nodeClient.Close, 4},
		{"a body for http.Transport", func() { requireEcho(t, nodeClient, "a", maxPooledBodySize+1) }, 5},
	} {
		step.prepare()
		for _, size := range []int{0, 1, readBufferSize + 1, maxPooledBodySize} {
			requireEcho(t, nodeClient, "a", size)
		}
		if count := connectionCount.Load(); count != step.expectedCount {
			t.Fatalf("%s: the server has accepted %d connections; expected %d", step.name, count, step.expectedCount)
		}
	}
}

func TestCancellationEndsRequestAtBothEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	handlerEnded := make(chan struct{})
	server, _ := startCountingServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			echoInput(writer, request)
			return
		}
		cancel()
		<-request.Context().Done()
		close(handlerEnded)
	})
	nodeClient := client.New(server.URL, "token", withConnectionPool)
	requireEcho(t, nodeClient, "a", 1)
	if _, err := nodeClient.GetJob(ctx, "a", 0); !errors.Is(err, context.Canceled) || !client.IsRetryable(err) {
		t.Errorf("GetJob returned %v; expected a connection error with context.Canceled", err)
	}
	<-handlerEnded
	requireEcho(t, nodeClient, "a", 2)
}

func TestMalformedResponseFailsAndEndsItsConnection(t *testing.T) {
	for name, response := range map[string]string{
		"empty":           "",
		"not HTTP":        "SSH-2.0\r\n",
		"short body":      "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{}",
		"short chunk":     "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n{}",
		"informational":   "HTTP/1.1 103 Early Hints\r\n\r\n",
		"oversized body":  "HTTP/1.1 200 OK\r\n\r\n" + strings.Repeat(" ", maxResponseSize) + "{}",
		"oversized field": "HTTP/1.1 200 OK\r\nA: " + strings.Repeat("a", 2*maxResponseSize) + "\r\nContent-Length: 2\r\n\r\n{}",
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			if socket, err := listener.Accept(); err == nil {
				_, _ = http.ReadRequest(bufio.NewReader(socket))
				_, _ = io.WriteString(socket, response)
				socket.Close()
			}
		}()
		pool := &connectionPool{}
		nodeClient := client.New(listener.Addr().String(), "token", client.WithRoundTripper(func(base *http.Transport) http.RoundTripper {
			pool.base = base
			return pool
		}))
		if job, err := nodeClient.GetJob(t.Context(), "a", 0); err == nil || len(pool.idle) > 0 {
			t.Errorf("%s: GetJob returned %+v, %v and left %d idle connections", name, job, err, len(pool.idle))
		}
		listener.Close()
	}
}

func TestTokenCannotAddHeaders(t *testing.T) {
	server, connectionCount := startCountingServer(t, echoInput)
	if _, err := client.New(server.URL, "token\r\nInjected: 1", withConnectionPool).GetStatus(t.Context()); err == nil || connectionCount.Load() != 0 {
		t.Errorf("GetStatus returned %v after %d connections; expected an error and none", err, connectionCount.Load())
	}
}
