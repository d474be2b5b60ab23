package datadir

import (
	"strings"
	"testing"
)

func TestMergeHardwareIDs(t *testing.T) {
	for _, test := range []struct {
		recorded, current, expected string
		isOtherMachine              bool
	}{
		{"", "a", "a", false}, {"a", "", "a", false}, {"a b", "b", "a b", false}, {"a", "c a", "a c", false}, {"a b", "c", "c", true},
	} {
		merged, isOtherMachine := mergeHardwareIDs(strings.Fields(test.recorded), strings.Fields(test.current))
		if strings.Join(merged, " ") != test.expected || isOtherMachine != test.isOtherMachine {
			t.Errorf("the result is %q and %t; expected %+v", merged, isOtherMachine, test)
		}
	}
}
