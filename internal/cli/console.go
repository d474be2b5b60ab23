package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// Console is the standard streams of a command.
type Console struct {
	Stdin  io.Reader
	Stdout io.Writer
	Stderr io.Writer

	hasPrintedJSON bool
}

// PrintJSON writes value to stdout as one line.
func (c *Console) PrintJSON(value any) error {
	c.hasPrintedJSON = true
	return writeJSONLine(c.Stdout, value)
}

func writeJSONLine(output io.Writer, value any) error {
	return json.NewEncoder(jsonLineWriter{output}).Encode(value)
}

// jsonLineWriter takes whole lines of JSON, and escapes the control characters that
// encoding/json leaves as they are and a terminal interprets. The decoded value is the same.
type jsonLineWriter struct{ output io.Writer }

func (w jsonLineWriter) Write(line []byte) (int, error) {
	escaped := make([]byte, 0, len(line))
	for _, character := range string(line) {
		if character != '\n' && isControl(character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	_, err := w.output.Write(escaped)
	return len(line), err
}

// isControl is true only for characters of the Basic Multilingual Plane.
func isControl(character rune) bool {
	return unicode.IsControl(character) || character >= utf8.RuneSelf && unicode.Is(unicode.Bidi_Control, character)
}

// printNotice writes a line to stderr.
func (c *Console) printNotice(format string, arguments ...any) {
	fmt.Fprintf(c.Stderr, format+"\n", arguments...)
}

// printTable writes aligned rows to stdout.
func (c *Console) printTable(rows [][]string) error {
	table := tabwriter.NewWriter(c.Stdout, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = escapeLine(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}

// writeJobStream writes a job's bytes unchanged, except to a terminal, which
// would interpret their control characters.
func writeJobStream(stream io.Writer, content []byte) error {
	if isTerminal(stream) {
		content = []byte(escapeText(strings.ReplaceAll(string(content), "\r\n", "\n")))
	}
	_, err := stream.Write(content)
	return err
}

func isTerminal(stream io.Writer) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// escapeText replaces control characters and invalid UTF-8 with Go escapes,
// keeping newlines and tabs.
func escapeText(text string) string { return escapeControls(text, "\n\t") }

// escapeLine is escapeText for a value that must stay within one line and column.
func escapeLine(text string) string { return escapeControls(text, "") }

func escapeControls(text, keptCharacters string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		encoding := text[:size]
		if (isControl(character) && !strings.ContainsRune(keptCharacters, character)) || !utf8.ValidString(encoding) {
			encoding = strings.Trim(strconv.QuoteToASCII(encoding), `"`)
		}
		escaped.WriteString(encoding)
		text = text[size:]
	}
	return escaped.String()
}
