package cli

import (
	"strings"
	"testing"

	"cepheid.example/ceres/client"
)

func TestPrintedAssignmentsNameTheDecisionCount(t *testing.T) {
	remedies := listRemedies(&client.Sheet{ID: "waybill", State: client.SheetUndecided, Question: client.QuestionUnassigned, DecisionCount: 2}, "")
	for _, expected := range []string{"ceres assign YYYY-MM-DD waybill --decision-count 2", "ceres assign none waybill --decision-count 2"} {
		if !strings.Contains(remedies, expected) {
			t.Errorf("the remedies are %q; expected %q", remedies, expected)
		}
	}
}

func TestPrintedReplacementsNameTheSitesThatStay(t *testing.T) {
	for expected, other := range map[string]client.OtherSheet{
		"the totals of B, C stay: ceres replace a b --decision-count 0\n":   {ID: "b", OtherSites: []string{"B", "C"}},
		"leave the sum: ceres replace a b --decision-count 0 --other-sites": {ID: "b", NeedsOtherSites: true},
	} {
		result := client.Sheet{ID: "a", State: client.SheetUndecided, Others: []client.OtherSheet{other}}
		if remedies := listRemedies(&result, ""); !strings.Contains(remedies, expected) {
			t.Errorf("the remedies are %q; expected %q", remedies, expected)
		}
	}
}
