package wire

import (
	"bytes"
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestSpaceReportIsAnExtension(t *testing.T) {
	sender := &model.Peer{}
	for _, pair := range [][2]Message{
		{&ReadReply{ID: 1}, &ReadReply{ID: 1, LacksSpace: true, FormerHolders: []model.DeviceID{{1}}}},
		{&ListReply{Segments: []ListSegment{{}, {}}}, &ListReply{Segments: []ListSegment{{}, {LacksSpace: true}}}},
		{&HandoverReply{}, &HandoverReply{UncopiedShards: ShardSet{3, 4000}}},
		{&CheckedHandoverReply{}, &CheckedHandoverReply{HandoverReply{UncopiedShards: ShardSet{3}}}},
	} {
		sent := Envelope{Message: pair[1], Extensions: model.ExtensionFields{1: "a", 200: "b"}.Encode()}
		data := AppendEnvelope(nil, sender, sent)
		if received, err := DecodeEnvelope(sender, data); err != nil || !reflect.DeepEqual(received, sent) {
			t.Errorf("%+v is decoded as %+v with error %v", sent.Message, received.Message, err)
		}
		if !bytes.HasPrefix(data, AppendEnvelope(nil, sender, Envelope{Message: pair[0]})) {
			t.Errorf("the space report of %T changes the bytes before the extensions", sent.Message)
		}
	}
}
