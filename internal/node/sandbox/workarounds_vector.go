package sandbox

import "maps"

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
	for _, code := range []opcode{
		0xfd62, 0xfd6b, 0xfd6c, 0xfd6d, // i8x16.popcnt, shl, shr_s, shr_u
		0xfd7f,         // i32x4.extadd_pairwise_i16x8_u
		0xfdc0, 0xfdd5, // i64x2.abs, mul
		0xfddc, 0xfddd, 0xfdde, 0xfddf, // i64x2.extmul
		0xfde8, 0xfde9, 0xfdf4, 0xfdf5, // min and max of f32x4 and f64x2
		0xfdf8, 0xfdf9, 0xfdfc, 0xfdfd, // i32x4.trunc_sat
		0xfdfb, 0xfdff, // f32x4.convert_i32x4_u, f64x2.convert_low_i32x4_u
	} {
		workarounds[code] = writeAsCall
	}
}

// addARM64VectorWorkarounds covers the SIMD instructions whose machine code is unsafe; see listWorkarounds.
func addARM64VectorWorkarounds(workarounds map[opcode]workaround) {
	workarounds[opcodeF32x4ReplaceLane] = scalar32.writeFloatLane
	workarounds[opcodeF64x2ReplaceLane] = scalar64.writeFloatLane
	for _, code := range []opcode{
		0xfd64, 0xfd84, 0xfda4, 0xfdc4, // bitmask
		0xfd65, 0xfd66, 0xfd85, 0xfd86, // narrow
		0xfdba,                                 // i32x4.dot_i16x8_s
		0xfdd5, 0xfddc, 0xfddd, 0xfdde, 0xfddf, // i64x2.mul, extmul
	} {
		workarounds[code] = writeAsCall
	}
}

// writeAsCall moves an instruction into a function of its own, which has a register for every temporary.
func writeAsCall(t *translator) {
	t.writeIndexed(opcodeCall, t.declareOnce(t.current.opcode, t.declareFunction))
}

func writeBitselect(t *translator) {
	mask, second := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
	t.teeLocal(mask).writeOpcodes(opcodeV128AndNot).setLocal(second)
	t.getLocal(mask).writeOpcodes(opcodeV128And).getLocal(second).writeOpcodes(opcodeV128Or)
}

// writeShuffle combines a swizzle of each operand. A swizzle gives zero for a lane index above 15.
func writeShuffle(t *translator) {
	const laneCount = 16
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

// writeBitmaskByLanes replaces i64x2.bitmask, for which a 32-bit interpreter reads bit 31 of lane 1.
func writeBitmaskByLanes(t *translator) {
	vector := t.reserveLocal(typeV128, 0)
	t.setLocal(vector)
	for lane := range byte(2) {
		t.getLocal(vector).writeOpcodes(opcodeI64x2ExtractLane).writeBytes(lane).writeConstant(opcodeI64Const, 0).writeOpcodes(opcodeI64LtS)
	}
	t.writeConstant(opcodeI32Const, 2).writeOpcodes(opcodeI32Mul, opcodeI32Or)
}
