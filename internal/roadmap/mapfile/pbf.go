package mapfile

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/source"
)

// The messages and limits are those of https://wiki.openstreetmap.org/wiki/PBF_Format.
// journal/checked-maps.md says why this file decodes them with protowire.
const (
	maxBlobHeaderSize = 64 << 10
	maxBlobSize       = 32 << 20
)

var errMalformedPBF = errors.New("it is malformed")

// message has the fields of a protocol buffer by their number. The PBF format uses no number above 20 for data.
type message struct {
	// fields has the content of each occurrence. That of a number is its varint, so packed and repeated numbers read alike.
	fields [21][][]byte
}

// parse replaces the content of m.
func (m *message) parse(data []byte) error {
	for number := range m.fields {
		m.fields[number] = m.fields[number][:0]
	}
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return errMalformedPBF
		}
		size := protowire.ConsumeFieldValue(number, wireType, data[tagSize:])
		if size < 0 {
			return errMalformedPBF
		}
		content := data[tagSize : tagSize+size]
		if wireType == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(content)
		}
		if int(number) < len(m.fields) {
			m.fields[number] = append(m.fields[number], content)
		}
		data = data[tagSize+size:]
	}
	return nil
}

func (m *message) getBytes(number int) []byte {
	if len(m.fields[number]) == 1 {
		return m.fields[number][0]
	}
	return bytes.Join(m.fields[number], nil)
}

func (m *message) getUint(number int, defaultValue uint64) uint64 {
	if value, size := protowire.ConsumeVarint(m.getBytes(number)); size > 0 {
		return value
	}
	return defaultValue
}

// column reads the numbers of one field. Reading past its end sets *isMalformed.
type column struct {
	data        []byte
	sum         int64
	isMalformed *bool
}

func (c *column) readUint() uint64 {
	value, size := protowire.ConsumeVarint(c.data)
	if size < 0 {
		c.data, *c.isMalformed = nil, true
		return 0
	}
	c.data = c.data[size:]
	return value
}

func (c *column) readDelta() int64 {
	c.sum += protowire.DecodeZigZag(c.readUint())
	return c.sum
}

// pbfReader is the state of one file.
type pbfReader struct {
	*fileReader
	hasWays, isMalformed bool
	// These belong to the current block. The positions are in nanodegrees.
	strings                                      []string
	granularity, latitudeOffset, longitudeOffset int64
	// These belong to the current element.
	fields  message
	feature source.Feature
	element source.Element
}

func (f *fileReader) readPBF(input io.Reader) error {
	p := &pbfReader{fileReader: f}
	for index := 0; ; index++ {
		kind, block, err := p.readBlob(input)
		switch {
		case errors.Is(err, io.EOF):
			return f.FinishDocument(&source.Feature{Location: source.Location{Document: f.DocumentCount, Index: -1}})
		case errors.Is(err, io.ErrUnexpectedEOF):
			err = errors.New("the file ends inside it, so the download is incomplete")
		case err == nil && kind == "OSMHeader":
			err = checkPBFHeader(block)
		case err == nil && kind == "OSMData":
			err = p.readBlock(block)
		}
		if err != nil {
			return fmt.Errorf("PBF block %d: %w", index+1, err)
		}
	}
}

// readBlob returns io.EOF only between two blobs.
func (p *pbfReader) readBlob(input io.Reader) (kind string, block []byte, err error) {
	var headerSize uint32
	err = binary.Read(input, binary.BigEndian, &headerSize)
	if err != nil {
		return "", nil, err
	}
	var header, blob message
	readMessage := func(m *message, size, maxSize uint64) error {
		if size > maxSize {
			return errMalformedPBF
		}
		data := make([]byte, size)
		if _, err := io.ReadFull(input, data); errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		return m.parse(data)
	}
	err = readMessage(&header, uint64(headerSize), maxBlobHeaderSize)
	if err == nil {
		err = readMessage(&blob, header.getUint(3, 0), maxBlobSize)
	}
	kind, rawSize := string(header.getBytes(1)), blob.getUint(2, maxBlobSize)
	switch {
	case err != nil || len(blob.fields[1]) > 0:
		return kind, blob.getBytes(1), err
	case len(blob.fields[3]) == 0:
		return "", nil, errors.New("it is not compressed with zlib; convert the file with `osmium cat FILE -o NEW.osm.pbf`")
	}
	unpacked, err := zlib.NewReader(bytes.NewReader(blob.getBytes(3)))
	if err == nil {
		block, err = io.ReadAll(io.LimitReader(p.limitSize(unpacked), int64(min(rawSize, maxBlobSize))+1))
	}
	if err == nil && uint64(len(block)) > min(rawSize, maxBlobSize) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, io.EOF) {
		err = errMalformedPBF
	}
	return kind, block, err
}

func checkPBFHeader(block []byte) error {
	var header message
	err := header.parse(block)
	for _, feature := range header.fields[4] {
		if name := string(feature); name != "OsmSchema-V0.6" && name != "DenseNodes" {
			return fmt.Errorf("the file requires the feature %.40q; expected an extract of the current map, without history",
				name)
		}
	}
	return err
}

func (p *pbfReader) readBlock(data []byte) error {
	var block, table, group message
	err := errors.Join(block.parse(data), table.parse(block.getBytes(1)))
	if err != nil {
		return errMalformedPBF
	}
	p.strings = p.strings[:0]
	for _, text := range table.fields[1] {
		p.strings = append(p.strings, string(text))
	}
	p.granularity, p.latitudeOffset, p.longitudeOffset = int64(block.getUint(17, 100)), int64(block.getUint(19, 0)),
		int64(block.getUint(20, 0))
	for _, data := range block.fields[2] {
		err = group.parse(data)
		for index, readElement := range [...]func() error{p.readNode, p.readDenseNodes, p.readWay, p.readRelation} {
			for _, element := range group.fields[index+1] {
				if err == nil {
					err = p.fields.parse(element)
				}
				if err == nil {
					err = readElement()
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pbfReader) getColumn(number int) column {
	return column{data: p.fields.getBytes(number), isMalformed: &p.isMalformed}
}

func (p *pbfReader) getString(index uint64) string {
	if index >= uint64(len(p.strings)) {
		p.isMalformed = true
		return ""
	}
	return p.strings[index]
}

func (p *pbfReader) makePosition(longitude, latitude int64) geo.Position {
	const nanodegreesPerUnit = 1e9 / geo.UnitsPerDegree
	x, y := float64(p.longitudeOffset+p.granularity*longitude)/nanodegreesPerUnit,
		float64(p.latitudeOffset+p.granularity*latitude)/nanodegreesPerUnit
	p.isMalformed = p.isMalformed || math.Abs(x) > 180*geo.UnitsPerDegree || math.Abs(y) > 90*geo.UnitsPerDegree
	return geo.Position{Longitude: int32(math.Round(x)), Latitude: int32(math.Round(y))}
}

func (p *pbfReader) startElement(kind string, id int64) {
	p.feature.Reset(source.Location{Document: p.DocumentCount})
	p.element = source.Element{Kind: kind, ID: id, Nodes: p.element.Nodes[:0], AreNodesComplete: true}
}

// finishElement adds the tags in the fields 2 and 3, which dense nodes lack, and passes the element on.
func (p *pbfReader) finishElement(hasTagFields bool) (err error) {
	if hasTagFields {
		for keys, values := p.getColumn(2), p.getColumn(3); len(keys.data) > 0 && err == nil; {
			err = p.feature.AddTag(p.getString(keys.readUint()), p.getString(values.readUint()))
		}
	}
	switch {
	case p.isMalformed:
		return errMalformedPBF
	case p.hasWays && p.element.Kind == "node":
		return errors.New("a node follows a way; sort the file with `osmium sort FILE -o NEW.osm.pbf`")
	case err == nil:
		err = p.AddElement(&p.feature, &p.element)
	}
	return p.feature.WrapError(err)
}

func (p *pbfReader) readNode() error {
	id, latitude, longitude := p.getColumn(1), p.getColumn(8), p.getColumn(9)
	p.startElement("node", id.readDelta())
	p.element.Nodes = append(p.element.Nodes, source.Node{ID: p.element.ID,
		Position: p.makePosition(longitude.readDelta(), latitude.readDelta())})
	return p.finishElement(true)
}

func (p *pbfReader) readDenseNodes() (err error) {
	ids, latitudes, longitudes, tags := p.getColumn(1), p.getColumn(8), p.getColumn(9), p.getColumn(10)
	for len(ids.data) > 0 && err == nil {
		p.startElement("node", ids.readDelta())
		p.element.Nodes = append(p.element.Nodes, source.Node{ID: p.element.ID,
			Position: p.makePosition(longitudes.readDelta(), latitudes.readDelta())})
		for len(tags.data) > 0 && err == nil {
			key := tags.readUint()
			if key == 0 {
				break
			}
			err = p.feature.AddTag(p.getString(key), p.getString(tags.readUint()))
		}
		if err == nil {
			err = p.finishElement(false)
		}
	}
	return err
}

func (p *pbfReader) readWay() error {
	p.startElement("way", int64(p.fields.getUint(1, 0)))
	ids, latitudes, longitudes := p.getColumn(8), p.getColumn(9), p.getColumn(10)
	for p.hasWays = true; len(ids.data) > 0 && len(p.element.Nodes) < p.MaxPositionCount; {
		node := source.Node{ID: ids.readDelta(), Position: source.Missing}
		if len(latitudes.data) > 0 { // the optional feature LocationsOnWays, in which the largest number is a missing node
			if longitude, latitude := longitudes.readDelta(), latitudes.readDelta(); longitude != math.MaxInt32 {
				node.Position = p.makePosition(longitude, latitude)
			}
		}
		p.element.Nodes = append(p.element.Nodes, node)
	}
	p.isMalformed = p.isMalformed || len(ids.data) > 0
	return p.finishElement(true)
}

func (p *pbfReader) readRelation() error {
	const typeNode, typeRelation, maxMemberCount = 0, 2, 1 << 20
	p.startElement("relation", int64(p.fields.getUint(1, 0)))
	roles, ids, types := p.getColumn(8), p.getColumn(9), p.getColumn(10)
	for len(ids.data) > 0 && !p.isMalformed {
		member, memberType := source.Member{ID: ids.readDelta(),
			Role: strings.ToLower(strings.TrimSpace(p.getString(roles.readUint())))}, types.readUint()
		if member.IsNode = memberType == typeNode; memberType != typeRelation {
			p.feature.Members = append(p.feature.Members, member)
		}
		p.isMalformed = p.isMalformed || len(p.feature.Members) > maxMemberCount
	}
	return p.finishElement(true)
}
