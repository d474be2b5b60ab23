package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// delayingTransport is a node behind a link that reads 1 MiB of a request per minute.
type delayingTransport struct {
	delays       []time.Duration // of the first responses
	lacksProgram bool
	requestCount int
}

func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var delay time.Duration
	if d.requestCount < len(d.delays) {
		delay = d.delays[d.requestCount]
	}
	d.requestCount++
	for size := request.ContentLength; size >= 1<<20 && request.Context().Err() == nil; size -= 1 << 20 {
		time.Sleep(time.Minute)
		_, _ = io.CopyN(io.Discard, request.Body, 1<<20)
	}
	select {
	case <-request.Context().Done():
	case <-time.After(delay):
	}
	if request.Context().Err() != nil {
		return nil, context.Cause(request.Context())
	}
	recorder := httptest.NewRecorder()
	d.lacksProgram = d.lacksProgram && request.Method != http.MethodPost
	if d.lacksProgram {
		writeResponse(recorder, http.StatusUnprocessableEntity, `{"error":{"code":"program_missing"}}`)
	} else {
		writeResponse(recorder, http.StatusOK, `{"state":"committed","builtin":[{"name":"checksum"}],"digest":"sha256:0"}`)
	}
	return recorder.Result(), nil
}

func TestRunRetriesOnlyAStalledAttempt(t *testing.T) {
	const forever = 24 * time.Hour
	program := NewProgram(make([]byte, 7<<20))
	for name, test := range map[string]struct {
		transport            delayingTransport
		submission           Submission
		expectedRequestCount int
		expectedDuration     time.Duration
	}{
		"dropped lookup":     {delayingTransport{delays: []time.Duration{forever}}, Submission{Program: Program{Digest: "checksum"}}, 4, 2 * time.Minute},
		"dropped submission": {delayingTransport{delays: []time.Duration{forever}}, Submission{Program: program}, 2, 2 * time.Minute},
		"buffering proxy":    {delayingTransport{delays: []time.Duration{3 * time.Minute, 3 * time.Minute}}, Submission{Program: program}, 2, 5 * time.Minute},
		"slow input":         {delayingTransport{}, Submission{Program: program, Input: program.Module}, 1, 7 * time.Minute},
		"slow program":       {delayingTransport{lacksProgram: true}, Submission{Program: program}, 3, 7 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodeClient := New("127.0.0.1:1", "token", WithRoundTripper(func(*http.Transport) http.RoundTripper { return &test.transport }))
				test.submission.ID = "a"
				startTime := time.Now()
				_, err := nodeClient.Run(t.Context(), test.submission)
				if duration := time.Since(startTime).Truncate(time.Second); err != nil || duration != test.expectedDuration || test.transport.requestCount != test.expectedRequestCount {
					t.Errorf("Run returned %v after %v and %d requests; expected %v and %d", err, duration, test.transport.requestCount, test.expectedDuration, test.expectedRequestCount)
				}
			})
		})
	}
}
