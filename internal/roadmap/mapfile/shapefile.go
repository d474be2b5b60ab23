package mapfile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/source"
)

// The layout is that of the ESRI Shapefile Technical Description (1998), and of dBASE III for the attributes.
const (
	shapefileCode       = "\x00\x00\x27\x0a"
	shapefileHeaderSize = 100
	tableHeaderSize     = 32
)

// The types of shapes. Those with measures or heights add 10 or 20, and their extra values follow the positions.
const (
	shapeNull       = 0
	shapePoint      = 1
	shapeLine       = 3
	shapePolygon    = 5
	shapeMultiPoint = 8
	shapeMultiPatch = 31
)

var errMalformedShape = errors.New("the shape is malformed")

// readSibling returns the file that differs from name in its extension, in any letter case, or nil if there is none.
func (f *fileReader) readSibling(directory fs.FS, name, extension string) ([]byte, error) {
	entries, err := fs.ReadDir(directory, path.Dir(name))
	expectedName := strings.TrimSuffix(path.Base(name), path.Ext(name)) + extension
	index := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return strings.EqualFold(entry.Name(), expectedName) })
	if index < 0 {
		return nil, err
	}
	file, err := directory.Open(path.Join(path.Dir(name), entries[index].Name()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(f.limitSize(file))
}

func (f *fileReader) readShapefile(directory fs.FS, name string) error {
	shapes, shapesErr := f.readSibling(directory, name, path.Ext(name))
	definition, definitionErr := f.readSibling(directory, name, ".prj")
	tableData, tableErr := f.readSibling(directory, name, ".dbf")
	err := cmp.Or(shapesErr, definitionErr, tableErr)
	switch {
	case err != nil:
		return err
	case definition == nil && !slices.Contains(f.options.Ignore, "crs"):
		return fmt.Errorf("%.80s has no .prj file, so its datum is unknown; add that file, or answer with --ignore crs if the positions are WGS 84 degrees", name)
	case tableData == nil && f.options.Role != roadmap.RoleClosures:
		return fmt.Errorf("%.80s has no .dbf file, so its properties are unknown; add that file, or answer with --role closures if all geometries block", name)
	case len(shapes) < shapefileHeaderSize || string(shapes[:4]) != shapefileCode ||
		2*int64(binary.BigEndian.Uint32(shapes[24:])) > int64(len(shapes)):
		return fmt.Errorf("%.80s is truncated or no shapefile", name)
	}
	project, projectionErr := parseProjection(string(definition))
	table, tableErr := parseTable(tableData)
	err = cmp.Or(projectionErr, tableErr)
	if err != nil {
		return fmt.Errorf("%.80s: %w", name, err)
	}
	var feature source.Feature
	index := 0
	for records := shapes[shapefileHeaderSize:max(shapefileHeaderSize,
		2*int64(binary.BigEndian.Uint32(shapes[24:])))]; len(records) > 0; index++ {
		feature.Reset(source.Location{Document: f.DocumentCount, Index: index})
		if len(records) < 8 || 8+2*int64(binary.BigEndian.Uint32(records[4:])) > int64(len(records)) {
			return feature.WrapError(errMalformedShape)
		}
		end := 8 + 2*int(binary.BigEndian.Uint32(records[4:]))
		isDeleted, err := table.addTags(&feature, index)
		if err == nil && !isDeleted {
			err = addShape(&feature, records[8:end], project)
		}
		if err == nil && !isDeleted {
			err = f.Sink.AddFeature(&feature)
		}
		if records = records[end:]; err != nil {
			return feature.WrapError(err)
		}
	}
	if table != nil && table.recordCount != index {
		return fmt.Errorf("%.80s has %d shapes, and its .dbf file %d records", name, index, table.recordCount)
	}
	members := source.Feature{Location: source.Location{Document: f.DocumentCount, Index: -1}}
	return cmp.Or(members.AddTag("name", strings.TrimSuffix(path.Base(name), path.Ext(name))), f.FinishDocument(&members))
}

// addShape adds the content of one record to feature.
func addShape(feature *source.Feature, record []byte, project projection) error {
	const boxSize, positionSize = 32, 16
	isMalformed := false
	take := func(count uint32, itemSize int) []byte {
		if isMalformed = isMalformed || int64(count)*int64(itemSize) > int64(len(record)); isMalformed {
			return nil
		}
		data := record[:int(count)*itemSize]
		record = record[len(data):]
		return data
	}
	takeUint := func() uint32 { return binary.LittleEndian.Uint32(slices.Concat(take(1, 4), make([]byte, 4))) }
	shapeType := takeUint()
	partCount, positionCount := uint32(0), uint32(1)
	switch shapeType % 10 {
	case shapeNull:
		positionCount = 0
	case shapeMultiPoint:
		take(1, boxSize)
		positionCount = takeUint()
	case shapeLine, shapePolygon:
		take(1, boxSize)
		partCount, positionCount = takeUint(), takeUint()
	default:
		if shapeType%10 != shapePoint || shapeType >= shapeMultiPatch {
			return fmt.Errorf("the shape has the type %d; expected points, lines or polygons", shapeType)
		}
	}
	starts, coordinates := take(partCount, 4), take(positionCount, positionSize)
	if isMalformed {
		return errMalformedShape
	}
	positions := make([]geo.Position, positionCount)
	for index := range positions {
		pair := coordinates[index*positionSize:]
		var err error
		positions[index], err = geo.MakePosition(project(math.Float64frombits(binary.LittleEndian.Uint64(pair)),
			math.Float64frombits(binary.LittleEndian.Uint64(pair[8:]))))
		if err != nil {
			return err
		}
		if shapeType%10 == shapePoint || shapeType%10 == shapeMultiPoint {
			feature.AddPart(source.Point, positions[index])
		}
	}
	var outers, holes [][]geo.Position
	for ; len(starts) > 0; starts = starts[4:] {
		first, end := binary.LittleEndian.Uint32(starts), positionCount
		if len(starts) > 4 {
			end = binary.LittleEndian.Uint32(starts[4:])
		}
		if first > end || end > positionCount {
			return errMalformedShape
		}
		switch part := positions[first:end]; {
		case shapeType%10 == shapeLine:
			feature.AddPart(source.Line, part...)
		case !geo.IsRing(part):
			feature.AddPart(source.Polygon, part...) // the check refuses it, if it matters
		case geo.MeasureSignedArea(part) <= 0: // clockwise
			outers = append(outers, part)
		default:
			holes = append(holes, part)
		}
	}
	for _, polygon := range geo.GroupRings(outers, holes) {
		feature.AddPolygon(polygon)
	}
	return nil
}

// table has the attributes of a shapefile. A nil table gives no feature a property.
type table struct {
	records                 []byte
	recordCount, recordSize int
	columns                 []tableColumn
}

type tableColumn struct {
	name         string
	offset, size int
	isText       bool
}

func parseTable(data []byte) (*table, error) {
	if data == nil {
		return nil, nil
	}
	errMalformed := errors.New("the .dbf file is truncated or malformed")
	if len(data) < tableHeaderSize {
		return nil, errMalformed
	}
	recordCount, headerSize := int64(binary.LittleEndian.Uint32(data[4:])), int(binary.LittleEndian.Uint16(data[8:]))
	t := &table{recordCount: int(recordCount), recordSize: int(binary.LittleEndian.Uint16(data[10:]))}
	if headerSize < tableHeaderSize || t.recordSize == 0 ||
		int64(headerSize)+recordCount*int64(t.recordSize) > int64(len(data)) {
		return nil, errMalformed
	}
	offset := 1 // after the mark of a deleted record
	for fields := data[tableHeaderSize:headerSize]; len(fields) >= tableHeaderSize &&
		fields[0] != '\r'; fields = fields[tableHeaderSize:] {
		name, _, _ := bytes.Cut(fields[:11], []byte{0})
		t.columns, offset = append(t.columns, tableColumn{decodeText(name), offset, int(fields[16]), fields[11] == 'C'}),
			offset+int(fields[16])
	}
	if t.records = data[headerSize:]; offset > t.recordSize {
		return nil, errMalformed
	}
	return t, nil
}

// decodeText takes text that is not UTF-8 for Windows-1252, the usual code page.
func decodeText(data []byte) string {
	if !utf8.Valid(data) {
		data, _ = charmap.Windows1252.NewDecoder().Bytes(data) // it replaces what it cannot decode
	}
	return string(data)
}

func (t *table) addTags(feature *source.Feature, index int) (isDeleted bool, err error) {
	if t == nil || index >= t.recordCount {
		return false, nil
	}
	record := t.records[index*t.recordSize:]
	for _, column := range t.columns {
		value := strings.Trim(decodeText(record[column.offset:column.offset+column.size]), " \x00")
		if isNull := !column.isText && (strings.Trim(value, "*?") == "" || value == "00000000"); isNull {
			continue
		}
		if !column.isText && strings.Contains(value, ".") &&
			!strings.ContainsAny(value, "eE") { // a number is padded, as in 120.000
			value = strings.TrimSuffix(strings.TrimRight(value, "0"), ".")
		}
		err = cmp.Or(err, feature.AddTag(column.name, value))
	}
	return record[0] == '*', err
}
