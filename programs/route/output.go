package main

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/geo"
)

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
	writer := bufio.NewWriter(output) // Flush reports the first error of any write.
	fmt.Fprintf(writer, `{"type":"FeatureCollection","features":[{"type":"Feature","properties":{"distance_m":%s,"start_offset_m":%s,"end_offset_m":%s,`+
		`"flooded_segment_count":%d,"profile":%q%s},"geometry":`,
		formatDistance(distance), formatDistance(p.stops[0].offset), formatDistance(p.stops[len(p.stops)-1].offset),
		p.floodedSegmentCount,
		roadmap.GetProfileName(p.profileIndex), members)
	writeLines(writer, result.lines)
	_, _ = writer.WriteString("}]}\n")
	return writer.Flush()
}

// writeLines writes a geometry position by position, because a long route does not fit in memory as text.
func writeLines(writer *bufio.Writer, lines [][]geo.Position) {
	opening, closing := `{"type":"LineString","coordinates":[`, "]}"
	if len(lines) > 1 {
		opening, closing = `{"type":"MultiLineString","coordinates":[[`, "]]}"
	}
	var text []byte
	for _, line := range lines {
		separator := opening
		for _, point := range line {
			text = point.AppendJSON(append(text[:0], separator...))
			_, _ = writer.Write(text)
			separator = ","
		}
		opening = "],["
	}
	_, _ = writer.WriteString(closing)
}
