package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"cepheid.example/ceres/client"
)

// slowUploadTransport answers each PUT as saved after uploadTime, and any other request at once.
type slowUploadTransport struct{ uploadTime time.Duration }

func (transport slowUploadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	statusCode, body := http.StatusOK, `{"member":true,"has_majority":true}`
	if request.Method == http.MethodPut {
		select {
		case <-request.Context().Done():
			return nil, request.Context().Err()
		case <-time.After(transport.uploadTime):
		}
		statusCode, body = http.StatusAccepted, `{"id":"a","state":"saved"}`
	}
	return &http.Response{StatusCode: statusCode, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestRequestTimeoutAllowsForConcurrentUploads(t *testing.T) {
	const remoteAddress, uploadTime = "127.0.0.1:1", 3 * meshRequestTimeout
	for name, test := range map[string]struct {
		apiAddress             string
		itemCount, concurrency int
		expectsTimeout         bool
	}{
		"four uploads to a remote node":  {remoteAddress, 4, 8, false},
		"two uploads to a remote node":   {remoteAddress, 2, 8, true},
		"two of four uploads at once":    {remoteAddress, 4, 2, true},
		"four uploads to the local node": {"", 4, 8, true},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "input")
			if err := os.WriteFile(path, []byte("input"), 0o600); err != nil {
				t.Fatal(err)
			}
			synctest.Test(t, func(t *testing.T) {
				b := &batch{
					session: &session{flags: &meshFlags{clientFlags: clientFlags{API: test.apiAddress}, Timeout: 15 * time.Second}, status: &client.Status{}},
					console: &Console{Stdout: io.Discard, Stderr: io.Discard}, program: client.NewProgram([]byte("module")),
				}
				b.session.client.Store(client.New(remoteAddress, "token", client.WithRoundTripper(func(*http.Transport) http.RoundTripper { return slowUploadTransport{uploadTime} })))
				var items []batchItem
				for index := range test.itemCount {
					items = append(items, batchItem{id: fmt.Sprint("job-", index), path: path})
				}
				err := b.submitItems(t.Context(), items, test.concurrency)
				if (err != nil) != test.expectsTimeout || err != nil && !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("uploads of %v returned %v; expected a timeout: %t", uploadTime, err, test.expectsTimeout)
				}
			})
		})
	}
}
