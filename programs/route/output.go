package main

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap"
)

// outputBlockSize is how much is written at once. A long route does not fit in memory as text.
const outputBlockSize = 16 << 10

func formatDistance(metres float64) string {
	return strconv.FormatFloat(math.Round(metres*10)/10, 'f', -1, 64)
}

// formatTextMember returns a JSON member with its leading comma, or nothing if text is empty. Control characters
// become spaces.
func formatTextMember(name, text string) []byte {
	if text == "" {
		return nil
	}
	words := strings.FieldsFunc(text, func(character rune) bool { return character == ' ' || !strconv.IsPrint(character) })
	return roadmap.AppendJSONString([]byte(`,"`+name+`":`), strings.Join(words, " "))
}

func (p *planner) writeRoute(output io.Writer, result route, closuresVersion string) error {
	distance, legDistances := 0.0, make([]string, len(result.legDistances))
	for index, legDistance := range result.legDistances {
		distance, legDistances[index] = distance+legDistance, formatDistance(legDistance)
	}
	members := append(formatTextMember("road_notes", strings.Join(result.notes, " | ")),
		formatTextMember("closures_version", closuresVersion)...)
	if len(legDistances) > 1 {
		members = append(members, `,"leg_distances_m":[`+strings.Join(legDistances, ",")+"]"...)
	}
	text := fmt.Appendf(nil, `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"distance_m":%s,`+
		`"start_offset_m":%s,"end_offset_m":%s,"flooded_segment_count":%d,"profile":%q%s},"geometry":`,
		formatDistance(distance), formatDistance(p.stops[0].offset), formatDistance(p.stops[len(p.stops)-1].offset),
		p.floodedSegmentCount, roadmap.GetProfileName(p.profileIndex), members)
	opening, closing := `{"type":"LineString","coordinates":[`, "]}"
	if len(result.lines) > 1 {
		opening, closing = `{"type":"MultiLineString","coordinates":[[`, "]]}"
	}
	for _, line := range result.lines {
		separator := opening
		for _, point := range line {
			if len(text) >= outputBlockSize {
				if _, err := output.Write(text); err != nil {
					return err
				}
				text = text[:0]
			}
			text, separator = point.AppendJSON(append(text, separator...)), ","
		}
		opening = "],["
	}
	_, err := output.Write(append(text, closing+"}]}\n"...))
	return err
}
