package round

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
	"cepheid.example/ceres/internal/roadmap/mapfile"
)

// columnTitles has the titles of the name, the latitude and the longitude, in order of preference and with letters only.
var columnTitles = [...][]string{
	{"name", "stop", "site", "camp", "place", "sitename", "campname", "location", "nome", "nombre", "nom"},
	{"latitude", "lat", "latitud", "y"},
	{"longitude", "lon", "lng", "long", "longitud", "x"},
}

var degreesPattern = regexp.MustCompile(`^([-+]?[0-9]*[.,]?[0-9]+(?:E[-+][0-9]+)?)\s*°?\s*([NSEW]?)$`)

// ParseStops reads a table with the columns name, latitude and longitude, or a map that has only named points.
func ParseStops(content []byte) (stops []Stop, err error) {
	if mapfile.IsMap(content) {
		stops, err = parseMap(content)
	} else {
		stops, err = parseTable(content)
	}
	for index := 0; index < len(stops) && index <= MaxStopCount && err == nil; index++ {
		if other := FindStop(stops[:index], stops[index].Name); other >= 0 {
			err = fmt.Errorf("two stops have the name %.60q, at %s and %s", stops[index].Name, stops[other].FormatPosition(),
				stops[index].FormatPosition())
		}
	}
	return stops, err
}

// FindStop returns the index of the stop with a name in any letter case, or -1.
func FindStop(stops []Stop, name string) int {
	return slices.IndexFunc(stops, func(stop Stop) bool { return strings.EqualFold(stop.Name, strings.TrimSpace(name)) })
}

func parseMap(content []byte) (stops []Stop, err error) {
	compiled, err := mapfile.Compile(content, roadmap.Options{Role: roadmap.RoleClosures}) // which keeps every geometry with its name
	if err != nil {
		return nil, err
	}
	layer, err := graph.ReadLayer(bytes.NewReader(compiled.Content))
	if err != nil {
		return nil, err
	}
	layer.Closures.VisitShapes(nil, func(s *graph.Shape) {
		if s.Kind != graph.ShapePoint || len(s.Text) == 0 {
			err = cmp.Or(err, fmt.Errorf(`the feature at %s is no Point with the property "name"`, s.Positions[0]))
		}
		stops = append(stops, makeStop(string(s.Text), s.Positions[0]))
	})
	return stops, err
}

// parseTable takes the first row that has the three titles, with any usual separator, for the header.
func parseTable(content []byte) ([]Stop, error) {
	var decoder transform.Transformer = transform.Nop
	if !utf8.Valid(content) { // Excel's plain CSV
		decoder = charmap.Windows1252.NewDecoder()
	}
	text, _, err := transform.String(textunicode.BOMOverride(decoder), string(content))
	if err != nil {
		return nil, err
	}
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for _, separator := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for {
			header, err := reader.Read()
			if errors.Is(err, io.EOF) {
				break
			}
			if columns, isHeader := findColumns(header); isHeader {
				return readRows(reader, columns, len(header))
			}
		}
	}
	return nil, errors.New("no row has the titles name, latitude and longitude; expected a CSV file with them, or GeoJSON or KML with named points")
}

func findColumns(header []string) (columns [len(columnTitles)]int, isHeader bool) {
	titles := make([]string, len(header))
	for index, title := range header {
		title, _, _ = strings.Cut(strings.ToLower(title), "(") // a unit
		titles[index] = strings.Join(strings.FieldsFunc(title,
			func(character rune) bool { return !unicode.IsLetter(character) }), "")
	}
	for role, candidates := range columnTitles {
		candidate := slices.IndexFunc(candidates, func(title string) bool { return slices.Contains(titles, title) })
		if candidate < 0 {
			return columns, false
		}
		columns[role] = slices.Index(titles, candidates[candidate])
	}
	return columns, true
}

func readRows(reader *csv.Reader, columns [len(columnTitles)]int, columnCount int) (stops []Stop, err error) {
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return stops, nil
		} else if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(row, "")) == "" {
			continue
		}
		line, _ := reader.FieldPos(0)
		// A decimal comma without quotes would shift the columns.
		if len(row) <= slices.Max(columns[:]) || strings.TrimSpace(strings.Join(row[min(len(row), columnCount):], "")) != "" {
			return nil, fmt.Errorf("line %d has %d fields, and the header %d", line, len(row), columnCount)
		}
		name := strings.Join(strings.Fields(row[columns[0]]), " ")
		stop, err := parseStop(name, row[columns[1]], row[columns[2]])
		if name == "" {
			err = errors.New("the stop has no name")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		stops = append(stops, stop)
	}
}

// ParsePosition returns a stop at LATITUDE,LONGITUDE.
func ParsePosition(name, text string) (Stop, error) {
	latitude, longitude, _ := strings.Cut(text, ",")
	return parseStop(name, latitude, longitude)
}

func parseStop(name, latitudeText, longitudeText string) (Stop, error) {
	latitude, isLatitude := parseDegrees(latitudeText, "N", "S")
	longitude, isLongitude := parseDegrees(longitudeText, "E", "W")
	p, err := geo.MakePosition(longitude, latitude)
	if !isLatitude || !isLongitude || err != nil {
		return Stop{}, fmt.Errorf("the latitude is %.40q and the longitude %.40q; expected decimal degrees, such as -19.61 and 34.74", latitudeText, longitudeText)
	}
	return makeStop(name, p), nil
}

// parseDegrees accepts a decimal comma, and the letter of a hemisphere in place of the sign.
func parseDegrees(text, positiveLetter, negativeLetter string) (degrees float64, isValid bool) {
	match := degreesPattern.FindStringSubmatch(strings.NewReplacer("−", "-", "–",
		"-").Replace(strings.ToUpper(strings.TrimSpace(text))))
	if match == nil {
		return 0, false
	}
	degrees, err := strconv.ParseFloat(strings.Replace(match[1], ",", ".", 1), 64)
	if match[2] == negativeLetter {
		return -degrees, err == nil && degrees >= 0
	}
	return degrees, err == nil && (match[2] == "" || match[2] == positiveLetter && degrees >= 0)
}
