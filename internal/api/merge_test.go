package api

import (
	"net/http"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestResizeWaitsForAMergeUnlessTheMajorityIsLost(t *testing.T) {
	f := newFixture(t)
	f.device.update(func() { f.device.status.AwaitsForkedDevices, f.device.status.HasMajority = true, true })
	f.sendRequest("POST", "/v1/resize", "", http.StatusBadRequest)
	f.device.update(func() { f.device.status.HasMajority = false })
	f.sendRequest("POST", "/v1/resize", "", http.StatusOK)
}

func TestFailedShardIsMarkedAsMerging(t *testing.T) {
	f := newFixture(t)
	f.device.update(func() { f.device.operations.failures = []model.ShardFailure{{Shard: 9, Cause: model.CauseMerging}} })
	page := f.sendRequest("GET", "/v1/jobs?partial=true&cursor=07"+strings.Repeat("0", 30), "", http.StatusOK)
	if !strings.Contains(string(page.body), `"merging":true`) {
		t.Errorf("page is %s; expected a merging shard", page.body)
	}
}
