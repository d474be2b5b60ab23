package main

import (
	"bufio"
	"bytes"
	"errors"
)

const (
	maxCodeLength = 16
	// lookupBits is the length up to which a code is decoded by one table lookup.
	lookupBits = 9
)

var errCorrupt = errors.New("the JPEG file's image data is corrupt")

type huffmanTable struct {
	// lookup maps the next lookupBits bits to length<<8 | symbol, or to 0 for a longer code.
	lookup [1 << lookupBits]uint16
	// A code of a given length is below codeLimits[length], and its symbol is symbols[code+symbolOffsets[length]].
	codeLimits, symbolOffsets [maxCodeLength + 1]int
	symbols                   []byte
}

// parseHuffmanTable reads 16 code counts and their symbols. The table is nil if they are invalid.
func parseHuffmanTable(data []byte) (table *huffmanTable, rest []byte) {
	if len(data) < maxCodeLength {
		return nil, nil
	}
	table = &huffmanTable{}
	symbols := data[maxCodeLength:]
	code, symbolIndex := 0, 0
	for length := 1; length <= maxCodeLength; length++ {
		count := int(data[length-1])
		if code+count > 1<<length || symbolIndex+count > len(symbols) {
			return nil, nil
		}
		table.symbolOffsets[length], table.codeLimits[length] = symbolIndex-code, code+count
		for range count {
			if shift := lookupBits - length; shift >= 0 {
				for suffix := range 1 << shift {
					table.lookup[code<<shift|suffix] = uint16(length)<<8 | uint16(symbols[symbolIndex])
				}
			}
			code, symbolIndex = code+1, symbolIndex+1
		}
		code <<= 1
	}
	table.symbols = bytes.Clone(symbols[:symbolIndex])
	return table, symbols[symbolIndex:]
}

// bitReader reads entropy-coded data up to the next marker. After an error it returns zeros.
type bitReader struct {
	source   *bufio.Reader
	bits     uint64 // left-aligned
	bitCount int    // negative after reading past the data
	err      error
}

// refill loads as many bytes as fit, without consuming a marker.
func (r *bitReader) refill() {
	window, _ := r.source.Peek(16)
	index := 0
	for r.bitCount >= 0 && r.bitCount <= 56 && index+1 < len(window) {
		value := window[index]
		if value == 0xff {
			if window[index+1] != 0 {
				break
			}
			index++
		}
		index++
		r.bits |= uint64(value) << (56 - r.bitCount)
		r.bitCount += 8
	}
	_, _ = r.source.Discard(index) // these bytes are buffered
}

// readSymbol leaves enough bits loaded for the readBits that follows it.
func (r *bitReader) readSymbol(table *huffmanTable) byte {
	if r.bitCount < 2*maxCodeLength {
		r.refill()
	}
	if entry := table.lookup[r.bits>>(64-lookupBits)]; entry != 0 {
		r.readBits(byte(entry >> 8))
		return byte(entry)
	}
	for length := lookupBits + 1; length <= maxCodeLength; length++ {
		if code := int(r.bits >> (64 - length)); code < table.codeLimits[length] {
			r.readBits(byte(length))
			return table.symbols[code+table.symbolOffsets[length]]
		}
	}
	r.err = errCorrupt
	return 0
}

func (r *bitReader) readBits(count byte) int32 {
	value := int32(r.bits >> (64 - count))
	r.bits <<= count
	r.bitCount -= int(count)
	return value
}

// readSigned reads a coefficient of the given bit count (T.81, figure F.12).
func (r *bitReader) readSigned(count byte) int32 {
	value := r.readBits(count)
	if count > 0 && value < 1<<(count-1) {
		value += 1 - 1<<count
	}
	return value
}

func (r *bitReader) getError() error {
	if r.bitCount >= 0 {
		return r.err
	}
	if _, err := r.source.Peek(2); err != nil {
		return errTruncated
	}
	return errCorrupt
}
