package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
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

func echoBody(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if request.Header.Get("Authorization") != "Bearer token" {
		writer.WriteHeader(http.StatusUnauthorized)
	}
	if request.URL.Path == "/close" {
		writer.Header().Set("Connection", "close")
	}
	writer.Write(body) // chunked above 2 KiB
}

func requireEcho(t *testing.T, nodeClient *Client, path string, size int) {
	t.Helper()
	body := bytes.Repeat([]byte{byte(size)}, size)
	if _, content, err := nodeClient.sendRequest(t.Context(), http.MethodPut, path, body); err != nil || !bytes.Equal(content, body) {
		t.Fatalf("PUT %s with %d bytes returned %d bytes, %v", path, size, len(content), err)
	}
}

func TestPoolReusesAndReplacesConnections(t *testing.T) {
	server, connectionCount := startCountingServer(t, echoBody)
	nodeClient := New(server.URL, "token")
	for _, step := range []struct {
		name          string
		prepare       func()
		expectedCount int32
	}{
		{"first requests", func() {}, 1},
		{"before the idle timeout", func() { nodeClient.pool.closeIdleConnections(idleConnectionTimeout) }, 1},
		{"closed by the server while idle", server.CloseClientConnections, 2},
		{"Connection: close", func() { requireEcho(t, nodeClient, "/close", 1) }, 3},
		{"Client.Close", nodeClient.Close, 4},
		{"a body for http.Transport", func() { requireEcho(t, nodeClient, "/", maxPooledBodySize+1) }, 5},
	} {
		step.prepare()
		for _, size := range []int{0, 1, readBufferSize + 1, maxPooledBodySize} {
			requireEcho(t, nodeClient, "/", size)
		}
		if count := connectionCount.Load(); count != step.expectedCount {
			t.Fatalf("%s: the server has accepted %d connections; expected %d", step.name, count, step.expectedCount)
		}
	}
}

func TestCancellationEndsRequestAtBothEnds(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	handlerEnded := make(chan struct{})
	nodeClient := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			echoBody(writer, request)
			return
		}
		cancel()
		<-request.Context().Done()
		close(handlerEnded)
	})
	requireEcho(t, nodeClient, "/", 1)
	if _, err := nodeClient.GetJob(ctx, "a", 0); !errors.Is(err, context.Canceled) || !IsRetryable(err) {
		t.Errorf("GetJob returned %v; expected a connection error with context.Canceled", err)
	}
	<-handlerEnded
	requireEcho(t, nodeClient, "/", 2)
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
		nodeClient := New(listener.Addr().String(), "token")
		if job, err := nodeClient.GetJob(t.Context(), "a", 0); err == nil || len(nodeClient.pool.idle) > 0 {
			t.Errorf("%s: GetJob returned %+v, %v and left %d idle connections", name, job, err, len(nodeClient.pool.idle))
		}
		listener.Close()
	}
}

func TestTokenCannotAddHeaders(t *testing.T) {
	server, connectionCount := startCountingServer(t, echoBody)
	if _, err := New(server.URL, "token\r\nInjected: 1").GetStatus(t.Context()); err == nil || connectionCount.Load() != 0 {
		t.Errorf("GetStatus returned %v after %d connections; expected an error and none", err, connectionCount.Load())
	}
}
