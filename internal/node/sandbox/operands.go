package sandbox

// operandStack tracks the operand types of a validated function, because select does not name its type.
type operandStack struct {
	module     *moduleIndex
	localTypes []byte
	types      []byte
	// blocks starts with the function's body, and is empty after its end.
	blocks []controlBlock
}

type controlBlock struct {
	signature
	// height is the number of operands that belong to the enclosing blocks.
	height int
}

// getType returns the type of the operand that has depth operands above it.
func (s *operandStack) getType(depth int) byte {
	if index := len(s.types) - 1 - depth; index >= s.blocks[len(s.blocks)-1].height {
		return s.types[index]
	}
	return typeUnknown
}

// replaceOperands pops count operands, or fewer in unreachable code, and pushes results.
func (s *operandStack) replaceOperands(count int, results ...byte) {
	s.types = append(s.types[:max(len(s.types)-count, s.blocks[len(s.blocks)-1].height)], results...)
}

func (s *operandStack) applySignature(effect signature) {
	s.replaceOperands(len(effect.parameters), effect.results...)
}

func (s *operandStack) applyInstruction(next *instruction) {
	selectedType := s.getType(1)
	s.applySignature(next.format.signature)
	switch innermost := s.blocks[len(s.blocks)-1]; next.opcode {
	case opcodeBlock, opcodeLoop, opcodeIf:
		blockType := s.getBlockSignature(next)
		s.replaceOperands(len(blockType.parameters))
		s.blocks = append(s.blocks, controlBlock{blockType, len(s.types)})
		s.replaceOperands(0, blockType.parameters...)
	case opcodeElse:
		s.replaceOperands(len(s.types), innermost.parameters...)
	case opcodeEnd:
		s.replaceOperands(len(s.types), innermost.results...)
		s.blocks = s.blocks[:len(s.blocks)-1]
	case opcodeUnreachable, opcodeBr, opcodeBrTable, opcodeReturn:
		s.replaceOperands(len(s.types))
	case opcodeCall:
		s.applySignature(s.module.getFunctionSignature(next.operand))
	case opcodeCallIndirect:
		s.applySignature(getElement(s.module.types, next.operand))
	case opcodeSelect, opcodeTypedSelect:
		s.replaceOperands(1, selectedType)
	case opcodeLocalGet, opcodeLocalTee:
		s.replaceOperands(1, getElement(s.localTypes, next.operand))
	case opcodeGlobalGet:
		s.replaceOperands(1, getElement(s.module.globalTypes, next.operand))
	}
}

func (s *operandStack) getBlockSignature(start *instruction) signature {
	switch {
	case len(start.immediates) > 1 || start.operand < typeEmptyBlock:
		return getElement(s.module.types, start.operand)
	case start.operand == typeEmptyBlock:
		return signature{}
	}
	return signature{results: start.immediates}
}
