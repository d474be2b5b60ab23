package source

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"cepheid.example/ceres/internal/roadmap/geo"
)

// CompiledPrefix starts a compiled layer. It is not valid UTF-8, and a conversion of line endings changes it.
const CompiledPrefix = "\x89CMAP\r\n"

// ByteSource is the input at the start of a compiled layer.
type ByteSource interface {
	io.Reader
	io.ByteReader
}

// Sink receives the content of the documents.
type Sink interface {
	AddFeature(f *Feature) error
	// FinishCollection follows the features of a document. Its own members are the tags of members.
	FinishCollection(members *Feature) error
	// NeedsRelation reports whether AddFeature is to get a relation with tags, which it does at the end of the input.
	NeedsRelation(tags Tags) bool
	// ReadCompiled consumes one compiled layer.
	ReadCompiled(input ByteSource) error
}

// Reader passes the features of any number of documents to Sink. It never has the text in memory as a whole.
type Reader struct {
	Sink Sink
	// MaxPositionCount limits the positions of one feature, and MaxNodeCount the nodes of one document.
	MaxPositionCount, MaxNodeCount int
	// Bounds, unless nil, excludes the OpenStreetMap nodes outside it.
	Bounds *geo.Box
	// NeedsBareNodes passes on the nodes that have no tag and belong to no way.
	NeedsBareNodes bool
	// DocumentCount is the number of finished documents.
	DocumentCount int

	osm     osmState
	decoder jsontext.Decoder
}

// ReadDocuments reads a concatenation of text documents and compiled layers.
func (r *Reader) ReadDocuments(source io.Reader) error {
	return r.readInput(&input{source: source}, false)
}

func (r *Reader) readInput(in *input, isTranscoded bool) (err error) {
	for err == nil {
		switch prefix := in.skipSpace(); {
		case len(prefix) == 0 && errors.Is(in.err, io.EOF):
			return nil
		case len(prefix) == 0:
			return in.err
		case prefix[0] == '{':
			err = r.readJSONDocuments(in)
		case prefix[0] == '<':
			err = r.readXMLDocument(in)
		case bytes.HasPrefix(prefix, []byte(CompiledPrefix)):
			err = r.Sink.ReadCompiled(in)
			r.DocumentCount++
		case !isTranscoded && bytes.HasPrefix(prefix, []byte{0xff, 0xfe}):
			err = r.readInput(&input{source: &utf16Reader{source: in, order: binary.LittleEndian}}, true)
		case !isTranscoded && bytes.HasPrefix(prefix, []byte{0xfe, 0xff}):
			err = r.readInput(&input{source: &utf16Reader{source: in, order: binary.BigEndian}}, true)
		case bytes.Contains(prefix, []byte("OSMHeader")):
			return fmt.Errorf("document %d is PBF; convert it with `ceres map import FILE` or `osmium cat FILE -o map.osm`, "+
				"which keep its turn restrictions", r.DocumentCount+1)
		default:
			return fmt.Errorf("document %d starts with %q; expected a FeatureCollection, Overpass JSON or OSM XML. "+
				"`ceres map import` also reads PBF, KML, KMZ and shapefiles", r.DocumentCount+1, prefix)
		}
	}
	return err
}

// FinishDocument resolves the ways of a document, and passes its own members to the Sink.
func (r *Reader) FinishDocument(members *Feature) error {
	err := r.finishElements()
	if err != nil {
		return err
	}
	r.DocumentCount++
	return members.WrapError(r.Sink.FinishCollection(members))
}

// Finish passes on the relations, whose members may be in any document. It releases the memory of r.
func (r *Reader) Finish() error {
	err := r.finishRelations()
	r.osm, r.decoder = osmState{}, jsontext.Decoder{}
	return err
}
