package triage_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

// Field types of TIFF 6.0, section 2, and its IFD extension.
const (
	typeByte uint16 = iota + 1
	typeASCII
	typeShort
	typeLong
	typeRational
	typeSignedByte
	typeUndefined
	typeSignedShort
	typeSignedLong
	typeSignedRational
	typeFloat
	typeDouble
	typeDirectory
)

const (
	tagLatitudeReference uint16 = iota + 1
	tagLatitude
	tagLongitudeReference
	tagLongitude
	tagAltitudeReference
	tagAltitude
	tagStatus       uint16 = 9
	tagMeasureMode  uint16 = 10
	tagMapDatum     uint16 = 18
	tagOrientation  uint16 = 0x112
	tagGPSDirectory uint16 = 0x8825
)

// gpsOffset follows the header and a root directory with one entry.
const gpsOffset = 26

var byteOrders = map[string]binary.AppendByteOrder{"II": binary.LittleEndian, "MM": binary.BigEndian}

// A field has two terms for each rational, and one for each other value.
type field struct {
	tag, fieldType uint16
	terms          []int64
}

func makeField(tag, fieldType uint16, terms ...int64) field { return field{tag, fieldType, terms} }

// makeIntegerField stores the integers values as fieldType.
func makeIntegerField(tag, fieldType uint16, values ...int64) field {
	result := makeField(tag, fieldType)
	for _, value := range values {
		if fieldType == typeRational || fieldType == typeSignedRational {
			result.terms = append(result.terms, 100*value, 100)
		} else {
			result.terms = append(result.terms, value)
		}
	}
	return result
}

func makeTextField(tag uint16, text string) field {
	result := makeField(tag, typeASCII)
	for _, character := range text + "\x00" {
		result.terms = append(result.terms, int64(character))
	}
	return result
}

func encodeValues(order binary.AppendByteOrder, entry field) (data []byte, count int) {
	for _, term := range entry.terms {
		switch entry.fieldType {
		case typeByte, typeASCII, typeSignedByte, typeUndefined:
			data = append(data, byte(term))
		case typeShort, typeSignedShort:
			data = order.AppendUint16(data, uint16(term))
		case typeFloat:
			data = order.AppendUint32(data, math.Float32bits(float32(term)))
		case typeDouble:
			data = order.AppendUint64(data, math.Float64bits(float64(term)))
		default:
			data = order.AppendUint32(data, uint32(term))
		}
	}
	if entry.fieldType == typeRational || entry.fieldType == typeSignedRational {
		return data, len(entry.terms) / 2
	}
	return data, len(entry.terms)
}

// encodeExif returns the content of an Exif segment in which each directory is followed by its long values.
func encodeExif(orderMark string, directories ...[]field) []byte {
	order := byteOrders[orderMark]
	tiff := order.AppendUint32(order.AppendUint16([]byte(orderMark), 42), 8)
	for _, fields := range directories {
		tiff = order.AppendUint16(tiff, uint16(len(fields)))
		valuesOffset := len(tiff) + 12*len(fields) + 4
		var values []byte
		for _, entry := range fields {
			data, count := encodeValues(order, entry)
			if len(data) > 4 {
				data, values = order.AppendUint32(nil, uint32(valuesOffset+len(values))), append(values, data...)
			}
			tiff = order.AppendUint32(order.AppendUint16(order.AppendUint16(tiff, entry.tag), entry.fieldType), uint32(count))
			tiff = slices.Concat(tiff, data, make([]byte, 4-len(data)))
		}
		tiff = slices.Concat(tiff, make([]byte, 4), values)
	}
	return append([]byte("Exif\x00\x00"), tiff...)
}

const (
	validCoordinates = "-10.51 -20.26"
	validPosition    = validCoordinates + " -120"
)

var (
	validRoot = []field{makeField(tagGPSDirectory, typeLong, gpsOffset)}
	validGPS  = []field{
		makeTextField(tagLatitudeReference, "S"), makeIntegerField(tagLatitude, typeRational, 10, 30, 36),
		makeTextField(tagLongitudeReference, "W"), makeIntegerField(tagLongitude, typeRational, 20, 15, 36),
		makeField(tagAltitudeReference, typeByte, 1), makeIntegerField(tagAltitude, typeRational, 120),
	}
)

// replaceTag returns validGPS with replacements instead of the field with tag.
func replaceTag(tag uint16, replacements ...field) []field {
	return append(slices.DeleteFunc(slices.Clone(validGPS), func(entry field) bool { return entry.tag == tag }), replacements...)
}

// formatPosition joins the latitude, longitude, altitude and warning that result has.
func formatPosition(result report) string {
	var text string
	if position := result.Position; position != nil {
		text = fmt.Sprint(position.Latitude, position.Longitude)
		if position.Altitude != nil {
			text += fmt.Sprint(" ", *position.Altitude)
		}
	}
	return strings.TrimSpace(text + " " + result.Warning)
}

// expectPosition compares the position in exif with expected, in which a final "..." matches any text.
func expectPosition(t *testing.T, name string, exif []byte, expected string) {
	t.Helper()
	actual := formatPosition(runTriage(t, insertSegments(readFixture(t, "grey"), markerExif, exif, 1)))
	prefix, isPrefix := strings.CutSuffix(expected, "...")
	if actual != expected && (!isPrefix || !strings.HasPrefix(actual, prefix)) {
		t.Errorf("%s: position is %q; expected %q", name, actual, expected)
	}
}

const (
	invalidExif              = "no position: the EXIF data is malformed"
	invalidLatitude          = "no position: GPSLatitude ..."
	invalidLongitude         = "no position: GPSLongitude ..."
	invalidAltitude          = validCoordinates + " no altitude: GPSAltitude ..."
	invalidAltitudeReference = validCoordinates + " no altitude: GPSAltitudeRef ..."
)

func TestEveryTypeAndCountGivesThePositionOrAWarning(t *testing.T) {
	textTypes := []uint16{typeASCII, typeByte, typeSignedByte, typeUndefined}
	numberTypes := []uint16{typeByte, typeSignedByte, typeUndefined, typeShort, typeSignedShort, typeLong, typeSignedLong, typeDirectory, typeRational, typeSignedRational}
	for _, test := range []struct {
		tag         uint16
		values      []int64
		validTypes  []uint16
		validCounts []int
		warning     string
	}{
		{tagLatitudeReference, []int64{'S', 0, 0, 0, 0}, textTypes, []int{1, 2, 3, 4, 5}, invalidLatitude},
		{tagLatitude, []int64{10, 30, 36, 1, 1}, numberTypes, []int{3}, invalidLatitude},
		{tagLongitudeReference, []int64{'W', 0, 0, 0, 0}, textTypes, []int{1, 2, 3, 4, 5}, invalidLongitude},
		{tagLongitude, []int64{20, 15, 36, 1, 1}, numberTypes, []int{3}, invalidLongitude},
		{tagAltitudeReference, []int64{1, 0, 0, 0, 0}, numberTypes, []int{1}, invalidAltitudeReference},
		{tagAltitude, []int64{120, 1, 1, 1, 1}, numberTypes, []int{1}, invalidAltitude},
	} {
		for orderMark := range byteOrders {
			for fieldType := range typeDirectory + 2 {
				for count := range len(test.values) + 1 {
					expected := test.warning
					if slices.Contains(test.validTypes, fieldType) && slices.Contains(test.validCounts, count) {
						expected = validPosition
					}
					entry := makeIntegerField(test.tag, fieldType, test.values[:count]...)
					expectPosition(t, fmt.Sprint(orderMark, entry), encodeExif(orderMark, validRoot, replaceTag(test.tag, entry)), expected)
				}
			}
		}
	}
}

func TestGPSValues(t *testing.T) {
	for _, test := range []struct {
		entry    field
		expected string
	}{
		{makeTextField(tagLatitudeReference, "N"), "10.51 -20.26 -120"},
		{makeTextField(tagLatitudeReference, "s"), validPosition},
		{makeTextField(tagLatitudeReference, "South"), validPosition},
		{makeTextField(tagLatitudeReference, "None"), invalidLatitude},
		{makeTextField(tagLatitudeReference, "W"), invalidLatitude},
		{makeTextField(tagLongitudeReference, "East"), "-10.51 20.26 -120"},
		{makeField(tagLatitude, typeRational, 1051, 100, 0, 1, 0, 1), validPosition},
		{makeField(tagLatitude, typeRational, 10, 1, 306, 10, 0, 1), validPosition},
		{makeField(tagLatitude, typeRational, 10, 1, 30, 1, 3_600_000_000, 100_000_000), validPosition},
		{makeField(tagLatitude, typeRational, 1051, 100, 30, 1, 36, 1), invalidLatitude},
		{makeField(tagLatitude, typeRational, 10, 1, 306, 10, 36, 1), invalidLatitude},
		{makeField(tagLatitude, typeRational, 10, 0, 30, 1, 36, 1), invalidLatitude},
		{makeField(tagLatitude, typeRational, 10, 1, 30, 0, 36, 1), invalidLatitude},
		{makeField(tagLatitude, typeRational, 10, 1, 30, 1, 0, 0), invalidLatitude},
		{makeField(tagLatitude, typeSignedRational, -1_051_000_000, 100_000_000, 0, 1, 0, 1), invalidLatitude},
		{makeField(tagLatitude, typeSignedRational, 10, 1, 30, -1, 36, 1), invalidLatitude},
		{makeIntegerField(tagLatitude, typeRational, 10, 29, 60), "-10.5 -20.26 -120"},
		{makeIntegerField(tagLatitude, typeRational, 10, 61, 0), invalidLatitude},
		{makeIntegerField(tagLatitude, typeRational, 10, 30, 3600), invalidLatitude},
		{makeIntegerField(tagLatitude, typeRational, 90, 0, 0), "-90 -20.26 -120"},
		{makeIntegerField(tagLatitude, typeRational, 90, 0, 1), invalidLatitude},
		{makeIntegerField(tagLatitude, typeRational, 0, 0, 0), "0 -20.26 -120"},
		{makeIntegerField(tagLongitude, typeRational, 180, 0, 0), "-10.51 -180 -120"},
		{makeIntegerField(tagLongitude, typeRational, 180, 0, 1), invalidLongitude},
		{makeField(tagAltitudeReference, typeByte, 4), invalidAltitudeReference},
		{makeField(tagAltitudeReference, typeByte, '1'), invalidAltitudeReference},
		{makeField(tagAltitudeReference, typeRational, 1, 2), invalidAltitudeReference},
		{makeField(tagAltitude, typeRational, 125, 10), validCoordinates + " -12.5"},
		{makeField(tagAltitude, typeSignedRational, -125, 10), invalidAltitude},
		{makeField(tagAltitude, typeSignedShort, -12), invalidAltitude},
		{makeField(tagAltitude, typeSignedByte, -12), invalidAltitude},
		{makeField(tagAltitude, typeRational, 1001, 1), invalidAltitude},
		{makeField(tagAltitude, typeRational, 120, 0), invalidAltitude},
		{makeField(tagAltitude, typeRational, 0, 1), invalidAltitude},
		{makeTextField(tagStatus, "A"), validPosition},
		{makeTextField(tagStatus, "V"), "no position: the camera had no GPS fix"},
		{makeTextField(tagStatus, "Void"), "no position: the camera had no GPS fix"},
		{makeTextField(tagMeasureMode, "3"), validPosition},
		{makeTextField(tagMeasureMode, "2"), validCoordinates + " no altitude: GPSMeasureMode ..."},
		{makeTextField(tagMapDatum, "WGS-84   "), validPosition},
		{makeTextField(tagMapDatum, "wgs_1984"), validPosition},
		{makeTextField(tagMapDatum, ""), validPosition},
		{makeTextField(tagMapDatum, "TOKYO"), "no position: GPSMapDatum is not WGS 84"},
	} {
		for orderMark := range byteOrders {
			expectPosition(t, fmt.Sprint(orderMark, test.entry), encodeExif(orderMark, validRoot, replaceTag(test.entry.tag, test.entry)), test.expected)
		}
	}
}

func TestExifStructure(t *testing.T) {
	encodeGPS := func(fields []field) []byte { return encodeExif("II", validRoot, fields) }
	valid := encodeGPS(validGPS)
	replaceAt := func(tiffOffset int, content ...byte) []byte {
		return slices.Replace(slices.Clone(valid), 6+tiffOffset, 6+tiffOffset+len(content), content...)
	}
	const latitudeValueOffset = gpsOffset + 2 + 12 + 8
	for name, test := range map[string]struct {
		exif     []byte
		expected string
	}{
		"no latitude":                {encodeGPS(replaceTag(tagLatitude)), invalidLatitude},
		"no longitude reference":     {encodeGPS(replaceTag(tagLongitudeReference)), invalidLongitude},
		"no altitude":                {encodeGPS(replaceTag(tagAltitude)), validCoordinates},
		"no altitude reference":      {encodeGPS(replaceTag(tagAltitudeReference)), validCoordinates + " 120"},
		"negative unsigned altitude": {encodeGPS(append(validGPS[:4:4], makeField(tagAltitude, typeRational, -12500, 1000))), invalidAltitude},
		"empty GPS directory":        {encodeGPS(nil), ""},
		"repeated tag":               {encodeGPS(append(slices.Clone(validGPS), makeTextField(tagLatitudeReference, "N"))), invalidLatitude},
		"SHORT directory offset":     {encodeExif("MM", []field{makeField(tagGPSDirectory, typeShort, gpsOffset)}, validGPS), validPosition},
		"ASCII directory offset":     {encodeExif("II", []field{makeField(tagGPSDirectory, typeASCII, gpsOffset)}, validGPS), invalidExif},
		"unknown byte order":         {replaceAt(0, 'X', 'X'), invalidExif},
		"unknown TIFF version":       {replaceAt(2, 43), invalidExif},
		"value offset in the header": {replaceAt(latitudeValueOffset, 0), invalidLatitude},
		"value offset past the end":  {replaceAt(latitudeValueOffset, 0xff, 0xff, 0xff, 0xff), invalidLatitude},
		"truncated value":            {valid[:len(valid)-1], invalidAltitude},
		"truncated directory":        {valid[:6+latitudeValueOffset], invalidExif},
	} {
		expectPosition(t, name, test.exif, test.expected)
	}
}
