package main

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strconv"
)

// A full decode of 12 megapixels needs 18 MB. This decoder streams the file and
// keeps, per 8x8 block, only the mean (the DC coefficient) and a texture figure.

const maxPixelCount = 52_000_000

// Markers of ITU-T T.81, table B.1.
const (
	markerBaseline     = 0xc0
	markerExtended     = 0xc1
	markerProgressive  = 0xc2
	markerHuffman      = 0xc4
	markerLastFrame    = 0xcf
	markerFirstRestart = 0xd0
	markerLastRestart  = 0xd7
	markerStartOfImage = 0xd8
	markerEndOfImage   = 0xd9
	markerStartOfScan  = 0xda
	markerQuantization = 0xdb
	markerRestartCount = 0xdd
	markerExif         = 0xe1
)

var (
	errTruncated = errors.New("the JPEG file is truncated")
	errNotYCbCr  = errors.New("the JPEG file is not YCbCr or greyscale; save it again as an ordinary JPEG")
)

type component struct {
	id                 byte
	horizontalSampling int
	verticalSampling   int
	quantizationIndex  byte
	blocksPerRow       int
	hasMeans           bool
	// means holds 8 times the mean of each block, centred on 0.
	means []int16
	// textures, for luma only, holds the sum of the magnitudes of each block's coarse AC coefficients.
	textures []uint16
}

type photo struct {
	width, height              int
	maxHorizontal, maxVertical int // the largest sampling factors
	components                 []*component
	// lumaEnergies sums the squares of each AC coefficient, indexed by 8*vertical + horizontal frequency.
	lumaEnergies [64]uint64
	exif         []byte
}

// getBlockIndex maps the column and row of 8x8 pixels to a block of c.
func (p *photo) getBlockIndex(c *component, column, row int) int {
	return row*c.verticalSampling/p.maxVertical*c.blocksPerRow + column*c.horizontalSampling/p.maxHorizontal
}

func (p *photo) getMean(componentIndex, column, row int) float64 {
	c := p.components[componentIndex]
	return float64(c.means[p.getBlockIndex(c, column, row)]) / 8
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

type decoder struct {
	photo
	reader          *bufio.Reader
	isProgressive   bool
	restartInterval int
	quantization    [4][64]int32 // in zigzag order
	huffman         [2][4]*huffmanTable
}

func decodePhoto(input io.Reader) (*photo, error) {
	d := &decoder{reader: bufio.NewReaderSize(input, 1<<16)}
	if magic, _ := d.reader.Peek(12); !bytes.HasPrefix(magic, []byte{0xff, markerStartOfImage}) {
		return nil, errors.New("the input is not a JPEG file: it starts with " + strconv.Quote(string(magic)))
	}
	for {
		marker, err := d.findMarker()
		if err != nil {
			return nil, errTruncated
		}
		switch {
		case marker == markerEndOfImage:
			return &d.photo, d.checkComplete()
		case marker == markerStartOfImage || marker >= markerFirstRestart && marker <= markerLastRestart:
			continue
		}
		segment, err := d.readSegment()
		if err == nil {
			err = d.handleSegment(marker, segment)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (d *decoder) checkComplete() error {
	for _, c := range d.components {
		if !c.hasMeans {
			return errors.New("the JPEG file has no scan of component " + strconv.Itoa(int(c.id)))
		}
	}
	if d.components == nil {
		return errors.New("the JPEG file has no image")
	}
	return nil
}

// findMarker skips to the next marker, over padding or the data of an unused scan.
func (d *decoder) findMarker() (byte, error) {
	for previous := byte(0); ; {
		current, err := d.reader.ReadByte()
		if err != nil || previous == 0xff && current != 0 && current != 0xff {
			return current, err
		}
		previous = current
	}
}

// readSegment returns bytes that are valid until the next read.
func (d *decoder) readSegment() ([]byte, error) {
	header, err := d.reader.Peek(2)
	if err != nil {
		return nil, errTruncated
	}
	segment, err := d.reader.Peek(max(2, int(binary.BigEndian.Uint16(header))))
	if err != nil {
		return nil, errTruncated
	}
	_, err = d.reader.Discard(len(segment))
	return segment[2:], err
}

func (d *decoder) handleSegment(marker byte, segment []byte) error {
	isValid := true
	switch {
	case marker == markerBaseline || marker == markerExtended || marker == markerProgressive:
		d.isProgressive = marker == markerProgressive
		return d.readFrame(segment)
	case marker == markerHuffman:
		isValid = d.readHuffmanTables(segment)
	case marker > markerProgressive && marker <= markerLastFrame:
		return errors.New("the JPEG file uses lossless, hierarchical or arithmetic coding; save it again as an ordinary JPEG")
	case marker == markerQuantization:
		isValid = d.readQuantizationTables(segment)
	case marker == markerRestartCount:
		if isValid = len(segment) == 2; isValid {
			d.restartInterval = int(binary.BigEndian.Uint16(segment))
		}
	case marker == markerStartOfScan:
		return d.readScan(segment)
	case marker == markerExif && d.exif == nil && bytes.HasPrefix(segment, []byte("Exif\x00\x00")):
		d.exif = bytes.Clone(segment[6:])
	}
	if !isValid {
		return makeSegmentError(marker)
	}
	return nil
}

func makeSegmentError(marker byte) error {
	return errors.New("the JPEG file has a malformed segment with marker 0x" + strconv.FormatUint(uint64(marker), 16))
}

func (d *decoder) readFrame(segment []byte) error {
	if d.components != nil || len(segment) < 6 || len(segment) != 6+3*int(segment[5]) {
		return makeSegmentError(markerBaseline)
	}
	d.height, d.width = int(binary.BigEndian.Uint16(segment[1:])), int(binary.BigEndian.Uint16(segment[3:]))
	switch pixelCount := int64(d.width) * int64(d.height); {
	case segment[0] != 8:
		return errors.New("the JPEG file has " + strconv.Itoa(int(segment[0])) + " bits per sample; expected 8")
	case segment[5] != 1 && (segment[5] != 3 || segment[6] == 'R'):
		return errNotYCbCr
	case pixelCount == 0 || pixelCount > maxPixelCount:
		return errors.New("the photo has " + strconv.Itoa(d.width) + "x" + strconv.Itoa(d.height) + " pixels; expected 1 to " + strconv.Itoa(maxPixelCount))
	}
	for fields := segment[6:]; len(fields) > 0; fields = fields[3:] {
		c := &component{id: fields[0], horizontalSampling: int(fields[1] >> 4), verticalSampling: int(fields[1] & 15), quantizationIndex: fields[2]}
		if min(c.horizontalSampling, c.verticalSampling) < 1 || max(c.horizontalSampling, c.verticalSampling) > 4 || c.quantizationIndex > 3 {
			return makeSegmentError(markerBaseline)
		}
		d.maxHorizontal, d.maxVertical = max(d.maxHorizontal, c.horizontalSampling), max(d.maxVertical, c.verticalSampling)
		d.components = append(d.components, c)
	}
	for _, c := range d.components {
		c.blocksPerRow = divideRoundingUp(d.width, 8*d.maxHorizontal) * c.horizontalSampling
		c.means = make([]int16, c.blocksPerRow*divideRoundingUp(d.height, 8*d.maxVertical)*c.verticalSampling)
	}
	d.components[0].textures = make([]uint16, len(d.components[0].means))
	return nil
}

func (d *decoder) readQuantizationTables(segment []byte) (isValid bool) {
	for len(segment) > 0 {
		entrySize, tableIndex := int(segment[0]>>4)+1, segment[0]&15
		if entrySize > 2 || tableIndex > 3 || len(segment) < 1+64*entrySize {
			return false
		}
		for index := range 64 {
			value := int32(segment[(index+1)*entrySize])
			if entrySize == 2 {
				value |= int32(segment[2*index+1]) << 8
			}
			d.quantization[tableIndex][index] = value
		}
		segment = segment[1+64*entrySize:]
	}
	return true
}

func (d *decoder) readHuffmanTables(segment []byte) (isValid bool) {
	for len(segment) > 0 {
		class, tableIndex := segment[0]>>4, segment[0]&15
		if class > 1 || tableIndex > 3 {
			return false
		}
		if d.huffman[class][tableIndex], segment = parseHuffmanTable(segment[1:]); d.huffman[class][tableIndex] == nil {
			return false
		}
	}
	return true
}
