package wire

import (
	"math"
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

var testSender = &model.Peer{Device: model.DeviceID{7}, Incarnation: math.MaxUint64}

func TestEnvelopeOmitsOnlyWhatTheReceiverKnows(t *testing.T) {
	const epoch, minimalSize = 412, 109
	for name, test := range map[string]struct {
		modify    func(*model.Record)
		addedSize int
	}{
		"own record":        {func(*model.Record) {}, 0},
		"other epoch":       {func(r *model.Record) { r.Ballot.Epoch-- }, 29},
		"other device":      {func(r *model.Record) { r.Ballot.Device[15]++ }, 29},
		"other incarnation": {func(r *model.Record) { r.Ballot.Incarnation-- }, 29},
		"highest round":     {func(r *model.Record) { r.Ballot.Round = math.MaxUint64 }, 38},
		"other worker":      {func(r *model.Record) { r.Outcome.Worker[15]++ }, 16 + 33},
		"other digest":      {func(r *model.Record) { r.Outcome.OutputRef.Digest[0]++ }, 33},
		"omitted output":    {func(r *model.Record) { r.Outcome.Output = nil }, 33 - len("output")},
	} {
		record := &model.Record{
			Job:     model.Job{ID: "job"},
			Ballot:  model.Ballot{Epoch: epoch, Round: 3, Device: testSender.Device, Incarnation: testSender.Incarnation},
			Outcome: &model.Outcome{Worker: testSender.Device, Output: []byte("output"), OutputRef: model.MakeBlobRef([]byte("output"))},
		}
		test.modify(record)
		envelope := Envelope{Epoch: epoch, Message: &Accept{Record: record}}
		data := AppendEnvelope(nil, testSender, envelope)
		decoded, err := DecodeEnvelope(testSender, data)
		if err != nil || !reflect.DeepEqual(decoded, envelope) || len(data) != minimalSize+test.addedSize {
			t.Errorf("%s: decoded %+v from %d bytes, error %v; expected the same record from %d", name, decoded.Message, len(data), err, minimalSize+test.addedSize)
		}
	}
}
