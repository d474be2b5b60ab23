package node

import "testing"

func TestParseRunnableCount(t *testing.T) {
	for text, expected := range map[string]int{"58.70 15.48 11.18 312/9041 77120\n": 312, "": 0} {
		if count := parseRunnableCount(text); count != expected {
			t.Errorf("parseRunnableCount(%q) is %d; expected %d", text, count, expected)
		}
	}
}
