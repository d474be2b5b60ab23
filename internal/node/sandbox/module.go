package sandbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"cepheid.example/ceres/internal/protocol/model"
)

// Caps on a module's structure. Each bounds a cost that lies outside the guest's
// linear memory and CPU time; see docs/sandbox.md.
const (
	maxFunctionSize   = 256 << 10
	maxFunctionLocals = 10_000
	maxTableCount     = 4
	maxTableEntries   = 100_000
)

const (
	moduleHeader = "\x00asm\x01\x00\x00\x00"
	pageSize     = 64 << 10

	sectionCustom    = 0
	sectionType      = 1
	sectionImport    = 2
	sectionFunction  = 3
	sectionTable     = 4
	sectionMemory    = 5
	sectionGlobal    = 6
	sectionExport    = 7
	sectionStart     = 8
	sectionElement   = 9
	sectionCode      = 10
	sectionData      = 11
	sectionDataCount = 12

	kindFunction = 0
	typeFuncref  = 0x70
	typeExtern   = 0x6f
)

// ValidateModule checks the structure of module without compiling it, in linear
// time. It returns nil or an *InvalidModuleError. A module that passes can still
// fail Pool.Prepare, which also checks types and instructions.
func ValidateModule(module []byte) error {
	_, _, err := scanModule(module)
	return err
}

// section is a standard section of a module.
type section struct {
	id      byte
	content []byte
}

// scanModule validates module and returns its standard sections, in which no
// table can exceed maxTableEntries: WebAssembly allows any table.grow to fail.
// It also returns the custom sections, encoded.
func scanModule(module []byte) (sections []section, customSections []byte, err error) {
	var failure *InvalidModuleError
	reader := moduleReader{remaining: module, failure: &failure}
	if len(module) > model.MaxPayloadSize {
		reader.fail("it has %d bytes; the limit is %d", len(module), model.MaxPayloadSize)
	}
	if !bytes.HasPrefix(module, []byte(moduleHeader)) {
		reader.fail("it does not start with the header of a WebAssembly 1 module; build it for WASI preview 1")
	}
	reader.readBytes(uint32(len(moduleHeader)))
	var isSeen [sectionDataCount + 1]bool
	hasEntryPoint := false
	for len(reader.remaining) > 0 && failure == nil {
		start := len(module) - len(reader.remaining)
		id := reader.readByte()
		content := reader.readNested()
		if id == sectionCustom {
			customSections = append(customSections, module[start:len(module)-len(reader.remaining)]...)
			continue
		}
		if id > sectionDataCount || isSeen[id] {
			reader.fail("section %d at offset %d is unsupported or repeated", id, start)
			break
		}
		isSeen[id] = true
		sections = append(sections, section{id, content.remaining})
		switch id {
		case sectionImport:
			content.scanImports()
		case sectionTable:
			sections[len(sections)-1].content = content.scanTables()
		case sectionMemory:
			content.scanMemories()
		case sectionExport:
			hasEntryPoint = content.scanExports()
		case sectionCode:
			content.scanFunctions()
		case sectionStart, sectionDataCount:
		default:
			content.readCount()
		}
	}
	if !hasEntryPoint {
		reader.fail("it exports no function _start; build it as a WASI command, not as a library")
	}
	if failure != nil {
		return nil, nil, failure
	}
	return sections, customSections, nil
}

func (r *moduleReader) scanImports() (typeIndexes []uint32) {
	for range r.iterateVector {
		moduleName, name := r.readName(), r.readName()
		if kind := r.readByte(); kind != kindFunction || moduleName != wasi_snapshot_preview1.ModuleName {
			r.fail("it imports %.64q from %.64q; only the functions of %s are available", name, moduleName, wasi_snapshot_preview1.ModuleName)
		}
		typeIndexes = append(typeIndexes, r.readUint32())
	}
	return typeIndexes
}

func (r *moduleReader) scanTables() (boundedTables []byte) {
	boundedTables = []byte{0}
	for index := range r.iterateVector {
		elementType := r.readByte()
		if elementType != typeFuncref && elementType != typeExtern {
			r.fail("table %d has the unsupported element type %#x", index, elementType)
		}
		minimum, maximum := r.readLimits()
		if index >= maxTableCount || minimum > maxTableEntries {
			r.fail("table %d has %d entries; the limit is %d tables of %d entries", index, minimum, maxTableCount, maxTableEntries)
		}
		boundedTables[0]++
		boundedTables = binary.AppendUvarint(append(boundedTables, elementType, 1), uint64(minimum))
		boundedTables = binary.AppendUvarint(boundedTables, uint64(min(maximum, maxTableEntries)))
	}
	return boundedTables
}

func (r *moduleReader) scanMemories() {
	for range r.iterateVector {
		if minimum, _ := r.readLimits(); minimum > model.MaxMemorySize/pageSize {
			r.fail("its initial memory is %d bytes; the limit is %d", uint64(minimum)*pageSize, model.MaxMemorySize)
			(*r.failure).Limit = model.LimitMemory
		}
	}
}

func (r *moduleReader) scanExports() (hasEntryPoint bool) {
	for range r.iterateVector {
		name, kind := r.readName(), r.readByte()
		r.readUint32()
		hasEntryPoint = hasEntryPoint || name == "_start" && kind == kindFunction
	}
	return hasEntryPoint
}

func (r *moduleReader) scanFunctions() {
	for index := range r.iterateVector {
		body := r.readNested()
		if len(body.remaining) > maxFunctionSize {
			r.fail("function %d has %d bytes of code; the limit is %d", index, len(body.remaining), maxFunctionSize)
		}
		var localCount uint64
		for range body.iterateVector {
			localCount += uint64(body.readUint32())
			if valueType := body.readByte(); valueType < typeExtern {
				r.fail("function %d has a local of the unsupported type %#x", index, valueType)
			}
		}
		if localCount > maxFunctionLocals {
			r.fail("function %d has %d locals; the limit is %d", index, localCount, maxFunctionLocals)
		}
	}
}

// moduleReader decodes the WebAssembly binary format. It shares its first
// failure with the readers nested in it; after that, all reads return zero.
type moduleReader struct {
	remaining []byte
	failure   **InvalidModuleError
}

func (r *moduleReader) fail(format string, arguments ...any) {
	if *r.failure == nil {
		*r.failure = &InvalidModuleError{Reason: fmt.Sprintf(format, arguments...)}
	}
}

func (r *moduleReader) readBytes(size uint32) []byte {
	if uint64(size) > uint64(len(r.remaining)) {
		r.fail("it is truncated: a field needs %d bytes and %d remain", size, len(r.remaining))
	}
	if *r.failure != nil {
		return nil
	}
	field := r.remaining[:size]
	r.remaining = r.remaining[size:]
	return field
}

func (r *moduleReader) readByte() byte {
	if field := r.readBytes(1); field != nil {
		return field[0]
	}
	return 0
}

func (r *moduleReader) readUint32() uint32 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 || size > binary.MaxVarintLen32 || value > math.MaxUint32 {
		r.fail("it has a truncated or malformed integer")
	}
	if r.readBytes(uint32(size)) == nil {
		return 0
	}
	return uint32(value)
}

func (r *moduleReader) readName() string { return string(r.readBytes(r.readUint32())) }

func (r *moduleReader) readNested() moduleReader {
	return moduleReader{remaining: r.readBytes(r.readUint32()), failure: r.failure}
}

func (r *moduleReader) readLimits() (minimum, maximum uint32) {
	flags := r.readByte()
	if flags > 1 {
		r.fail("it uses shared or 64-bit memory (limits flags %#x)", flags)
	}
	minimum = r.readUint32()
	if flags == 0 {
		return minimum, math.MaxUint32
	}
	return minimum, r.readUint32()
}

// readCount reads the length of a vector, whose elements have at least one byte each.
func (r *moduleReader) readCount() uint32 {
	count := r.readUint32()
	if uint64(count) > uint64(len(r.remaining)) {
		r.fail("it is truncated: a vector has %d elements in %d bytes", count, len(r.remaining))
	}
	return count
}

// iterateVector yields each index of a vector; the loop body reads the element.
func (r *moduleReader) iterateVector(yield func(index uint32) bool) {
	for index := range r.readCount() {
		if *r.failure != nil || !yield(index) {
			return
		}
	}
}
