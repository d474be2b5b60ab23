package triage_test

import (
	"encoding/binary"
	"slices"
	"testing"
)

// scanWriter writes entropy-coded data.
type scanWriter struct {
	data     []byte
	bitCount int
}

// writeBits takes a string of 0 and 1. It requires that no byte becomes 0xff.
func (w *scanWriter) writeBits(bits string) {
	for _, bit := range []byte(bits) {
		if w.bitCount%8 == 0 {
			w.data = append(w.data, 0)
		}
		w.data[len(w.data)-1] |= (bit - '0') << (7 - w.bitCount%8)
		w.bitCount++
	}
}

// encodeFaintTexture returns a greyscale progressive photo whose blocks have 2 at the zigzag indexes 1 and 2, and 1 at 3 and 5.
// The last two, which are its fine detail, are only in the refinement scan if isRefined.
func encodeFaintTexture(width, height int, isRefined bool) []byte {
	const endOfBlock, nextIsOne, secondIsOne, nextIsTwo = "00", "011", "101", "11010"
	photo := []byte{0xff, 0xd8}
	addSegment := func(marker byte, content ...byte) {
		photo = append(binary.BigEndian.AppendUint16(append(photo, 0xff, marker), uint16(len(content)+2)), content...)
	}
	addScan := func(firstIndex, lastIndex, shifts byte, blockBits string) {
		addSegment(0xda, 1, 1, 0, firstIndex, lastIndex, shifts)
		var writer scanWriter
		for range width / 8 * (height / 8) {
			writer.writeBits(blockBits)
		}
		photo = append(photo, writer.data...)
	}
	addSegment(0xdb, append([]byte{0}, slices.Repeat([]byte{16}, 64)...)...)
	addSegment(0xc2, 8, byte(height>>8), byte(height), byte(width>>8), byte(width), 1, 1, 0x11, 0)
	addSegment(0xc4, slices.Concat([]byte{0x00, 1}, make([]byte, 15), []byte{0})...)
	addSegment(0xc4, slices.Concat([]byte{0x10, 0, 3, 1}, make([]byte, 13), []byte{0x00, 0x01, 0x11, 0x02})...)
	addScan(0, 0, 0, "0")
	if isRefined {
		addScan(1, 63, 0x01, nextIsOne+nextIsOne+endOfBlock)
		addScan(1, 63, 0x10, nextIsOne+"00"+secondIsOne+endOfBlock) // with the low bits of the first two
	} else {
		addScan(1, 63, 0x00, nextIsTwo+nextIsTwo+nextIsOne+secondIsOne+endOfBlock)
	}
	return append(photo, 0xff, 0xd9)
}

// The sizes keep all coefficients, all masks and only some masks.
func TestRefinementScansCountAsDetail(t *testing.T) {
	for _, size := range [][2]int{{480, 360}, {4000, 3000}, {12000, 9000}} {
		actual, expected := runTriage(t, encodeFaintTexture(size[0], size[1], true)), runTriage(t, encodeFaintTexture(size[0], size[1], false))
		if actual.Blur > 0.1 || expected.Blur != 0 {
			t.Errorf("%v: blur is %v with a refinement scan and %v without; expected at most 0.1 and 0", size, actual.Blur, expected.Blur)
		}
	}
}
