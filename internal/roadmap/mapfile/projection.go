package mapfile

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// The WGS 84 ellipsoid.
const (
	semiMajorAxis = 6378137
	flattening    = 1 / 298.257223563
)

var (
	// datumPattern matches WGS 84, and the datums that source also accepts in GeoJSON, as ESRI and GDAL spell them.
	datumPattern = regexp.MustCompile(`datum\["(d_)?(wgs_?(19)?84|world geodetic system 1984[a-z ]*|etrs_?(19)?89|european_terrestrial_reference_system_1989|` +
		`north_american_(datum_)?1983|gda_?(1994|2020)|nzgd_2000|sirgas_2000|hartebeesthoek_?(19)?94)"`)
	// verticalPattern matches what a compound system has beside its horizontal part.
	verticalPattern  = regexp.MustCompile(`(?s)^compd_cs\["[^"]*",\s*|vert_?cs\[.*`)
	parameterPattern = regexp.MustCompile(`parameter\["([a-z_0-9]+)",\s*([-+.0-9e]+)\]`)
	unitPattern      = regexp.MustCompile(`unit\["[^"]*",\s*([-+.0-9e]+)`)
)

// projection converts the coordinates of a file to degrees.
type projection func(x, y float64) (longitude, latitude float64)

// parseProjection reads the well-known text of a .prj file, or "" as WGS 84. It knows degrees, UTM and Web Mercator.
func parseProjection(definition string) (projection, error) {
	text := strings.ToLower(strings.TrimSpace(strings.TrimPrefix(definition, "\ufeff")))
	text = verticalPattern.ReplaceAllString(text, "")
	parameters := map[string]float64{}
	for _, match := range parameterPattern.FindAllStringSubmatch(text, -1) {
		parameters[match[1]], _ = strconv.ParseFloat(match[2], 64) // 0 if malformed
	}
	var unit float64 // the last one is that of the coordinates
	for _, match := range unitPattern.FindAllStringSubmatch(text, -1) {
		unit, _ = strconv.ParseFloat(match[1], 64)
	}
	isProjected := strings.HasPrefix(text, "projcs[") && unit == 1 && parameters["latitude_of_origin"] == 0
	switch {
	case text == "", datumPattern.MatchString(text) && strings.HasPrefix(text, "geogcs[") &&
		math.Abs(unit-math.Pi/180) < 1e-9:
		return func(x, y float64) (float64, float64) { return x, y }, nil
	case !datumPattern.MatchString(text) || !isProjected:
	case strings.Contains(text, `projection["transverse_mercator"`) && parameters["scale_factor"] > 0:
		return func(x, y float64) (float64, float64) {
			scale := parameters["scale_factor"]
			longitude, latitude := invertTransverseMercator((x-parameters["false_easting"])/scale,
				(y-parameters["false_northing"])/scale)
			return math.Remainder(longitude+parameters["central_meridian"], 360), latitude
		}, nil
	case strings.Contains(text, `projection["mercator_auxiliary_sphere"`) &&
		parameters["central_meridian"] == 0 && parameters["false_easting"] == 0 && parameters["false_northing"] == 0 &&
		parameters["standard_parallel_1"] == 0:
		return func(x, y float64) (float64, float64) {
			return x / semiMajorAxis * 180 / math.Pi, math.Atan(math.Sinh(y/semiMajorAxis)) * 180 / math.Pi
		}, nil
	}
	name, _, _ := strings.Cut(definition[strings.IndexByte(definition, '"')+1:], `"`)
	return nil, fmt.Errorf("the .prj file names the system %.80q; expected WGS 84 in degrees, UTM or Web Mercator. "+
		"Convert the file with `ogr2ogr -t_srs EPSG:4326 NEW.shp FILE`", name)
}

// invertTransverseMercator uses Krüger's series to the third order, which is accurate to a millimetre within a zone.
// x and y are metres from the central meridian and the equator at a scale of 1.
func invertTransverseMercator(x, y float64) (longitude, latitude float64) {
	const n = flattening / (2 - flattening)
	const rectifyingRadius = semiMajorAxis / (1 + n) * (1 + n*n/4 + n*n*n*n/64)
	xi, eta := y/rectifyingRadius, x/rectifyingRadius
	sphereXi, sphereEta := xi, eta
	for index, beta := range [...]float64{n/2 - 2*n*n/3 + 37*n*n*n/96, n*n/48 + n*n*n/15, 17 * n * n * n / 480} {
		k := 2 * float64(index+1)
		sphereXi, sphereEta = sphereXi-beta*math.Sin(k*xi)*math.Cosh(k*eta), sphereEta-beta*math.Cos(k*xi)*math.Sinh(k*eta)
	}
	conformal := math.Asin(math.Sin(sphereXi) / math.Cosh(sphereEta))
	latitude = conformal
	for index, delta := range [...]float64{2*n - 2*n*n/3 - 2*n*n*n, 7*n*n/3 - 8*n*n*n/5, 56 * n * n * n / 15} {
		latitude += delta * math.Sin(2*float64(index+1)*conformal)
	}
	return math.Atan2(math.Sinh(sphereEta), math.Cos(sphereXi)) * 180 / math.Pi, latitude * 180 / math.Pi
}
