package wire

import (
	"math/bits"

	"cepheid.example/ceres/internal/protocol/model"
)

const markOrderInvariant = "marks in shard order, up to MaxMarkShard"

func codeMarks(c *coder, marks *model.Marks) {
	nextShard := model.Shard(0)
	codeList(c, marks, func(c *coder, mark *model.Mark) {
		if c.sender == nil {
			codeUint(c, &mark.Shard)
			codeUint(c, &mark.Positions)
		} else {
			codeMarkAfter(c, mark, nextShard)
		}
		c.require(mark.Shard >= nextShard && mark.Shard <= model.MaxMarkShard, markOrderInvariant)
		nextShard = mark.Shard + 1
	})
}

// codeMarkAfter codes a mark in an envelope: its distance from firstShard, and in the same integer its
// position if it has only one. Every member receives each view's marks, and most then take one byte.
func codeMarkAfter(c *coder, mark *model.Mark, firstShard model.Shard) {
	const formCount, maskForm = 8, 7
	form := uint32(maskForm)
	if mark.Positions.Count() == 1 {
		form = min(uint32(bits.TrailingZeros16(uint16(mark.Positions))), maskForm)
	}
	packed := uint32(mark.Shard-firstShard)*formCount + form
	codeUint(c, &packed)
	if c.isDecoding {
		shard := uint32(firstShard) + packed/formCount
		c.require(shard <= uint32(model.MaxMarkShard), markOrderInvariant)
		mark.Shard, mark.Positions = model.Shard(shard), 1<<(packed%formCount)
	}
	codeIf(c, packed%formCount == maskForm, &mark.Positions, codeUint)
}
