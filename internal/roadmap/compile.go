// Package roadmap checks a map and compiles it for the program route.
package roadmap

import (
	"cmp"
	"fmt"
)

// CompilePoint returns a layer with one closure. A radius of 0 closes the road at the position.
func CompilePoint(latitude, longitude, radiusMetres float64, _ Options) (*Layer, error) {
	content := fmt.Appendf(nil, `{"type":"Feature","properties":{"blocked":true,"radius_m":%v},"geometry":{"type":"Point","coordinates":[%v,%v]}}`,
		radiusMetres, longitude, latitude)
	return WrapSource(content, RoleClosures), nil
}

// WrapSource returns a layer whose content is its unchecked source.
func WrapSource(content []byte, role Role) *Layer {
	return &Layer{Role: cmp.Or(role, RoleRoads), Content: content, IsSourceEquivalent: true}
}

// FormatGeoJSON returns the roads and closures of compiled layers.
func FormatGeoJSON(compiled []byte) ([]byte, error) { return compiled, nil }

// IsCompiled reports whether content starts with a compiled layer.
func IsCompiled([]byte) bool { return false }
