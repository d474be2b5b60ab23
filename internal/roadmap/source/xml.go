package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"
)

// maxXMLTokenSize bounds the memory of one tag or text.
const maxXMLTokenSize = 1 << 20

var xmlEntities = map[string]byte{"amp": '&', "lt": '<', "gt": '>', "quot": '"', "apos": '\''}

// xmlScanner splits XML into tags. encoding/xml would take 130 KB from the largest input of a job, and most of its time.
// It reads UTF-8 without namespaces, and defines no entity of its own.
type xmlScanner struct {
	input *input
	line  int
	// text precedes the last tag, and tag is what is between its angle brackets.
	text, tag []byte
}

// xmlTag is a start tag, an end tag, or both.
type xmlTag struct {
	name           []byte
	isStart, isEnd bool
	// attributes is the unread rest of a start tag.
	attributes []byte
}

// appendUntil consumes the input up to and including delimiter, and appends it to data.
func (s *xmlScanner) appendUntil(data []byte, delimiter byte) ([]byte, error) {
	for in := s.input; len(data) <= maxXMLTokenSize; {
		if len(in.peek(1)) == 0 {
			if errors.Is(in.err, io.EOF) {
				return data, io.ErrUnexpectedEOF
			}
			return data, in.err
		}
		for index, character := range in.buffer[in.offset:] {
			if character == delimiter {
				data, in.offset = append(data, in.buffer[in.offset:in.offset+index+1]...), in.offset+index+1
				return data, nil
			}
			if character == '\n' {
				s.line++
			}
		}
		data, in.offset = append(data, in.buffer[in.offset:]...), len(in.buffer)
	}
	return data, fmt.Errorf("a tag or a text has more than %d bytes", maxXMLTokenSize)
}

// isTagComplete reports whether the '>' at the end of tag closes it.
func isTagComplete(tag []byte) bool {
	switch {
	case tag[0] == '?':
		return bytes.HasSuffix(tag, []byte("?>"))
	case tag[0] == '!' && bytes.HasPrefix(tag, []byte("!--")):
		return len(tag) >= len("!---->") && bytes.HasSuffix(tag, []byte("-->"))
	case tag[0] == '!' && bytes.HasPrefix(tag, []byte("![CDATA[")):
		return bytes.HasSuffix(tag, []byte("]]>"))
	}
	var quote byte
	for _, character := range tag {
		if character == quote {
			quote = 0
		} else if quote == 0 && (character == '"' || character == '\'') {
			quote = character
		}
	}
	return quote == 0
}

// readTag skips comments and declarations. The result is valid until the next call.
func (s *xmlScanner) readTag() (tag xmlTag, err error) {
	const maxInnerBracketCount = 10_000 // bounds the time of isTagComplete
	s.text = s.text[:0]
	for len(tag.name) == 0 {
		s.text, err = s.appendUntil(s.text, '<')
		s.tag = s.tag[:0]
		for count := 0; err == nil && (len(s.tag) == 0 || !isTagComplete(s.tag)); count++ {
			if s.tag, err = s.appendUntil(s.tag, '>'); count == maxInnerBracketCount {
				err = errors.New("a quotation or a comment does not end")
			}
		}
		if err != nil {
			return tag, err
		}
		content := s.tag[:len(s.tag)-1]
		if s.text = s.text[:len(s.text)-1]; s.tag[0] == '!' || s.tag[0] == '?' {
			if bytes.HasPrefix(content, []byte("![CDATA[")) {
				s.text = append(s.text, content...)
			}
			continue
		}
		tag.isStart = s.tag[0] != '/'
		if !tag.isStart {
			content, tag.isEnd = content[1:], true
		} else if len(content) > 0 && content[len(content)-1] == '/' {
			content, tag.isEnd = content[:len(content)-1], true
		}
		nameLength := 0
		for nameLength < len(content) && content[nameLength] > ' ' {
			nameLength++
		}
		if tag.name, tag.attributes = content[:nameLength], content[nameLength:]; nameLength == 0 {
			return tag, errors.New("a tag has no name")
		}
	}
	return tag, nil
}

func trimLeadingSpace(text []byte) []byte {
	for len(text) > 0 && text[0] <= ' ' {
		text = text[1:]
	}
	return text
}

// readAttribute returns the next attribute with its entities unresolved, or no name after the last.
func (t *xmlTag) readAttribute() (name, value []byte, err error) {
	text := trimLeadingSpace(t.attributes)
	if len(text) == 0 {
		return nil, nil, nil
	}
	end := 0
	for end < len(text) && text[end] > ' ' && text[end] != '=' {
		end++
	}
	name, rest := text[:end], trimLeadingSpace(text[end:])
	if end > 0 && len(rest) > 0 && rest[0] == '=' {
		rest = trimLeadingSpace(rest[1:])
		for end = 1; end < len(rest) && (rest[0] == '"' || rest[0] == '\'') && rest[end] != '<'; end++ {
			if rest[end] == rest[0] {
				t.attributes = rest[end+1:]
				return name, rest[1:end], nil
			}
		}
	}
	return nil, nil, fmt.Errorf(`found %.40q; expected an attribute such as name="value"`, text)
}

// resolveEntities leaves an ampersand that starts no entity as it is.
func resolveEntities(value []byte) string {
	const maxEntitySize = len("#x0010FFFF;")
	var text []byte
	for {
		before, rest, hasEntity := bytes.Cut(value, []byte("&"))
		if !hasEntity && text == nil {
			return string(value)
		}
		if text = append(text, before...); !hasEntity {
			return string(text)
		}
		name, _, isTerminated := bytes.Cut(rest[:min(len(rest), maxEntitySize)], []byte(";"))
		character, isKnown := rune(xmlEntities[string(name)]), xmlEntities[string(name)] != 0
		if digits, isNumeric := bytes.CutPrefix(name, []byte("#")); isNumeric {
			base := 10
			if hexDigits, isHex := bytes.CutPrefix(digits, []byte("x")); isHex {
				digits, base = hexDigits, 16
			}
			number, err := strconv.ParseUint(string(digits), base, 21)
			character, isKnown = rune(number), err == nil
		}
		if isKnown && isTerminated {
			text, value = utf8.AppendRune(text, character), rest[len(name)+1:]
		} else {
			text, value = append(text, '&'), rest
		}
	}
}
