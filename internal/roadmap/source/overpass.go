package source

// readElement reads an element of Overpass JSON, in the form of "out body" or "out geom".
func (r *Reader) readElement(f *Feature) error {
	var element Element
	var a attributes
	err := r.readObject(func(name string) error {
		switch name {
		case "tags":
			return r.readProperty(f, name)
		case "members":
			return r.readArray(func(int) error { return r.readMember(f) })
		case "nodes", "geometry":
			if name == "nodes" && len(element.Nodes) > 0 {
				return r.decoder.SkipValue()
			}
			return r.readWayNodes(&element.Nodes)
		}
		return r.readAttribute(&a, name)
	})
	if err != nil {
		return err
	}
	return r.addTextElement(f, &element, a)
}

func (r *Reader) readMember(f *Feature) error {
	var a attributes
	var nodes []Node
	err := r.readObject(func(name string) error {
		if name == "geometry" {
			return r.readWayNodes(&nodes)
		}
		return r.readAttribute(&a, name)
	})
	if err != nil {
		return err
	}
	return r.appendMember(f, a, nodes)
}

// readWayNodes replaces nodes with an array of IDs or of positions.
func (r *Reader) readWayNodes(nodes *[]Node) error {
	*nodes = (*nodes)[:0]
	return r.readArray(func(int) (err error) {
		var a attributes
		if r.decoder.PeekKind() == '{' {
			err = r.readObject(func(name string) error { return r.readAttribute(&a, name) })
		} else {
			a.id, err = r.readScalar()
		}
		if err != nil {
			return err
		}
		return r.appendNode(nodes, a)
	})
}

func (r *Reader) readAttribute(a *attributes, name string) error {
	if kind := r.decoder.PeekKind(); kind == '[' || kind == '{' {
		return r.decoder.SkipValue()
	}
	value, err := r.readScalar()
	a.setAttribute(name, value)
	return err
}
