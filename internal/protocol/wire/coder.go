package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

var errTruncated = errors.New("unexpected end of data")

// coder appends to data when it encodes and consumes data when it decodes. It
// never writes through its arguments when it encodes, because they are shared.
type coder struct {
	data       []byte
	isDecoding bool
	err        error
	envelopeContext
}

func (c *coder) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.data = nil
}

// require rejects decoded data that breaks an invariant of its type.
func (c *coder) require(isValid bool, invariant string) {
	if c.isDecoding && !isValid {
		c.fail(errors.New("invalid value: expected " + invariant))
	}
}

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

func codeUint[T unsigned](c *coder, value *T) {
	if !c.isDecoding {
		c.data = binary.AppendUvarint(c.data, uint64(*value))
		return
	}
	decoded, size := binary.Uvarint(c.data)
	if size <= 0 {
		c.fail(errTruncated)
		return
	}
	c.data = c.data[size:]
	*value = T(decoded)
	c.require(uint64(*value) == decoded, "an integer within the range of its field")
}

func codeBool(c *coder, value *bool) { codeFlags(c, value) }

// codeFlags codes booleans as the bits of one integer, the first one lowest.
func codeFlags(c *coder, flags ...*bool) {
	packed := packFlags(flags)
	codeUint(c, &packed)
	unpackFlags(c, packed, flags)
}

func packFlags(flags []*bool) (packed uint64) {
	for index, flag := range flags {
		if *flag {
			packed |= 1 << index
		}
	}
	return packed
}

func unpackFlags(c *coder, packed uint64, flags []*bool) {
	if !c.isDecoding {
		return
	}
	c.require(packed>>len(flags) == 0, "no unknown flag")
	for index, flag := range flags {
		*flag = packed>>index&1 != 0
	}
}

// codeSparseUints codes a bit for each of up to 64 values, and then those that are not 0.
func codeSparseUints[T unsigned](c *coder, values ...*T) {
	var mask uint64
	for index, value := range values {
		mask |= min(uint64(*value), 1) << index
	}
	codeUint(c, &mask)
	c.require(mask>>len(values) == 0, "no unknown flag")
	for index, value := range values {
		codeIf(c, mask>>index&1 != 0, value, codeUint)
	}
}

// codeRandomUint codes a value whose high bits are rarely 0, in 8 bytes.
func codeRandomUint(c *coder, value *uint64) { codeFixedUint(c, value, 8) }

// codeShortHash codes the 56 bits by which messages name a view.
func codeShortHash(c *coder, hash *uint64) { codeFixedUint(c, hash, 7) }

func codeFixedUint(c *coder, value *uint64, size int) {
	var array [8]byte
	binary.LittleEndian.PutUint64(array[:], *value)
	codeArray(c, array[:size])
	if c.isDecoding {
		*value = binary.LittleEndian.Uint64(array[:])
	}
}

// codeIf codes a value whose presence an earlier flag has coded.
func codeIf[T any](c *coder, isPresent bool, value *T, codeValue func(*coder, *T)) {
	if isPresent {
		codeValue(c, value)
	}
}

// codeArray codes a byte array whose length both sides know.
func codeArray(c *coder, array []byte) {
	switch {
	case !c.isDecoding:
		c.data = append(c.data, array...)
	case len(c.data) < len(array):
		c.fail(errTruncated)
	default:
		c.data = c.data[copy(array, c.data):]
	}
}

// codeLength bounds a decoded length by the remaining data, so that memory grows only with the input.
func codeLength(c *coder, length int) int {
	number := uint64(length)
	codeUint(c, &number)
	if c.isDecoding && number > uint64(len(c.data)) {
		c.fail(errTruncated)
		return 0
	}
	return int(number)
}

func codeBytes(c *coder, value *[]byte) {
	if length := codeLength(c, len(*value)); c.isDecoding && length > 0 {
		*value = make([]byte, length)
	}
	codeArray(c, *value)
}

func codeString(c *coder, value *string) { codeStringBytes(c, value, codeLength(c, len(*value))) }

// codeStringBytes codes a string whose length both sides know.
func codeStringBytes(c *coder, value *string, length int) {
	switch {
	case !c.isDecoding:
		c.data = append(c.data, *value...)
	case len(c.data) < length:
		c.fail(errTruncated)
	default:
		*value, c.data = string(c.data[:length]), c.data[length:]
	}
}

func codeList[S ~[]T, T any](c *coder, list *S, codeElement func(*coder, *T)) {
	length := codeLength(c, len(*list))
	if c.isDecoding && length > 0 {
		*list = make(S, 0, min(length, 64))
	}
	for index := 0; index < length && c.err == nil; index++ {
		if c.isDecoding {
			*list = append(*list, *new(T))
		}
		codeElement(c, &(*list)[index])
	}
}

// codeRequired codes the target of a pointer that is never nil.
func codeRequired[T any](c *coder, pointer **T, codeValue func(*coder, *T)) {
	if c.isDecoding {
		*pointer = new(T)
	}
	codeValue(c, *pointer)
}

func codeOptional[T any](c *coder, pointer **T, codeValue func(*coder, *T)) {
	isPresent := *pointer != nil
	codeBool(c, &isPresent)
	if isPresent {
		codeRequired(c, pointer, codeValue)
	}
}

// Format is the encoding of one type.
type Format[T any] struct {
	name string
	code func(*coder, *T)
}

// Append appends the encoding of value to buffer.
func (f Format[T]) Append(buffer []byte, value *T) []byte {
	return f.encode(coder{data: buffer}, value)
}

func (f Format[T]) encode(c coder, value *T) []byte {
	f.code(&c, value)
	return c.data
}

// Decode parses all of data. The result shares no memory with data.
func (f Format[T]) Decode(data []byte) (*T, error) { return f.decode(data, envelopeContext{}) }

func (f Format[T]) decode(data []byte, context envelopeContext) (*T, error) {
	c := coder{data: data, isDecoding: true, envelopeContext: context}
	value := new(T)
	f.code(&c, value)
	c.require(len(c.data) == 0, "no trailing bytes")
	if c.err != nil {
		return nil, fmt.Errorf("decode %s of %d bytes: %w", f.name, len(data), c.err)
	}
	return value, nil
}
