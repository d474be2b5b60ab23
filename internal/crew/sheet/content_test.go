package sheet

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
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

func TestAssignedJobCountsOnceWithOtherEmptyLines(t *testing.T) {
	for _, id := range []string{"waybill-1", "tally/2027-01-02/waybill-1"} {
		s := newScript(t)
		content := formatSheet("A=500") + "\n\n"
		s.mesh.SetJob(id, tallyPrograms[len(tallyPrograms)-1], content, sheettest.RunTally(content))
		s.runLines("assign " + id + ` day0
			a: send A=500 add
			sites excuse day1 A
			sum day1 -> 0 undecided
			sum day0 -> 500
			confirm a
			sum day1 -> 500
			sum day0 -> 500`)
	}
}

func TestSumOfAnAssignedJobFindsTheSheetOfAnAuditedDay(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=500 add day=2027-01-06 confirm_day crlf\nsend A=7 add day=day0 name=other.csv\njob waybill A=500")
	s.runCommand("sum day1") // so that the next sum lists only the previous day
	s.runLines("assign waybill day1\nsum day1 -> 0 undecided\nsum 2027-01-06 -> 500\nconfirm waybill\nsum day1 -> 500")
}

func TestSumOfASheetFindsTheAssignedJobOfAnAuditedDay(t *testing.T) {
	newScript(t).runLines(`
		own: job tally/2027-01-02/waybill A=500
		assign own 2027-01-03
		sites close 2027-01-04 A
		send B=7 add day=day0
		send B=8 add
		sum day1 -> 8
		send A=500 add crlf
		sum day1 -> 8 undecided`)
}

func TestAgainAnswersTheQuestionAboutAnAssignedJobInAdvance(t *testing.T) {
	newScript(t).runLines(`
		own: job waybill A=500
		assign own day0
		send A=500 again crlf
		sum day1 -> 500
		sum day0 -> 500`)
}

func TestCorrectionWithTheSameFileEndsTheComparisonOfTotals(t *testing.T) {
	newScript(t).runLines(`
		own: job waybill A=500
		assign own day0
		send A=500 replaces=own
		send A=500 title=stock
		sum day1 -> 500
		sum day0 -> 500`)
}

func TestConfirmedJobIsStillComparedWithLaterSheets(t *testing.T) {
	newScript(t).runLines(`
		send A=500 title=stock day=2027-01-06 confirm_day
		own: job waybill A=500
		assign own day0
		sum day0 -> 0 undecided
		confirm own
		sum 2027-01-06 -> 500
		send A=500 add crlf
		sites excuse day1 A
		sum day1 -> 0 undecided`)
}

func TestAssignedJobIsComparedWithASheetThatRepeatsAnother(t *testing.T) {
	const firstSheet = "first: send A=500 add day=2027-01-06 confirm_day\n"
	const withdrawal = "withdraw first -> withdrawn\n"
	const secondSheet = "second: send A=500 add day=day0 -> undecided other_day\nconfirm second\n"
	const assignment = "own: job waybill A=500\nassign own day1\n"
	const question = "sum day1 -> 0 undecided\nsum day0 -> 500\nconfirm own\nsum day1 -> 500\nsum day0 -> 500"
	for name, lines := range map[string]string{
		"job last":             firstSheet + withdrawal + secondSheet + assignment + question,
		"job first":            assignment + firstSheet + withdrawal + secondSheet + question,
		"two confirmed sheets": assignment + firstSheet + "sum 2027-01-06 -> 0 undecided\nconfirm first\n" + secondSheet + "sum day1 -> 500",
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(strings.ReplaceAll(lines, " add ", " add crlf ")) })
	}
}
