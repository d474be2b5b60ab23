package sandbox

import (
	"encoding/binary"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	generatedFunctionsPerModule = 20
	// generatedCalleeCount functions with random signatures precede the generated ones.
	generatedCalleeCount = 4
	// generatedMemorySize covers every address that a generated function accesses without a trap.
	generatedMemorySize = 8192
	maxStatementDepth   = 3

	opcodeBrIf       = 0x0d
	opcodeF32Const   = 0x43
	opcodeF64Const   = 0x44
	opcodeMemoryCopy = 0xfc0a
	opcodeMemoryFill = 0xfc0b
)

var (
	numericTypes = []byte{typeI32, typeI64, typeF32, typeF64, typeV128}
	loadOpcodes  = map[byte]opcode{typeI32: 0x28, typeI64: 0x29, typeF32: 0x2a, typeF64: 0x2b, typeV128: 0xfd00}
	storeOpcodes = map[byte]opcode{typeI32: 0x36, typeI64: 0x37, typeF32: 0x38, typeF64: 0x39, typeV128: 0xfd0b}
)

// moduleGenerator writes random, valid, terminating functions whose effects do not depend on the bits of a NaN.
type moduleGenerator struct {
	codeWriter
	random  *rand.Rand
	callees []signature
	// Each function uses few types and opcodes, so that they meet often and compete for registers.
	types   []byte
	opcodes map[byte][]opcode // by result type
	locals  map[byte][]uint32
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func isInRange(code, first, last opcode) bool { return first <= code && code <= last }

// drawBits prefers the boundary values of integers and floats.
func drawBits(random *rand.Rand) uint64 {
	power, small := uint64(1)<<random.IntN(64), uint64(random.IntN(5))-2
	number := pickElement(random, math.Inf(1), math.Inf(-1), 0.5, -1.5, float64(power), -float64(power), float64(random.IntN(2000)-1000)/8)
	return pickElement(random, 0, small, small, power+small, -power+small, random.Uint64(), random.Uint64(), random.Uint64()>>random.IntN(64),
		math.Float64bits(number), uint64(math.Float32bits(float32(number)))*(1<<32+1))
}

// generateModule exports functions "0", "1" and so on, which have neither parameters nor results, and use only memory.
func generateModule(seed uint64) []byte {
	g := moduleGenerator{random: rand.New(rand.NewPCG(seed, 0))}
	var types, functions, bodies, exports, globals, tableEntries [][]byte
	addFunction := func(functionType signature) uint32 {
		index := uint32(len(functions))
		types, functions = append(types, encodeSignature(functionType)), append(functions, encodeUint32(index))
		bodies, g.code = append(bodies, encodeSized(g.code, []byte{opcodeEnd})), nil
		return index
	}
	g.types = pickElement(g.random, numericTypes, numericTypes, numericTypes[:2], numericTypes[:4], []byte{typeF32, typeF64}, []byte{typeV128}, []byte{typeI32, typeV128})
	for range generatedCalleeCount {
		callee := g.drawSignature()
		g.writeCallee(callee)
		g.callees, tableEntries = append(g.callees, callee), append(tableEntries, encodeUint32(addFunction(callee)))
	}
	for number := range generatedFunctionsPerModule {
		functionType := g.drawSignature()
		g.writeFunction(functionType)
		g.writeEntryPoint(addFunction(functionType), functionType)
		exports = append(exports, slices.Concat(encodeSized([]byte(strconv.Itoa(number))), []byte{kindFunction}, encodeUint32(addFunction(signature{}))))
	}
	for _, valueType := range numericTypes {
		g.code = []byte{valueType, 1}
		g.writeRandomConstant(valueType)
		globals = append(globals, g.writeOpcodes(opcodeEnd).code)
	}
	return encodeModule([]section{
		{sectionType, extendVector(nil, types...)},
		{sectionFunction, extendVector(nil, functions...)},
		{sectionTable, []byte{1, typeFuncref, 0, generatedCalleeCount}},
		{sectionMemory, []byte{1, 0, 1}},
		{sectionGlobal, extendVector(nil, globals...)},
		{sectionExport, extendVector(extendVector(nil, exports...), append(encodeSized([]byte("_start")), kindFunction, generatedCalleeCount+1))},
		{sectionElement, slices.Concat([]byte{1, 0, opcodeI32Const, 0, opcodeEnd}, extendVector(nil, tableEntries...))},
		{sectionCode, extendVector(nil, bodies...)},
	}, nil)
}

func (g *moduleGenerator) drawTypes(count int) (types []byte) {
	for range count {
		types = append(types, pickElement(g.random, g.types...))
	}
	return types
}

func (g *moduleGenerator) drawSignature() signature {
	return signature{g.drawTypes(pickElement(g.random, 0, 1, 2, 3, 6, 20)), g.drawTypes(pickElement(g.random, 0, 1, 1, 1, 1, 2, 3, 12))}
}

// writeCallee stores its parameters and loads its results.
func (g *moduleGenerator) writeCallee(callee signature) {
	g.writeBytes(0)
	for index, valueType := range callee.parameters {
		g.storeLocal(valueType, uint32(index), 512+16*index)
	}
	for _, valueType := range callee.results {
		g.writeLoad(valueType)
	}
}

// writeEntryPoint resets the globals, calls function and stores its results.
func (g *moduleGenerator) writeEntryPoint(function uint32, functionType signature) {
	g.declareLocals(nil, numericTypes)
	for index, valueType := range numericTypes {
		g.writeLoad(valueType)
		g.writeIndexed(opcodeGlobalSet, uint32(index))
	}
	for _, valueType := range functionType.parameters {
		g.writeLoad(valueType)
	}
	g.writeIndexed(opcodeCall, function)
	for index, valueType := range slices.Backward(functionType.results) {
		g.setLocal(g.locals[valueType][0])
		g.storeLocal(valueType, g.locals[valueType][0], 1024+16*index)
	}
}

// declareLocals returns the first of maxStatementDepth further locals, which count the iterations of loops.
func (g *moduleGenerator) declareLocals(parameters, localTypes []byte) uint32 {
	g.locals, g.code = map[byte][]uint32{}, nil
	for index, valueType := range slices.Concat(parameters, localTypes) {
		g.locals[valueType] = append(g.locals[valueType], uint32(index))
	}
	for _, valueType := range localTypes {
		g.code = extendVector(g.code, []byte{1, valueType})
	}
	g.code = extendVector(g.code, []byte{maxStatementDepth, typeI32})
	return uint32(len(parameters) + len(localTypes))
}

func (g *moduleGenerator) drawOpcodes() {
	g.opcodes = map[byte][]opcode{}
	percentage := pickElement(g.random, 3, 10, 30, 100)
	formats := getInstructionFormats()
	for _, code := range slices.Sorted(maps.Keys(formats)) {
		isNumeric := isInRange(code, 0x28, 0x3e) || isInRange(code, opcodeI32Eqz, 0xc4) || isInRange(code, 0xfc00, 0xfc07)
		isVector := code>>8 == prefixVector && slices.Contains(g.types, typeV128)
		if (isNumeric || isVector) && g.random.IntN(100) < percentage || code == opcodeI32And || code == opcodeI64And {
			resultType := getElement(formats[code].results, 0) // typeUnknown for a store
			g.opcodes[resultType] = append(g.opcodes[resultType], code)
		}
	}
}

func (g *moduleGenerator) writeFunction(functionType signature) {
	g.drawOpcodes()
	localTypes := slices.Concat(numericTypes, g.drawTypes(pickElement(g.random, 0, 3, 8, 16, 32, 64)))
	firstCounter := g.declareLocals(functionType.parameters, localTypes)
	for index, valueType := range localTypes {
		if g.random.IntN(10) > 0 {
			g.writeLoad(valueType)
			g.setLocal(uint32(len(functionType.parameters) + index))
		}
	}
	g.writeStatements(functionType.results, firstCounter, maxStatementDepth)
	// The values that a loop reads stay in their registers after it, which leaves few for the results.
	g.writeLoop(firstCounter, g.random.IntN(3), func() {
		percentage := pickElement(g.random, 20, 100, 100)
		for index, valueType := range slices.Concat(functionType.parameters, localTypes) {
			if g.random.IntN(100) < percentage {
				g.storeLocal(valueType, uint32(index), 2048+16*index)
			}
		}
	})
	g.writeExpressions(functionType.results, 3)
}

// writeLoop repeats writeBody iterationCount times, or writes it without a loop if that is zero.
func (g *moduleGenerator) writeLoop(counter uint32, iterationCount int, writeBody func()) {
	if iterationCount == 0 {
		writeBody()
		return
	}
	g.writeConstant(opcodeI32Const, int64(iterationCount)).setLocal(counter).writeBytes(opcodeLoop, typeEmptyBlock)
	writeBody()
	g.getLocal(counter).writeConstant(opcodeI32Const, 1).writeOpcodes(opcodeI32Sub).teeLocal(counter).writeBytes(opcodeBrIf, 0, opcodeEnd)
}

func (g *moduleGenerator) writeStatements(results []byte, counter uint32, depth int) {
	writeNested := func() { g.writeStatements(results, counter+1, depth-1) }
	for range 1 + g.random.IntN(2+2*depth) {
		switch choice := g.random.IntN(24); {
		case depth == 0 || choice > 4:
			g.writeSimpleStatement()
		case choice == 0:
			g.writeLoop(counter, 1+g.random.IntN(3), writeNested)
		case choice == 1:
			g.writeIf(typeEmptyBlock, 3, writeNested)
		case choice == 2:
			g.writeBytes(opcodeBlock, typeEmptyBlock, opcodeBlock, typeEmptyBlock, opcodeBlock, typeEmptyBlock)
			g.writeMaskedInteger(3, 2)
			g.writeBytes(opcodeBrTable, 3, 0, 1, 2, 0, opcodeEnd)
			writeNested()
			g.writeBytes(opcodeBr, byte(g.random.IntN(2)), opcodeEnd)
			writeNested()
			g.writeOpcodes(opcodeEnd)
		default:
			g.writeBytes(opcodeBlock, typeEmptyBlock)
			g.writeCondition(3)
			g.writeBytes(opcodeBrIf, 0)
			writeNested()
			if g.random.IntN(4) == 0 {
				g.writeExpressions(results, 3)
				g.writeOpcodes(opcodeReturn, opcodeSelect, opcodeDrop)
				g.writeSimpleStatement() // unreachable
			}
			g.writeOpcodes(opcodeEnd)
		}
	}
}

func (g *moduleGenerator) writeSimpleStatement() {
	valueType := pickElement(g.random, g.types...)
	switch choice := g.random.IntN(20); {
	case choice < 3:
		for _, resultType := range slices.Backward(g.writeCall(g.random.IntN(generatedCalleeCount), 1)) {
			g.setLocal(pickElement(g.random, g.locals[resultType]...))
		}
	case choice < 5 && g.opcodes[typeUnknown] != nil:
		g.writeOperation(pickElement(g.random, g.opcodes[typeUnknown]...), 2)
	case choice == 5:
		g.writeExpression(valueType, 2)
		g.writeIndexed(opcodeGlobalSet, uint32(slices.Index(numericTypes, valueType)))
	case choice == 6:
		for range 3 {
			g.writeMaskedInteger(127, 1)
		}
		if g.random.IntN(2) == 0 {
			g.writeOpcodes(opcodeMemoryCopy).writeBytes(0, 0)
		} else {
			g.writeOpcodes(opcodeMemoryFill).writeBytes(0)
		}
	default:
		g.writeExpression(valueType, 1+g.random.IntN(4))
		g.setLocal(pickElement(g.random, g.locals[valueType]...))
	}
}

func (g *moduleGenerator) writeCall(callee, depth int) (results []byte) {
	g.writeExpressions(g.callees[callee].parameters, min(depth, g.random.IntN(2)))
	if g.random.IntN(4) == 0 {
		g.writeConstant(opcodeI32Const, int64(callee)).writeIndexed(opcodeCallIndirect, uint32(callee)).writeBytes(0)
	} else {
		g.writeIndexed(opcodeCall, uint32(callee))
	}
	return g.callees[callee].results
}

func (g *moduleGenerator) writeIf(blockType byte, depth int, writeBranch func()) {
	g.writeCondition(depth)
	g.writeBytes(opcodeIf, blockType)
	writeBranch()
	g.writeOpcodes(opcodeElse)
	writeBranch()
	g.writeOpcodes(opcodeEnd)
}

// writeCondition prefers comparisons, which the compiler fuses with their consumer.
func (g *moduleGenerator) writeCondition(depth int) {
	if g.random.IntN(3) == 0 {
		g.writeExpression(typeI32, depth)
	} else {
		g.writeOperation(opcodeI32Eqz+opcode(g.random.IntN(opcodeI32Clz-opcodeI32Eqz)), depth-1)
	}
}

func (g *moduleGenerator) writeExpressions(types []byte, depth int) {
	for _, valueType := range types {
		g.writeExpression(valueType, depth)
	}
}

func (g *moduleGenerator) writeExpression(valueType byte, depth int) {
	callee := slices.IndexFunc(g.callees, func(s signature) bool { return slices.Equal(s.results, []byte{valueType}) })
	switch choice := g.random.IntN(24); {
	case depth <= 0 || choice < 5:
		g.writeLeaf(valueType)
	case choice < 7:
		g.writeExpressions([]byte{valueType, valueType}, depth-1)
		g.writeCondition(depth - 1)
		g.writeBytes(pickElement(g.random, []byte{opcodeSelect}, []byte{opcodeTypedSelect, 1, valueType})...)
	case choice == 7:
		g.writeIf(valueType, depth-1, func() { g.writeExpression(valueType, depth-1) })
	case choice == 8 && callee >= 0:
		g.writeCall(callee, depth-1)
	case choice == 9:
		g.writeExpression(valueType, depth-1)
		g.teeLocal(pickElement(g.random, g.locals[valueType]...))
	case g.opcodes[valueType] != nil:
		g.writeOperation(pickElement(g.random, g.opcodes[valueType]...), depth-1)
	default:
		g.writeLeaf(valueType)
	}
}

func (g *moduleGenerator) writeLeaf(valueType byte) {
	switch g.random.IntN(12) {
	case 0, 1, 2:
		g.writeRandomConstant(valueType)
	case 3:
		g.writeLoad(valueType)
	case 4:
		g.writeIndexed(opcodeGlobalGet, uint32(slices.Index(numericTypes, valueType)))
	default:
		g.getLocal(pickElement(g.random, g.locals[valueType]...))
	}
}

func (g *moduleGenerator) writeRandomConstant(valueType byte) {
	bits := drawBits(g.random)
	encoded := binary.LittleEndian.AppendUint64(nil, bits)
	switch valueType {
	case typeI32:
		g.writeConstant(opcodeI32Const, int64(int32(bits)))
	case typeI64:
		g.writeConstant(opcodeI64Const, int64(bits))
	case typeF32:
		g.writeOpcodes(opcodeF32Const).writeBytes(encoded[:4]...)
	case typeF64:
		g.writeOpcodes(opcodeF64Const).writeBytes(encoded...)
	default:
		g.writeOpcodes(opcodeV128Const).writeBytes(binary.LittleEndian.AppendUint64(encoded, drawBits(g.random))...)
	}
}

func (g *moduleGenerator) writeLoad(valueType byte) {
	g.writeConstant(opcodeI32Const, int64(8*g.random.IntN(96))).writeOpcodes(loadOpcodes[valueType]).writeBytes(0, 0)
}

func (g *moduleGenerator) storeLocal(valueType byte, local uint32, address int) {
	g.writeConstant(opcodeI32Const, int64(address)).getLocal(local)
	g.clearNaN(valueType, local)
	g.writeOpcodes(storeOpcodes[valueType]).writeBytes(0, 0)
}

// writeMaskedInteger rarely omits the mask, so that some accesses are out of bounds.
func (g *moduleGenerator) writeMaskedInteger(mask int64, depth int) {
	g.writeExpression(typeI32, depth)
	if g.random.IntN(200) > 0 {
		g.writeConstant(opcodeI32Const, mask).writeOpcodes(opcodeI32And)
	}
}

// clearNaN replaces a float on the stack by a constant if it is a NaN, and overwrites local with the float.
func (g *moduleGenerator) clearNaN(valueType byte, local uint32) {
	const opcodeF32Eq, opcodeF64Eq = 0x5b, 0x61
	codes, isFloat := map[byte][2]opcode{typeF32: {opcodeF32ConvertI64S, opcodeF32Eq}, typeF64: {opcodeF64ConvertI64S, opcodeF64Eq}}[valueType]
	if isFloat {
		g.teeLocal(local).writeConstant(opcodeI64Const, 77).writeOpcodes(codes[0]).getLocal(local).getLocal(local).writeOpcodes(codes[1], opcodeSelect)
	}
}

// clearNaNLanes zeroes the NaN lanes in the result of code, if it is vector arithmetic on floats.
func (g *moduleGenerator) clearNaNLanes(code opcode) {
	var equal opcode
	switch {
	case code == 0xfd5e || isInRange(code, 0xfd67, 0xfd6a) || isInRange(code, 0xfde3, 0xfde9):
		equal = opcodeF32x4Eq
	case slices.Contains([]opcode{0xfd5f, 0xfd74, 0xfd75, 0xfd7a, 0xfd94}, code) || isInRange(code, 0xfdef, 0xfdf5):
		equal = opcodeF64x2Eq
	default:
		return
	}
	local := pickElement(g.random, g.locals[typeV128]...)
	g.teeLocal(local).getLocal(local).getLocal(local).writeOpcodes(equal, opcodeV128And).teeLocal(local)
}

func (g *moduleGenerator) writeOperation(code opcode, depth int) {
	format := getInstructionFormats()[code]
	for index := range format.parameters {
		g.writeOperand(code, index, depth)
	}
	g.writeOpcodes(code)
	if format.integerCount > 0 {
		g.writeBytes(0).writeBytes(encodeUint32(pickElement[uint32](g.random, 0, 0, 1, 8, 255, 256, 4100))...)
	}
	for range format.byteCount {
		g.writeBytes(byte(g.random.IntN(countLanes(code))))
	}
	g.clearNaNLanes(code)
}

// writeOperand makes traps rare, and keeps NaNs from the instructions that expose their bits.
func (g *moduleGenerator) writeOperand(code opcode, index, depth int) {
	const opcodeF32ConvertI32S, opcodeF64ConvertI32S = 0xb2, 0xb7
	format := getInstructionFormats()[code]
	valueType, accessesMemory, mayTrap := format.parameters[index], format.integerCount > 0, g.random.IntN(20) == 0
	switch {
	case accessesMemory && index == 0:
		g.writeMaskedInteger(255, depth)
	case !mayTrap && (isInRange(code, 0xa8, 0xab) || isInRange(code, 0xae, 0xb1)): // trunc
		g.writeMaskedInteger(1<<30-1, depth)
		g.writeOpcodes(map[byte]opcode{typeF32: opcodeF32ConvertI32S, typeF64: opcodeF64ConvertI32S}[valueType])
	case !mayTrap && index == 1 && (isInRange(code, opcodeI32DivS, opcodeI32RemU) || isInRange(code, opcodeI64DivS, opcodeI64RemU)):
		scalar := map[byte]*scalarOpcodes{typeI32: scalar32, typeI64: scalar64}[valueType]
		g.writeExpression(valueType, depth)
		g.writeConstant(scalar.constant, 1).writeOpcodes(scalar.or)
	default:
		g.writeExpression(valueType, depth)
	}
	isSign := index == 1 && (code == opcodeF32Copysign || code == opcodeF64Copysign)
	if accessesMemory || code>>8 == prefixVector || isSign || code == opcodeI32ReinterpretF32 || code == opcodeI64ReinterpretF64 {
		g.clearNaN(valueType, pickElement(g.random, g.locals[valueType]...))
	}
}

// countLanes returns the bound of each immediate byte of code.
func countLanes(code opcode) int {
	switch {
	case isInRange(code, 0xfd15, 0xfd22): // extract_lane and replace_lane
		return []int{16, 16, 16, 8, 8, 8, 4, 4, 2, 2, 4, 4, 2, 2}[code-0xfd15]
	case isInRange(code, 0xfd54, 0xfd5b): // load_lane and store_lane
		return 16 >> (code % 4)
	}
	return 32
}
