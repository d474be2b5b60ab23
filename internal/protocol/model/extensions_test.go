package model

import (
	"maps"
	"testing"
)

func TestMergeKeepsTheMaximumOfEachExtension(t *testing.T) {
	left := ExtensionFields{1: "\xff", 2: "b", 300: ""}.Encode()
	right := ExtensionFields{1: "\x01\x00", 2: "a", 7: "right"}.Encode()
	expected := ExtensionFields{1: "\x01\x00", 2: "b", 7: "right", 300: ""}
	for _, merged := range []Extensions{left.Merge(right), right.Merge(left), Extensions("").Merge(left).Merge("").Merge(right)} {
		if !merged.IsValid() || !maps.Equal(merged.Decode(), expected) {
			t.Errorf("merged into %#v; expected %#v", merged.Decode(), expected)
		}
	}
}

func TestMalformedExtensionsAreInvalid(t *testing.T) {
	for name, extensions := range map[string]Extensions{
		"no length":       "\x01",
		"truncated value": "\x01\x02a",
		"repeated tag":    "\x01\x00\x01\x00",
		"descending tags": "\x02\x00\x01\x00",
		"padded varint":   "\x81\x00\x00",
	} {
		if extensions.IsValid() {
			t.Errorf("%s: %q is valid", name, extensions)
		}
	}
}
