package sandbox

import (
	"maps"
	"math"
	"slices"
)

// addAMD64VectorWorkarounds covers the SIMD instructions whose machine code is unsafe; see listWorkarounds.
func addAMD64VectorWorkarounds(workarounds map[opcode]workaround) {
	maps.Copy(workarounds, map[opcode]workaround{
		opcodeV128Bitselect: writeBitselect, opcodeI8x16Shuffle: writeShuffle,
		opcodeI8x16Splat: writeByteSplat, opcodeV128Load8Splat: writeLoadedByteSplat,
		opcodeF64x2ReplaceLane: scalar64.writeFloatLane,
	})
	for comparison, inverse := range map[opcode]opcode{
		0xfd24: 0xfd23, 0xfd26: 0xfd2c, 0xfd28: 0xfd2a, // i8x16.ne, lt_u, gt_u
		0xfd2e: 0xfd2d, 0xfd30: 0xfd36, 0xfd32: 0xfd34, // i16x8.ne, lt_u, gt_u
		0xfd38: 0xfd37, 0xfd3a: 0xfd40, 0xfd3c: 0xfd3e, // i32x4.ne, lt_u, gt_u
		0xfdd7: 0xfdd6, 0xfdda: 0xfdd9, 0xfddb: 0xfdd8, // i64x2.ne, le_s, ge_s
	} {
		workarounds[comparison] = replaceWith(inverse, opcodeV128Not)
	}
	addLongWorkarounds(workarounds, listLaneMultiplications())
	addLongWorkarounds(workarounds, map[opcode]workaround{
		opcodeI8x16Shl: writeByteShiftLeft, opcodeI8x16ShrU: writeUnsignedByteShift, opcodeI8x16ShrS: writeSignedByteShift,
		opcodeI8x16Popcnt: writeBytePopulationCount, opcodeI32x4ExtaddPairwiseU: writeUnsignedPairwiseSum, opcodeI64x2Abs: writeAbsoluteValue,
		opcodeF32x4Min: floatLanes32.writeMinimum, opcodeF64x2Min: floatLanes64.writeMinimum,
		opcodeF32x4Max: floatLanes32.writeMaximum, opcodeF64x2Max: floatLanes64.writeMaximum,
		opcodeI32x4TruncSatF32S: truncateF32Lanes(math.MinInt32), opcodeI32x4TruncSatF32U: truncateF32Lanes(0),
		opcodeI32x4TruncSatF64S: truncateF64Lanes(math.MinInt32), opcodeI32x4TruncSatF64U: truncateF64Lanes(0),
		opcodeF32x4ConvertU: writeUnsignedLanesToF32, opcodeF64x2ConvertLowU: writeUnsignedLanesToF64,
	})
}

// addARM64VectorWorkarounds covers the SIMD instructions whose machine code is unsafe; see listWorkarounds.
func addARM64VectorWorkarounds(workarounds map[opcode]workaround) {
	workarounds[opcodeF32x4ReplaceLane] = scalar32.writeFloatLane
	workarounds[opcodeF64x2ReplaceLane] = scalar64.writeFloatLane
	addLongWorkarounds(workarounds, listLaneMultiplications())
	addLongWorkarounds(workarounds, map[opcode]workaround{
		opcodeI8x16Bitmask: gatherSignBits(8), opcodeI16x8Bitmask: gatherSignBits(16),
		opcodeI32x4Bitmask: gatherSignBits(32), opcodeI64x2Bitmask: gatherSignBits(64),
		opcodeI8x16NarrowS: narrowLanes(16, math.MinInt8, math.MaxInt8), opcodeI8x16NarrowU: narrowLanes(16, 0, math.MaxUint8),
		opcodeI16x8NarrowS: narrowLanes(32, math.MinInt16, math.MaxInt16), opcodeI16x8NarrowU: narrowLanes(32, 0, math.MaxUint16),
		opcodeI32x4Dot: writeDotProduct,
	})
}

func writeBitselect(t *translator) {
	mask, second := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
	t.teeLocal(mask).writeOpcodes(opcodeV128AndNot).setLocal(second)
	t.getLocal(mask).writeOpcodes(opcodeV128And).getLocal(second).writeOpcodes(opcodeV128Or)
}

// writeShuffle combines a swizzle of each operand. A swizzle gives zero for a lane index above 15.
func writeShuffle(t *translator) {
	const laneCount = 16
	if slices.Max(t.current.immediates) < laneCount {
		t.writeOpcodes(opcodeDrop, opcodeV128Const).writeBytes(t.current.immediates...).writeOpcodes(opcodeI8x16Swizzle)
		return
	}
	second := t.reserveLocal(typeV128, 0)
	t.writeOpcodes(opcodeV128Const)
	for _, lane := range t.current.immediates {
		t.writeBytes(lane ^ laneCount)
	}
	t.writeOpcodes(opcodeI8x16Swizzle).setLocal(second)
	t.writeOpcodes(opcodeV128Const).writeBytes(t.current.immediates...).writeOpcodes(opcodeI8x16Swizzle)
	t.getLocal(second).writeOpcodes(opcodeV128Or)
}

func writeByteSplat(t *translator) {
	t.writeConstant(opcodeI32Const, 0xff).writeOpcodes(opcodeI32And)
	t.writeConstant(opcodeI32Const, 0x01010101).writeOpcodes(opcodeI32Mul, opcodeI32x4Splat)
}

func writeLoadedByteSplat(t *translator) {
	t.writeOpcodes(opcodeI32Load8U).writeBytes(t.current.immediates...)
	writeByteSplat(t)
}

func (s *scalarOpcodes) writeFloatLane(t *translator) {
	t.writeOpcodes(s.toBits, s.setLane).writeBytes(t.current.immediates...)
}
