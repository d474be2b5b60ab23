package source

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// scanXML returns the names and attributes of all tags of text.
func scanXML(text string) (tokens []string, err error) {
	scanner := xmlScanner{input: &input{source: iotest.OneByteReader(strings.NewReader(text))}}
	for {
		tag, err := scanner.readTag()
		if err != nil {
			return tokens, err
		}
		for tokens = append(tokens, string(tag.name)); ; {
			name, value, err := tag.readAttribute()
			if err != nil {
				return tokens, err
			} else if name == nil {
				break
			}
			tokens = append(tokens, string(name), resolveEntities(value))
		}
		if tag.isStart && tag.isEnd {
			tokens = append(tokens, string(tag.name))
		}
	}
}

// decodeXML is scanXML by encoding/xml. It fails for what OpenStreetMap's files do not use.
func decodeXML(text string) (tokens []string, isSupported bool) {
	for decoder := xml.NewDecoder(strings.NewReader(text)); ; {
		token, err := decoder.Token()
		switch token := token.(type) {
		case xml.StartElement:
			tokens = append(tokens, token.Name.Local)
			for _, attribute := range token.Attr {
				tokens = append(tokens, attribute.Name.Local, attribute.Value)
			}
		case xml.EndElement:
			tokens = append(tokens, token.Name.Local)
		case xml.Directive:
			if bytes.ContainsAny(token, "<>") || !bytes.HasPrefix(token, []byte("DOCTYPE")) {
				return nil, false
			}
		}
		if err != nil {
			return tokens, errors.Is(err, io.EOF) && !strings.ContainsAny(text, ":\r") && !strings.Contains(text, "&#0") &&
				!strings.Contains(text, "&#x0")
		}
	}
}

func FuzzXMLScannerAgreesWithTheStandardLibrary(f *testing.F) {
	for _, text := range []string{
		`<?xml version='1.0' encoding="UTF-8"?><!DOCTYPE osm><osm a = "1"><!-- <way> --><node id='1' v="a > b's"/></osm >`,
		"<osm\n\tv=\"&lt;&amp;&quot;&apos;&gt;&#233;&#xe9; é\"><remark><![CDATA[ <a> ]]></remark><a></a></osm>",
	} {
		if _, isSupported := decodeXML(text); !isSupported {
			f.Fatalf("%q is not compared", text)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		tokens, err := scanXML(text)
		if expected, isSupported := decodeXML(text); isSupported &&
			(!errors.Is(err, io.ErrUnexpectedEOF) || !slices.Equal(tokens, expected)) {
			t.Errorf("%q gave %q and %v; expected %q", text, tokens, err, expected)
		}
	})
}
