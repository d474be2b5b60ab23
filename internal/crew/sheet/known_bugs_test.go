package sheet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// expectWrongSum runs lines, after which the sum of day 1 should be expectedTotal or incomplete.
func expectWrongSum(t *testing.T, lines, expectedTotal string) {
	t.Helper()
	s := newScript(t)
	s.runLines(lines)
	expectWrongSumOfScript(s, expectedTotal)
}

func expectWrongSumOfScript(s *script, expectedTotal string) {
	s.Helper()
	var violation error
	if sum := s.runCommand("sum day1"); sum != expectedTotal && !strings.Contains(sum, " ") {
		violation = fmt.Errorf("the complete sum is %s; expected %s or an incomplete one", sum, expectedTotal)
	}
	knownbug.Expect(s.TB, violation)
}

func TestRenamedAndRewrittenDeliveryCountsOnce(t *testing.T) {
	expectWrongSum(t, "send A=100 add name=waybill.csv\nsend A=120 add name=truck.csv", "120")
}

func TestSiteWithTwoTypingErrorsCountsOnce(t *testing.T) {
	expectWrongSum(t, "send Riverside=500\nsend Rivrsde=480", "480")
}

func TestUnobservedEarlyClockIsAskedAbout(t *testing.T) {
	expectWrongSum(t, "send A=5\nnode day2\nsend B=3000 add", "3005")
}

func TestSenderIsAskedAboutAnUnindexedSheet(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=100\nlose " + formatSiteLog(siteKey{scope: formatDay(1), site: "a"}) + "0")
	var violation error
	if state := s.runCommand("send A=80"); state == "counted" {
		violation = fmt.Errorf("the recount is %s; expected undecided", state)
	}
	knownbug.Expect(t, violation)
	s.runLines("sum day1 -> 100 undecided")
}

func TestKnownBugLateJobOfAnAuditedDayIsNotExpected(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=1\nnode day2\nsend A=2\nsum day2 -> 2\nnode day3\nsend A=3\njob tally/2027-01-08/b.csv B=500")
	var violation error
	if sum := s.runCommand("sum day3"); sum != "3 silent:B" {
		violation = fmt.Errorf("the sum is %q; expected the silent site B", sum)
	}
	knownbug.Expect(t, violation)
}

func TestKnownBugEqualDeliveryAfterAnAssignmentIsARepetition(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=7 add name=morning.csv\na: send A=500 add\nassign a day0")
	s.runCommand("send A=500 add") // the next delivery, which equals a repetition of the first request
	expectWrongSumOfScript(s, "507")
}

// The mesh's day has no epoch if 0.2.0 has begun it.
func TestKnownBugLateClockIsUnnoticedOnADayOfEarlierRelease(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=7\nnode day2\nsend A=5\nepoch 6\ndevice 1")
	s.runCommand("send B=1000 add queued=day1 epoch=6")
	s.runCommand("sites accept day1") // the first device has left
	expectWrongSumOfScript(s, "7")
}

func TestKnownBugAssignedJobCountsBeforeTheOtherDayIsSummed(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=500 add day=2027-01-06 confirm_day crlf\nsend A=7 add day=day0 name=other.csv\njob waybill A=500")
	s.runCommand("sum day1") // so that the next sum lists only the previous day
	s.runCommand("assign waybill day1")
	expectWrongSumOfScript(s, "0")
}

// Release 0.2.0 selects the jobs whose IDs name no day by the digests of tally that it knows.
func TestKnownBugEarlierReleaseOmitsAnAssignedJobOfThisTally(t *testing.T) {
	filter := NewService(sheettest.NewMesh()).MakeDayFilter(formatDay(1))
	current := filter.Programs[0]
	filter.Programs = slices.DeleteFunc(filter.Programs, func(digest model.Digest) bool { return digest == current })
	var violation error
	if !filter.SelectsJob("waybill-1", current) {
		violation = fmt.Errorf("a sum that does not know the program %s omits its job waybill-1", current)
	}
	knownbug.Expect(t, violation)
}

// The queued copy has the ID of the sheet that has left the day.
func TestKnownBugQueuedIDReadsAsTheAssignedSheet(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=500 add\nassign a day0\nsend A=500 add again queued=day1 after=1h -> undecided other_day")
	var violation error
	if state := s.runCommand("get a"); strings.HasPrefix(state, "counted") {
		violation = fmt.Errorf("the queued ID reads %q; expected the question of the copy, or an error", state)
	}
	knownbug.Expect(t, violation)
}
