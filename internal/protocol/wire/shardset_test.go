package wire

import (
	"reflect"
	"testing"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestShardSetTakesAtMostABitPerShardOfTheMesh(t *testing.T) {
	for stride, maxSize := range map[int]int{1: 520, 3: 520, 8: 520, 40: 112, model.ShardCount - 1: 12} {
		query := &HandoverQuery{}
		for shard := 0; shard < model.ShardCount; shard += stride {
			query.Shards = append(query.Shards, model.Shard(shard))
		}
		data := AppendEnvelope(nil, testSender, Envelope{Message: query})
		decoded, err := DecodeEnvelope(testSender, data)
		if err != nil || !reflect.DeepEqual(decoded.Message, query) || len(data) > maxSize {
			t.Errorf("%d shards took %d bytes and decoded with error %v; expected the same shards from at most %d", len(query.Shards), len(data), err, maxSize)
		}
	}
}
