package api

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

// singlePageDevice lists all its jobs in one page, as failed and without their stderr.
type singlePageDevice struct{ *fakeDevice }

func (d singlePageDevice) ListPage(_ context.Context, _ model.ListFilter, from model.JobKey) (page model.ListPage, _ error) {
	d.update(func() {
		for id := range d.answers {
			if model.HashJobID(id).Compare(from) >= 0 {
				page.Jobs = append(page.Jobs, model.ListedJob{ID: id, Outcome: &model.Outcome{ExitCode: 1}})
			}
		}
	})
	return page, nil
}

func TestMessagesOfFailedJobsFitInPages(t *testing.T) {
	const jobCount = 4200
	f := newFixture(t, func(config *Config) { config.Device = singlePageDevice{config.Device.(*fakeDevice)} })
	outcome := &model.Outcome{ExitCode: 1, Stderr: bytes.Repeat([]byte("x"), 4096)}
	f.device.update(func() {
		for index := range jobCount {
			f.device.answers[strconv.Itoa(index)] = model.Answer{State: model.StateCommitted, Outcome: outcome}
		}
	})
	listedIDs := map[string]bool{}
	for job, err := range f.client.ListJobs(t.Context(), client.ListOptions{}) {
		requireNoError(t, err)
		if listedIDs[job.ID] || len(job.Result.Failure) < len(outcome.Stderr) {
			t.Fatalf("job %s is repeated or lacks its message", job.ID)
		}
		listedIDs[job.ID] = true
	}
	if len(listedIDs) != jobCount {
		t.Errorf("%d jobs are listed; expected %d", len(listedIDs), jobCount)
	}
}

func TestInvalidChunkLengthIsClientError(t *testing.T) {
	f := newFixture(t)
	for _, target := range []string{"PUT /v1/jobs/a", "POST /v1/jobs", "POST /v1/outbox", "PUT /v1/shared/a"} {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", f.server.GetAddress())
		requireNoError(t, err)
		fmt.Fprintf(connection, "%s?program=%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", target, testProgram.Digest, f.token)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		requireNoError(t, err)
		if response.StatusCode != http.StatusBadRequest {
			t.Errorf("%s has the status %d; expected 400", target, response.StatusCode)
		}
		response.Body.Close()
		connection.Close()
	}
}
