package cli

import "testing"

func TestFormatRanges(t *testing.T) {
	const expected = "0-2 4 6-7 9"
	if actual := formatRanges([]int{0, 1, 2, 4, 6, 7, 9}); actual != expected {
		t.Errorf("ranges are %q; expected %q", actual, expected)
	}
}
