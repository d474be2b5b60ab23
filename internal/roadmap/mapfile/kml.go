package mapfile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/source"
)

// commaPattern matches the spaces that some writers put inside a tuple of coordinates.
var commaPattern = regexp.MustCompile(`\s+,\s*|,\s+`)

// kmlGeometry has the geometries of a Placemark or a MultiGeometry.
type kmlGeometry struct {
	Points   []string `xml:"Point>coordinates"`
	Lines    []string `xml:"LineString>coordinates"`
	Rings    []string `xml:"LinearRing>coordinates"`
	Polygons []struct {
		Outers []string `xml:"outerBoundaryIs>LinearRing>coordinates"`
		Holes  []string `xml:"innerBoundaryIs>LinearRing>coordinates"`
	} `xml:"Polygon"`
	Tracks []struct {
		Positions []string `xml:"coord"`
	} `xml:"Track"`
	Groups      []kmlGeometry `xml:"MultiGeometry"`
	TrackGroups []kmlGeometry `xml:"MultiTrack"`
}

type kmlProperty struct {
	Name  string `xml:"name,attr"`
	Value string `xml:"value"`
	Text  string `xml:",chardata"`
}

type kmlPlacemark struct {
	kmlGeometry
	Name        string        `xml:"name"`
	Description string        `xml:"description"`
	Data        []kmlProperty `xml:"ExtendedData>Data"`
	SimpleData  []kmlProperty `xml:"ExtendedData>SchemaData>SimpleData"`
}

// readKML reads the Placemarks of one document. It may link only to siblings, the other documents of its archive.
func (f *fileReader) readKML(input io.Reader, siblings []string) error {
	decoder := xml.NewDecoder(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	decoder.Entity, decoder.CharsetReader = xml.HTMLEntity, convertCharset
	var feature source.Feature
	for index := 0; ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return f.FinishDocument(&source.Feature{Location: source.Location{Document: f.DocumentCount, Index: -1}})
		}
		start, _ := token.(xml.StartElement)
		switch start.Name.Local {
		case "Placemark":
			feature.Reset(source.Location{Document: f.DocumentCount, Index: index})
			err, index = feature.WrapError(f.readPlacemark(decoder, &start, &feature)), index+1
		case "GroundOverlay":
			err = errors.New("a GroundOverlay is an image, whose extent cannot be read; export the layer as polygons")
		case "NetworkLink":
			var link struct {
				Target    string `xml:"Link>href"`
				OldTarget string `xml:"Url>href"`
			}
			err = decoder.DecodeElement(&link, &start)
			target := strings.TrimSpace(cmp.Or(link.Target, link.OldTarget))
			if err == nil && (strings.Contains(target, ":") || !slices.ContainsFunc(siblings, func(name string) bool {
				return path.Base(name) == path.Base(target)
			})) {
				err = fmt.Errorf("a NetworkLink refers to %.80q, whose features the file lacks; save that file instead", target)
			}
		}
		if err != nil {
			return fmt.Errorf("KML: %w", err)
		}
	}
}

func convertCharset(name string, input io.Reader) (io.Reader, error) {
	switch strings.ToLower(name) {
	case "utf-16", "utf8", "us-ascii": // the byte-order mark has converted the first
		return input, nil
	case "iso-8859-1", "windows-1252":
		return charmap.Windows1252.NewDecoder().Reader(input), nil
	}
	return nil, errors.New("save the file as UTF-8")
}

func (f *fileReader) readPlacemark(decoder *xml.Decoder, start *xml.StartElement, feature *source.Feature) error {
	var placemark kmlPlacemark
	err := decoder.DecodeElement(&placemark, start)
	err = cmp.Or(err, feature.AddTag("name", placemark.Name), feature.AddTag("description", placemark.Description))
	for _, property := range slices.Concat(placemark.Data, placemark.SimpleData) {
		err = cmp.Or(err, feature.AddTag(property.Name, cmp.Or(property.Value, property.Text)))
	}
	err = cmp.Or(err, placemark.addParts(feature))
	if err != nil {
		return err
	}
	return f.Sink.AddFeature(feature)
}

func (g *kmlGeometry) addParts(feature *source.Feature) (err error) {
	addParts := func(kind source.PartKind, texts ...string) {
		for _, text := range texts {
			var positions []geo.Position
			for tuple := range strings.FieldsSeq(commaPattern.ReplaceAllString(text, ",")) {
				numbers := strings.Split(tuple, ",")
				if len(numbers) < 2 || len(numbers) > 3 {
					err = cmp.Or(err, fmt.Errorf("the coordinates have %.60q; expected LONGITUDE,LATITUDE or LONGITUDE,LATITUDE,ALTITUDE", tuple))
					return
				}
				p, positionErr := geo.ParsePosition(numbers[0], numbers[1])
				positions, err = append(positions, p), cmp.Or(err, positionErr)
			}
			switch {
			case len(positions) == 0:
				err = cmp.Or(err, errors.New("a geometry has no coordinates"))
			case kind == source.Point:
				for _, p := range positions {
					feature.AddPart(kind, p)
				}
			case kind != source.Line && positions[0] != positions[len(positions)-1]: // Google Earth closes a ring by itself
				feature.AddPart(kind, append(positions, positions[0])...)
			default:
				feature.AddPart(kind, positions...)
			}
		}
	}
	addParts(source.Point, g.Points...)
	addParts(source.Line, g.Lines...)
	addParts(source.Polygon, g.Rings...)
	for _, polygon := range g.Polygons {
		if len(polygon.Outers) != 1 {
			return fmt.Errorf("a Polygon has %d outer boundaries; expected 1", len(polygon.Outers))
		}
		addParts(source.Polygon, polygon.Outers...)
		addParts(source.Hole, polygon.Holes...)
	}
	for _, track := range g.Tracks {
		for index, text := range track.Positions {
			track.Positions[index] = strings.Join(strings.Fields(text), ",")
		}
		addParts(source.Line, strings.Join(track.Positions, " "))
	}
	for _, group := range slices.Concat(g.Groups, g.TrackGroups) {
		err = cmp.Or(err, group.addParts(feature))
	}
	return err
}
