package sandbox

import (
	"encoding/binary"
	"math"
	"slices"
)

// codeWriter encodes instructions. Its methods return the receiver, for chaining.
type codeWriter struct {
	code []byte
}

func (w *codeWriter) writeOpcodes(codes ...opcode) *codeWriter {
	for _, code := range codes {
		if code > math.MaxUint8 {
			w.code = binary.AppendUvarint(append(w.code, byte(code>>8)), uint64(byte(code)))
		} else {
			w.code = append(w.code, byte(code))
		}
	}
	return w
}

func (w *codeWriter) writeBytes(data ...byte) *codeWriter {
	w.code = append(w.code, data...)
	return w
}

func (w *codeWriter) writeIndexed(code opcode, index uint32) *codeWriter {
	w.code = binary.AppendUvarint(w.writeOpcodes(code).code, uint64(index))
	return w
}

// writeConstant writes i32.const or i64.const.
func (w *codeWriter) writeConstant(code opcode, value int64) *codeWriter {
	w.code = appendSignedInteger(w.writeOpcodes(code).code, value)
	return w
}

func (w *codeWriter) writeVectorConstant(low, high uint64) *codeWriter {
	w.code = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(w.writeOpcodes(opcodeV128Const).code, low), high)
	return w
}

// writeSplatConstant writes a v128.const whose lanes each hold the low laneWidth bits of value.
func (w *codeWriter) writeSplatConstant(laneWidth int, value uint64) *codeWriter {
	return w.writeVectorConstant(repeatLane(laneWidth, value), repeatLane(laneWidth, value))
}

// repeatLane fills 64 bits with the low laneWidth bits of value.
func repeatLane(laneWidth int, value uint64) uint64 {
	mask := uint64(math.MaxUint64) >> (64 - laneWidth)
	return (value & mask) * (math.MaxUint64 / mask)
}

func (w *codeWriter) getLocal(index uint32) *codeWriter { return w.writeIndexed(opcodeLocalGet, index) }
func (w *codeWriter) setLocal(index uint32) *codeWriter { return w.writeIndexed(opcodeLocalSet, index) }
func (w *codeWriter) teeLocal(index uint32) *codeWriter { return w.writeIndexed(opcodeLocalTee, index) }

// appendSignedInteger appends value as a signed LEB128.
func appendSignedInteger(buffer []byte, value int64) []byte {
	for ; value < -64 || value >= 64; value >>= 7 {
		buffer = append(buffer, byte(value)|0x80)
	}
	return append(buffer, byte(value)&0x7f)
}

func encodeSignature(functionType signature) []byte {
	return appendSized(appendSized([]byte{typeFunction}, functionType.parameters), functionType.results)
}

// extendVector returns a copy of an encoded vector, which may be nil, with elements at its end.
func extendVector(vector []byte, elements ...[]byte) []byte {
	count, size := binary.Uvarint(vector)
	return slices.Concat(binary.AppendUvarint(nil, count+uint64(len(elements))), vector[max(0, size):], slices.Concat(elements...))
}

// extendSection appends elements to section id. It can create any section that precedes the data count section.
func extendSection(sections []section, id byte, elements [][]byte) []section {
	index := slices.IndexFunc(sections, func(s section) bool { return s.id == id })
	if index < 0 {
		index = max(0, slices.IndexFunc(sections, func(s section) bool { return s.id > id }))
		sections = slices.Insert(sections, index, section{id: id})
	}
	sections[index].content = extendVector(sections[index].content, elements...)
	return sections
}

func encodeModule(sections []section, customSections []byte) []byte {
	parts := [][]byte{[]byte(moduleHeader)}
	for _, section := range sections {
		parts = append(parts, binary.AppendUvarint([]byte{section.id}, uint64(len(section.content))), section.content)
	}
	return slices.Concat(append(parts, customSections)...)
}
