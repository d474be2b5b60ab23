package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRunResolvesNamesOnce(t *testing.T) {
	for _, programName := range []string{"route", "resize"} {
		var lookupCount, closureCount, attemptCount atomic.Int32
		makeDigest := func(number int32) string { return fmt.Sprintf("sha256:%064x", number) }
		nodeClient := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			switch query := request.URL.Query(); {
			case request.URL.Path == "/v1/shared":
				fmt.Fprintf(writer, `{"files":[{"kind":"program","digest":%q}]}`, makeDigest(lookupCount.Add(1)))
			case request.URL.Path == "/v1/closures":
				fmt.Fprintf(writer, `{"version":%q}`, makeDigest(closureCount.Add(1)))
			case programName == RouteProgram && query.Has("program") && query.Get("env") != ClosuresVariable+"="+makeDigest(1):
				writeResponse(writer, http.StatusConflict, `{"error":{"code":"spec_mismatch","message":"an attempt lacks the first closures"}}`)
			case query.Has("builtin"):
				fmt.Fprintf(writer, `{"digest":%q}`, makeDigest(lookupCount.Add(1)))
			case request.URL.Path == "/v1/programs":
				fmt.Fprint(writer, `{"builtin":[{"name":"route"}]}`)
			case query.Get("shared") != makeDigest(1) || query.Get("program") != makeDigest(2):
				writeResponse(writer, http.StatusConflict, `{"error":{"code":"spec_mismatch","message":"an attempt lacks the first digests"}}`)
			case attemptCount.Add(1) == 1:
				writeResponse(writer, http.StatusServiceUnavailable, `{"error":{"code":"timeout"}}`)
			default:
				fmt.Fprint(writer, `{"state":"committed"}`)
			}
		})
		_, err := nodeClient.Run(t.Context(), Submission{ID: "a", Program: Program{Digest: programName}, Parameters: Parameters{SharedInputs: []string{"floods"}}})
		if err != nil {
			t.Errorf("Run of %s returned %v", programName, err)
		}
	}
}

func TestLetterCaseOfDigestsIsIgnored(t *testing.T) {
	lowerDigest, upperDigest := "sha256:"+strings.Repeat("ab", 32), "sha256:"+strings.Repeat("AB", 32)
	lower, upper := Parameters{SharedInputs: []string{lowerDigest}}, Parameters{SharedInputs: []string{upperDigest}}
	if lower.DeriveJobID(lowerDigest, nil) != upper.DeriveJobID(upperDigest, nil) || !lower.EqualsParameters(upper) {
		t.Error("digests in upper case give another job")
	}
}

func TestOpenedClientFollowsNodeToAnotherPort(t *testing.T) {
	directory := t.TempDir()
	var nodeClient *Client
	for _, token := range []string{"token", "token", "rotated"} {
		server := httptest.NewUnstartedServer(nil)
		address := server.Listener.Addr().String()
		server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/proof" {
				writeResponse(writer, http.StatusOK, ComputeProof(token, address, request.URL.Query().Get("nonce")))
				return
			}
			if request.Header.Get("Authorization") != "Bearer "+token {
				writeResponse(writer, http.StatusUnauthorized, "{}")
			} else {
				writeResponse(writer, http.StatusOK, "{}")
			}
		})
		server.Start()
		for name, content := range map[string]string{AddressFileName: address, TokenFileName: token} {
			if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var err error
		if nodeClient == nil {
			nodeClient, err = Open(directory)
		}
		if err == nil {
			_, err = nodeClient.GetStatus(t.Context())
		}
		server.Close()
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestOutboxMayExceedResponseLimit(t *testing.T) {
	const entryCount = 5000
	entry := `{"reason":"` + strings.Repeat("x", 4096) + `"}`
	outbox, err := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writeResponse(writer, http.StatusOK, `{"entries":[`+strings.Repeat(entry+",", entryCount-1)+entry+"]}")
	}).GetOutbox(t.Context())
	if err != nil || len(outbox.Entries) != entryCount {
		t.Fatalf("GetOutbox returned the error %v; expected %d entries", err, entryCount)
	}
}

func TestRunResubmitsLostPayload(t *testing.T) {
	var requestCount atomic.Int32
	_, err := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch count := requestCount.Add(1); {
		case count == 1:
			writeResponse(writer, http.StatusAccepted, `{"state":"saved"}`)
		case count == 2:
			writeResponse(writer, http.StatusServiceUnavailable, `{"error":{"code":"payload_lost"}}`)
		case request.Method == http.MethodPut:
			writeResponse(writer, http.StatusOK, `{"state":"committed"}`)
		default:
			writeResponse(writer, http.StatusBadRequest, `{"error":{"message":"got a read; expected a resubmission"}}`)
		}
	}).Run(t.Context(), Submission{ID: "a"})
	if err != nil {
		t.Fatal(err)
	}
}

func TestRunRetriesAfterTheErrorsOfAProxy(t *testing.T) {
	for _, statusCode := range []int{http.StatusBadGateway, http.StatusGatewayTimeout} {
		var attemptCount atomic.Int32
		nodeClient := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			if attemptCount.Add(1) == 1 {
				writeResponse(writer, statusCode, "<html>no upstream</html>")
				return
			}
			fmt.Fprint(writer, `{"state":"committed"}`)
		})
		if _, err := nodeClient.Run(t.Context(), Submission{ID: "a", Program: Program{Digest: fmt.Sprintf("sha256:%064x", 1)}}); err != nil {
			t.Errorf("Run after status %d returned %v", statusCode, err)
		}
	}
}

// slowTransport answers each request after delay, as a node behind a slow link does.
type slowTransport struct {
	delay        time.Duration
	requestCount int
}

func (s *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	s.requestCount++
	select {
	case <-request.Context().Done():
		return nil, context.Cause(request.Context())
	case <-time.After(s.delay):
	}
	recorder := httptest.NewRecorder()
	writeResponse(recorder, http.StatusOK, `{"state":"committed"}`)
	return recorder.Result(), nil
}

func TestRunDoesNotRepeatASlowAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &slowTransport{delay: 10 * time.Minute}
		nodeClient := New("127.0.0.1:1", "token", WithRoundTripper(func(*http.Transport) http.RoundTripper { return transport }))
		if _, err := nodeClient.Run(t.Context(), Submission{ID: "a", Program: NewProgram([]byte("module"))}); err != nil || transport.requestCount != 1 {
			t.Errorf("Run returned %v after %d requests; expected 1 request", err, transport.requestCount)
		}
	})
}
