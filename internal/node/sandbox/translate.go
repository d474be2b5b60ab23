package sandbox

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// translateModule validates module, and returns an equivalent module without the
// instructions that wazero executes incorrectly on architecture, a value of GOARCH.
// It only appends declarations, so every index keeps its meaning. The caps apply to module, not to the result.
func translateModule(module []byte, architecture string) ([]byte, error) {
	sections, customSections, err := rewriteSections(module)
	if err != nil {
		return nil, err
	}
	// An added declaration could make an invalid index valid.
	if err := validateInstructions(encodeModule(sections, customSections)); err != nil {
		return nil, err
	}
	t := translator{workarounds: listWorkarounds(architecture), additions: map[byte][][]byte{}, addedIndexes: map[declarationKey]uint32{}}
	var failure *InvalidModuleError
	for _, section := range sections {
		t.module.addSection(section.id, &moduleReader{section.content, &failure})
	}
	for index, section := range sections {
		if section.id == sectionCode {
			sections[index].content = t.translateFunctions(&moduleReader{section.content, &failure})
		}
	}
	if failure != nil {
		return nil, failure
	}
	if err := t.module.checkElementBounds(); err != nil {
		return nil, err
	}
	for id, elements := range t.additions {
		sections = extendSection(sections, id, elements)
	}
	return encodeModule(sections, customSections), nil
}

// translator applies workarounds to the functions of one module.
type translator struct {
	module      moduleIndex
	workarounds map[opcode]workaround
	// additions holds the elements to append to each section.
	additions map[byte][][]byte
	// addedIndexes holds the index of each added function and global.
	addedIndexes map[declarationKey]uint32
	// expansionSize is the number of bytes that long replacements have written inline, in all functions.
	expansionSize int

	// The remaining fields describe the current function.
	codeWriter
	operands          operandStack
	previous, current instruction
	scratchLocals     []scratchLocal
	// remainingSize is the number of bytes after the current instruction.
	remainingSize int
}

// declarationKey is the instruction for which a function or global was added.
type declarationKey struct {
	opcode  opcode
	operand uint64
}

// scratchLocal is an added local. All workarounds in a function share it, so none may expect it to keep its value.
type scratchLocal struct {
	valueType byte
	number    int
}

func (t *translator) translateFunctions(r *moduleReader) []byte {
	var bodies [][]byte
	for index := range r.iterateVector {
		body := r.readNested()
		bodies = append(bodies, t.translateFunction(&body, t.module.getFunctionSignature(uint64(t.module.importCount+index))))
	}
	return extendVector(nil, bodies...)
}

func (t *translator) translateFunction(body *moduleReader, functionType signature) []byte {
	localTypes, declarations := slices.Clone(functionType.parameters), body.remaining
	for range body.iterateVector {
		count := body.readUint32()
		localTypes = append(localTypes, bytes.Repeat([]byte{body.readByte()}, int(count))...)
	}
	declarations = declarations[:len(declarations)-len(body.remaining)]
	t.operands = operandStack{module: &t.module, localTypes: localTypes, blocks: []controlBlock{{}}}
	t.code, t.scratchLocals = t.code[:0], nil
	for len(t.operands.blocks) > 0 && *body.failure == nil {
		t.previous, t.current = t.current, body.readInstruction()
		t.remainingSize = len(body.remaining)
		if writeReplacement := t.workarounds[t.current.opcode]; writeReplacement != nil {
			writeReplacement(t)
		} else {
			t.copyInstruction()
		}
		t.operands.applyInstruction(&t.current)
	}
	if len(body.remaining) > 0 {
		body.fail("a function has %d bytes after its end", len(body.remaining))
	}
	for _, local := range t.scratchLocals {
		declarations = extendVector(declarations, []byte{1, local.valueType})
	}
	return appendSized(nil, slices.Concat(declarations, t.code))
}

func (t *translator) copyInstruction() { t.writeBytes(t.current.encoding...) }

// reserveLocal returns the index of a scratch local. Different values of number give different locals.
func (t *translator) reserveLocal(valueType byte, number int) uint32 {
	local := scratchLocal{valueType, number}
	if !slices.Contains(t.scratchLocals, local) {
		t.scratchLocals = append(t.scratchLocals, local)
	}
	return uint32(len(t.operands.localTypes) + slices.Index(t.scratchLocals, local))
}

// addElement appends element to section id, and returns the number of elements that were added before it.
func (t *translator) addElement(id byte, element []byte) int {
	t.additions[id] = append(t.additions[id], element)
	return len(t.additions[id]) - 1
}

// declareOnce returns the index that declare returned in the first call with code and the current operand.
func (t *translator) declareOnce(code opcode, declare func() int) uint32 {
	key := declarationKey{code, t.current.operand}
	index, isDeclared := t.addedIndexes[key]
	if !isDeclared {
		index = uint32(declare())
		t.addedIndexes[key] = index
	}
	return index
}

// declareFunction adds a function that applies the current instruction to its parameters, and returns its index.
func (t *translator) declareFunction() int {
	body := codeWriter{code: []byte{0}} // no locals
	for index := range t.current.format.parameters {
		body.getLocal(uint32(index))
	}
	t.addElement(sectionCode, appendSized(nil, body.writeBytes(t.current.encoding...).writeOpcodes(opcodeEnd).code))
	typeIndex := len(t.module.types) + t.addElement(sectionType, encodeSignature(t.current.format.signature))
	return len(t.module.functionTypes) + t.addElement(sectionFunction, binary.AppendUvarint(nil, uint64(typeIndex)))
}

// declareReference adds an immutable global that the current ref.func initializes, and returns its index.
func (t *translator) declareReference() int {
	return t.addGlobal([]byte{typeFuncref, 0}, t.current.encoding)
}

// declareSegmentSize adds a mutable global with the size of the current instruction's element segment, and returns its index.
func (t *translator) declareSegmentSize() int {
	return t.addGlobal([]byte{typeI64, 1}, appendSignedInteger([]byte{opcodeI64Const}, int64(t.getElementSegment().size)))
}

func (t *translator) addGlobal(globalType, initializer []byte) int {
	return len(t.module.globalTypes) + t.addElement(sectionGlobal, slices.Concat(globalType, initializer, []byte{opcodeEnd}))
}

func (t *translator) getElementSegment() elementSegment {
	return getElement(t.module.elementSegments, t.current.operand)
}
