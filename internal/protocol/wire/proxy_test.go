package wire

import (
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func makeFilledValue[T any]() (value T) {
	fillValue(reflect.ValueOf(&value).Elem())
	return value
}

func requireRoundTrip[T any](t *testing.T, format Format[T], value T) {
	t.Helper()
	encoded := format.Append(nil, &value)
	if decoded, err := format.Decode(encoded); err != nil || !reflect.DeepEqual(*decoded, value) {
		t.Errorf("%s decodes as %+v with error %v; expected %+v", format.name, decoded, err, value)
	}
	for size := range len(encoded) {
		if _, err := format.Decode(encoded[:size]); err == nil {
			t.Errorf("the first %d of %d bytes of a %s decode; expected an error", size, len(encoded), format.name)
		}
	}
}

// A field that a model type gains must also reach attached devices.
func TestEveryProxyFieldSurvivesEncoding(t *testing.T) {
	answer := makeFilledValue[model.Answer]()
	answer.State, answer.JobID = model.StateCommitted, ""
	requireRoundTrip(t, ProxyPingFormat, makeFilledValue[ProxyPing]())
	requireRoundTrip(t, ProxyPongFormat, makeFilledValue[ProxyPong]())
	for _, request := range []ProxyRequest{
		{Operation: ProxySubmit, Job: makeFilledValue[model.Job](), Proofs: []model.Digest{{1}}, Worker: makeFilledValue[model.WorkerOffer](), WaitMillis: 5, BypassesLoadLimits: true},
		{Operation: ProxyRead, Job: model.Job{ID: "id"}, AllowsDiskReserve: true},
		{Operation: ProxyDescribe, Job: model.Job{ID: "id"}},
		{Operation: ProxyFetchOutput, Job: model.Job{ID: "id"}, Answer: answer},
		{Operation: ProxyListPage, Filter: makeFilledValue[model.ListFilter](), From: model.JobKey{1}},
		{Operation: ProxyUpdateCatalog, Change: makeFilledValue[model.CatalogChange](), CatalogDigest: model.Digest{1}},
		{Operation: ProxyQueryMembers, Query: makeFilledValue[model.Query]()},
		{Operation: ProxyReadView},
		{Operation: ProxyRun, Job: makeFilledValue[model.Job]()},
	} {
		requireRoundTrip(t, ProxyRequestFormat, request)
	}
	requireRoundTrip(t, ProxyResponseFormat, ProxyResponse{
		Failure: 1, FailureText: "text", Blob: new(makeFilledValue[model.BlobRef]()), Answer: &answer, Cause: model.CauseTimeout,
		Description: new(makeFilledValue[model.JobDescription]()), Page: new(makeFilledValue[model.ListPage]()),
		Run:  new(makeFilledValue[AttachedRun]()),
		View: new(makeFilledValue[ProxyView]()), Catalog: new(makeFilledValue[model.Catalog]()),
		QueryResult: &model.QueryResult{Objections: map[model.DeviceID]bool{{1}: true, {2}: false}, HasRefusedFork: true},
	})
}
