package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/api"
)

type silentTransport struct{}

func (silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestConcurrentOutboxRequestsWaitOnceForASilentNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &batch{session: &session{flags: &meshFlags{}}, outboxUploads: semaphore.NewWeighted(api.MaxBufferedBodySize)}
		b.session.client.Store(client.New("127.0.0.1:1", "token", client.WithRoundTripper(func(*http.Transport) http.RoundTripper { return silentTransport{} })))
		startTime := time.Now()
		var group sync.WaitGroup
		for range 24 {
			group.Go(func() {
				_, err := callOutbox(t.Context(), b, 7_000_000, func(ctx context.Context, nodeClient *client.Client) (*client.Status, error) {
					return nodeClient.GetStatus(ctx)
				})
				if !errors.Is(err, errSilentNode) {
					t.Errorf("callOutbox returned %v; expected errSilentNode", err)
				}
			})
		}
		group.Wait()
		if duration, expected := time.Since(startTime), majorityCheckInterval+localRequestTimeout; duration != expected {
			t.Errorf("the requests took %v; expected %v", duration, expected)
		}
		_, err := callOutbox(t.Context(), b, 7_000_000, func(context.Context, *client.Client) (*client.Status, error) { return &client.Status{}, nil })
		if err != nil {
			t.Errorf("a later request returned %v; expected it to reach the resumed node", err)
		}
	})
}

// republishingTransport resolves a name to a new digest on each lookup, and refuses each submission with a timeout.
type republishingTransport struct {
	lookupCount  int
	sharedInputs []string // of the requests to /v1/jobs and /v1/outbox
}

func (r *republishingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	switch request.URL.Path {
	case "/v1/shared":
		r.lookupCount++
		fmt.Fprintf(recorder, `{"files":[{"digest":"sha256:%064x"}]}`, r.lookupCount)
	case "/v1/jobs/a":
		recorder.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(recorder, `{"error":{"code":"timeout"}}`)
	default:
		fmt.Fprint(recorder, `{"has_majority":true,"state":"queued"}`)
	}
	if request.Method == http.MethodPut {
		r.sharedInputs = append(r.sharedInputs, request.URL.Query().Get("shared"))
	}
	return recorder.Result(), nil
}

func TestQueuedSubmissionResolvesNamesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport, names := &republishingTransport{}, []string{"floods"}
		b := &batch{session: &session{flags: &meshFlags{Timeout: time.Minute}}, queues: true, sharedNames: names, outboxUploads: semaphore.NewWeighted(api.MaxBufferedBodySize)}
		b.session.client.Store(client.New("127.0.0.1:1", "token", client.WithRoundTripper(func(*http.Transport) http.RoundTripper { return transport })))
		err := b.submitJob(t.Context(), &submitResult{}, client.Submission{ID: "a", Program: client.NewProgram(nil), Parameters: client.Parameters{SharedInputs: names}})
		digest := fmt.Sprintf("sha256:%064x", 1)
		if actual, expected := slices.Compact(transport.sharedInputs), []string{digest, "floods@" + digest}; err != nil || !slices.Equal(actual, expected) {
			t.Errorf("submitJob returned %v and sent the shared inputs %q; expected %q", err, actual, expected)
		}
	})
}
