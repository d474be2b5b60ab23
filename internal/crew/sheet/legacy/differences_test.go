package legacy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// listDifferences returns the lines of describeSum that only one side has, with "-" for the earlier release.
func listDifferences(t *testing.T, resolution *resolver.Resolution, oldSums []*client.Sum) (differences []string) {
	for _, oldSum := range oldSums {
		newSum, err := resolution.SumDay(oldSum.Day, resolver.Conditions{})
		if err != nil {
			t.Fatal(err)
		}
		sides := map[string][]string{"-": strings.Split(describeSum(oldSum), "\n"), "+": strings.Split(describeSum(newSum), "\n")}
		for _, signs := range [][2]string{{"-", "+"}, {"+", "-"}} {
			for _, line := range sides[signs[0]] {
				if !slices.Contains(sides[signs[1]], line) {
					differences = append(differences, fmt.Sprint(oldSum.Day[len("2027-01-"):], signs[0], line[strings.LastIndexAny(line, "/@")+1:]))
				}
			}
		}
	}
	return differences
}

// These are all kinds of states of the earlier release's tests whose sums change; journal/sheet-conversion.md explains each.
// No total differs from that of the earlier release once it has summed every day.
func TestConversionDiffersOnlyWhereTheEarlierSumWasUndefinedOrWrong(t *testing.T) {
	expectedDifferences := map[string]string{
		// It counted a misspelt site twice.
		"TestSiteWithTwoTypingErrorsCountsOnce": "08-riverside reported; 08-rivrsde reported; 08+riverside similar; 08+rivrsde similar",
		// It called a day complete although a sheet without a day may belong there.
		"TestUnorderedDecisionsAboutASheetAreAskedAbout/assignment0": "07+dfb95f77a170 undecided unassigned  false",
		"TestUnorderedDecisionsAboutASheetAreAskedAbout/assignment1": "07+dfb95f77a170 undecided unassigned  false",
		// It reported no sheet for a site whose sheet it listed, because that has a version in another day. Both sums ask about that.
		"TestInterruptedRequestNeverGivesAWrongSum":                "09-c silent; 09+c reported",
		"TestUndoCancelsAllAttemptsOfADecision":                    "08-c silent; 08+c reported",
		"TestScenarios/versions_in_different_days_are_asked_about": "07+a reported",
		"TestSumAsksAboutAnUnlistedReplacement/day":                "07-7abdb8ac65a7 undecided unassigned 2027-01-07 false; 07+7abdb8ac65a7 replaced  2027-01-07 false; 07+a reported",
		// It called a job the duplicate of a sheet that is in another day, and counts in neither.
		"TestAssigningAWithdrawnSheetChangesNoSum/copy_in_the_old_day": "08-copy.csv duplicate  2027-01-08 false; 08+copy.csv withdrawn  2027-01-08 false",
		// The sums wait until a saved record has committed, which this state never does.
		"TestPendingRecordsOfASumKeepNoSumIncomplete": "08+0 pending   false; 09+0 pending   false; 10+0 pending   false",
	}
	for _, mesh := range readMeshes(t, "differing") {
		resolution := resolveJobs(mesh.listJobs())
		// Without an entry, the earlier release contradicted itself, and the conversion gives its settled answer.
		if actual := strings.Join(listDifferences(t, resolution, mesh.SettledSums), "; "); actual != expectedDifferences[mesh.Name] {
			t.Errorf("%s: the differences are %q; expected %q", mesh.Name, actual, expectedDifferences[mesh.Name])
		}
		if listDifferences(t, resolution, mesh.Sums) == nil {
			t.Errorf("%s: no sum differs; expected this state among the other meshes", mesh.Name)
		}
	}
}
