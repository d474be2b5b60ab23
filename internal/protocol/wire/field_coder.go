package wire

import (
	"encoding/binary"
	"slices"
)

// A field block holds the tagged fields of a stored value. Each field is its tag and its size, both varints, and its
// bytes. Tags ascend. A field with the zero value is omitted, and so is an empty block, so a new field changes neither
// the encoding nor the hash of a value that lacks it. A decoder skips a tag that it does not know.

// fieldTag identifies a field within the block of one type.
type fieldTag uint64

// codeField codes a value whose zero value is omitted.
func codeField[T comparable](c *coder, tag fieldTag, value *T, codeValue func(*coder, *T)) {
	var zero T
	codeFieldIf(c, tag, *value != zero, value, codeValue)
}

// codeFlagField codes true as a field without bytes.
func codeFlagField(c *coder, tag fieldTag, flag *bool) {
	codeField(c, tag, flag, func(c *coder, flag *bool) {
		if c.isDecoding {
			*flag = true
		}
	})
}

// codeStringField codes a string that takes the whole field.
func codeStringField(c *coder, tag fieldTag, value *string) {
	codeField(c, tag, value, func(c *coder, value *string) { codeStringBytes(c, value, len(c.data)) })
}

// codePointerField codes the target of a pointer that may be nil.
func codePointerField[T any](c *coder, tag fieldTag, pointer **T, codeValue func(*coder, *T)) {
	codeField(c, tag, pointer, func(c *coder, pointer **T) { codeRequired(c, pointer, codeValue) })
}

// codeListField codes a list that takes the whole field. Each element must take at least one byte.
func codeListField[S ~[]T, T any](c *coder, tag fieldTag, list *S, codeElement func(*coder, *T)) {
	codeFieldIf(c, tag, len(*list) > 0, list, func(c *coder, list *S) { codeTrailingList(c, list, codeElement) })
}

// codeTrailingList codes a list without its length, because it takes the rest of the data.
func codeTrailingList[S ~[]T, T any](c *coder, list *S, codeElement func(*coder, *T)) {
	for index := 0; index < len(*list) || c.isDecoding && len(c.data) > 0; index++ {
		if c.isDecoding {
			*list = append(*list, *new(T))
		}
		codeElement(c, &(*list)[index])
	}
}

// codeFieldIf encodes value if shouldEncode, and decodes it if the block in c.data has tag.
func codeFieldIf[T any](c *coder, tag fieldTag, shouldEncode bool, value *T, codeValue func(*coder, *T)) {
	if !c.isDecoding {
		if shouldEncode {
			c.data = binary.AppendUvarint(c.data, uint64(tag))
			start := len(c.data)
			codeValue(c, value)
			var size [binary.MaxVarintLen64]byte
			c.data = slices.Insert(c.data, start, binary.AppendUvarint(size[:0], uint64(len(c.data)-start))...)
		}
		return
	}
	block := c.data
	for len(c.data) > 0 {
		if nextTag, data := decodeNextField(c); nextTag == tag && c.err == nil {
			c.data = data
			codeValue(c, value)
			c.require(len(c.data) == 0, "no trailing bytes in a tagged field")
		}
	}
	if c.err == nil {
		c.data = block
	}
}

func decodeNextField(c *coder) (tag fieldTag, data []byte) {
	codeUint(c, &tag)
	return tag, decodeSizedBytes(c)
}

// decodeSizedBytes returns a part of c.data, without copying it.
func decodeSizedBytes(c *coder) (data []byte) {
	size := codeLength(c, 0)
	data, c.data = c.data[:size], c.data[size:]
	return data
}

// encodeFieldBlock returns the block of owner, which is empty if c decodes or no field is set.
func encodeFieldBlock[V any](c *coder, owner *V, codeFields func(*coder, *V)) (block string) {
	if c.isDecoding {
		return ""
	}
	start := len(c.data)
	codeFields(c, owner)
	block, c.data = string(c.data[start:]), c.data[:start]
	return block
}

// codeFieldBlock encodes the nonempty result of encodeFieldBlock, or decodes a block into owner.
func codeFieldBlock[V any](c *coder, block string, owner *V, codeFields func(*coder, *V)) {
	if !c.isDecoding {
		codeString(c, &block)
		return
	}
	data := decodeSizedBytes(c)
	rest := c.data
	c.data = data
	for previousTag := fieldTag(0); len(c.data) > 0; {
		tag, _ := decodeNextField(c)
		c.require(tag > previousTag, "tagged fields in ascending order")
		previousTag = tag
	}
	if c.err == nil {
		c.data = data
		codeFields(c, owner)
	}
	if c.err == nil {
		c.data = rest
	}
}

// codeUintAndFields codes a value of bitCount bits. The bit above them says that the field block of owner follows.
func codeUintAndFields[T unsigned, V any](c *coder, value *T, bitCount int, owner *V, codeFields func(*coder, *V)) {
	packed, blockBit, block := uint64(*value), uint64(1)<<bitCount, encodeFieldBlock(c, owner, codeFields)
	if block != "" {
		packed |= blockBit
	}
	codeUint(c, &packed)
	c.require(packed < 2*blockBit, "no unknown flag")
	if packed&blockBit != 0 {
		codeFieldBlock(c, block, owner, codeFields)
	}
	if c.isDecoding {
		*value = T(packed &^ blockBit)
	}
}

// codeFlagsAndFields is codeFlags, followed by the field block of owner. The number of flags is part of the format.
func codeFlagsAndFields[V any](c *coder, owner *V, codeFields func(*coder, *V), flags ...*bool) {
	packed := packFlags(flags)
	codeUintAndFields(c, &packed, len(flags), owner, codeFields)
	unpackFlags(c, packed, flags)
}
