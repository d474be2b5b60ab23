package main

// readElement reads an element of Overpass JSON, in the form of "out body" or "out geom".
func (j jsonReader) readElement(f *feature) error {
	var element osmElement
	err := j.readObject(func(name string) error {
		switch name {
		case "tags":
			return j.readTag(&f.tags, name)
		case "members":
			return j.readArray(func(int) error { return j.readMember(f) })
		case "nodes", "geometry":
			if name == "nodes" && j.network.countVertices() > f.firstVertex {
				return j.decoder.SkipValue()
			}
			j.network.truncateVertices(f.firstVertex)
			return j.readArray(func(int) error { return j.readWayNode() })
		}
		return j.readAttribute(&element, name)
	})
	if err != nil {
		return err
	}
	return j.addElement(f, element)
}

func (j jsonReader) readMember(f *feature) error {
	var element osmElement
	err := j.readObject(func(name string) error { return j.readAttribute(&element, name) })
	if err != nil {
		return err
	}
	return f.appendMember(element)
}

func (j jsonReader) readWayNode() (err error) {
	var node osmElement
	if j.decoder.PeekKind() == '{' {
		err = j.readObject(func(name string) error { return j.readAttribute(&node, name) })
	} else {
		node.id, err = j.readScalar()
	}
	if err != nil {
		return err
	}
	return j.appendWayNode(node)
}

func (j jsonReader) readAttribute(element *osmElement, name string) error {
	if kind := j.decoder.PeekKind(); kind == '[' || kind == '{' {
		return j.decoder.SkipValue()
	}
	value, err := j.readScalar()
	element.setAttribute(name, value)
	return err
}
