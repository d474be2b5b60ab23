package cli

import "testing"

func TestNeutralizeFormula(t *testing.T) {
	for cell, expected := range map[string]string{
		"Camp 7": "Camp 7", "tally/camp-7": "tally/camp-7", "-5": "-5", "+2,5": "+2,5", "": "",
		"=1+1": "'=1+1", "@SUM(A1)": "'@SUM(A1)", "-1+1": "'-1+1", " \t+A1": " \t'+A1", "a;=1": "a;'=1", "a\n\"=1": "a\n\"'=1",
	} {
		if actual := neutralizeFormula(cell); actual != expected {
			t.Errorf("neutralizeFormula(%q) = %q; expected %q", cell, actual, expected)
		}
	}
}
