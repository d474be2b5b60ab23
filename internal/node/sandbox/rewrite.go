package sandbox

import (
	"cmp"
	"encoding/binary"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
)

// maxSegmentGap is the longest run of zeros that is cheaper to copy than to skip.
const maxSegmentGap = 1024

// rewriteSections is scanModule, with the data segments merged.
func rewriteSections(module []byte) (sections []section, customSections []byte, err error) {
	sections, customSections, err = scanModule(module)
	// Instructions can name a data segment only if this section is present.
	hasSegmentReferences := slices.ContainsFunc(sections, func(s section) bool { return s.id == sectionDataCount })
	for index, section := range sections {
		if section.id == sectionData && !hasSegmentReferences {
			sections[index].content = mergeDataSegments(section.content)
		}
	}
	return sections, customSections, err
}

type dataSegment struct {
	offset uint32
	data   []byte
}

// parseDataSegments returns nil unless all segments are active, at constant offsets in memory.
func parseDataSegments(content []byte) (segments []dataSegment) {
	var failure *InvalidModuleError
	reader := moduleReader{remaining: content, failure: &failure}
	for range reader.iterateVector {
		if reader.readByte() != 0 || reader.readByte() != opcodeI32Const {
			return nil
		}
		encodedOffset := reader.remaining
		offset := reader.readUint32()
		size := len(encodedOffset) - len(reader.remaining)
		isNegative := size > 0 && encodedOffset[size-1]&0x40 != 0 // the offset is a signed LEB128
		if isNegative || offset > model.MaxMemorySize || reader.readByte() != opcodeEnd {
			return nil
		}
		segments = append(segments, dataSegment{offset, reader.readBytes(reader.readUint32())})
	}
	if failure != nil || len(reader.remaining) > 0 {
		return nil
	}
	return segments
}

// mergeDataSegments joins neighbouring segments of a data section. Go's linker
// emits tens of thousands, and wazero evaluates each at every instantiation.
// If segments overlap, their order matters and content is returned unchanged.
func mergeDataSegments(content []byte) []byte {
	originals := parseDataSegments(content)
	slices.SortStableFunc(originals, func(a, b dataSegment) int { return cmp.Compare(a.offset, b.offset) })
	var segments []dataSegment
	var end uint32
	for _, next := range originals {
		if next.offset < end {
			return content
		}
		if segments == nil || next.offset-end > maxSegmentGap {
			segments, end = append(segments, dataSegment{offset: next.offset}), next.offset
		}
		last := &segments[len(segments)-1]
		last.data = append(append(last.data, make([]byte, next.offset-end)...), next.data...)
		end = next.offset + uint32(len(next.data))
	}
	if segments == nil {
		return content
	}
	merged := binary.AppendUvarint(nil, uint64(len(segments)))
	for _, segment := range segments {
		// Four bytes of LEB128 hold any such offset with the sign bit clear.
		offset := segment.offset
		merged = append(merged, 0, opcodeI32Const, byte(offset)|0x80, byte(offset>>7)|0x80, byte(offset>>14)|0x80, byte(offset>>21), opcodeEnd)
		merged = appendSized(merged, segment.data)
	}
	return merged
}

func appendSized(buffer, content []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(content))), content...)
}
