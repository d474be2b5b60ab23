package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// maxJSONDepth bounds the recursion of the readers.
const maxJSONDepth = 32

// jsonReader reads GeoJSON and Overpass JSON token by token.
type jsonReader struct {
	*documentReader
	decoder *jsontext.Decoder
}

// readJSONDocuments reads consecutive JSON objects and returns the rest of the input.
func (d *documentReader) readJSONDocuments(input *bufio.Reader) (*bufio.Reader, error) {
	j := jsonReader{d, jsontext.NewDecoder(input, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))}
	var document feature
	for j.decoder.PeekKind() == '{' {
		err := j.readDocument(&document)
		if err != nil {
			return nil, fmt.Errorf("JSON near byte %d: %w", j.decoder.InputOffset(), err)
		}
		d.documentCount++
	}
	return bufio.NewReader(io.MultiReader(bytes.NewReader(j.decoder.UnreadBuffer()), input)), nil
}

// readDocument reads a FeatureCollection, a Feature or an Overpass result. The members may come in any order.
func (j jsonReader) readDocument(document *feature) error {
	j.resetFeature(document, featureLocation{j.documentCount, -1})
	isCollection, explicitCount := false, j.explicitCount
	err := j.readObject(func(name string) error {
		switch name {
		case "features":
			isCollection = true
			return j.readFeatures(j.readFeature)
		case "elements":
			isCollection = true
			return j.readFeatures(j.readElement)
		}
		return j.readFeatureMember(document, name)
	})
	switch {
	case err != nil:
		return err
	case isCollection && len(document.shapes) > 0:
		err = errors.New("it has both features and a geometry")
	case isCollection:
		err = j.finishCollection(document.tags, j.explicitCount > explicitCount)
	case len(document.shapes) == 0 && document.tags.getValue("profile")+document.tags.getValue("ignore_properties") != "":
		err = j.setOptions(document.tags)
	case len(document.shapes) == 0 && !strings.EqualFold(document.typeName, "Feature"):
		err = errors.New(`it has no "features", "elements" or "geometry"; expected a FeatureCollection`)
	default:
		err = j.addFeature(document)
	}
	if err != nil {
		return document.wrapError(err)
	}
	return nil
}

// finishCollection applies the members of a collection other than its features.
func (j jsonReader) finishCollection(members tagList, hasExplicitFeature bool) error {
	// A road export may be named after the disaster, as in "beira_flood_roads".
	name := members.getValue("name")
	isNamedAsFlood := containsAny(name, floodAdjectives) || hasWord(name, damageWords) || (mentionsFlood(name) || mentionsObstacle(name)) && j.collectionRoadCount == 0
	j.resetCollection()
	isMarked := slices.ContainsFunc(members, func(member tag) bool {
		key := normalizeWord(member.key)
		return (floodWords[key] || closureWords[key]) && trueValues[member.value] || passableWords[key] && falseValues[member.value]
	})
	if isMarked || isNamedAsFlood && !hasExplicitFeature {
		return errors.New(`the collection is marked or named as a flood or an obstacle; give each of its features "flooded": true or false`)
	}
	return errors.Join(checkRemark(members.getValue("remark")), j.setOptions(members), j.resolveNodes())
}

func (j jsonReader) readFeatures(readFeature func(*feature) error) error {
	var next feature
	j.resetCollection()
	return j.readArray(func(index int) error {
		j.resetFeature(&next, featureLocation{j.documentCount, int32(index)})
		err := readFeature(&next)
		if err != nil {
			return next.wrapError(err)
		}
		return nil
	})
}

// readContainer calls readItem for each item of an array or object. It accepts null as empty.
func (j jsonReader) readContainer(opening, closing jsontext.Kind, readItem func(index int) error) error {
	token, err := j.decoder.ReadToken()
	switch {
	case err != nil || token.Kind() == 'n':
		return err
	case token.Kind() != opening:
		return fmt.Errorf("found %.40q; expected %q", token.String(), opening.String())
	case j.decoder.StackDepth() > maxJSONDepth:
		return fmt.Errorf("values are nested more than %d deep", maxJSONDepth)
	}
	for index := 0; j.decoder.PeekKind() != closing; index++ {
		err = readItem(index)
		if err != nil {
			return err
		}
	}
	_, err = j.decoder.ReadToken()
	return err
}

func (j jsonReader) readArray(readElement func(index int) error) error {
	return j.readContainer('[', ']', readElement)
}

// readObject passes each member's name in lowercase.
func (j jsonReader) readObject(readMember func(name string) error) error {
	return j.readContainer('{', '}', func(int) error {
		name, err := j.readScalar()
		if err != nil {
			return err
		}
		return readMember(strings.ToLower(name))
	})
}

// readScalar returns a string, number or boolean as text, and null as "".
func (j jsonReader) readScalar() (string, error) {
	token, err := j.decoder.ReadToken()
	switch kind := token.Kind(); {
	case err != nil || kind == 'n':
		return "", err
	case kind == '[' || kind == '{':
		return "", fmt.Errorf("found %q; expected a string or a number", kind.String())
	}
	return token.String(), nil
}

// readTag adds a value to tags. The members of an object become tags of their own, and the
// scalars of an array are joined by semicolons, as in OpenStreetMap. An array of objects is added to arrayTags.
func (j jsonReader) readTag(tags *tagList, key string) error {
	var value string
	var err error
	switch j.decoder.PeekKind() {
	case '{':
		value, err = "{}", j.readObject(func(name string) error { return j.readTag(tags, name) })
		if !floodWords[normalizeWord(key)] {
			return err
		}
	case '[':
		if key == "@relations" || key == "relations" {
			return j.readMemberships()
		}
		var values []string
		var summary string
		err = j.readArray(func(int) error {
			kind := j.decoder.PeekKind()
			if kind == '[' || len(values) == maxTagCount || kind == '{' && len(summary) > len(objectSummary) {
				return j.decoder.SkipValue()
			}
			if kind == '{' {
				var err error
				summary, err = j.summarizeObject(tags)
				return err
			}
			element, err := j.readScalar()
			values = append(values, element)
			return err
		})
		value = strings.Join(slices.Compact(values), ";")
		if summary != "" && key != "links" && len(j.arrayTags) < maxTagCount { // OGC API Features adds "links"
			j.arrayTags = append(j.arrayTags, tag{strings.TrimSpace(key), summary})
		}
	default:
		value, err = j.readScalar()
	}
	if err != nil {
		return err
	}
	return tags.addTag(key, value)
}

// These are the values of request.arrayTags. No value of a tagList starts with nestedWarningPrefix, because it is not in lowercase.
const (
	objectSummary       = "{}"
	nestedWarningPrefix = "An array with "
)

// summarizeObject reads an object in an array. It returns a member that marks a flood or reports a closure, as text, or objectSummary.
// It stores the members temporarily after the end of tags, to avoid an allocation for each object.
func (j jsonReader) summarizeObject(tags *tagList) (string, error) {
	tagCount, arrayCount := len(*tags), len(j.arrayTags)
	err := j.readObject(func(name string) error { return j.readTag(tags, name) })
	members := append(*tags, j.arrayTags[arrayCount:]...)[tagCount:]
	*tags, j.arrayTags = (*tags)[:tagCount], j.arrayTags[:arrayCount]
	for _, member := range members {
		if isNestedWarning(member) {
			return member.value, err
		}
		// Most members are numbers, and only a key that is longer than 4 bytes can mark a flood with one.
		isNumber := member.value[0] <= '9' && member.value[len(member.value)-1] <= '9' && !strings.Contains(member.value, " ")
		if isNumber && len(member.key) <= 4 {
			continue
		}
		if state, _ := parseTagMarking(member, nil); state == markingFlooded || !isNumber && reportsClosure(member) {
			return nestedWarningPrefix + member.key + ": " + member.value, err
		}
	}
	return objectSummary, err
}

func isNestedWarning(candidate tag) bool {
	return strings.HasPrefix(candidate.value, nestedWarningPrefix)
}
