package source

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// maxTagCount bounds the memory of one feature's properties.
const maxTagCount = 10_000

// Tag is a property or an OpenStreetMap tag, in lowercase. Its value is not empty.
type Tag struct {
	Key, Value string
	// OriginalValue is Value in its original case, or "" in a tag that a reader has added.
	OriginalValue string
	// IsOSM is set if the tag is from the OpenStreetMap database, so that its key has OpenStreetMap's meaning.
	IsOSM bool
}

// Tags are the properties of a feature. A key may be repeated.
type Tags []Tag

// AddTag adds a property to f, unless its value is blank.
func (f *Feature) AddTag(key, value string) error {
	key, value = strings.ToLower(strings.TrimSpace(key)), strings.TrimSpace(value)
	switch {
	case value == "":
		return nil
	case key == "other_tags" || key == "all_tags" || key == "tags" && strings.Contains(value, `"=>"`):
		return f.addEncodedTags(key, value)
	case len(f.Tags) >= maxTagCount:
		return fmt.Errorf("it has more than %d properties", maxTagCount)
	case key == "name" || key == "ref" && !f.hasName:
		f.Name, f.hasName = value, key == "name"
	}
	f.Tags = append(f.Tags, Tag{Key: key, Value: strings.ToLower(value), OriginalValue: value})
	return nil
}

// addEncodedTags reads the OpenStreetMap tags that GDAL packs into one string, as hstore ("a"=>"b","c"=>"d") or
// as JSON. In both, the quoted strings are keys and values in turn.
func (f *Feature) addEncodedTags(name, text string) error {
	var fields []string
	start, firstTag := -1, len(f.Tags)
	for index := 0; index < len(text); index++ {
		switch {
		case text[index] == '\\':
			index++
		case text[index] == '"' && start < 0:
			start = index + 1
		case text[index] == '"':
			fields, start = append(fields, text[start:index]), -1
		}
		if len(fields) == 2 {
			err := f.AddTag(fields[0], fields[1])
			if err != nil {
				return err
			}
			fields = fields[:0]
		}
	}
	if start >= 0 || len(fields) > 0 || !strings.HasSuffix(strings.TrimRight(text, " }"), `"`) && text != "{}" {
		return fmt.Errorf(`the property %q is truncated or not in the form "key"=>"value"; `+
			"a shapefile cuts it at 254 characters, so import the OpenStreetMap file itself", name)
	}
	f.Tags[firstTag:].markAsOSM()
	return nil
}

func (t Tags) markAsOSM() {
	for index := range t {
		t[index].IsOSM = true
	}
}

// GetValue returns the value of key, or "" if it is absent. Inlined at each call, it would reduce the largest input.
//
//go:noinline
func (t Tags) GetValue(key string) string {
	for index := range t {
		if t[index].Key == key {
			return t[index].Value
		}
	}
	return ""
}

// GetOSMID returns the number of an ID such as "way/7", "w7" or 7 that an export tool has written, or 0 if there is
// none. Editors give new elements negative IDs.
func (t Tags) GetOSMID() int64 {
	var text string
	for index := 0; index < len(t) && text == ""; index++ {
		switch key, value := t[index].Key, t[index].Value; key {
		case "@id", "osm_id", "osm_way_id", "osmid":
			text = value
		case "id":
			elementType, _, hasNumber := strings.Cut(value, "/")
			if hasNumber && (elementType == "node" || elementType == "way" || elementType == "relation") {
				text = value
			}
		}
	}
	text = cmp.Or(text, "0")
	id, _ := strconv.ParseInt(text[max(0, strings.IndexAny(text, "-0123456789")):], 10, 64) // 0 if malformed
	return id
}

// GetRoadClass returns the value of "highway", which Geofabrik's shapefiles call "fclass".
func (t Tags) GetRoadClass() string {
	if class := t.GetValue("highway"); class != "" {
		return class
	}
	return t.GetValue("fclass")
}
