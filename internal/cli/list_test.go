package cli

import (
	"slices"
	"testing"

	"cepheid.example/ceres/client"
)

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

func TestOnlyHighestKnownRevisionIsLatest(t *testing.T) {
	ids := []string{"a", "a/revision-2", "a/revision-10", "a/revision-010", "b", "c/revision-1", "d", "d/revision-x",
		"e", "e/revision-2", "e/revision-2/revision-3", "f/revision-2/revision-9", "f/revision-3", "g", "g/revision-02"}
	table := revisionTable{}
	for _, id := range ids {
		if err := table.addJob(&client.ListedJob{ID: id}); err != nil {
			t.Fatal(err)
		}
	}
	latest := slices.DeleteFunc(slices.Concat(ids, []string{"b/revision-2"}), func(id string) bool { return !table.isLatest(id) })
	if expected := []string{"a/revision-10", "b", "c/revision-1", "d", "d/revision-x", "e/revision-2/revision-3", "f/revision-3", "g/revision-02"}; !slices.Equal(latest, expected) {
		t.Errorf("latest IDs are %q; expected %q", latest, expected)
	}
}
