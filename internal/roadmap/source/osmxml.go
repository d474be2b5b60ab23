package source

import (
	"fmt"
	"strings"
)

// xmlReader is the state of the reader of one OSM XML document.
type xmlReader struct {
	*Reader
	depth, elementCount int
	// These describe the current child of the root.
	attributes attributes
	element    Element
	feature    Feature
	isDeleted  bool
	// member is the current member of a relation.
	member attributes
}

// readXMLDocument consumes in up to the end of the root element.
func (r *Reader) readXMLDocument(in *input) error {
	scanner, x := xmlScanner{input: in, line: 1}, xmlReader{Reader: r}
	for isComplete := false; !isComplete; isComplete = x.depth <= 0 {
		tag, err := scanner.readTag()
		if err == nil && x.attributes.kind == "remark" {
			err = checkRemark(string(scanner.text))
		}
		if err == nil && tag.isStart {
			err = x.startElement(&tag)
		}
		if err == nil && tag.isEnd {
			err = x.endElement(string(tag.name))
		}
		if err != nil {
			return fmt.Errorf("XML at line %d of document %d: %w", scanner.line, r.DocumentCount+1, err)
		}
	}
	return r.FinishDocument(&Feature{Location: Location{r.DocumentCount, -1}})
}

func (x *xmlReader) startElement(start *xmlTag) error {
	x.depth++
	var a attributes
	var key, value string
	isDeleted, isModified := false, false
	for {
		name, text, err := start.readAttribute()
		if err != nil {
			return err
		}
		if name == nil {
			break
		}
		switch string(name) {
		case "k":
			key = resolveEntities(text)
		case "v":
			value = resolveEntities(text)
		case "action", "visible":
			isDeleted = isDeleted || string(text) == "delete" || string(text) == "false"
			isModified = isModified || string(text) == "modify"
		case "type", "id", "ref", "role", "lon", "lat":
			a.setAttribute(string(name), string(text))
		}
	}
	switch name := string(start.name); {
	case x.depth == 1 && !strings.EqualFold(name, "osm"):
		return fmt.Errorf("the root element is %.40q; expected \"osm\". `ceres map import` also reads KML", name)
	case x.depth == 2:
		a.kind = name
		x.attributes, x.isDeleted, x.element = a, isDeleted, Element{Nodes: x.element.Nodes[:0], IsModified: isModified}
		x.feature.Reset(Location{x.DocumentCount, x.elementCount})
		x.elementCount++
	case x.depth == 3 && name == "member":
		x.member = a
	case x.depth == 3 && name == "tag":
		return x.feature.AddTag(key, value)
	case x.depth > 2 && name == "nd":
		return x.appendNode(&x.element.Nodes, a)
	}
	return nil
}

func (x *xmlReader) endElement(name string) error {
	x.depth--
	if x.depth < 0 || x.depth == 0 && !strings.EqualFold(name, "osm") || x.depth == 1 && name != x.attributes.kind {
		return fmt.Errorf("the end tag %.40q does not match its start tag", name)
	}
	switch kind := x.attributes.kind; {
	case x.isDeleted || kind != "node" && kind != "way" && kind != "relation":
	case x.depth == 2 && name == "member":
		nodes := x.element.Nodes
		x.element.Nodes = nodes[:0]
		return x.appendMember(&x.feature, x.member, nodes)
	case x.depth == 1:
		return x.feature.WrapError(x.addTextElement(&x.feature, &x.element, x.attributes))
	}
	return nil
}
