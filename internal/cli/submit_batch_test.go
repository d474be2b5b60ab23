package cli

import (
	"context"
	"errors"
	"net/http"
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
