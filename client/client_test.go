package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func startServer(t *testing.T, handle http.HandlerFunc) *Client {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return New(server.URL, "token")
}

func writeResponse(writer http.ResponseWriter, statusCode int, body string) {
	writer.WriteHeader(statusCode)
	writer.Write([]byte(body))
}

func TestSubmitUploadsMissingProgramOnlyIfItHasTheModule(t *testing.T) {
	var module atomic.Value
	nodeClient := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		switch {
		case request.Method == http.MethodPost:
			module.Store(string(body))
			writeResponse(writer, http.StatusOK, `{"digest":"sha256:00"}`)
		case module.Load() == "module" && string(body) == "input":
			writeResponse(writer, http.StatusAccepted, `{"id":"a","state":"saved"}`)
		default:
			writeResponse(writer, http.StatusUnprocessableEntity, `{"error":{"code":"program_missing","message":"missing"}}`)
		}
	})
	program := NewProgram([]byte("module"))
	if _, err := nodeClient.Submit(t.Context(), Submission{ID: "a", Program: Program{Digest: program.Digest}, Input: []byte("input")}); !errors.Is(err, CodeProgramMissing) {
		t.Fatalf("Submit without the module returned %v; expected program_missing", err)
	}
	if job, err := nodeClient.Submit(t.Context(), Submission{ID: "a", Program: program, Input: []byte("input")}); err != nil || job.State != StateSaved {
		t.Fatalf("Submit with the module returned %+v, %v", job, err)
	}
}

func TestRunRetriesUnderOneID(t *testing.T) {
	var mutex sync.Mutex
	var requests []string
	nodeClient := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		requests = append(requests, request.Method+" "+request.URL.EscapedPath())
		switch len(requests) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2, 4:
			writeResponse(writer, http.StatusServiceUnavailable, `{"error":{"code":"no_majority","message":"no majority"}}`)
		case 3, 5:
			writeResponse(writer, http.StatusAccepted, `{"id":"a/b","state":"saved"}`)
		default:
			writeResponse(writer, http.StatusOK, `{"id":"a/b","state":"committed","outcome":{"output":"YQ==","output_size":1,"output_sha256":"00"}}`)
		}
	})
	job, err := nodeClient.Run(t.Context(), Submission{ID: "a/b"})
	expected := slices.Concat(slices.Repeat([]string{"PUT /v1/jobs/a%2Fb"}, 3), slices.Repeat([]string{"GET /v1/jobs/a%2Fb"}, 3))
	if err != nil || job.State != StateCommitted || !slices.Equal(requests, expected) {
		t.Fatalf("Run returned %+v, %v after %q; expected a committed job after %q", job, err, requests, expected)
	}
	if _, err := nodeClient.ReadOutput(t.Context(), job); err == nil {
		t.Error("ReadOutput accepted an output that does not match its digest")
	}
}

func TestForeignNotFoundIsNotProofThatJobIsUnsaved(t *testing.T) {
	if _, err := startServer(t, http.NotFound).GetJob(t.Context(), "a", 0); err == nil || errors.Is(err, CodeNotFound) {
		t.Errorf("GetJob on another kind of server returned %v", err)
	}
}

func TestRetryHonoursRetryAfterAndKeepsTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start, attemptCount := time.Now(), 0
		_, err := Retry(ctx, func() (*Job, error) {
			attemptCount++
			if attemptCount == 1 {
				return nil, &Error{Code: CodeOverloaded, StatusCode: http.StatusTooManyRequests, RetryAfter: 5 * time.Second}
			}
			if elapsed := time.Since(start); elapsed < 5*time.Second {
				t.Errorf("retried after %v; expected at least 5s", elapsed)
			}
			<-ctx.Done()
			return nil, &ConnectionError{Err: ctx.Err()}
		})
		if !errors.Is(err, CodeOverloaded) || attemptCount != 2 {
			t.Errorf("Retry returned %v after %d attempts; expected overloaded after 2", err, attemptCount)
		}
	})
}

func TestGenerateJobIDAvoidsShards(t *testing.T) {
	var evenShards []int
	for shard := 0; shard < model.ShardCount; shard += 2 {
		evenShards = append(evenShards, shard)
	}
	ids := map[string]bool{}
	for range 100 {
		id := GenerateJobID(evenShards...)
		if ids[id] || model.ValidateJobID(id) != nil || model.HashJobID(id).GetShard()%2 == 0 {
			t.Fatalf("ID %q is repeated, invalid or in an avoided shard", id)
		}
		ids[id] = true
	}
}

func TestWaitEndsBeforeTheDeadlineOfTheContext(t *testing.T) {
	waits := make(chan string, 1)
	nodeClient := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		waits <- request.URL.Query().Get("wait")
		writeResponse(writer, http.StatusAccepted, `{"id":"a","state":"saved"}`)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
	defer cancel()
	for requested, expected := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: 90 * time.Second} {
		if _, err := nodeClient.Submit(ctx, Submission{ID: "a", Wait: requested}); err != nil {
			t.Fatal(err)
		}
		if wait, err := time.ParseDuration(<-waits); err != nil || wait > expected || wait < expected/2 {
			t.Errorf("Wait of %v was sent as %v (%v); expected %v or a little less", requested, wait, err, expected)
		}
	}
}

func TestSubmitReplacesAConnectionThatTheNodeHasClosed(t *testing.T) {
	var requestCount atomic.Int32
	nodeClient := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
		writeResponse(writer, http.StatusAccepted, `{"id":"a","state":"saved"}`)
	})
	for range 2 {
		if _, err := nodeClient.Submit(t.Context(), Submission{ID: "a", Input: []byte("input")}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAddressMayHaveAnIPv6Zone(t *testing.T) {
	for address, expected := range map[string]string{
		"[fe80::1%wlan0]:7421": "[fe80::1%wlan0]:7421", "[fe80::1%25]:7421": "[fe80::1%25]:7421", "https://[fe80::1%25wlan0]:7421/": "[fe80::1%wlan0]:7421",
	} {
		pinned, err := NewPinned(address, "token", strings.Repeat("0", 64))
		if err != nil {
			t.Fatal(err)
		}
		for _, nodeClient := range []*Client{New(address, "token"), pinned} {
			nodeClient.httpClient.Transport.(*http.Transport).DialContext = func(_ context.Context, _, dialed string) (net.Conn, error) {
				return nil, errors.New("dialed " + dialed)
			}
			if _, err := nodeClient.GetStatus(t.Context()); !strings.HasSuffix(err.Error(), "dialed "+expected) {
				t.Errorf("address %s returned %v; expected a dial of %s", address, err, expected)
			}
		}
	}
}
