package main

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxPreambleSize is how far into the input the header row may end.
	maxPreambleSize = 64 << 10
	maxCellSize     = 200
)

const (
	columnSite = iota
	columnItem
	columnQuantity
	columnUnit
	columnCount
)

// columnTitles lists the accepted titles of each column, the preferred one first.
var columnTitles = [columnCount][]string{
	{"site", "site name", "location", "camp"},
	{"item", "item name", "supply", "product"},
	{"quantity", "qty", "amount", "count"},
	{"unit", "uom"},
}

var summaryLabels = []string{"total", "totals", "subtotal", "grand total", "sum"}

// sheet reads the data rows of a CSV file.
type sheet struct {
	reader  *csv.Reader
	header  []string
	columns [columnCount]int // index of each column, or -1
	// dataWidth is the cell count of the first data row.
	dataWidth int
}

type supplyRow struct {
	number   int // the line on which the row starts
	name     groupName
	quantity string
}

// openSheet chooses the delimiter with which some row is a header, and skips to the row after it.
func openSheet(input io.Reader) (*sheet, error) {
	decoded := transform.NewReader(input, textunicode.BOMOverride(transform.Nop))
	text := bufio.NewReaderSize(&newlineReader{source: decoded}, maxPreambleSize)
	preamble, err := text.Peek(maxPreambleSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.IndexByte(preamble, 0) >= 0 {
		return nil, errors.New("the input is not CSV text; save the sheet as \"CSV UTF-8\"")
	}
	for _, delimiter := range ",;\t|" {
		if findHeader(bytes.NewReader(preamble), delimiter) != nil {
			s := findHeader(text, delimiter)
			return s, s.checkHeader()
		}
	}
	firstLine, _, _ := bytes.Cut(bytes.TrimSpace(preamble), []byte("\n"))
	return nil, fmt.Errorf("no header row names the columns site, item and quantity; the input starts with %.80q", firstLine)
}

func findHeader(text io.Reader, delimiter rune) *sheet {
	s := &sheet{reader: csv.NewReader(text)}
	s.reader.Comma, s.reader.FieldsPerRecord, s.reader.ReuseRecord = delimiter, -1, true
	s.reader.TrimLeadingSpace = delimiter != '\t'
	// A title row can hold a stray quote, and so can an item such as 2" pipe.
	s.reader.LazyQuotes = true
	for {
		cells, err := s.reader.Read()
		if err != nil {
			return nil
		}
		s.header = s.header[:0]
		for _, cell := range cells {
			s.header = append(s.header, foldText(cleanCell(cell)))
		}
		for column, titles := range columnTitles {
			s.columns[column] = -1
			for _, title := range slices.Backward(titles) {
				if index := slices.Index(s.header, title); index >= 0 {
					s.columns[column] = index
				}
			}
		}
		if !slices.Contains(s.columns[:columnUnit], -1) {
			return s
		}
	}
}

func (s *sheet) checkHeader() error {
	for _, index := range s.columns {
		if index >= 0 && slices.Contains(s.header[index+1:], s.header[index]) {
			number, _ := s.reader.FieldPos(0)
			return fmt.Errorf("row %d: two columns have the title %q; rename one", number, s.header[index])
		}
	}
	return nil
}

// readRow returns the next row with a quantity to count, or io.EOF.
func (s *sheet) readRow() (supplyRow, error) {
	for {
		cells, err := s.reader.Read()
		if err != nil {
			return supplyRow{}, err
		}
		var fields [columnCount]string
		for column, index := range s.columns {
			if index >= 0 && index < len(cells) {
				fields[column] = cleanCell(cells[index])
			}
		}
		row := supplyRow{name: groupName{fields[columnSite], fields[columnItem], fields[columnUnit]}, quantity: fields[columnQuantity]}
		row.number, _ = s.reader.FieldPos(0)
		if areBlank(cells) || s.isRepeatedHeader(row) || isSummary(row.name, cells) {
			continue
		}
		if err := s.checkRow(cells, fields); err != nil {
			return supplyRow{}, fmt.Errorf("row %d: %w", row.number, err)
		}
		return row, nil
	}
}

func (s *sheet) isRepeatedHeader(row supplyRow) bool {
	return strings.EqualFold(row.quantity, s.header[s.columns[columnQuantity]]) && strings.EqualFold(row.name.item, s.header[s.columns[columnItem]])
}

// isSummary reports whether a row is the sheet's own total, which would count its rows twice.
func isSummary(name groupName, cells []string) bool {
	isLabel := func(cell string) bool { return slices.Contains(summaryLabels, foldText(cleanCell(cell))) }
	if name.site == "" && name.item == "" {
		return slices.ContainsFunc(cells, isLabel)
	}
	return (name.site == "" || name.item == "") && isLabel(name.site+name.item)
}

func (s *sheet) checkRow(cells []string, fields [columnCount]string) error {
	if s.dataWidth == 0 {
		s.dataWidth = len(cells)
	}
	if width := len(s.header); len(cells) > width && (len(cells) != s.dataWidth || !areBlank(cells[width:])) {
		return fmt.Errorf("it has %d cells and the header has %d; quote any cell that contains %q", len(cells), width, s.reader.Comma)
	}
	for _, cell := range cells {
		// With LazyQuotes, an unclosed quote silently takes in the rows after it.
		if _, rest, isMultiline := strings.Cut(cell, "\n"); isMultiline && strings.Count(rest, string(s.reader.Comma)) >= len(s.header)-1 {
			return fmt.Errorf("the cell %.40q seems to contain later rows; close its quote", cell)
		}
	}
	for column, field := range fields {
		title := columnTitles[column][0]
		switch {
		case field == "" && column != columnUnit:
			return fmt.Errorf("the %s is empty in %.60q", title, strings.Join(cells, string(s.reader.Comma)))
		case len(field) > maxCellSize:
			return fmt.Errorf("the %s %.40q has %d bytes; the limit is %d", title, field, len(field), maxCellSize)
		case !utf8.ValidString(field):
			return fmt.Errorf("the %s %q is not UTF-8; save the sheet as \"CSV UTF-8\"", title, field)
		}
	}
	return nil
}

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cleanCell(cell) != "" })
}

// cleanCell trims a cell and replaces each run of whitespace or invisible characters with one space.
func cleanCell(cell string) string {
	if isPlainText(cell) {
		return cell
	}
	return strings.Join(strings.FieldsFunc(cell, func(r rune) bool {
		return unicode.IsSpace(r) || unicode.IsControl(r) || r == '\ufeff' || r == '\u200b'
	}), " ")
}

// isPlainText reports whether text is printable ASCII words with one space between them.
func isPlainText(text string) bool {
	previous := byte(' ')
	for index := range len(text) {
		current := text[index]
		if current < ' ' || current > '~' || current == ' ' && previous == ' ' {
			return false
		}
		previous = current
	}
	return previous != ' ' || text == ""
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
