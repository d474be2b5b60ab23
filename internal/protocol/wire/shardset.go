package wire

import "cepheid.example/ceres/internal/protocol/model"

const shardBitmapSize = model.ShardCount / 8

// ShardSet lists shards in ascending order. It takes about a byte per shard, and at most about 512.
type ShardSet []model.Shard

func codeShardSet(c *coder, set *ShardSet) {
	isBitmap := len(*set) > shardBitmapSize
	codeBool(c, &isBitmap)
	if isBitmap {
		codeShardBitmap(c, set)
		return
	}
	var next model.Shard
	codeList(c, set, func(c *coder, shard *model.Shard) {
		distance := *shard - next
		codeShard(c, &distance)
		if c.isDecoding {
			*shard = next + distance
			c.require(*shard < model.ShardCount, "a shard below the shard count")
		}
		next = *shard + 1
	})
}

func codeShardLimit(c *coder, limit *model.ShardLimit) {
	codeShardSet(c, (*ShardSet)(&limit.Kept))
	codeShardSet(c, (*ShardSet)(&limit.Shed))
}

func codeShardBitmap(c *coder, set *ShardSet) {
	var bitmap [shardBitmapSize]byte
	for _, shard := range *set {
		bitmap[shard/8] |= 1 << (shard % 8)
	}
	codeArray(c, bitmap[:])
	for shard := model.Shard(0); c.isDecoding && shard < model.ShardCount; shard++ {
		if bitmap[shard/8]>>(shard%8)&1 != 0 {
			*set = append(*set, shard)
		}
	}
}
