package triage_test

import (
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

func insertXMP(photo []byte, description string) []byte {
	packet := "http://ns.adobe.com/xap/1.0/\x00<x:xmpmeta><rdf:RDF><rdf:Description " + description + "</rdf:RDF></x:xmpmeta>"
	return insertSegments(photo, markerExif, []byte(packet), 1)
}

func TestPositionInXMP(t *testing.T) {
	const (
		coordinates  = `drone-dji:GpsLatitude="-19.610000000" drone-dji:GpsLongitude="+34.740000000"`
		position     = "-19.61 34.74"
		noFix        = "no position: the camera had no GPS fix"
		badLatitude  = "no position: GPSLatitude "
		badLongitude = "no position: GPSLongitude "
	)
	for description, expected := range map[string]string{
		coordinates + ` drone-dji:GpsStatus="Normal"/>`:                                                         position,
		`drone-dji:GpsLatitude="-19.61" drone-dji:GpsLongtitude="34.74"/>`:                                      position,
		`drone-dji:Latitude = '-19.61' drone-dji:Longitude='34.74'/>`:                                           position,
		`exif:GPSLatitude="19,36.6S" exif:GPSLongitude="34,44,24E" exif:GPSMapDatum="WGS-84"/>`:                 position,
		">\n <exif:GPSLatitude> 19,36.6S </exif:GPSLatitude>\n <exif:GPSLongitude>34.74E</exif:GPSLongitude>\n": position,
		coordinates + ` exif:GPSLatitude="19,36.601S" exif:GPSLatitudeRef="S"/>`:                                position,
		`exif:GPSLatitude="29,57N" exif:GPSLongitude="90,4.5W"/>`:                                               "29.95 -90.075",
		`drone-dji:LRFTargetLat="1.5" drone-dji:LRFTargetLon="2.5" drone-dji:GpsLatitude=""/>`:                  "",
		coordinates + ` drone-dji:GpsStatus="Invalid"/>`:                                                        noFix,
		`drone-dji:GpsLatitude="+0.000" drone-dji:GpsLongitude="+0.000"/>`:                                      noFix,
		coordinates + ` exif:GPSMapDatum="TOKYO"/>`:                                                             "no position: GPSMapDatum",
		coordinates + ` exif:GPSLatitude="19,36.6N"/>`:                                                          badLatitude,
		`exif:GPSLatitude="19,61" exif:GPSLongitude="34,44.4E"/>`:                                               badLatitude,
		`exif:GPSLatitude="-19,36.6S" exif:GPSLongitude="34,44.4E"/>`:                                           badLatitude,
		`exif:GPSLatitude="19,36.6E" exif:GPSLongitude="34,44.4E"/>`:                                            badLatitude,
		`exif:GPSLatitude="29.95" exif:GPSLongitude="90.075" exif:GPSLongitudeRef="West"/>`:                     "29.95 -90.075",
		`exif:GPSLatitude="19.61" exif:GPSLatitudeRef="S" exif:GPSLongitude="34.74" exif:GPSLongitudeRef="E"/>`: position,
		`exif:GPSLatitude="19,36.6N" exif:GPSLatitudeRef="S" exif:GPSLongitude="34.74"/>`:                       badLatitude,
		coordinates + ` exif:GPSLatitudeRef="N"/>`:                                                              badLatitude,
		coordinates + ` exif:GPSLongitudeRef="W"/>`:                                                             badLongitude,
		`exif:GPSLatitude="19.61" exif:GPSLatitudeRef="1" exif:GPSLongitude="34.74"/>`:                          badLatitude,
		`drone-dji:GpsLatitude="91" drone-dji:GpsLongitude="34.74"/>`:                                           badLatitude,
		`drone-dji:GpsLatitude="-19.61"/>`:                                                                      badLongitude,
		`drone-dji:GpsLatitude="-19.61" drone-dji:GpsLongitude="34.7`:                                           badLongitude,
	} {
		actual := formatPosition(runTriage(t, insertXMP(readFixture(t, "grey"), description)))
		if actual != expected && (!strings.HasPrefix(expected, "no position") || !strings.HasPrefix(actual, expected)) {
			t.Errorf("%s: position is %q; expected %q", description, actual, expected)
		}
	}
}

func TestExifPositionOutranksXMP(t *testing.T) {
	photo := insertXMP(guesttest.LoadSample(t, "triage"), `drone-dji:GpsLatitude="1" drone-dji:GpsLongitude="2"/>`)
	if actual, expected := formatPosition(runTriage(t, photo)), "-19.6061 34.7402 120.5"; actual != expected {
		t.Errorf("position is %q; expected %q", actual, expected)
	}
}
