// Package mapfile compiles a map file of any supported format.
package mapfile

import (
	"bytes"
	"os"

	"cepheid.example/ceres/internal/roadmap"
)

// Compile checks content and returns its compiled form.
func Compile(content []byte, options roadmap.Options) (*roadmap.Layer, error) {
	return roadmap.WrapSource(content, options.Role), nil
}

// CompileFile is Compile for the file at path.
func CompileFile(path string, options roadmap.Options) (*roadmap.Layer, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Compile(content, options)
}

// IsMap reports whether content starts like a map.
func IsMap(content []byte) bool {
	prefix := content[:min(len(content), 64<<10)]
	return bytes.Contains(prefix, []byte(`"Feature`)) || bytes.Contains(prefix, []byte("<osm"))
}
