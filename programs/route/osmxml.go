package main

import (
	"bufio"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
)

// xmlReader is the state of the reader of one OSM XML document.
type xmlReader struct {
	*documentReader
	depth        int
	elementCount int32
	// element and content describe the current child of the root.
	element   osmElement
	content   feature
	isDeleted bool
}

// readXMLDocument consumes input up to the end of the root element.
func (d *documentReader) readXMLDocument(input *bufio.Reader) error {
	decoder, x := xml.NewDecoder(input), xmlReader{documentReader: d}
	for isComplete := false; !isComplete; {
		token, err := decoder.RawToken()
		switch token := token.(type) {
		case xml.StartElement:
			err = x.startElement(token)
		case xml.EndElement:
			err = x.endElement()
			isComplete = x.depth <= 0
		case xml.CharData:
			if x.element.kind == "remark" {
				err = checkRemark(string(token))
			}
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			line, _ := decoder.InputPos()
			return fmt.Errorf("XML at line %d of document %d: %w", line, d.documentCount+1, err)
		}
	}
	d.documentCount++
	return d.resolveNodes()
}

func (x *xmlReader) startElement(start xml.StartElement) error {
	x.depth++
	var element osmElement
	var key, value string
	isDeleted, isModified := false, false
	for _, attribute := range start.Attr {
		switch name := attribute.Name.Local; name {
		case "k":
			key = attribute.Value
		case "v":
			value = attribute.Value
		case "action", "visible":
			isDeleted = isDeleted || attribute.Value == "delete" || attribute.Value == "false"
			isModified = isModified || attribute.Value == "modify"
		default:
			element.setAttribute(name, attribute.Value)
		}
	}
	if x.depth == 3 && start.Name.Local == "member" {
		return x.content.appendMember(element)
	}
	element.kind = start.Name.Local
	switch {
	case x.depth == 1 && !strings.EqualFold(element.kind, "osm"):
		return fmt.Errorf("the root element is %.40q; expected \"osm\". Convert KML or GPX with `ogr2ogr -f GeoJSON`", element.kind)
	case x.depth == 2:
		x.element, x.isDeleted = element, isDeleted
		x.resetFeature(&x.content, featureLocation{x.documentCount, x.elementCount})
		x.content.isModified = isModified
		x.elementCount++
	case x.depth == 3 && !x.isDeleted && element.kind == "tag":
		return x.content.tags.addTag(key, value)
	case x.depth == 3 && !x.isDeleted && element.kind == "nd":
		return x.appendWayNode(element)
	}
	return nil
}

func (x *xmlReader) endElement() error {
	x.depth--
	if x.depth != 1 || x.isDeleted {
		return nil
	}
	err := x.addElement(&x.content, x.element)
	if err != nil {
		return x.content.wrapError(err)
	}
	return nil
}
