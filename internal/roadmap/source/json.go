package source

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// maxJSONDepth bounds the recursion of the readers.
	maxJSONDepth = 32
	// maxArrayTagCount is the number of properties that the objects of one array contribute at most.
	maxArrayTagCount = 200
)

// readJSONDocuments reads consecutive JSON objects.
func (r *Reader) readJSONDocuments(in *input) error {
	r.decoder.Reset(in, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	var document Feature
	for r.decoder.PeekKind() == '{' {
		err := r.readJSONDocument(&document)
		if err != nil {
			return err
		}
	}
	in.unread(r.decoder.UnreadBuffer())
	return nil
}

// readJSONDocument reads a FeatureCollection, a Feature, a geometry or an Overpass result. The members may come in any order.
func (r *Reader) readJSONDocument(document *Feature) error {
	document.Reset(Location{r.DocumentCount, -1})
	bare := geometry{depth: -1}
	var featureErr error
	isCollection, featureCount := false, 0
	err := r.readObject(func(name string) error {
		switch name {
		case "features":
			featureCount, featureErr = r.readFeatures(r.readFeature)
		case "elements":
			featureCount, featureErr = r.readFeatures(r.readElement)
		default:
			return r.readGeometryMember(document, &bare, name)
		}
		isCollection = true
		return featureErr
	})
	if err == nil && bare.depth >= 0 {
		err = bare.finishParts(document)
	}
	switch hasGeometry := len(document.Parts) > 0; {
	case featureErr != nil:
		return featureErr
	case err != nil:
	case isCollection && hasGeometry:
		err = errors.New("it has both features and a geometry")
	case isCollection || !hasGeometry && document.Tags.GetValue("profile")+document.Tags.GetValue("ignore_properties") != "":
		err = checkCompleteness(document.Tags, featureCount)
		if err == nil {
			return r.FinishDocument(document)
		}
	case !hasGeometry && !strings.EqualFold(bare.typeName, "Feature"):
		err = errors.New(`it has no "features", "elements" or "geometry"; expected a FeatureCollection`)
	default:
		err = r.addGeoJSONFeature(document)
		r.DocumentCount++
	}
	return document.WrapError(err)
}

// checkCompleteness refuses a collection of featureCount features whose server says that it has withheld others.
func checkCompleteness(members Tags, featureCount int) error {
	for _, member := range members {
		isPartial := false
		switch member.Key {
		case "remark": // Overpass
			return checkRemark(member.Value)
		case "exceededtransferlimit": // ArcGIS
			isPartial = member.Value != "false"
		case "numbermatched", "totalfeatures": // WFS and OGC API Features
			total, err := strconv.Atoi(member.Value)
			isPartial = err == nil && total > featureCount
		}
		if isPartial {
			return fmt.Errorf("the download is incomplete: it has %d features, and %q is %.40s; download all of them into one collection",
				featureCount, member.Key, member.Value)
		}
	}
	return nil
}

// checkRemark refuses the partial result that Overpass returns after a timeout.
func checkRemark(remark string) error {
	if strings.Contains(remark, "runtime error") {
		return fmt.Errorf("the export is incomplete: Overpass reported %.200q", strings.TrimSpace(remark))
	}
	return nil
}

func (r *Reader) readFeatures(readFeature func(*Feature) error) (count int, err error) {
	var next Feature
	err = r.readArray(func(index int) error {
		count++
		next.Reset(Location{r.DocumentCount, index})
		return next.WrapError(readFeature(&next))
	})
	return count, err
}

// readContainer calls readItem for each item of an array or object. It accepts null as empty.
func (r *Reader) readContainer(opening, closing jsontext.Kind, readItem func(index int) error) error {
	token, err := r.decoder.ReadToken()
	switch {
	case err != nil || token.Kind() == 'n':
		return err
	case token.Kind() != opening:
		return fmt.Errorf("found %.40q; expected %q", token.String(), opening.String())
	case r.decoder.StackDepth() > maxJSONDepth:
		return fmt.Errorf("values are nested more than %d deep", maxJSONDepth)
	}
	for index := 0; r.decoder.PeekKind() != closing; index++ {
		err = readItem(index)
		if err != nil {
			return err
		}
	}
	_, err = r.decoder.ReadToken()
	return err
}

func (r *Reader) readArray(readElement func(index int) error) error {
	return r.readContainer('[', ']', readElement)
}

// readObject passes each member's name in lowercase.
func (r *Reader) readObject(readMember func(name string) error) error {
	return r.readContainer('{', '}', func(int) error {
		name, err := r.readScalar()
		if err != nil {
			return err
		}
		return readMember(strings.ToLower(name))
	})
}

// readScalar returns a string, number or boolean as text, and null as "".
func (r *Reader) readScalar() (string, error) {
	token, err := r.decoder.ReadToken()
	switch kind := token.Kind(); {
	case err != nil || kind == 'n':
		return "", err
	case kind == '[' || kind == '{':
		return "", fmt.Errorf("found %q; expected a string or a number", kind.String())
	}
	return token.String(), nil
}

// readProperty adds a value to the tags of f. A member of an object gets the key "OUTER.INNER", also inside
// an array, and the scalars of an array are joined by semicolons, as in OpenStreetMap.
func (r *Reader) readProperty(f *Feature, key string) error {
	switch kind := r.decoder.PeekKind(); {
	case kind == '{' && (key == "properties" || key == "tags"):
		return r.readObject(func(name string) error { return r.readProperty(f, name) })
	case kind == '{':
		return r.readObject(func(name string) error { return r.readProperty(f, key+"."+name) })
	case kind == '[' && (key == "@relations" || key == "relations"):
		return r.readMemberships()
	case kind == '[' && key == "links": // OGC API Features
		return r.decoder.SkipValue()
	case kind == '[':
		var values []string
		err := r.readElements(f, key, len(f.Tags), &values)
		return cmp.Or(err, f.AddTag(key, strings.Join(slices.Compact(values), ";")))
	}
	value, err := r.readScalar()
	if err != nil {
		return err
	}
	return f.AddTag(key, value)
}

// readElements flattens an array. It represents whatever exceeds its limits by the value "...", which nothing understands.
func (r *Reader) readElements(f *Feature, key string, firstTag int, values *[]string) error {
	return r.readArray(func(int) error {
		switch kind := r.decoder.PeekKind(); {
		case len(*values)+len(f.Tags)-firstTag >= maxArrayTagCount:
			if len(*values) == 0 || (*values)[len(*values)-1] != "..." {
				*values = append(*values, "...")
			}
			return r.decoder.SkipValue()
		case kind == '[':
			return r.readElements(f, key, firstTag, values)
		case kind == '{':
			return r.readProperty(f, key)
		}
		value, err := r.readScalar()
		*values = append(*values, value)
		return err
	})
}
