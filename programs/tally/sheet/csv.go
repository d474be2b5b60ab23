package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

var errLongRecord = errors.New("it is longer than 256 KiB or has too many cells; close any open quote")

// DecodeText converts UTF-16 with a byte-order mark to UTF-8, and all line endings to LF.
func DecodeText(input io.Reader) io.Reader {
	return &newlineReader{source: transform.NewReader(input, unicode.BOMOverride(transform.Nop))}
}

type csvReader struct {
	input   limitedReader
	records *csv.Reader
	row     Row
}

// NewCSVReader returns a Reader for the result of DecodeText. The delimiter is ASCII.
func NewCSVReader(text io.Reader, delimiter rune) Reader {
	r := &csvReader{input: limitedReader{source: text, delimiter: []byte{byte(delimiter)}}, row: Row{Delimiter: string(delimiter)}}
	r.records = csv.NewReader(&r.input)
	r.records.Comma, r.records.FieldsPerRecord, r.records.ReuseRecord = delimiter, -1, true
	r.records.TrimLeadingSpace = delimiter != '\t'
	// A title row can hold a stray quote, and so can an item such as 2" pipe.
	r.records.LazyQuotes = true
	return r
}

func (r *csvReader) ReadRow() (*Row, error) {
	for {
		r.input.remainingSize = maxRecordSize
		cells, err := r.records.Read()
		if len(cells) > 0 {
			r.row.Cells = cells
			r.row.Number, _ = r.records.FieldPos(0)
		}
		switch {
		case errors.Is(err, errLongRecord):
			return nil, fmt.Errorf("row %d: %w", r.row.Number, err)
		case err != nil:
			return nil, err
		case !AreBlank(cells):
			return &r.row, nil
		}
	}
}

// newlineReader turns CRLF and CR into LF; encoding/csv does not accept a lone CR.
type newlineReader struct {
	source    io.Reader
	isAfterCR bool
}

func (r *newlineReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	converted := buffer[:0]
	for _, character := range buffer[:size] {
		if character == '\r' {
			converted = append(converted, '\n')
		} else if character != '\n' || !r.isAfterCR {
			converted = append(converted, character)
		}
		r.isAfterCR = character == '\r'
	}
	return len(converted), err
}

// limitedReader returns errLongRecord once it has read remainingSize bytes.
type limitedReader struct {
	source        io.Reader
	remainingSize int
	// Each delimiter counts 8 bytes, because a cell takes memory even if it is empty.
	delimiter []byte
}

func (r *limitedReader) Read(buffer []byte) (int, error) {
	if r.remainingSize <= 0 {
		return 0, errLongRecord
	}
	yieldToCollector()
	size, err := r.source.Read(buffer)
	r.remainingSize -= size + 7*bytes.Count(buffer[:size], r.delimiter)
	return size, err
}
