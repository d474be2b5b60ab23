package sheet

import "testing"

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

func TestKnownBugAssignedJobCountsAgainWithOtherLineEndings(t *testing.T) {
	expectWrongSum(t, "own: job waybill-1 A=500\nassign own day0\nsend A=500 add crlf\nsites excuse day1 A", "0")
}
