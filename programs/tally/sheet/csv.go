package sheet

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	csvChunkSize = 16 << 10
	// cellOverhead counts toward maxRecordSize, because a cell takes memory even if it is empty.
	cellOverhead = 7
)

var errLongRecord = errors.New("it is longer than 256 KiB or has too many cells; close any open quote")

// DecodeText converts UTF-16 with a byte-order mark to UTF-8.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, encoding.BOMOverride(transform.Nop))
}

// csvReader reads what encoding/csv does with LazyQuotes and TrimLeadingSpace, and also takes a lone CR for a line ending.
// It allocates nothing for a row without escaped quotes (journal/tally-speed.md), so a cell shares memory with
// a chunk of input, and a caller clones what it keeps.
type csvReader struct {
	// window is the input that has been read and not consumed. source is nil once window has its end.
	window     string
	source     io.Reader
	buffer     []byte
	delimiter  byte
	lineNumber int
	row        Row
}

// NewCSVReader returns a Reader for the result of DecodeText, which is start and then rest, unless that is nil. The delimiter is ASCII.
func NewCSVReader(start string, rest io.Reader, delimiter rune) Reader {
	return &csvReader{window: start, source: rest, delimiter: byte(delimiter), lineNumber: 1, row: Row{Delimiter: string(delimiter)}}
}

func (r *csvReader) ReadRow() (*Row, error) {
	for r.window != "" || r.source != nil {
		r.row.Number = r.lineNumber
		size, lineCount := r.parseRecord()
		switch {
		case size+cellOverhead*len(r.row.Cells) > maxRecordSize:
			return nil, fmt.Errorf("row %d: %w", r.row.Number, errLongRecord)
		case size == len(r.window) && r.source != nil: // the record, or its CRLF, may continue
			if err := r.extendWindow(); err != nil {
				return nil, err
			}
			continue
		}
		r.window, r.lineNumber = r.window[size:], r.lineNumber+lineCount
		if r.row.IsClean && r.row.Cells[0] != "" || !AreBlank(r.row.Cells) {
			return &r.row, nil
		}
	}
	return nil, io.EOF
}

func (r *csvReader) extendWindow() error {
	if r.buffer == nil {
		r.buffer = make([]byte, csvChunkSize)
	}
	yieldToCollector()
	size, err := io.ReadFull(r.source, r.buffer)
	r.window += string(r.buffer[:size])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		r.source, err = nil, nil
	}
	return err
}

// parseRecord sets r.row from the start of the window, and returns its size with its line ending.
func (r *csvReader) parseRecord() (size, lineCount int) {
	text, delimiter, cells, areClean := r.window, r.delimiter, r.row.Cells[:0], true
	for index := 0; ; index++ {
		if index < len(text) && delimiter != '\t' && (text[index] <= ' ' || text[index] > '~') {
			index = len(text) - len(strings.TrimLeftFunc(text[index:], isInlineSpace))
		}
		if start := index; index < len(text) && text[index] == '"' {
			cell, quotedSize := parseQuotedCell(text[index:], delimiter)
			if cells, index = append(cells, cell), index+quotedSize; !isClean(cell) {
				areClean, lineCount = false, lineCount+strings.Count(cell, "\n")
			}
		} else {
			for ; index < len(text); index++ {
				if character := text[index]; character == delimiter || character == '\n' || character == '\r' {
					break
				} else if character <= ' ' || character > '~' {
					areClean = areClean && character == ' ' && index > start && index+1 < len(text) && text[index+1] > ' ' && text[index+1] != delimiter
				}
			}
			cells = append(cells, text[start:index])
		}
		if index == len(text) || text[index] != delimiter || cellOverhead*len(cells) > maxRecordSize {
			if index+1 < len(text) && text[index] == '\r' && text[index+1] == '\n' {
				index++
			}
			r.row.Cells, r.row.IsClean = cells, areClean
			return min(index+1, len(text)), lineCount + 1
		}
	}
}

func isInlineSpace(character rune) bool {
	return character != '\n' && character != '\r' && unicode.IsSpace(character)
}

// parseQuotedCell keeps a quote that is not doubled and does not end the cell, as in "2" pipe". Line endings become LF.
func parseQuotedCell(text string, delimiter byte) (cell string, size int) {
	end, hasEscapes := 1, false
	for size = len(text); end < len(text); end++ {
		if text[end] != '"' {
			hasEscapes = hasEscapes || text[end] == '\r'
		} else if end+1 == len(text) || text[end+1] == delimiter || text[end+1] == '\n' || text[end+1] == '\r' {
			size = end + 1
			break
		} else if text[end+1] == '"' {
			end, hasEscapes = end+1, true
		}
	}
	if cell = text[1:end]; hasEscapes {
		cell = strings.ReplaceAll(strings.ReplaceAll(strings.ReplaceAll(cell, `""`, `"`), "\r\n", "\n"), "\r", "\n")
	}
	return cell, size
}
