package sandbox

// popByteShiftCount pops a shift count, and returns the local that holds it modulo 8.
func popByteShiftCount(t *translator) uint32 {
	count := t.reserveLocal(typeI32, 0)
	t.writeConstant(opcodeI32Const, 7).writeOpcodes(opcodeI32And).setLocal(count)
	if t.previous.opcode == opcodeI32Const { // The compiler folds no constants, but removes unused values.
		t.writeConstant(opcodeI32Const, int64(t.previous.operand%8)).setLocal(count)
	}
	return count
}

// clearLowBits clears as many bits of each byte as the local count says.
func clearLowBits(t *translator, count uint32) {
	if t.previous.opcode == opcodeI32Const {
		t.writeSplatConstant(8, 0xff<<(t.previous.operand%8))
	} else {
		t.writeSplatConstant(8, 1).getLocal(count).writeOpcodes(opcodeI16x8Shl, opcodeI8x16Neg)
	}
	t.writeOpcodes(opcodeV128And)
}

func writeByteShiftLeft(t *translator) {
	count := popByteShiftCount(t)
	t.getLocal(count).writeOpcodes(opcodeI16x8Shl)
	clearLowBits(t, count)
}

func writeUnsignedByteShift(t *translator) {
	count := popByteShiftCount(t)
	clearLowBits(t, count)
	t.getLocal(count).writeOpcodes(opcodeI16x8ShrU)
}

func writeSignedByteShift(t *translator) {
	count, vector := popByteShiftCount(t), t.reserveLocal(typeV128, 0)
	t.teeLocal(vector).writeOpcodes(opcodeI16x8ExtendLowS).getLocal(count).writeOpcodes(opcodeI16x8ShrS)
	t.getLocal(vector).writeOpcodes(opcodeI16x8ExtendHighS).getLocal(count).writeOpcodes(opcodeI16x8ShrS, opcodeI8x16NarrowS)
}

// writeBytePopulationCount looks each nibble up in a table of 16 counts.
func writeBytePopulationCount(t *translator) {
	const lowCounts, highCounts = 0x03020201_02010100, 0x04030302_03020201
	vector := t.reserveLocal(typeV128, 0)
	t.setLocal(vector).writeVectorConstant(lowCounts, highCounts).getLocal(vector)
	t.writeSplatConstant(8, 0x0f).writeOpcodes(opcodeV128And, opcodeI8x16Swizzle)
	t.writeVectorConstant(lowCounts, highCounts).getLocal(vector).writeConstant(opcodeI32Const, 4).writeOpcodes(opcodeI16x8ShrU)
	t.writeSplatConstant(8, 0x0f).writeOpcodes(opcodeV128And, opcodeI8x16Swizzle, opcodeI8x16Add)
}

// writeUnsignedPairwiseSum subtracts 2^15 from each lane, and adds 2^16 to each signed sum.
func writeUnsignedPairwiseSum(t *translator) {
	t.writeSplatConstant(16, 1<<15).writeOpcodes(opcodeV128Xor, opcodeI32x4ExtaddPairwiseS)
	t.writeSplatConstant(32, 1<<16).writeOpcodes(opcodeI32x4Add)
}

// writeAbsoluteValue writes (x xor sign) - sign. It compares the high halves, because i64x2.lt_s needs SSE4.2.
func writeAbsoluteValue(t *translator) {
	vector, sign := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
	t.teeLocal(vector).getLocal(vector).writeVectorConstant(0, 0).writeOpcodes(opcodeI32x4LtS)
	t.writeVectorConstant(repeatLane(8, 7), repeatLane(8, 15)).writeOpcodes(opcodeI8x16Swizzle)
	t.teeLocal(sign).writeOpcodes(opcodeV128Xor).getLocal(sign).writeOpcodes(opcodeI64x2Sub)
}

func listLaneMultiplications() map[opcode]workaround {
	return map[opcode]workaround{
		opcodeI64x2Mul:         multiplyLanes(opcodeI64x2ExtractLane, 0),
		opcodeI64x2ExtmulLowS:  multiplyLanes(opcodeI32x4ExtractLane, 0, opcodeI64ExtendI32S),
		opcodeI64x2ExtmulHighS: multiplyLanes(opcodeI32x4ExtractLane, 2, opcodeI64ExtendI32S),
		opcodeI64x2ExtmulLowU:  multiplyLanes(opcodeI32x4ExtractLane, 0, opcodeI64ExtendI32U),
		opcodeI64x2ExtmulHighU: multiplyLanes(opcodeI32x4ExtractLane, 2, opcodeI64ExtendI32U),
	}
}

// multiplyLanes applies i64.mul to firstLane and the next lane of two vectors.
func multiplyLanes(extract opcode, firstLane byte, toI64 ...opcode) workaround {
	return func(t *translator) {
		first, second := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
		t.setLocal(second).teeLocal(first)
		for lane := range byte(2) {
			for _, factor := range []uint32{first, second} {
				t.getLocal(factor).writeOpcodes(extract).writeBytes(firstLane + lane).writeOpcodes(toI64...)
			}
			t.writeOpcodes(opcodeI64Mul, opcodeI64x2ReplaceLane).writeBytes(lane)
		}
	}
}

// gatherSignBits replaces bitmask. In each half of the vector, one multiplication moves all sign bits to the top.
func gatherSignBits(laneWidth int) workaround {
	laneCount, multiplier := int64(64/laneWidth), int64(0)
	for range laneCount {
		multiplier = multiplier<<(laneWidth-1) | 1
	}
	return func(t *translator) {
		signs := t.reserveLocal(typeV128, 0)
		t.writeSplatConstant(laneWidth, 1<<(laneWidth-1)).writeOpcodes(opcodeV128And).setLocal(signs)
		for half := range byte(2) {
			t.getLocal(signs).writeOpcodes(opcodeI64x2ExtractLane).writeBytes(half).writeConstant(opcodeI64Const, multiplier).writeOpcodes(opcodeI64Mul)
			t.writeConstant(opcodeI64Const, 64-laneCount).writeOpcodes(opcodeI64ShrU, opcodeI32WrapI64)
		}
		t.writeConstant(opcodeI32Const, laneCount).writeOpcodes(opcodeI32Shl, opcodeI32Or)
	}
}

// narrowLanes clamps the lanes of two vectors, whose laneWidth is 16 or 32, and keeps the low half of each.
func narrowLanes(laneWidth int, minimum, maximum int64) workaround {
	minOpcode, maxOpcode := opcode(opcodeI16x8MinS), opcode(opcodeI16x8MaxS)
	if laneWidth == 32 {
		minOpcode, maxOpcode = opcodeI32x4MinS, opcodeI32x4MaxS
	}
	return func(t *translator) {
		second := t.reserveLocal(typeV128, 0)
		clampLanes := func(w *codeWriter) *codeWriter {
			return w.writeSplatConstant(laneWidth, uint64(minimum)).writeOpcodes(maxOpcode).writeSplatConstant(laneWidth, uint64(maximum)).writeOpcodes(minOpcode)
		}
		clampLanes(t.setLocal(second))
		clampLanes(t.getLocal(second)).writeAlternateLanes(laneWidth/2, 0)
	}
}

// writeAlternateLanes writes a shuffle that selects every second lane of two vectors, from firstLane.
func (w *codeWriter) writeAlternateLanes(laneWidth, firstLane int) *codeWriter {
	laneSize := laneWidth / 8
	w.writeOpcodes(opcodeI8x16Shuffle)
	for index := range 16 {
		w.writeBytes(byte((index/laneSize*2+firstLane)*laneSize + index%laneSize))
	}
	return w
}

func writeDotProduct(t *translator) {
	first, second, low, high := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1), t.reserveLocal(typeV128, 2), t.reserveLocal(typeV128, 3)
	t.setLocal(second).teeLocal(first).getLocal(second).writeOpcodes(opcodeI32x4ExtmulLowS).teeLocal(low)
	t.getLocal(first).getLocal(second).writeOpcodes(opcodeI32x4ExtmulHighS).teeLocal(high).writeAlternateLanes(32, 0)
	t.getLocal(low).getLocal(high).writeAlternateLanes(32, 1).writeOpcodes(opcodeI32x4Add)
}
