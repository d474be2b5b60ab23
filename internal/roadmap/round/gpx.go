package round

import (
	"encoding/xml"
	"fmt"
	"slices"
)

// gpxPoint has its coordinates as text, because GPX forbids an exponent.
type gpxPoint struct {
	Latitude  string `xml:"lat,attr"`
	Longitude string `xml:"lon,attr"`
	Name      string `xml:"name,omitempty"`
}

type gpxSegment struct {
	Points []gpxPoint `xml:"trkpt"`
}

// FormatGPX returns a GPX 1.1 file with the numbered visits as waypoints, and the route as one track.
// It omits the unreachable stops, to which a navigator would offer a route of its own.
func (r *Round) FormatGPX() ([]byte, error) {
	file := struct {
		XMLName   xml.Name     `xml:"http://www.topografix.com/GPX/1/1 gpx"`
		Version   string       `xml:"version,attr"`
		Creator   string       `xml:"creator,attr"`
		Waypoints []gpxPoint   `xml:"wpt"`
		Name      string       `xml:"trk>name"`
		Segments  []gpxSegment `xml:"trk>trkseg"`
	}{Version: "1.1", Creator: "Ceres", Name: "Round from " + r.Visits[0].Name}
	for index, visit := range r.Visits[:len(r.Visits)-1] {
		file.Waypoints = append(file.Waypoints, gpxPoint{formatDegrees(visit.Latitude), formatDegrees(visit.Longitude),
			fmt.Sprintf("%d. %s", index, visit.Name)})
	}
	for _, line := range r.lines {
		var segment gpxSegment
		for _, p := range line {
			segment.Points = append(segment.Points, gpxPoint{Latitude: formatDegrees(p[1]), Longitude: formatDegrees(p[0])})
		}
		file.Segments = append(file.Segments, segment)
	}
	content, err := xml.MarshalIndent(file, "", " ")
	return slices.Concat([]byte(xml.Header), content, []byte("\n")), err
}
