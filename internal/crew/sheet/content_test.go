package sheet

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/verify/knownbug"
)

func TestAssignedJobWithOwnIDCountsOnOneDay(t *testing.T) {
	for name, lines := range map[string]string{
		"delivery after the assignment": `own: job waybill-1 A=500
			assign own day0
			a: send A=500 add -> undecided other_day
			sites excuse day1 A
			sum day1 -> 0 undecided
			confirm a
			sum day1 -> 500`,
		"stock count after the assignment": `own: legacy waybill-1 A=500
			assign own day0
			send A=500 -> undecided other_day
			send A=500 again -> counted repeated`,
		"queued sheet after the assignment": `own: job waybill-1 A=500
			assign own day0
			a: send A=500 queued=day3 -> undecided unassigned
			assign a day1 -> undecided other_day`,
		"assignment after the sheet": `send A=500 day=day0
			own: job waybill-1 A=500
			assign own day1 -> undecided other_day
			sum day1 -> 0 undecided
			confirm own
			sum day1 -> 500`,
		"assignment to the day of the sheet and then to another": `send A=500 day=day0
			own: job waybill-1 A=500
			assign own day0 -> duplicate
			sum day0 -> 500
			assign own day1 -> undecided other_day`,
		"correction with the same file before the assignment": `own: job waybill-1 A=500
			a: send A=500 add replaces=own
			assign a day1
			sum day1 -> 500`,
		"correction with the same file after the assignment": `own: job waybill-1 A=500
			assign own day0
			a: send A=500 add replaces=own
			assign a day1
			sum day1 -> 500`,
		"sheet on the assigned day": `own: job waybill-1 A=500
			assign own day1
			send A=500
			sum day1 -> 500
			assign own day0
			sites excuse day1 A
			sum day1 -> 0 undecided`,
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}

func TestAssignedJobCountsOnceWithOtherLineEndings(t *testing.T) {
	for name, lines := range map[string]string{
		"assignment first": "own: job waybill-1 A=500\nassign own day0\na: send A=500 add crlf\n",
		"sheet first":      "a: send A=500 crlf\nown: job waybill-1 A=500\nassign own day0\n",
	} {
		t.Run(name, func(t *testing.T) {
			newScript(t).runLines(lines + "sites excuse day1 A\nsum day1 -> 0 undecided\nget a -> undecided other_day\nconfirm a\nsum day1 -> 500\nsum day0 -> 500")
		})
	}
}

func TestSumOfAnAssignedJobFindsThePreviousDaysSheet(t *testing.T) {
	newScript(t).runLines(`
		send A=500 add day=day0 crlf
		own: job waybill-1 A=500
		assign own day1
		sum day1 -> 0 undecided
		sum day0 -> 500
		confirm own
		sum day1 -> 500
		sum day0 -> 500`)
}

// Release 0.2.0 wrote no index by input digest.
func TestJobAssignedByEarlierReleaseCountsOnce(t *testing.T) {
	s := newScript(t)
	s.runLines("own: job waybill-1 A=500\nassign own day0")
	s.mesh.DeleteJob(formatInputIndexID(fmt.Sprintf("%x", sha256.Sum256([]byte(formatSheet("A=500"))))))
	s.runLines("a: send A=500\nsum day1 -> 0 undecided\nwithdraw a -> withdrawn\nsites excuse day1 A\nsum day1 -> 0")
}

func TestKnownBugAssignedJobCountsAgainWithOtherEmptyLines(t *testing.T) {
	s := newScript(t)
	content := formatSheet("A=500") + "\n\n"
	s.mesh.SetJob("waybill-1", tallyPrograms[len(tallyPrograms)-1], content, sheettest.RunTally(content))
	s.runLines("assign waybill-1 day0\nsend A=500 add\nsites excuse day1 A")
	var violation error
	if sum := s.runCommand("sum day1"); sum == "500" {
		violation = fmt.Errorf("the complete sum is %s; expected a question", sum)
	}
	knownbug.Expect(t, violation)
}
