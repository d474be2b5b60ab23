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
