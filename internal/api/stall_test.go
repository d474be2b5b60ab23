package api

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestProgressMeter(t *testing.T) {
	for name, test := range map[string]struct {
		sizePerSecond int
		isStalled     bool
	}{"trickle": {1, true}, "slow link": {minProgressSize / 4, false}} {
		meter, now := progressMeter{}, time.Now()
		for range 61 {
			meter.startCall(now)
			now = now.Add(time.Second)
			meter.finishCall(now, test.sizePerSecond)
		}
		now = now.Add(time.Hour)
		if meter.isStalled(now) {
			t.Errorf("%s: stalled while the server does not wait", name)
		}
		meter.startCall(now)
		if meter.isStalled(now) != test.isStalled || !meter.isStalled(now.Add(stallTimeout)) {
			t.Errorf("%s: isStalled is %t, and %t after stallTimeout; expected %t and true", name, meter.isStalled(now), meter.isStalled(now.Add(stallTimeout)), test.isStalled)
		}
	}
}

// newSmallFixture serves 9 connections, 4 of them over HTTPS, and 8 job requests.
func newSmallFixture(t *testing.T) *fixture {
	f := newFixture(t, func(config *Config) { config.WebAddress = "127.0.0.1:0" })
	requireNoError(t, f.server.Close())
	server, err := startServer(f.server.config, computeRequestLimits(9))
	requireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	f.server = server
	return f
}

// openRequest sends text on a new connection. "TOKEN" in text stands for the header with the owner's token.
func (f *fixture) openRequest(isEncrypted bool, text string) net.Conn {
	f.Helper()
	address := f.server.address
	if isEncrypted {
		address = f.server.web.address
	}
	connection, err := net.Dial("tcp", address.String())
	requireNoError(f, err)
	f.Cleanup(func() { connection.Close() })
	requireNoError(f, connection.SetDeadline(time.Now().Add(time.Minute)))
	client := connection
	if isEncrypted {
		client = tls.Client(connection, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // the test's own server
	}
	_, err = io.WriteString(client, strings.ReplaceAll(text, "TOKEN", "Authorization: Bearer "+f.token))
	requireNoError(f, err)
	return client
}

func readStatusCode(t *testing.T, connection net.Conn) int {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	return response.StatusCode
}

func formatUpload(id string, missingSize int) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: x\r\nTOKEN\r\nContent-Length: %d\r\n\r\nx", formatSubmitTarget(id), 1+missingSize)
}

func TestStalledClientsYieldToOthers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		text        string
		count       int
		isEncrypted bool
	}{
		"job uploads":      {formatUpload("stalled", 9), 8, false},
		"program uploads":  {"POST /v1/programs HTTP/1.1\r\nHost: x\r\nTOKEN\r\nContent-Length: 9\r\n\r\nx", 9, false},
		"anonymous bodies": {"POST /v1/programs HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\nx", 9, false},
		"unread responses": {strings.Repeat("GET /v1/openapi.yaml HTTP/1.1\r\nHost: x\r\nTOKEN\r\n\r\n", 600), 9, false},
		"HTTPS uploads":    {formatUpload("stalled", 9), 4, true},
		"idle HTTPS":       {"GET / HTTP/1.1\r\nHost: x\r\n\r\n", 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSmallFixture(t)
			for range test.count {
				f.openRequest(test.isEncrypted, test.text)
			}
			time.Sleep(firstRequestGrace)
			statusCode := http.StatusTooManyRequests
			for deadline := time.Now().Add(time.Minute); statusCode == http.StatusTooManyRequests && time.Now().Before(deadline); time.Sleep(stallCheckInterval) {
				statusCode = readStatusCode(t, f.openRequest(test.isEncrypted, formatUpload("other", 0)))
			}
			if statusCode != http.StatusAccepted {
				t.Errorf("status is %d; expected 202", statusCode)
			}
		})
	}
}

func TestStalledUploadResumesWithoutContention(t *testing.T) {
	t.Parallel()
	f := newSmallFixture(t)
	connection := f.openRequest(false, formatUpload("resumed", 1))
	time.Sleep(stallTimeout + time.Second)
	readStatusCode(t, f.openRequest(false, formatUpload("other", 0)))
	_, err := io.WriteString(connection, "x")
	requireNoError(t, err)
	if statusCode := readStatusCode(t, connection); statusCode != http.StatusAccepted {
		t.Errorf("status is %d; expected 202", statusCode)
	}
}

func TestWaitAfterACompleteBodyIsNoStall(t *testing.T) {
	f := newSmallFixture(t)
	f.device.mutex.Lock() // blocks the handler after it has read the body
	connection := f.openRequest(false, "POST /v1/programs HTTP/1.1\r\nHost: x\r\nTOKEN\r\nContent-Length: 4\r\n\r\n\x00asm")
	time.Sleep(200 * time.Millisecond)
	f.server.connections.closeStalledConnections(time.Now().Add(time.Hour))
	f.device.mutex.Unlock()
	if statusCode := readStatusCode(t, connection); statusCode != http.StatusOK {
		t.Errorf("status is %d; expected 200", statusCode)
	}
}

func TestSteadyDownloadIsNoStall(t *testing.T) {
	t.Parallel()
	const outputSize, sizePerInterval = 7 << 20, 10_000 // 100 kB/s
	f := newFixture(t)
	f.sendRequest("PUT", formatSubmitTarget("a")+"&wait=1s", strings.Repeat("x", outputSize), 200)
	connection := f.openRequest(false, "GET /v1/jobs/a/output HTTP/1.1\r\nHost: x\r\nTOKEN\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	for start, elapsed := time.Now(), time.Duration(0); elapsed < stallTimeout+2*time.Second; elapsed += stallCheckInterval {
		time.Sleep(time.Until(start.Add(elapsed)))
		_, err = io.CopyN(io.Discard, response.Body, sizePerInterval)
		requireNoError(t, err)
		f.server.connections.closeStalledConnections(time.Now())
	}
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(t, err)
}

func TestHalfClosedRequestGetsItsCause(t *testing.T) {
	f, _ := newBlockingFixture(t)
	connection := f.openRequest(false, formatUpload("slow", 0))
	requireNoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := io.ReadAll(connection)
	if text := string(response); err != nil || !strings.Contains(text, `"code":"timeout"`) || !strings.Contains(text, "closed its sending side") {
		t.Errorf("response is %q, %v; expected a timeout that names the closed sending side", text, err)
	}
}

func newFixtureWithTransferTimeout(t *testing.T, timeout time.Duration) *fixture {
	t.Helper()
	f := newFixture(t)
	requireNoError(t, f.server.Close())
	limits := f.server.limits
	limits.transferTimeout = timeout
	server, err := startServer(f.server.config, limits)
	requireNoError(t, err)
	t.Cleanup(func() { server.Close() })
	f.server = server
	return f
}

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	t.Parallel()
	const chunkCount = 12
	for chunkSize, expectedStatus := range map[int]int{deadlineRenewalSize: http.StatusAccepted, 1: http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(chunkSize), func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithTransferTimeout(t, 4*time.Second)
			connection := f.openRequest(false, formatUpload("slow", chunkCount*chunkSize))
			for range chunkCount {
				time.Sleep(f.server.limits.transferTimeout / 8)
				if _, err := connection.Write(make([]byte, chunkSize)); err != nil {
					break
				}
			}
			if status := readStatusCode(t, connection); status != expectedStatus {
				t.Errorf("status is %d; expected %d", status, expectedStatus)
			}
		})
	}
}

func TestBodyTimeoutClosesTheConnection(t *testing.T) {
	t.Parallel()
	f := newFixtureWithTransferTimeout(t, 2*time.Second)
	connection := f.openRequest(false, formatUpload("stalled", 100))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable || !response.Close {
		t.Errorf("status is %d and Close is %t; expected 503 and true", response.StatusCode, response.Close)
	}
}

func TestDownloadThatAdvancesOutlastsTheWriteTimeout(t *testing.T) {
	t.Parallel()
	const chunkCount, writeTimeout = 4, 2 * time.Second
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		source, sink := io.Pipe()
		defer source.Close()
		go func() {
			defer sink.Close()
			for range chunkCount {
				_, _ = sink.Write(make([]byte, maxWriteSize)) // fails only if the download has
				time.Sleep(writeTimeout / 2)
			}
		}()
		writeBytes(writer, source, chunkCount*maxWriteSize)
	}))
	server.Config.WriteTimeout = writeTimeout
	server.Start()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	requireNoError(t, err)
	response, err := server.Client().Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(t, err)
}
