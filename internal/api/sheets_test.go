package api

import (
	"net/url"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestSumReportsFailedShardsAndQueuedSheets(t *testing.T) {
	f := newFixture(t)
	f.device.operations.failures = []model.ShardFailure{{Shard: 9, Cause: model.CauseShardBlocked}}
	queued, err := f.client.EnqueueSheet(t.Context(), client.SheetSubmission{SheetOptions: client.SheetOptions{Day: "2027-01-08", ConfirmsDay: true}})
	requireNoError(t, err)
	sum, err := f.client.GetSum(t.Context(), "2027-01-08", "")
	requireNoError(t, err)
	if sum.Complete || len(sum.FailedShards) != 1 || sum.Sheets[0].ID != queued.ID || sum.Sheets[0].State != client.SheetQueued {
		t.Errorf("the sum is %+v; expected an incomplete one with shard 9 and the sheet %q", sum, queued.ID)
	}
}

func TestInvalidSheetRequests(t *testing.T) {
	f := newFixture(t)
	for _, query := range []string{"day=8.1.2027", "day=2027-02-30&queue=true", "again=yes", "modified_ms=1.5", "token=short", "submitted_on=today", "wait=soon", "replaces=%zz", "replaces=%ff", "name=" + strings.Repeat("x", 1025)} {
		f.sendRequest("POST", "/v1/sheets?"+query, "", 400)
	}
	f.sendRequest("POST", "/v1/sheets?replaces=missing", "", 404)
	f.sendRequest("POST", "/v1/sheets", strings.Repeat("x", model.MaxPayloadSize+1), 413)
	f.sendRequest("GET", "/v1/sum?day=2027-01-08&prefix=a", "", 400)
	if len(f.device.answers) > 0 {
		t.Errorf("the invalid requests saved %d jobs; expected none", len(f.device.answers))
	}
}

func TestReservedIDsAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, id := range []string{"ceres/day/1", "tally/ceres/event/1", "tally/2027-01-08/ceres/part/1", "tally/assignment/x/0", "tally/undated/a", "a/ceres/0", "a/undecided", "a/confirmed", "a/dated", "a/moved"} {
		for _, collection := range []string{"/v1/jobs/", "/v1/outbox/"} {
			f.sendRequest("PUT", collection+url.PathEscape(id)+"?program="+testProgram.Digest, "", 400)
			f.sendRequest("PUT", collection+"?id="+id+"&program="+testProgram.Digest, "", 400)
		}
	}
	for _, id := range []string{"ceres", "a/ceres/b", "tally/a"} {
		f.sendRequest("PUT", "/v1/jobs/?id="+id+"&program="+testProgram.Digest, "", 202)
	}
}

func TestBufferedBodiesAreBounded(t *testing.T) {
	f := newFixture(t)
	f.server.bufferedBodySize.Store(MaxBufferedBodySize - 5)
	f.sendRequest("POST", "/v1/jobs?program="+testProgram.Digest, "123456", 429)
	f.sendRequest("POST", "/v1/outbox?program="+testProgram.Digest, "12345", 201)
}
