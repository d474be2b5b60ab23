package model

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestLargestParametersSurviveEncoding(t *testing.T) {
	values := ParameterValues{
		Arguments:    append(make([]string, MaxArgumentCount-2), strings.Repeat("e", MaxArgumentsSize-MaxArgumentCount-len("A=b=c"))),
		Environment:  map[string]string{"A": "b=c"},
		SharedInputs: slices.Repeat([]BlobRef{{Digest{1}, MaxPayloadSize}}, MaxSharedInputCount),
	}
	encoded := values.Encode()
	if err := values.Validate(); err != nil || len(encoded) > MaxParametersSize || !reflect.DeepEqual(encoded.Decode(), values) {
		t.Errorf("%d bytes decoded as %+v, error %v; expected the same values from at most %d", len(encoded), encoded.Decode(), err, MaxParametersSize)
	}
	values.Arguments[0] = "x"
	if values.Validate() == nil {
		t.Error("one byte above MaxArgumentsSize is valid")
	}
}
