package roadmap

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"cepheid.example/ceres/internal/roadmap/geo"
	"cepheid.example/ceres/internal/roadmap/graph"
)

// AppendJSONString appends text as a JSON string. It replaces invalid UTF-8.
func AppendJSONString(data []byte, text string) []byte {
	data, _ = jsontext.AppendQuote(data, text) // the only error is invalid UTF-8
	return data
}

func appendLine(data []byte, line []geo.Position) []byte {
	data = append(data, '[')
	for _, p := range line {
		data = append(p.AppendJSON(data), ',')
	}
	data[len(data)-1] = ']'
	return data
}

// FormatGeoJSON returns the roads and closures of compiled layers as a FeatureCollection, for drawing. The closures
// have "blocked": true, so it can be published again as a layer of closures. The roads lack their rules.
func FormatGeoJSON(compiled []byte) ([]byte, error) {
	data, separator := []byte(`{"type":"FeatureCollection","features":[`), ""
	appendFeature := func(name, properties, geometryType string, coordinates []byte) {
		data = fmt.Appendf(data, "%s\n"+`{"type":"Feature","properties":{%s`, separator, properties)
		if separator = ","; name != "" {
			data = AppendJSONString(append(data, `,"name":`...), name)
		}
		data = fmt.Appendf(data, `},"geometry":{"type":%q,"coordinates":%s}}`, geometryType, coordinates)
	}
	for input := bytes.NewReader(compiled); input.Len() > 0; {
		layer, err := graph.ReadLayer(input)
		if err == nil {
			err = layer.Validate()
		}
		if err != nil {
			return nil, err
		}
		for edge := int32(0); layer.Graph != nil && int(edge) < len(layer.Graph.Edges); edge++ {
			name, _ := layer.Graph.GetText(edge)
			appendFeature(name, `"highway":"road"`, "LineString", appendLine(nil, layer.Graph.AppendPositions(nil, edge)))
		}
		layer.Closures.VisitShapes(nil, func(s *graph.Shape) {
			switch name, properties := string(s.Text), `"blocked":true`; s.Kind {
			case graph.ShapePoint:
				if s.Radius > 0 {
					properties += fmt.Sprintf(`,"radius_m":%v`, s.Radius)
				}
				appendFeature(name, properties, "Point", s.Positions[0].AppendJSON(nil))
			case graph.ShapeLine, graph.ShapeOutline:
				appendFeature(name, properties, "LineString", appendLine(nil, s.Positions))
			case graph.ShapePolygon:
				rings := []byte{'['}
				for _, ring := range s.GetParts() {
					rings = append(appendLine(rings, ring), ',')
				}
				appendFeature(name, properties, "Polygon", append(rings[:len(rings)-1], ']'))
			}
		})
	}
	return append(data, "]}\n"...), nil
}
