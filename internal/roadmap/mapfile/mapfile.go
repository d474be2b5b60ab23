// Package mapfile compiles a map file of any supported format: those of package source, and
// PBF, KML, KMZ and shapefiles, which would make the module of route too large.
package mapfile

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"cepheid.example/ceres/internal/roadmap"
	"cepheid.example/ceres/internal/roadmap/source"
)

const (
	prefixSize = 64 << 10
	// maxUploadExpansion and maxUploadNodeCount bound what a node spends on content that anyone may have sent.
	maxUploadExpansion = 128 << 20
	maxUploadNodeCount = 5_000_000
)

type format uint8

const (
	formatUnknown format = iota
	// formatText is what package source reads, including compiled layers.
	formatText
	formatPBF
	formatKML
	formatGzip
	formatZip
	formatShapefile
)

// detectFormat examines the first bytes of a file.
func detectFormat(prefix []byte) format {
	switch {
	case roadmap.IsCompiled(prefix):
		return formatText
	case len(prefix) > 4 && bytes.HasPrefix(prefix[4:], []byte("\x0a\x09OSMHeader")):
		return formatPBF
	case bytes.HasPrefix(prefix, []byte("\x1f\x8b")):
		return formatGzip
	case bytes.HasPrefix(prefix, []byte("PK\x03\x04")):
		return formatZip
	case bytes.HasPrefix(prefix, []byte(shapefileCode)):
		return formatShapefile
	}
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), prefix) // a cut character at the end does not matter
	text = bytes.ToLower(bytes.TrimLeft(text, " \t\r\n\x1e"))
	containsAny := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return bytes.Contains(text, []byte(part)) })
	}
	switch {
	case bytes.HasPrefix(text, []byte("<")) && containsAny("<kml", ":kml ", "<placemark"):
		return formatKML
	case bytes.HasPrefix(text, []byte("<")) && containsAny("<osm ", "<osm>", "<osm\n", "<osm\r", "<osm\t"),
		bytes.HasPrefix(text, []byte("{")) && (containsAny(`"feature"`, `"featurecollection"`, `"osm3s"`) ||
			containsAny(`"coordinates"`) && containsAny(`point"`, `linestring"`, `polygon"`) ||
			containsAny(`"features"`) && containsAny(`"geometry"`) ||
			containsAny(`"elements"`) && containsAny(`"way"`, `"node"`)):
		return formatText
	}
	return formatUnknown
}

// IsMap reports whether content starts like a map, or is an archive of one.
func IsMap(content []byte) bool {
	switch detectFormat(content[:min(len(content), prefixSize)]) {
	case formatUnknown:
		return false
	case formatGzip:
		unpacked, err := gzip.NewReader(bytes.NewReader(content))
		if err != nil {
			return false
		}
		prefix, _ := io.ReadAll(io.LimitReader(unpacked, prefixSize)) // Compile reports any damage
		return detectFormat(prefix) == formatText || detectFormat(prefix) == formatKML
	case formatZip:
		archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
		return err == nil && len(listMembers(archive, ".kml", ".shp", ".geojson", ".osm")) > 0
	}
	return true
}

// Compile checks content and returns its compiled form.
func Compile(content []byte, options roadmap.Options) (*roadmap.Layer, error) {
	f := &fileReader{options: options, remainingSize: maxUploadExpansion, maxNodeCount: maxUploadNodeCount}
	return f.compile(bytes.NewReader(content), int64(len(content)))
}

// CompileFile is Compile for a file of any size. It finds the files that belong to a .shp beside it.
func CompileFile(filePath string, options roadmap.Options) (*roadmap.Layer, error) {
	file, err := os.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return nil, fmt.Errorf("%s is a directory; name a file in it, such as the .shp", filePath)
	}
	f := &fileReader{options: options, remainingSize: math.MaxInt64, directory: os.DirFS(filepath.Dir(filePath)),
		name: filepath.Base(filePath)}
	return f.compile(file, info.Size())
}

// fileReader passes one file to the check.
type fileReader struct {
	*source.Reader
	options roadmap.Options
	// directory, unless nil, has the file under name.
	directory fs.FS
	name      string
	// remainingSize is the number of bytes that may still be decompressed.
	remainingSize int64
	// maxNodeCount replaces that of the Reader unless it is 0.
	maxNodeCount int
	isConverted  bool
}

type randomAccessReader interface {
	io.Reader
	io.ReaderAt
}

func (f *fileReader) compile(file randomAccessReader, size int64) (*roadmap.Layer, error) {
	layer, err := roadmap.Compile(func(reader *source.Reader) error {
		if f.Reader = reader; f.maxNodeCount > 0 {
			reader.MaxNodeCount = f.maxNodeCount
		}
		input := bufio.NewReaderSize(file, prefixSize)
		prefix, _ := input.Peek(prefixSize) // the next read repeats any error
		switch detectFormat(prefix) {
		case formatZip:
			return f.readArchive(file, size)
		case formatShapefile:
			if f.directory == nil {
				return errors.New("a .shp file needs its .prj and .dbf; send a .zip of them, or use `ceres map import FILE.shp`")
			}
			return f.readShapefile(f.directory, f.name)
		case formatUnknown:
			if bytes.HasPrefix(prefix, []byte("SQLite format 3")) {
				return errors.New("the file is a GeoPackage or another database; convert a layer with `ogr2ogr -t_srs EPSG:4326 NEW.geojson FILE LAYER`")
			}
		case formatGzip:
			unpacked, err := gzip.NewReader(input)
			if err != nil {
				return fmt.Errorf("gzip: %w", err)
			}
			return f.readStream(f.limitSize(unpacked))
		}
		return f.readStream(input)
	}, f.options)
	if err != nil {
		return nil, err
	}
	// GeoJSON that a job could read as it is keeps the meaning that it has there.
	if f.options.Role == roadmap.RoleUndeclared && layer.Role == roadmap.RoleRoads && !layer.HasRoadClasses &&
		(f.isConverted || f.directory != nil) {
		return nil, errors.New(`no line has the property "highway", so the lines could be roads or closures; answer with --role roads or --role closures`)
	}
	layer.IsSourceEquivalent = layer.IsSourceEquivalent && !f.isConverted
	return layer, nil
}

func (f *fileReader) readStream(stream io.Reader) error {
	input := bufio.NewReaderSize(stream, prefixSize)
	prefix, _ := input.Peek(prefixSize) // the next read repeats any error
	switch detectFormat(prefix) {
	case formatPBF:
		f.isConverted = true
		return f.readPBF(input)
	case formatKML:
		f.isConverted = true
		return f.readKML(input, nil)
	}
	return f.ReadDocuments(input)
}

// limitSize returns a reader of decompressed data that fails beyond f.remainingSize.
func (f *fileReader) limitSize(input io.Reader) io.Reader {
	f.isConverted = true
	return limitedReader{input, f}
}

type limitedReader struct {
	input io.Reader
	file  *fileReader
}

func (l limitedReader) Read(buffer []byte) (int, error) {
	count, err := l.input.Read(buffer)
	if l.file.remainingSize -= int64(count); l.file.remainingSize < 0 {
		return 0, fmt.Errorf("the file unpacks to more than %d MiB; use `ceres map import`", maxUploadExpansion>>20)
	}
	return count, err
}

// listMembers returns the names in archive with one of extensions, without the metadata that macOS adds.
func listMembers(archive *zip.Reader, extensions ...string) (names []string) {
	for _, member := range archive.File {
		if slices.Contains(extensions, strings.ToLower(path.Ext(member.Name))) &&
			!strings.HasPrefix(path.Base(member.Name), "._") {
			names = append(names, strings.ReplaceAll(member.Name, `\`, "/"))
		}
	}
	return names
}

// readArchive reads a KMZ file, or an archive with one map. Several layers are refused, because a
// flood product also has the outline of the area that was analysed, which would close all of it.
func (f *fileReader) readArchive(file io.ReaderAt, size int64) error {
	archive, err := zip.NewReader(file, size)
	if err != nil {
		return fmt.Errorf("the archive is damaged or truncated: %w", err)
	}
	shapefiles, documents, others := listMembers(archive, ".shp"), listMembers(archive, ".kml"),
		listMembers(archive, ".geojson", ".osm")
	switch layers := slices.Concat(shapefiles, others, documents[:min(1, len(documents))]); {
	case len(layers) == 0:
		return errors.New("the archive has no .kml, .shp, .geojson or .osm file")
	case len(layers) > 1:
		return fmt.Errorf("the archive has %d layers, such as %.80q and %.80q; unpack it, and import the one that you need",
			len(layers), layers[0], layers[1])
	case len(shapefiles) > 0:
		return f.readShapefile(archive, shapefiles[0])
	}
	for _, name := range slices.Concat(documents, others) {
		member, err := archive.Open(name)
		if err != nil {
			return err
		}
		if len(documents) > 0 {
			err = f.readKML(f.limitSize(member), documents)
		} else {
			err = f.readStream(f.limitSize(member))
		}
		member.Close()
		if err != nil {
			return fmt.Errorf("%.80s: %w", name, err)
		}
	}
	return nil
}
