package main

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

// makeExports returns one map in each format. The direct road is one-way to the east, the
// detour is two-way, and a river and a road with a bollard also join west and east.
func makeExports() map[string]string {
	makeFeatures := func(direct, bollard, service, river string) []string {
		return []string{
			encodeFeature("LineString", encodePoints(west, east), direct), detourRoad,
			encodeFeature("Point", "[0.002,-0.001]", bollard),
			encodeFeature("LineString", "[[0,0],[0.002,-0.001],[0.004,0]]", service),
			encodeFeature("LineString", "[[0,0],[0.002,0.001],[0.004,0]]", river),
		}
	}
	flat := makeFeatures(`"highway":"primary","oneway":"yes"`, `"barrier":"bollard"`, `"highway":"service"`, `"waterway":"river"`)
	return map[string]string{
		"osmium":     encodeCollection(flat...),
		"GeoJSONSeq": "\x1e" + strings.Join(flat, "\n\x1e") + "\n",
		"overpass-turbo": encodeCollection(makeFeatures(`"@id":"way/1","highway":"primary","oneway":"yes","note":"flooded in 2019"`,
			`"@id":"node/7","barrier":"bollard"`, `"@id":"way/3","highway":"service"`,
			`"@id":"way/4","@relations":[{"role":"start","rel":1,"reltags":{"highway":"primary"}}]`)...),
		"osmtogeojson": encodeCollection(makeFeatures(`"type":"way","id":1,"tags":{"highway":"primary","oneway":"yes"},"relations":[],"meta":{}`,
			`"tags":{"barrier":"bollard"}`, `"tags":{"highway":"service"}`, `"type":"way","id":4,"tags":{}`)...),
		"ogr2ogr": encodeCollection(makeFeatures(`"osm_id":"1","highway":"primary","other_tags":"\"note\"=>\"a \\\"b\\\", c\",\"oneway\"=>\"yes\""`,
			`"osm_id":"7","barrier":"bollard","other_tags":null`, `"osm_id":"3","highway":"service","barrier":null`, `"osm_id":"4","highway":null`)...),
		"HOT": encodeCollection(makeFeatures(`"highway":"primary","oneway":"yes","smoothness":null,"osm_id":1,"osm_type":"ways_line"`,
			`"barrier":"bollard","osm_id":7`, `"highway":"service","oneway":null,"width":"","osm_id":3`, `"highway":null,"osm_id":4`)...),
		"Overpass out body": `{"version":0.6,"osm3s":{"copyright":"ODbL"},"elements":[
			{"type":"way","id":1,"nodes":[1,12000000000,99],"tags":{"highway":"primary","oneway":"yes"}},
			{"type":"way","id":2,"nodes":[1,3,4,12000000000],"tags":{"highway":"primary"}},
			{"type":"way","id":3,"nodes":[1,-5,12000000000],"tags":{"highway":"service"}},
			{"type":"way","id":4,"nodes":[1,99,12000000000],"tags":{"highway":"primary"}},
			{"type":"relation","id":1,"members":[{"type":"way","ref":1,"role":""}],"tags":{"type":"route"}},
			{"type":"node","id":-5,"lat":-0.001,"lon":0.002,"tags":{"barrier":"bollard"}},
			{"type":"node","id":1,"lat":0,"lon":0},{"type":"node","id":12000000000,"lat":0,"lon":0.004},
			{"type":"node","id":3,"lat":0.002,"lon":0},{"type":"node","id":4,"lat":0.002,"lon":0.004}]}`,
		"Overpass out geom": `{"elements":[
			{"type":"way","id":1,"bounds":{"minlat":0},"nodes":[1,2,9],"geometry":[{"lat":0,"lon":0},{"lat":0,"lon":0.004},null],"tags":{"highway":"primary","oneway":"yes"}},
			{"type":"way","id":2,"geometry":[{"lat":0,"lon":0},{"lat":0.002,"lon":0},{"lat":0.002,"lon":0.004},{"lat":0,"lon":0.004}],"nodes":[1,3,4,2],"tags":{"highway":"primary"}}]}`,
		"OSM XML": `<?xml version='1.0' encoding='UTF-8'?>
			<osm version="0.6"><note>ODbL</note><bounds minlat="0" minlon="0" maxlat="1" maxlon="1"/>
			<node id="1" lat="0" lon="0"/><node id="2" lat="0" lon="0.004"/><node id="3" lat="0.002" lon="0"/><node id="4" lat="0.002" lon="0.004"/>
			<node id="5" lat="-0.001" lon="0.002"><tag k="barrier" v="bollard"/></node>
			<way id="1"><nd ref="1"/><nd ref="2"/><tag k="highway" v="primary"/><tag k="oneway" v="yes"/></way>
			<way id="2"><nd ref="1"/><nd ref="3"/><nd ref="4"/><nd ref="2"/><tag k="highway" v="primary"/></way>
			<way id="3"><nd ref="1"/><nd ref="5"/><nd ref="2"/><tag k="highway" v="service"/></way>
			<way id="4" action="delete"><nd ref="1"/><nd ref="2"/><tag k="highway" v="primary"/></way>
			<relation id="1"><member type="way" ref="1" role=""><nd lat="0" lon="0"/></member><tag k="type" v="route"/></relation>
			</osm>`,
	}
}

func TestExportFormats(t *testing.T) {
	flood := encodeFeature("Point", "[0.001,0]", `"flooded":true`)
	for name, export := range makeExports() {
		expectSteps(t, name+" to the east", append([]byte(export+`{"ignore_properties":"note"}`), encodeRequest(west, east)...), directSteps)
		expectSteps(t, name+" to the west", append(encodeRequest(east, west), "\r\n\ufeff"+export...), detourSteps)
		expectSteps(t, name+" with a flood", append([]byte(export+flood), encodeRequest(west, east)...), detourSteps)
	}
}

func TestMembersInAnyOrder(t *testing.T) {
	flood := `{"geometry":{"geometries":[{"coordinates":[[0.001,0,5]],"type":"MultiPoint"}],"type":"GeometryCollection"},"flooded":true,"type":"Feature"}`
	expectSteps(t, "flood", encodeRequest(west, east, flood, directRoad, detourRoad), detourSteps)
}

func TestEndpointsAsArguments(t *testing.T) {
	network := []byte(`{"type":"Feature","properties":{"highway":"primary"},"geometry":{"type":"LineString","coordinates":[[34.8,-19.8],[34.81,-19.8]]}}`)
	var output bytes.Buffer
	err := planRoute(bytes.NewReader(network), &output, "", "--from=-19.8, 34.81", "--to=-19.8,34.8", "--profile=truck")
	if err != nil {
		t.Fatal(err)
	}
	if _, path := decodeRoute(t, output.Bytes()); fmt.Sprint(path) != "[[34.81 -19.8] [34.8 -19.8]]" {
		t.Errorf("the path is %v; expected the road from east to west", path)
	}
	for _, argument := range []string{"--from", "--from=91,0", "--to=NaN,0", "--to=1", "--via=1,2"} {
		err := planRoute(bytes.NewReader(network), &output, "", argument)
		if err == nil || !strings.Contains(err.Error(), "LATITUDE,LONGITUDE") {
			t.Errorf("%s gave %v; expected the usage", argument, err)
		}
	}
}
