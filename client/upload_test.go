package client

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// slowUploadTransport reads 1 MiB of a request per minute, and stalls after maxSize bytes.
type slowUploadTransport struct{ maxSize int64 }

func (s slowUploadTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	for size := int64(0); size < request.ContentLength; {
		select {
		case <-request.Context().Done():
			return nil, request.Context().Err()
		case <-time.After(time.Minute):
		}
		if size < s.maxSize {
			chunkSize, _ := io.CopyN(io.Discard, request.Body, 1<<20)
			size += chunkSize
		}
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestProgramUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	for name, test := range map[string]struct {
		maxSize          int64
		expectedDuration time.Duration
		expectsError     bool
	}{
		"advances":           {7 << 20, 7 * time.Minute, false},
		"never starts":       {0, 2 * time.Minute, true},
		"stalls after 3 MiB": {3 << 20, 5 * time.Minute, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodeClient := New("127.0.0.1:1", "token", WithRoundTripper(func(*http.Transport) http.RoundTripper { return slowUploadTransport{test.maxSize} }))
				startTime := time.Now()
				err := nodeClient.uploadShared(t.Context(), NewProgram(make([]byte, 7<<20)))
				if duration := time.Since(startTime); duration != test.expectedDuration || (err != nil) != test.expectsError || IsRetryable(err) != test.expectsError {
					t.Errorf("uploadShared returned %v after %v; expected %v and expectsError=%t", err, duration, test.expectedDuration, test.expectsError)
				}
			})
		})
	}
}
