package sheet

import (
	"errors"
	"io"
	"strconv"
	"strings"
)

var (
	errLongToken  = errors.New("the workbook has a cell or XML tag longer than 256 KiB")
	errInvalidXML = errors.New("the workbook is damaged: its XML is incomplete or invalid")
)

// tag is an XML tag. Its name has no namespace prefix, which differs between writers.
type tag struct {
	name, attributes string
	isEnd, isEmpty   bool
}

// xmlScanner reads the tags of a part without allocating for each; encoding/xml
// is too slow for a job (journal/tally-parsing.md). The strings that it returns
// share memory with up to 64 KiB of input, so a caller clones what it keeps.
type xmlScanner struct {
	archive *archive
	source  io.Reader
	// window is the input that has been read and not consumed.
	window string
}

// extendWindow returns io.EOF at the end of the part.
func (s *xmlScanner) extendWindow() error {
	if len(s.window) > maxRecordSize {
		return errLongToken
	}
	yieldToCollector()
	buffer := s.archive.buffer[:]
	size, err := s.source.Read(buffer)
	s.window += string(buffer[:size])
	if err != nil && (size == 0 || !errors.Is(err, io.EOF)) {
		return err
	}
	return nil
}

// readThrough consumes the input through delimiter, and returns what precedes it.
func (s *xmlScanner) readThrough(delimiter string) (string, error) {
	for {
		before, after, isFound := strings.Cut(s.window, delimiter)
		if isFound {
			s.window = after
			return before, nil
		}
		if err := s.extendWindow(); err != nil {
			return "", err
		}
	}
}

// skipThrough is readThrough for a delimiter at any distance.
func (s *xmlScanner) skipThrough(delimiter string) error {
	for !strings.Contains(s.window, delimiter) {
		s.window = s.window[max(0, len(s.window)-len(delimiter)):]
		if err := s.extendWindow(); err != nil {
			return err
		}
	}
	_, err := s.readThrough(delimiter)
	return err
}

// findPlainTag returns the indexes of the "<" and ">" of the first tag. end is 0 unless window has all of it, it is an
// element's tag, and no entity or apostrophe makes the general code necessary.
func findPlainTag(window string) (start, end int) {
	for ; start < len(window) && window[start] != '<'; start++ {
		if window[start] == '&' {
			return 0, 0
		}
	}
	if end = start + 1; end >= len(window) || window[end] < 'A' && window[end] != '/' {
		return 0, 0
	}
	for isQuoted := false; end < len(window); end++ {
		switch character := window[end]; {
		case character > '>':
		case character == '"':
			isQuoted = !isQuoted
		case character == '\'':
			return 0, 0
		case character == '>' && !isQuoted:
			return start, end
		}
	}
	return 0, 0
}

// readTag returns the next tag and the text before it, or io.EOF after the last tag.
func (s *xmlScanner) readTag() (result tag, text string, err error) {
	if start, end := findPlainTag(s.window); end > 0 {
		result, text = parseTag(s.window[start+1:end]), s.window[:start]
		s.window = s.window[end+1:]
		return result, text, s.archive.chargeXMLSize(end + 1)
	}
	for {
		before, err := s.readThrough("<")
		if err != nil {
			return tag{}, "", err
		}
		text += decodeEntities(before)
		markup, err := s.readMarkup()
		if err == nil {
			err = s.archive.chargeXMLSize(len(before) + len(markup) + len("<>"))
		}
		switch {
		case errors.Is(err, io.EOF), err == nil && markup == "":
			return tag{}, "", errInvalidXML
		case err != nil:
			return tag{}, "", err
		case markup[0] != '!' && markup[0] != '?':
			return parseTag(markup), text, nil
		case strings.HasPrefix(markup, "![CDATA["):
			text += markup[len("![CDATA["):]
		}
		if len(text) > maxRecordSize {
			return tag{}, "", errLongToken
		}
	}
}

// readMarkup consumes a tag, comment or CDATA section whose "<" has been consumed.
func (s *xmlScanner) readMarkup() (string, error) {
	var quote byte
	for index := 0; ; index++ {
		for index == len(s.window) {
			if err := s.extendWindow(); err != nil {
				return "", err
			}
		}
		switch character := s.window[index]; {
		case index == 1 && s.window[0] == '!' && character == '-':
			return s.readThrough("-->")
		case index == 1 && s.window[0] == '!' && character == '[':
			return s.readThrough("]]>")
		case index == 1 && s.window[0] == '!':
			return "", errInvalidXML // a DOCTYPE, which ECMA-376 forbids
		case character == quote:
			quote = 0
		case quote != 0:
		case character == '"' || character == '\'':
			quote = character
		case character == '>':
			markup := s.window[:index]
			s.window = s.window[index+1:]
			return markup, nil
		}
	}
}

func parseTag(markup string) (result tag) {
	if result.isEnd = markup[0] == '/'; result.isEnd {
		markup = markup[1:]
	} else if result.isEmpty = markup[len(markup)-1] == '/'; result.isEmpty {
		markup = markup[:len(markup)-1]
	}
	start, end := 0, 0
	for ; end < len(markup) && markup[end] > ' '; end++ {
		if markup[end] == ':' {
			start = end + 1
		}
	}
	result.name, result.attributes = markup[start:end], markup[end:]
	return result
}

// getAttribute returns the value of the attribute with this name after any prefix, or "".
func (t tag) getAttribute(name string) string {
	if t.attributes == "" {
		return ""
	}
	return findAttribute(t.attributes, name)
}

func findAttribute(text, name string) string {
	nameStart, nameEnd := 0, 0
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"' || character == '\'':
			valueStart, hasEntity := index+1, false
			for index++; index < len(text) && text[index] != character; index++ {
				hasEntity = hasEntity || text[index] == '&'
			}
			if nameEnd-nameStart == len(name) && text[nameStart] == name[0] && (len(name) == 1 || text[nameStart:nameEnd] == name) {
				if hasEntity {
					return decodeEntities(text[valueStart:index])
				}
				return text[valueStart:index]
			}
		case character > ' ' && character != '=' && character != ':':
			if nameEnd != index {
				nameStart = index
			}
			nameEnd = index + 1
		}
	}
	return ""
}

// getIndex returns an integer attribute, or 0 if it is absent or invalid.
func (t tag) getIndex(name string) int {
	text := t.getAttribute(name)
	if text == "" {
		return 0
	}
	index, _ := strconv.Atoi(text)
	return index
}

// hasValueBelow reports whether an attribute is present, and is a number below limit.
func (t tag) hasValueBelow(name string, limit float64) bool {
	text := t.getAttribute(name)
	if text == "" {
		return false
	}
	value, err := strconv.ParseFloat(text, 64)
	return err == nil && value < limit
}

//go:noinline
func isTrue(value string) bool  { return value == "1" || value == "true" }
func isFalse(value string) bool { return value == "0" || value == "false" }

var namedEntities = map[string]rune{"amp": '&', "lt": '<', "gt": '>', "quot": '"', "apos": '\''}

func decodeEntities(text string) string {
	return replaceEscapes(text, "&", ";", func(name string) (rune, bool) {
		digits, isNumeric := strings.CutPrefix(name, "#")
		if !isNumeric {
			return namedEntities[name], namedEntities[name] != 0
		}
		if digits, isHexadecimal := strings.CutPrefix(digits, "x"); isHexadecimal {
			return parseCodePoint(digits, 16)
		}
		return parseCodePoint(digits, 10)
	})
}

// decodeEscapes decodes _x000D_, in which xlsx writes a character that XML cannot hold.
func decodeEscapes(text string) string {
	return replaceEscapes(text, "_x", "_", func(digits string) (rune, bool) {
		character, isValid := parseCodePoint(digits, 16)
		return character, isValid && len(digits) == 4
	})
}

func parseCodePoint(digits string, base int) (rune, bool) {
	code, err := strconv.ParseUint(digits, base, 21)
	return rune(code), err == nil
}

// replaceEscapes replaces each prefix, name and suffix for which decode returns a character.
func replaceEscapes(text, prefix, suffix string, decode func(name string) (rune, bool)) string {
	const maxEscapeSize = 12
	if strings.IndexByte(text, prefix[0]) < 0 {
		return text
	}
	var decoded strings.Builder
	for {
		before, after, isFound := strings.Cut(text, prefix)
		decoded.WriteString(before)
		if !isFound {
			return decoded.String()
		}
		name, _, hasSuffix := strings.Cut(after[:min(len(after), maxEscapeSize)], suffix)
		if character, isValid := decode(name); isValid && hasSuffix {
			decoded.WriteRune(character)
			text = after[len(name)+len(suffix):]
		} else {
			decoded.WriteString(prefix)
			text = after
		}
	}
}

// visitDescendants calls visit for each start tag inside parent, whose start
// tag has just been read. The zero parent is the whole part.
func (s *xmlScanner) visitDescendants(parent tag, visit func(tag) error) error {
	for !parent.isEmpty {
		child, _, err := s.readTag()
		switch {
		case err == nil && !child.isEnd:
			err = visit(child)
		case err == nil && child.name == parent.name:
			return nil
		case err == nil:
		case errors.Is(err, io.EOF) && parent.name == "":
			return nil
		case errors.Is(err, io.EOF):
			return errInvalidXML
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// skipElement consumes an element whose start tag has just been read.
func (s *xmlScanner) skipElement(element tag) error {
	return s.visitDescendants(element, func(tag) error { return nil })
}

// readText returns the content of an element that has only text, and whose start tag has just been read.
func (s *xmlScanner) readText(element tag) (string, error) {
	if element.isEmpty {
		return "", nil
	}
	end, text, err := s.readTag()
	if err != nil && errors.Is(err, io.EOF) || err == nil && (!end.isEnd || end.name != element.name) {
		return "", errInvalidXML
	}
	return text, err
}
