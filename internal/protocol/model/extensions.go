package model

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
)

// ExtensionTag identifies a field within the Extensions of one type. A tag is never reused.
type ExtensionTag uint64

// Extensions holds the fields that later releases add to a value, so that a build that does
// not know them stores, hashes and forwards them unchanged. Each field is its tag and its
// length, both varints, and its bytes. Tags ascend. The zero value has no field.
type Extensions string

// ExtensionFields is the decoded form of Extensions.
type ExtensionFields map[ExtensionTag]string

// Encode returns the one encoding of the fields.
func (f ExtensionFields) Encode() Extensions {
	var data []byte
	for _, tag := range slices.Sorted(maps.Keys(f)) {
		data = binary.AppendUvarint(data, uint64(tag))
		data = binary.AppendUvarint(data, uint64(len(f[tag])))
		data = append(data, f[tag]...)
	}
	return Extensions(data)
}

// Decode returns the fields up to the first truncated one.
func (e Extensions) Decode() ExtensionFields {
	fields := ExtensionFields{}
	for data := []byte(e); ; {
		tag, tagSize := binary.Uvarint(data)
		if tagSize <= 0 {
			return fields
		}
		length, lengthSize := binary.Uvarint(data[tagSize:])
		if lengthSize <= 0 || length > uint64(len(data)-tagSize-lengthSize) {
			return fields
		}
		data = data[tagSize+lengthSize:]
		fields[ExtensionTag(tag)], data = string(data[:length]), data[length:]
	}
}

// IsValid reports whether e is a result of ExtensionFields.Encode.
func (e Extensions) IsValid() bool { return e == "" || e.Decode().Encode() == e }

// Merge returns the fields of both. Of two values with one tag it keeps the longer, or else the
// bytewise greater, which is the maximum of big-endian integers without leading zeros.
func (e Extensions) Merge(other Extensions) Extensions {
	if other == "" || other == e {
		return e
	}
	fields := e.Decode()
	for tag, value := range other.Decode() {
		if cmp.Or(cmp.Compare(len(value), len(fields[tag])), cmp.Compare(value, fields[tag])) >= 0 {
			fields[tag] = value
		}
	}
	return fields.Encode()
}

// WithField returns e with value under tag.
func (e Extensions) WithField(tag ExtensionTag, value string) Extensions {
	fields := e.Decode()
	fields[tag] = value
	return fields.Encode()
}
