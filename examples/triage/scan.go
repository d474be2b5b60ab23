package main

import (
	"math"
	"slices"
)

// coarseCoefficientEnd is the zigzag index after the coefficients whose two frequencies sum to at most 3.
const coarseCoefficientEnd = 10

// naturalOrder maps a zigzag index to 8*vertical + horizontal frequency.
var naturalOrder = func() (order [64]uint8) {
	index := 0
	for diagonal := range 15 {
		for step := range diagonal + 1 {
			vertical := step
			if diagonal%2 == 0 {
				vertical = diagonal - step
			}
			if horizontal := diagonal - vertical; vertical < 8 && horizontal < 8 {
				order[index] = uint8(8*vertical + horizontal)
				index++
			}
		}
	}
	return order
}()

type scanComponent struct {
	*component
	dcTable, acTable *huffmanTable
	quantization     *[64]int32
	prediction       int32
}

// scan decodes the zigzag indices from firstIndex to lastIndex, without their lowest shift bits.
type scan struct {
	components            []scanComponent
	firstIndex, lastIndex int
	shift                 byte
	reader                bitReader
	// emptyBlockCount is the rest of a progressive scan's run of blocks without coefficients.
	emptyBlockCount int32
	energies        *[64]uint64
}

func (d *decoder) readScan(header []byte) error {
	if len(header) < 6 || len(header) != 4+2*int(header[0]) {
		return makeSegmentError(markerStartOfScan)
	}
	s := &scan{lastIndex: 63, reader: bitReader{source: d.reader}, energies: &d.lumaEnergies}
	parameters := header[len(header)-3:]
	if d.isProgressive {
		s.firstIndex, s.lastIndex, s.shift = int(parameters[0]), int(parameters[1]), parameters[2]&15
		if isRefinement := parameters[2]>>4 != 0; isRefinement {
			return nil // its low bits would need all earlier coefficients in memory
		}
	}
	for fields := header[1 : len(header)-3]; len(fields) > 0; fields = fields[2:] {
		index := slices.IndexFunc(d.components, func(c *component) bool { return c.id == fields[0] })
		dcTable, acTable := d.huffman[0][fields[1]>>4&3], d.huffman[1][fields[1]&3]
		if index < 0 || s.lastIndex > 63 || s.firstIndex == 0 && dcTable == nil || s.lastIndex > 0 && acTable == nil {
			return makeSegmentError(markerStartOfScan)
		}
		c := d.components[index]
		c.hasMeans = c.hasMeans || s.firstIndex == 0
		s.components = append(s.components, scanComponent{component: c, dcTable: dcTable, acTable: acTable, quantization: &d.quantization[c.quantizationIndex]})
	}
	return d.readUnits(s)
}

// readUnits decodes the minimum coded units of s. With one component, a unit is one block.
func (d *decoder) readUnits(s *scan) error {
	unitsPerRow, rowCount := divideRoundingUp(d.width, 8*d.maxHorizontal), divideRoundingUp(d.height, 8*d.maxVertical)
	isInterleaved := len(s.components) > 1
	if c := s.components[0]; !isInterleaved {
		unitsPerRow, rowCount = divideRoundingUp(d.width*c.horizontalSampling, 8*d.maxHorizontal), divideRoundingUp(d.height*c.verticalSampling, 8*d.maxVertical)
	}
	for unit := range unitsPerRow * rowCount {
		if d.restartInterval > 0 && unit > 0 && unit%d.restartInterval == 0 {
			if err := d.restartScan(s, unit/d.restartInterval-1); err != nil {
				return err
			}
		}
		for index := range s.components {
			c := &s.components[index]
			width, height := 1, 1
			if isInterleaved {
				width, height = c.horizontalSampling, c.verticalSampling
			}
			firstBlock := unit/unitsPerRow*height*c.blocksPerRow + unit%unitsPerRow*width
			for row := range height {
				for column := range width {
					s.readBlock(c, firstBlock+row*c.blocksPerRow+column)
				}
			}
		}
		if err := s.reader.getError(); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) restartScan(s *scan, restartIndex int) error {
	marker, err := d.findMarker()
	if err != nil {
		return errTruncated
	}
	if marker != markerFirstRestart+byte(restartIndex%8) {
		return errCorrupt
	}
	s.reader, s.emptyBlockCount = bitReader{source: d.reader}, 0
	for index := range s.components {
		s.components[index].prediction = 0
	}
	return nil
}

func (s *scan) readBlock(c *scanComponent, block int) {
	reader := &s.reader
	if s.firstIndex == 0 {
		c.prediction += reader.readSigned(reader.readSymbol(c.dcTable) & 15)
		// The middle of the range that the missing low bits could give.
		c.means[block] = int16((c.prediction<<(s.shift+1) + 1<<s.shift - 1) * c.quantization[0] / 2)
	}
	if s.emptyBlockCount > 0 {
		s.emptyBlockCount--
		return
	}
	for index := max(1, s.firstIndex); index <= s.lastIndex; index++ {
		symbol := reader.readSymbol(c.acTable)
		zeroCount, bitCount := symbol>>4, symbol&15
		if bitCount == 0 && zeroCount < 15 {
			s.emptyBlockCount = 1<<zeroCount + reader.readBits(zeroCount) - 1
			return
		}
		if index += int(zeroCount); index > s.lastIndex {
			reader.err = errCorrupt
			return
		}
		value := reader.readSigned(bitCount)
		if c.textures == nil || value == 0 {
			continue
		}
		magnitude := (uint64(max(value, -value))<<(s.shift+1) + 1<<s.shift - 1) * uint64(c.quantization[index]) / 2
		s.energies[naturalOrder[index]] += magnitude * magnitude
		if index < coarseCoefficientEnd {
			c.textures[block] = uint16(min(uint64(c.textures[block])+magnitude, math.MaxUint16))
		}
	}
}
