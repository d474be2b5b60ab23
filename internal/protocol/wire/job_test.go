package wire

import (
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestOriginOfTheSenderTakesFiveBytes(t *testing.T) {
	record := &model.Record{Job: model.Job{ID: "a"}}
	plainSize := len(AppendEnvelope(nil, testSender, Envelope{Message: &Accept{Record: record}}))
	record.Origin = model.Origin{Device: testSender.Device, UnixSeconds: 1_800_000_000}
	data := AppendEnvelope(nil, testSender, Envelope{Message: &Accept{Record: record}})
	decoded, err := DecodeEnvelope(testSender, data)
	if err != nil || len(data) != plainSize+5 || !reflect.DeepEqual(decoded.Message, &Accept{Record: record}) {
		t.Errorf("%d bytes decoded as %+v, error %v; expected the record from %d", len(data), decoded.Message, err, plainSize+5)
	}
	stored, err := RecordFormat.Decode(RecordFormat.Append(nil, record))
	if err != nil || stored.Origin != record.Origin {
		t.Errorf("the stored record is %+v, error %v; expected the origin %+v", stored, err, record.Origin)
	}
}
