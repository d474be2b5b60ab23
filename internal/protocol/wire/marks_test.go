package wire

import (
	"slices"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func encodeMarks(marks model.Marks) []byte {
	return AppendEnvelope(nil, testSender, Envelope{Message: &BarrierRequest{Marks: marks}})
}

func TestMarksKeepEveryMaskAndShard(t *testing.T) {
	for mask := range 1 << model.MaxGroupSize {
		positions := model.GroupMask(mask)
		marks := model.Marks{{Shard: 0, Positions: positions}, {Shard: 1, Positions: 1}, {Shard: model.MaxMarkShard, Positions: positions}}
		envelope, err := DecodeEnvelope(testSender, encodeMarks(marks))
		if err != nil || !slices.Equal(envelope.Message.(*BarrierRequest).Marks, marks) {
			t.Fatalf("%v decodes as %v, error %v", marks, envelope.Message, err)
		}
	}
}

func TestNearbySingleMarksTakeOneByteEach(t *testing.T) {
	var marks model.Marks
	for index := range 100 {
		marks = append(marks, model.Mark{Shard: model.Shard(16 * index), Positions: 1 << (index % 7)})
	}
	if size := len(encodeMarks(marks)) - len(encodeMarks(nil)); size != len(marks) {
		t.Errorf("%d marks take %d bytes; expected one each", len(marks), size)
	}
}
