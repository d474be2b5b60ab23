package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxTagCount bounds the memory of one feature's properties.
const maxTagCount = 10_000

// tag is a GeoJSON property or an OpenStreetMap tag, in lowercase. Its value is not empty.
type tag struct {
	key, value string
}

type tagList []tag

func (t *tagList) addTag(key, value string) error {
	key, value = strings.ToLower(strings.TrimSpace(key)), strings.ToLower(strings.TrimSpace(value))
	switch {
	case value == "":
	case key == "other_tags" || key == "all_tags" || key == "tags" && strings.Contains(value, `"=>"`):
		return t.addEncodedTags(key, value)
	case len(*t) >= maxTagCount:
		return fmt.Errorf("it has more than %d properties", maxTagCount)
	default:
		*t = append(*t, tag{key, value})
	}
	return nil
}

// addEncodedTags reads the tags that GDAL packs into one string, as hstore ("a"=>"b","c"=>"d") or
// as JSON. In both, the quoted strings are keys and values in turn.
func (t *tagList) addEncodedTags(name, text string) error {
	var fields []string
	start := -1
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
			err := t.addTag(fields[0], fields[1])
			if err != nil {
				return err
			}
			fields = fields[:0]
		}
	}
	if start >= 0 || len(fields) > 0 || !strings.HasSuffix(strings.TrimRight(text, " }"), `"`) && text != "{}" {
		return fmt.Errorf(`the property %q is truncated or not in the form "key"=>"value"; a shapefile cuts it at 254 characters, so export GeoJSON directly`, name)
	}
	return nil
}

// isRoutine reports whether t is one of the commonest tags of an export, which need no search for floods and obstacles.
func (t tag) isRoutine() bool {
	switch t.key {
	case "@id", "osm_id", "addr:city", "addr:country", "addr:housenumber", "addr:postcode", "addr:street", "created_by", "lanes", "layer", "maxspeed", "oneway", "power", "tracktype":
		return true
	case "bicycle", "building", "foot", "highway", "landuse", "lit", "natural", "surface":
		switch t.value {
		case "yes", "no", "house", "residential", "service", "track", "path", "footway", "unclassified", "tertiary", "secondary", "primary",
			"farmland", "forest", "grass", "meadow", "tree", "asphalt", "gravel", "ground", "paved", "unpaved":
			return true
		}
	}
	return false
}

// getValue returns the value of key, or "" if it is absent. Inlined at each call, it would reduce the largest input.
//
//go:noinline
func (t tagList) getValue(key string) string {
	for _, candidate := range t {
		if candidate.key == key {
			return candidate.value
		}
	}
	return ""
}

// makeSet returns the set of the space-separated words. It is not inlined, for the same reason as getValue.
//
//go:noinline
func makeSet(words string) map[string]bool {
	set := map[string]bool{}
	for _, word := range strings.Fields(words) {
		set[word] = true
	}
	return set
}

var (
	trueValues  = makeSet("true yes y t 1 1.0 x sim si sí oui ja")
	falseValues = makeSet("false no n f 0 0.0 não nao non nein")

	// featureKeys are the OpenStreetMap keys of things other than roads.
	featureKeys = makeSet(`admin_level aerialway aeroway amenity barrier boundary building craft emergency geological
		healthcare historic indoor landcover landuse leisure man_made military natural office piste power
		public_transport railway seamark shop sport telecom tourism waterway`)
	// plainKeys are the keys of a line that was drawn by hand rather than exported.
	plainKeys = makeSet("id fid oneway fill fill-opacity stroke stroke-width stroke-opacity")
)

func (t tagList) hasFeatureKey() bool { return t.hasKeyIn(featureKeys) }

// hasKeyIn reports whether the first part of a key such as "building:part" is in keys.
//
//go:noinline
func (t tagList) hasKeyIn(keys map[string]bool) bool {
	return slices.ContainsFunc(t, func(candidate tag) bool {
		prefix, _, _ := strings.Cut(candidate.key, ":")
		return keys[prefix] && !falseValues[candidate.value]
	})
}

// isFormerRoad reports whether a key has the form of "abandoned:highway".
func (t tagList) isFormerRoad() bool {
	return slices.ContainsFunc(t, func(candidate tag) bool { return strings.HasSuffix(candidate.key, ":highway") })
}

func (t tagList) isEndpoint() bool {
	role := t.getValue("role")
	return role == "start" || role == "end"
}

// isPlain reports whether all keys are in plainKeys.
func (t tagList) isPlain() bool {
	return !slices.ContainsFunc(t, func(candidate tag) bool { return !plainKeys[candidate.key] })
}

// hasOSMID reports whether an export tool has identified the feature as an OpenStreetMap element.
// It is not inlined, for the same reason as getValue.
//
//go:noinline
func (t tagList) hasOSMID() bool {
	return slices.ContainsFunc(t, func(candidate tag) bool {
		switch candidate.key {
		case "@id", "osm_id", "osm_way_id", "osmid":
			return true
		case "id":
			elementType, _, hasNumber := strings.Cut(candidate.value, "/")
			return hasNumber && (elementType == "node" || elementType == "way" || elementType == "relation")
		}
		return false
	})
}

// getOSMID returns the number of an ID such as "way/7", "w7" or 7, or 0 if there is none.
func (t tagList) getOSMID() int64 {
	text := cmp.Or(t.getValue("@id"), t.getValue("osm_id"), t.getValue("osm_way_id"), t.getValue("osmid"), t.getValue("id"), "0")
	id, _ := strconv.ParseInt(text[max(0, strings.IndexAny(text, "-0123456789")):], 10, 64) // 0 if malformed
	return id
}

// getRoadClass returns the value of "highway", which Geofabrik's shapefiles call "fclass".
func (t tagList) getRoadClass() string {
	return cmp.Or(t.getValue("highway"), t.getValue("fclass"))
}
