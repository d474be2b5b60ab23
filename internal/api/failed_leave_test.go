package api

import (
	"testing"

	"cepheid.example/ceres/client"
)

func TestDeviceThatMayHaveLeftQueuesJobsButNoSheets(t *testing.T) {
	f := newFixture(t)
	const content = "site,item,quantity\n"
	sheetJobTarget := "/v1/outbox/tally%2F2027-01-08%2Fa.csv?program=" + testProgram.Digest
	endLeave, err := f.server.sheets.BeginLeave(t.Context())
	requireNoError(t, err)
	endLeave()
	for _, refusal := range []response{f.sendRequest("PUT", sheetJobTarget, content, 503), f.sendRequest("POST", "/v1/sheets?queue=true", content, 503)} {
		if code := refusal.getError().Code; code != client.CodeNotMember {
			t.Errorf("queueing a sheet gives %s; expected %s", code, client.CodeNotMember)
		}
	}
	f.sendRequest("PUT", "/v1/outbox/a?program="+testProgram.Digest, "input", 201)
	requireNoError(t, f.server.sheets.Register(t.Context()))
	f.sendRequest("PUT", sheetJobTarget, content, 201)
	f.sendRequest("POST", "/v1/sheets?queue=true", content, 200)
}
