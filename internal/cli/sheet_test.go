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

func TestPrintedCommandsNameASharedIDWithItsSuffix(t *testing.T) {
	shared := client.SheetOrigin{HasSharedID: true}
	for expected, result := range map[string]client.Sheet{
		"ceres replace a/moved b ": {ID: "a", SheetOrigin: shared, Others: []client.OtherSheet{{ID: "b"}}},
		"ceres confirm b a/moved ": {ID: "b", Others: []client.OtherSheet{{ID: "a", SheetOrigin: shared}}},
		"ceres withdraw a/moved ":  {ID: "a/moved", SheetOrigin: shared},
		"ceres correct a/moved ":   {ID: "a", SheetOrigin: shared, Question: client.QuestionUnknownSite},
	} {
		result.State = client.SheetUndecided
		if remedies := listRemedies(&result, ""); !strings.Contains(remedies, expected) {
			t.Errorf("the remedies are %q; expected %q", remedies, expected)
		}
	}
}
