// Package programs holds the built-in guests and a sample input for each.
//
// The sources are in programs/. The compiled modules are committed, so building
// Ceres needs only Go; regenerating them also needs clang and lld.
package programs

import (
	"bytes"
	"compress/gzip"
	"embed"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
)

//go:generate go run generate.go

//go:embed embedded/*.gz embedded/*.digests
var embeddedFiles embed.FS

// Program describes a built-in guest.
type Program struct {
	Name        string
	Description string
	// SampleName is the file name of the sample input in programs/<Name>/.
	SampleName string
}

// List returns the built-in guests.
func List() []Program {
	return []Program{
		{"tally", "Supply totals per site and item, from CSV or xlsx", "sample.csv"},
		{"route", "Shortest passable route on a GeoJSON road network", "sample.geojson"},
		{"triage", "Heuristic water and blur scores and the position of a JPEG photo", "sample.jpg"},
		{"checksum", "FNV-1a hash of the input, for load tests", "sample.txt"},
		{"spin", "A chosen amount of computation, for load tests", "sample.txt"},
	}
}

// Load returns the WebAssembly module of the built-in guest name.
func Load(name string) ([]byte, error) { return readEmbeddedFile(name, ".wasm.gz") }

// Describe returns the digest and the size of the module of the built-in guest name, which it does not decompress.
func Describe(name string) (digest string, size int, isBuiltin bool) {
	compressed, err := embeddedFiles.ReadFile("embedded/" + name + ".wasm.gz")
	if err != nil {
		return "", 0, false
	}
	digests := ListDigests(name)
	return digests[len(digests)-1], int(binary.LittleEndian.Uint32(compressed[len(compressed)-4:])), true // ISIZE of RFC 1952
}

// LoadSample returns the sample input of the built-in guest name.
func LoadSample(name string) ([]byte, error) { return readEmbeddedFile(name, ".sample.gz") }

func readEmbeddedFile(name, suffix string) ([]byte, error) {
	compressed, err := embeddedFiles.ReadFile("embedded/" + name + suffix)
	if err != nil {
		var names []string
		for _, program := range List() {
			names = append(names, program.Name)
		}
		return nil, fmt.Errorf("no built-in program is named %q; expected one of %s", name, strings.Join(names, ", "))
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, fmt.Errorf("decompress built-in program %q: %w", name, err)
	}
	return io.ReadAll(reader)
}
