package sandbox

import (
	"encoding/binary"
	"maps"
	"math"
)

// workaround writes instructions that are equivalent to t.current.
// They are not translated again, so each must be correct on the architecture.
type workaround func(t *translator)

// scalarOpcodes holds the instructions for integers and floats of one width.
type scalarOpcodes struct {
	integerType                                       byte
	signBit                                           int64
	constant, equal, add, subtract, multiply, and, or opcode
	divideSigned, divideUnsigned                      opcode
	toBits, fromBits, fromI64, multiplyFloat, setLane opcode
}

var scalar32 = &scalarOpcodes{
	integerType: typeI32, signBit: math.MinInt32,
	constant: opcodeI32Const, equal: opcodeI32Eq, add: opcodeI32Add, subtract: opcodeI32Sub, multiply: opcodeI32Mul, and: opcodeI32And, or: opcodeI32Or,
	divideSigned: opcodeI32DivS, divideUnsigned: opcodeI32DivU,
	toBits: opcodeI32ReinterpretF32, fromBits: opcodeF32ReinterpretI32, fromI64: opcodeF32ConvertI64S, multiplyFloat: opcodeF32Mul, setLane: opcodeI32x4ReplaceLane,
}

var scalar64 = &scalarOpcodes{
	integerType: typeI64, signBit: math.MinInt64,
	constant: opcodeI64Const, equal: opcodeI64Eq, add: opcodeI64Add, subtract: opcodeI64Sub, multiply: opcodeI64Mul, and: opcodeI64And, or: opcodeI64Or,
	divideSigned: opcodeI64DivS, divideUnsigned: opcodeI64DivU,
	toBits: opcodeI64ReinterpretF64, fromBits: opcodeF64ReinterpretI64, fromI64: opcodeF64ConvertI64S, multiplyFloat: opcodeF64Mul, setLane: opcodeI64x2ReplaceLane,
}

// listWorkarounds returns the instructions that wazero v1.12.0 can execute incorrectly on architecture.
//
// Most entries for amd64 and arm64 have one cause. The register allocator spills a value only at its
// last definition, and ignores branches within the machine code of one instruction. That code is
// therefore unsafe if it allocates a register while a modified or redefined temporary is live, or in one branch.
func listWorkarounds(architecture string) map[opcode]workaround {
	workarounds := map[opcode]workaround{
		opcodeRefFunc: writeReferenceAsGlobal, opcodeMemoryInit: writeMemoryInit, opcodeTableInit: writeTableInit, opcodeElemDrop: writeElementDrop,
	}
	switch architecture {
	case "amd64":
		addComparisonWorkarounds(workarounds)
		addAMD64VectorWorkarounds(workarounds)
		addLongWorkarounds(workarounds, map[opcode]workaround{
			opcodeF32Copysign: scalar32.writeCopysign, opcodeF64Copysign: scalar64.writeCopysign,
			opcodeF32ConvertI64U: scalar32.writeUnsignedConversion, opcodeF64ConvertI64U: scalar64.writeUnsignedConversion,
		})
		maps.Copy(workarounds, map[opcode]workaround{
			opcodeSelect: writeSelect, opcodeTypedSelect: writeSelect,
			opcodeI32Clz: scalar32.writeZeroCount, opcodeI64Clz: scalar64.writeZeroCount,
			opcodeI32Ctz: scalar32.writeZeroCount, opcodeI64Ctz: scalar64.writeZeroCount,
		})
	case "arm64":
		addComparisonWorkarounds(workarounds)
		addARM64VectorWorkarounds(workarounds)
		addLongWorkarounds(workarounds, map[opcode]workaround{
			opcodeI32RemS: scalar32.writeSignedRemainder, opcodeI64RemS: scalar64.writeSignedRemainder,
			opcodeI32RemU: scalar32.writeUnsignedRemainder, opcodeI64RemU: scalar64.writeUnsignedRemainder,
		})
		// i32.popcnt counts all 64 bits of a register, which a signed load may have set.
		workarounds[opcodeI32Popcnt] = replaceWith(opcodeI64ExtendI32U, opcodeI64Popcnt, opcodeI32WrapI64)
	default: // The interpreter, on 32-bit platforms.
		workarounds[opcodeI64x2Bitmask] = gatherSignBits(64)
		workarounds[opcodeF32ConvertI64S] = convertThroughF64(opcodeF64ConvertI64S)
		workarounds[opcodeF32ConvertI64U] = convertThroughF64(opcodeF64ConvertI64U)
	}
	return workarounds
}

// maxExpansionSize bounds translator.expansionSize.
const maxExpansionSize = 2 << 20

// addLongWorkarounds adds replacements of many instructions each. They apply while the translated function is
// within maxFunctionSize, and the module within maxExpansionSize.
// Beyond that they could exceed the compiler's memory, so a slower call replaces them.
func addLongWorkarounds(workarounds, replacements map[opcode]workaround) {
	for code, writeInline := range replacements {
		workarounds[code] = func(t *translator) {
			if len(t.code)+t.remainingSize > maxFunctionSize || t.expansionSize >= maxExpansionSize {
				writeAsCall(t)
			} else {
				initialSize := len(t.code)
				writeInline(t)
				t.expansionSize += len(t.code) - initialSize
			}
		}
	}
}

// writeAsCall moves an instruction into a function of its own, which has a register for every temporary.
func writeAsCall(t *translator) {
	t.writeIndexed(opcodeCall, t.declareOnce(t.current.opcode, t.declareFunction))
}

func replaceWith(codes ...opcode) workaround {
	return func(t *translator) { t.writeOpcodes(codes...) }
}

// writeReferenceAsGlobal evaluates ref.func once. In compiled code, each evaluation allocates memory until the run ends.
func writeReferenceAsGlobal(t *translator) {
	t.writeIndexed(opcodeGlobalGet, t.declareOnce(opcodeRefFunc, t.declareReference))
}

// writeMemoryInit drops an active segment first, which wazero omits at instantiation.
func writeMemoryInit(t *translator) {
	if getElement(t.module.dataSegments, t.current.operand).isActive() {
		t.writeIndexed(opcodeDataDrop, uint32(t.current.operand))
	}
	t.copyInstruction()
}

// writeTableInit copies from an externref segment, which wazero treats as empty, by table.fill.
// If the range exceeds the segment, the count becomes 2^32-1, which traps.
func writeTableInit(t *translator) {
	if !t.getElementSegment().isPassiveExtern {
		t.copyInstruction()
		return
	}
	count, isInBounds := t.reserveLocal(typeI32, 0), t.reserveLocal(typeI32, 1)
	t.setLocal(count).writeOpcodes(opcodeI64ExtendI32U).getLocal(count).writeOpcodes(opcodeI64ExtendI32U, opcodeI64Add)
	t.writeIndexed(opcodeGlobalGet, t.declareOnce(opcodeTableInit, t.declareSegmentSize)).writeOpcodes(opcodeI64LeU).setLocal(isInBounds)
	t.writeBytes(opcodeRefNull, typeExtern).getLocal(count).writeConstant(opcodeI32Const, -1).getLocal(isInBounds).writeOpcodes(opcodeSelect)
	_, segmentIndexSize := binary.Uvarint(t.current.immediates)
	t.writeOpcodes(opcodeTableFill).writeBytes(t.current.immediates[segmentIndexSize:]...)
}

func writeElementDrop(t *translator) {
	if t.getElementSegment().isPassiveExtern {
		t.writeConstant(opcodeI64Const, 0).writeIndexed(opcodeGlobalSet, t.declareOnce(opcodeTableInit, t.declareSegmentSize))
	}
	t.copyInstruction()
}

// addComparisonWorkarounds covers lt, gt, le and ge. The compiler fuses a comparison of "a and b" with
// zero into a bit test, whose flags are right only for eq and ne. Either operand may come through a local.
func addComparisonWorkarounds(workarounds map[opcode]workaround) {
	for code := opcode(opcodeI32LtS); code <= opcodeI32GeU; code++ {
		workarounds[code] = scalar32.writeOrderedComparison
	}
	for code := opcode(opcodeI64LtS); code <= opcodeI64GeU; code++ {
		workarounds[code] = scalar64.writeOrderedComparison
	}
}

func (s *scalarOpcodes) writeOrderedComparison(t *translator) {
	if t.previous.opcode == s.constant && t.previous.operand != 0 {
		t.copyInstruction()
	} else {
		s.writeWithCopiedOperand(t)
	}
}

// writeZeroCount covers clz and ctz. Without LZCNT and TZCNT they can reload their operand in one
// branch. That is harmless if it has no later use, as after another unary operator.
func (s *scalarOpcodes) writeZeroCount(t *translator) {
	if format := t.previous.format; len(t.previous.immediates) == 0 && len(format.parameters) == 1 && len(format.results) == 1 {
		t.copyInstruction()
	} else {
		s.writeWithCopiedOperand(t)
	}
}

// writeWithCopiedOperand adds zero to the last operand. The compiler does not fold that
// addition, so the operand becomes a value with one use that is neither a constant nor an and.
func (s *scalarOpcodes) writeWithCopiedOperand(t *translator) {
	t.writeConstant(s.constant, 0).writeOpcodes(s.add)
	t.copyInstruction()
}

// writeSelect selects floats and vectors by their bits.
func writeSelect(t *translator) {
	switch t.operands.getType(1) {
	case typeF32:
		scalar32.writeFloatSelect(t)
	case typeF64:
		scalar64.writeFloatSelect(t)
	case typeV128:
		t.writeOpcodes(opcodeI32Eqz).writeConstant(opcodeI32Const, 1).writeOpcodes(opcodeI32Sub, opcodeI32x4Splat)
		writeBitselect(t)
	default:
		t.copyInstruction()
	}
}

func (s *scalarOpcodes) writeFloatSelect(t *translator) {
	condition, second := t.reserveLocal(typeI32, 0), t.reserveLocal(s.integerType, 1)
	t.setLocal(condition).writeOpcodes(s.toBits).setLocal(second)
	t.writeOpcodes(s.toBits).getLocal(second).getLocal(condition).writeOpcodes(opcodeSelect, s.fromBits)
}

func (s *scalarOpcodes) writeCopysign(t *translator) {
	sign := t.reserveLocal(s.integerType, 0)
	t.writeOpcodes(s.toBits).writeConstant(s.constant, s.signBit).writeOpcodes(s.and).setLocal(sign)
	t.writeOpcodes(s.toBits).writeConstant(s.constant, ^s.signBit).writeOpcodes(s.and).getLocal(sign).writeOpcodes(s.or, s.fromBits)
}

// writeUnsignedConversion writes convert_i64_s(x>>top | x&top) * (top+1), where top is bit 63 of x.
// Keeping the bit that is shifted out preserves the rounding.
func (s *scalarOpcodes) writeUnsignedConversion(t *translator) {
	value, top := t.reserveLocal(typeI64, 0), t.reserveLocal(typeI64, 1)
	t.teeLocal(value).getLocal(value).writeConstant(opcodeI64Const, 63).writeOpcodes(opcodeI64ShrU).teeLocal(top).writeOpcodes(opcodeI64ShrU)
	t.getLocal(value).getLocal(top).writeOpcodes(opcodeI64And, opcodeI64Or, s.fromI64)
	t.getLocal(top).writeConstant(opcodeI64Const, 1).writeOpcodes(opcodeI64Add, s.fromI64, s.multiplyFloat)
}

// writeSignedRemainder replaces the divisor -1 by 1, which gives the same remainder and cannot overflow.
func (s *scalarOpcodes) writeSignedRemainder(t *translator) {
	divisor := t.reserveLocal(s.integerType, 1)
	t.setLocal(divisor).writeConstant(s.constant, 1).getLocal(divisor)
	t.getLocal(divisor).writeConstant(s.constant, -1).writeOpcodes(s.equal, opcodeSelect)
	s.writeRemainder(t, s.divideSigned)
}

func (s *scalarOpcodes) writeUnsignedRemainder(t *translator) { s.writeRemainder(t, s.divideUnsigned) }

// writeRemainder writes a - a/b*b, which has the same trap if b is zero.
func (s *scalarOpcodes) writeRemainder(t *translator, divide opcode) {
	dividend, divisor := t.reserveLocal(s.integerType, 0), t.reserveLocal(s.integerType, 1)
	t.setLocal(divisor).teeLocal(dividend).getLocal(dividend).getLocal(divisor).writeOpcodes(divide)
	t.getLocal(divisor).writeOpcodes(s.multiply, s.subtract)
}

// convertThroughF64 converts an i64 to f32 by toF64 where that is exact. On 32-bit
// platforms, Go's direct conversion rounds magnitudes from 2^46 to 2^47 incorrectly.
func convertThroughF64(toF64 opcode) workaround {
	return func(t *translator) {
		value := t.reserveLocal(typeI64, 0)
		t.teeLocal(value).writeOpcodes(toF64, opcodeF32DemoteF64).getLocal(value)
		t.copyInstruction()
		t.getLocal(value).writeOpcodes(toF64, opcodeF64Abs)
		t.writeConstant(opcodeI64Const, 1<<53).writeOpcodes(toF64, opcodeF64Lt, opcodeSelect)
	}
}
