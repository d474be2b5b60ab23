package source

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"unicode/utf16"
	"unicode/utf8"
)

const inputBufferSize = 32 << 10

// input is a buffered reader that can take back what a decoder has read ahead.
type input struct {
	source io.Reader
	buffer []byte
	offset int
	err    error
}

// peek returns the next size bytes without consuming them, or fewer at the end of the input.
func (in *input) peek(size int) []byte {
	for len(in.buffer)-in.offset < size && in.err == nil {
		unread := in.buffer[in.offset:]
		if cap(in.buffer) < inputBufferSize {
			in.buffer = make([]byte, inputBufferSize)
		}
		buffer := in.buffer[:cap(in.buffer)]
		length := copy(buffer, unread)
		var count int
		count, in.err = in.source.Read(buffer[length:])
		in.buffer, in.offset = buffer[:length+count], 0
	}
	return in.buffer[in.offset:min(len(in.buffer), in.offset+size)]
}

func (in *input) Read(destination []byte) (int, error) {
	if in.offset == len(in.buffer) && in.err == nil && len(destination) >= inputBufferSize {
		in.buffer, in.offset = in.buffer[:0], 0
		return in.source.Read(destination)
	}
	if len(in.peek(1)) == 0 {
		return 0, in.err
	}
	count := copy(destination, in.buffer[in.offset:])
	in.offset += count
	return count, nil
}

func (in *input) ReadByte() (byte, error) {
	if in.offset == len(in.buffer) && len(in.peek(1)) == 0 {
		return 0, in.err
	}
	in.offset++
	return in.buffer[in.offset-1], nil
}

// unread takes back the last bytes that were read.
func (in *input) unread(data []byte) {
	if len(data) <= in.offset {
		in.offset -= len(data)
		return
	}
	in.buffer, in.offset = slices.Concat(data, in.buffer[in.offset:]), 0
}

// skipSpace discards white space, UTF-8 byte-order marks and the record separators of RFC 8142, and returns the next bytes.
func (in *input) skipSpace() []byte {
	for {
		prefix := in.peek(16)
		spaceLength := len(prefix) - len(bytes.TrimLeft(prefix, " \t\r\n\x1e\ufeff"))
		if spaceLength == 0 {
			return prefix
		}
		in.offset += spaceLength
	}
}

// utf16Reader converts UTF-16 to UTF-8 up to the next compiled layer, which the node may append to any input.
type utf16Reader struct {
	source  *input
	order   binary.ByteOrder
	pending []byte
}

func (u *utf16Reader) Read(destination []byte) (int, error) {
	for len(u.pending) < len(destination) {
		units := u.source.peek(len(CompiledPrefix))
		if len(units) < 2 || string(units) == CompiledPrefix {
			break
		}
		character := rune(u.order.Uint16(units))
		if utf16.IsSurrogate(character) && len(units) >= 4 {
			character = utf16.DecodeRune(character, rune(u.order.Uint16(units[2:])))
			u.source.offset += 2
		}
		u.source.offset += 2
		u.pending = utf8.AppendRune(u.pending, character)
	}
	if len(u.pending) == 0 {
		return 0, io.EOF
	}
	count := copy(destination, u.pending)
	u.pending = append(u.pending[:0], u.pending[count:]...)
	return count, nil
}
