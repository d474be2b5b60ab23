package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxFormatChangeCount bounds the buffers that the changes between JSON, XML and byte-order marks stack up.
const maxFormatChangeCount = 100

// readRequest reads a concatenation of GeoJSON, Overpass JSON and OSM XML documents. It
// streams them, so that the text is never in memory as a whole.
func readRequest(source io.Reader, arguments []string) (*request, error) {
	documents, err := formatArguments(arguments)
	if err != nil {
		return nil, err
	}
	input := bufio.NewReader(separatorFilter{io.MultiReader(transform.NewReader(source, unicode.BOMOverride(transform.Nop)), bytes.NewReader([]byte(documents)))})
	reader := &documentReader{request: newRequest()}
	for changeCount := 0; ; changeCount++ {
		prefix, err := skipSpace(input)
		switch {
		case len(prefix) == 0 && errors.Is(err, io.EOF):
			return reader.request, reader.checkCompleteness()
		case len(prefix) == 0:
		case changeCount == maxFormatChangeCount:
			err = fmt.Errorf("the input has more than %d XML documents and byte-order marks; merge the files", maxFormatChangeCount)
		case prefix[0] == '{':
			input, err = reader.readJSONDocuments(input)
		case prefix[0] == '<':
			err = reader.readXMLDocument(input)
		default:
			err = fmt.Errorf("document %d starts with %q; expected a FeatureCollection, Overpass JSON or OSM XML. Unpack an archive, "+
				"convert PBF with `osmium export -a id`, and other formats with `ogr2ogr -f GeoJSON -t_srs EPSG:4326`", reader.documentCount+1, prefix)
		}
		if err != nil {
			return nil, err
		}
	}
}

// documentReader adds documents to a request.
type documentReader struct {
	*request
	documentCount int32
	// nodes has the OpenStreetMap nodes of the current document.
	nodes []osmNode
	// resolvedCount is the number of vertices of earlier documents.
	resolvedCount int32
	// resolvedRelationCount is the number of their relations.
	resolvedRelationCount int
}

func (d *documentReader) checkCompleteness() error {
	if d.documentCount == 0 {
		return fmt.Errorf("the input is empty: %w", io.ErrUnexpectedEOF)
	}
	for _, e := range d.endpoints {
		if !e.isPresent {
			return fmt.Errorf(`the input has no Point with the property "role": %q; add it, or append a GeoJSON file that has it`, e.role)
		}
	}
	return nil
}

// skipSpace discards white space and byte-order marks, and returns the next bytes without consuming them.
func skipSpace(input *bufio.Reader) ([]byte, error) {
	for {
		prefix, err := input.Peek(16)
		spaceLength := len(prefix) - len(bytes.TrimLeft(prefix, " \t\r\n\ufeff"))
		if spaceLength == 0 {
			return prefix, err
		}
		_, _ = input.Discard(spaceLength) // buffered, so it cannot fail
	}
}

// separatorFilter replaces the record separators of a GeoJSON text sequence (RFC 8142) with spaces.
type separatorFilter struct {
	source io.Reader
}

func (f separatorFilter) Read(buffer []byte) (int, error) {
	count, err := f.source.Read(buffer)
	for index, character := range buffer[:count] {
		if character == 0x1e {
			buffer[index] = ' '
		}
	}
	return count, err
}
