package sandbox

import "math"

// floatLaneOpcodes holds the SIMD instructions for floats of one width.
type floatLaneOpcodes struct {
	laneWidth int
	// payloadMask covers the bits that are zero in a canonical NaN.
	payloadMask                                                       uint64
	equal, notEqual, subtract, pseudoMinimum, pseudoMaximum, truncate opcode
}

var floatLanes32 = &floatLaneOpcodes{
	laneWidth: 32, payloadMask: 1<<22 - 1, equal: opcodeF32x4Eq, notEqual: opcodeF32x4Ne, subtract: opcodeF32x4Sub,
	pseudoMinimum: opcodeF32x4Pmin, pseudoMaximum: opcodeF32x4Pmax, truncate: opcodeF32x4Trunc,
}

var floatLanes64 = &floatLaneOpcodes{
	laneWidth: 64, payloadMask: 1<<51 - 1, equal: opcodeF64x2Eq, notEqual: opcodeF64x2Ne, subtract: opcodeF64x2Sub,
	pseudoMinimum: opcodeF64x2Pmin, pseudoMaximum: opcodeF64x2Pmax, truncate: opcodeF64x2Trunc,
}

// applyConstant writes code with value in every lane of its last operand.
func (f *floatLaneOpcodes) applyConstant(t *translator, code opcode, value float64) *codeWriter {
	bits := math.Float64bits(value)
	if f.laneWidth == 32 {
		bits = uint64(math.Float32bits(float32(value)))
	}
	return t.writeSplatConstant(f.laneWidth, bits).writeOpcodes(code)
}

// writeBothOrders replaces a and b by code(a, b) and code(b, a). For pmin and pmax, these differ only for a NaN or zeros of opposite sign.
func writeBothOrders(t *translator, code opcode) *codeWriter {
	first, second := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
	return t.setLocal(second).teeLocal(first).getLocal(second).writeOpcodes(code).getLocal(second).getLocal(first).writeOpcodes(code)
}

// writeMinimum merges both orders by or, which keeps a NaN and prefers -0. It then makes each NaN canonical.
func (f *floatLaneOpcodes) writeMinimum(t *translator) {
	merged, isNaN := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
	writeBothOrders(t, f.pseudoMinimum).writeOpcodes(opcodeV128Or).teeLocal(merged)
	t.getLocal(merged).getLocal(merged).writeOpcodes(f.notEqual).teeLocal(isNaN).writeOpcodes(opcodeV128Or).getLocal(isNaN)
	f.clearPayloads(t)
}

// writeMaximum subtracts the xor of both orders from their or, which gives +0 for opposite zeros, and a quiet NaN for any NaN.
func (f *floatLaneOpcodes) writeMaximum(t *translator) {
	first, second, merged := t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1), t.reserveLocal(typeV128, 2)
	writeBothOrders(t, f.pseudoMaximum).setLocal(second).teeLocal(first).getLocal(second).writeOpcodes(opcodeV128Or).teeLocal(merged)
	t.getLocal(first).getLocal(second).writeOpcodes(opcodeV128Xor, f.subtract).getLocal(merged).getLocal(merged).writeOpcodes(f.notEqual)
	f.clearPayloads(t)
}

// clearPayloads pops a mask of lanes, and clears the bits of payloadMask in those lanes of the vector below it.
func (f *floatLaneOpcodes) clearPayloads(t *translator) {
	t.writeSplatConstant(f.laneWidth, f.payloadMask).writeOpcodes(opcodeV128And, opcodeV128AndNot)
}

// writeClampedInteger rounds each lane toward zero and into the range from minimum to maximum. A NaN becomes zero.
func (f *floatLaneOpcodes) writeClampedInteger(t *translator, minimum, maximum float64) *codeWriter {
	vector := t.reserveLocal(typeV128, 0)
	t.teeLocal(vector).getLocal(vector).getLocal(vector).writeOpcodes(f.equal, opcodeV128And)
	f.applyConstant(t, f.pseudoMaximum, minimum)
	return f.applyConstant(t, f.pseudoMinimum, maximum).writeOpcodes(f.truncate)
}

// truncateF64Lanes replaces trunc_sat to the 2^32 integers from minimum. Adding 1.5 * 2^52 leaves an integer in the low bits of an f64.
func truncateF64Lanes(minimum float64) workaround {
	return func(t *translator) {
		floatLanes64.writeClampedInteger(t, minimum, minimum+math.MaxUint32)
		floatLanes64.applyConstant(t, opcodeF64x2Add, 3<<51)
		t.writeVectorConstant(0x0b0a0908_03020100, math.MaxUint64).writeOpcodes(opcodeI8x16Swizzle)
	}
}

// truncateF32Lanes is like truncateF64Lanes, but converts the nearest multiple of 2^16 and the remainder separately.
// The largest integer is no f32, so it clamps to the next one and subtracts 1 there.
func truncateF32Lanes(minimum float64) workaround {
	// The second term of highBias cancels the bits of lowBias, 0x4b400000, in the integer sum.
	const lowBias, highBias = 3 << 22, 3<<38 - 0x4b400000
	return func(t *translator) {
		f, integer, high := floatLanes32, t.reserveLocal(typeV128, 0), t.reserveLocal(typeV128, 1)
		f.writeClampedInteger(t, minimum, minimum+1<<32).teeLocal(integer).getLocal(integer)
		f.applyConstant(t, opcodeF32x4Add, highBias).teeLocal(high)
		f.applyConstant(t, opcodeF32x4Sub, highBias+lowBias).writeOpcodes(opcodeF32x4Sub) // remainder + lowBias
		t.getLocal(high).writeConstant(opcodeI32Const, 16).writeOpcodes(opcodeI32x4Shl, opcodeI32x4Add).getLocal(integer)
		f.applyConstant(t, opcodeF32x4Eq, minimum+1<<32).writeOpcodes(opcodeI32x4Add)
	}
}

// writeUnsignedLanesToF32 converts the halves of each lane exactly, so that only their sum is rounded.
func writeUnsignedLanesToF32(t *translator) {
	vector := t.reserveLocal(typeV128, 0)
	t.teeLocal(vector).writeConstant(opcodeI32Const, 16).writeOpcodes(opcodeI32x4ShrU, opcodeF32x4ConvertS)
	floatLanes32.applyConstant(t, opcodeF32x4Mul, 1<<16)
	t.getLocal(vector).writeSplatConstant(32, 0xffff).writeOpcodes(opcodeV128And, opcodeF32x4ConvertS, opcodeF32x4Add)
}

func writeUnsignedLanesToF64(t *translator) {
	t.writeSplatConstant(32, 1<<31).writeOpcodes(opcodeV128Xor, opcodeF64x2ConvertLowS)
	floatLanes64.applyConstant(t, opcodeF64x2Add, 1<<31)
}
