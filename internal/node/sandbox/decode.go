package sandbox

import "math"

// moduleIndex holds the declarations that the instructions of a module refer to.
type moduleIndex struct {
	types []signature
	// functionTypes has an index into types for each function, starting with the importCount imported ones.
	functionTypes   []uint32
	importCount     uint32
	globalTypes     []byte
	tableSizes      []uint32
	elementSegments []elementSegment
	dataSegments    []segmentHeader
}

// instruction is one decoded instruction.
type instruction struct {
	opcode opcode
	format *instructionFormat
	// encoding is the whole instruction, and immediates the part after the opcode.
	encoding, immediates []byte
	// operand is the first integer immediate, without sign extension.
	operand uint64
}

// getElement returns the zero value if index is out of range, which validation excludes.
func getElement[T any](elements []T, index uint64) (element T) {
	if index < uint64(len(elements)) {
		return elements[index]
	}
	return element
}

func (m *moduleIndex) getFunctionSignature(index uint64) signature {
	return getElement(m.types, uint64(getElement(m.functionTypes, index)))
}

// addSection reads the declarations in section id of a validated module.
func (m *moduleIndex) addSection(id byte, r *moduleReader) {
	switch id {
	case sectionType:
		for range r.iterateVector {
			r.readByte()
			m.types = append(m.types, signature{r.readBytes(r.readUint32()), r.readBytes(r.readUint32())})
		}
	case sectionImport:
		m.functionTypes = r.scanImports()
		m.importCount = uint32(len(m.functionTypes))
	case sectionFunction:
		for range r.iterateVector {
			m.functionTypes = append(m.functionTypes, r.readUint32())
		}
	case sectionGlobal:
		for range r.iterateVector {
			m.globalTypes = append(m.globalTypes, r.readByte())
			r.readByte()
			r.readConstantExpression()
		}
	case sectionTable:
		for range r.iterateVector {
			r.readByte()
			size, _ := r.readLimits()
			m.tableSizes = append(m.tableSizes, size)
		}
	case sectionElement:
		for range r.iterateVector {
			m.elementSegments = append(m.elementSegments, r.readElementSegment())
		}
	case sectionData:
		for range r.iterateVector {
			m.dataSegments = append(m.dataSegments, r.readSegmentHeader())
			r.readNested()
		}
	}
}

// Flags of a data or element segment.
const (
	segmentFlagInactive = 1 << iota
	// segmentFlagExplicitTarget makes an inactive segment declarative instead of passive.
	segmentFlagExplicitTarget
	segmentFlagExpressions
)

// segmentHeader starts a data or element segment. An active one has a target table or memory, and an offset.
type segmentHeader struct {
	flags, target, offset uint32
}

func (h segmentHeader) isActive() bool { return h.flags&segmentFlagInactive == 0 }

type elementSegment struct {
	segmentHeader
	size uint32
	// isPassiveExtern is set for a passive segment of type externref. All its elements are null.
	isPassiveExtern bool
}

func (r *moduleReader) readSegmentHeader() segmentHeader {
	header := segmentHeader{flags: r.readUint32()}
	if !header.isActive() {
		return header
	}
	if header.flags&segmentFlagExplicitTarget != 0 {
		header.target = r.readUint32()
	}
	// No other instruction gives a constant i32, because a module cannot import a global.
	if constant := r.readConstantExpression(); constant.opcode == opcodeI32Const {
		unusedBits := max(0, 64-7*len(constant.immediates))
		header.offset = uint32(int64(constant.operand<<unusedBits) >> unusedBits)
	}
	return header
}

func (r *moduleReader) readElementSegment() elementSegment {
	segment := elementSegment{segmentHeader: r.readSegmentHeader()}
	if mode := segment.flags &^ segmentFlagExpressions; mode != 0 {
		segment.isPassiveExtern = r.readByte() == typeExtern && mode == segmentFlagInactive
	}
	for range r.iterateVector {
		if segment.flags&segmentFlagExpressions != 0 {
			r.readConstantExpression()
		} else {
			r.readUint32()
		}
		segment.size++
	}
	return segment
}

// readConstantExpression returns the only instruction of a constant expression.
func (r *moduleReader) readConstantExpression() instruction {
	constant := r.readInstruction()
	if r.readByte() != opcodeEnd {
		r.fail("a constant expression has more than one instruction")
	}
	return constant
}

func (r *moduleReader) readInstruction() instruction {
	start := r.remaining
	code := opcode(r.readByte())
	if code == prefixMiscellaneous || code == prefixVector {
		suffix := r.readUint32()
		if suffix > math.MaxUint8 {
			r.fail("it has the unsupported instruction %#x %#x", code, suffix)
		}
		code = code<<8 | opcode(suffix)
	}
	decoded := instruction{opcode: code, format: getInstructionFormats()[code]}
	if decoded.format == nil {
		r.fail("it has the unsupported instruction %#x", code)
		return instruction{format: &instructionFormat{}}
	}
	immediates := r.remaining
	if code == opcodeBrTable || code == opcodeTypedSelect {
		for range r.readCount() {
			r.readIntegerBits()
		}
	}
	for index := range decoded.format.integerCount {
		if bits := r.readIntegerBits(); index == 0 {
			decoded.operand = bits
		}
	}
	// In a 32-bit program, wazero's comparison with the natural alignment overflows.
	if code.hasAlignment() && decoded.operand > maxAlignmentExponent {
		r.fail("the instruction %#x has an invalid memory alignment of 2^%d bytes", code, decoded.operand)
	}
	r.readBytes(decoded.format.byteCount)
	decoded.encoding, decoded.immediates = start[:len(start)-len(r.remaining)], immediates[:len(immediates)-len(r.remaining)]
	return decoded
}

// readIntegerBits reads a signed or unsigned LEB128 integer, and does not extend its sign.
func (r *moduleReader) readIntegerBits() (bits uint64) {
	for shift := 0; ; shift += 7 {
		next := r.readByte()
		bits |= uint64(next&0x7f) << shift
		if next < 0x80 {
			return bits
		}
	}
}
