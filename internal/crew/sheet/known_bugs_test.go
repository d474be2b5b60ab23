package sheet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

// expectWrongSum runs lines, after which the sum of day 1 should be expectedTotal or incomplete.
func expectWrongSum(t *testing.T, lines, expectedTotal string) {
	t.Helper()
	s := newScript(t)
	s.runLines(lines)
	var violation error
	if sum := s.runCommand("sum day1"); sum != expectedTotal && !strings.Contains(sum, " ") {
		violation = fmt.Errorf("the complete sum is %s; expected %s or an incomplete one", sum, expectedTotal)
	}
	knownbug.Expect(t, violation)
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

// The withdrawal is meant for the queued delivery, but equals a request to withdraw the assigned one.
func TestKnownBugWithdrawalOnAnotherDeviceOvertakesAQueuedCopy(t *testing.T) {
	s := newScriptWithTwoDevices(t)
	s.runLines("a: send A=500 add\nassign a day0\ndevice 1")
	s.runCommand("withdraw a")
	s.runLines("device 0\nb: send A=500 add again queued=day1 after=1h -> undecided other_day\nconfirm b")
	var violation error
	if sum := s.runCommand("sum day0"); sum != "500" && !strings.Contains(sum, " ") {
		violation = fmt.Errorf("the complete sum of the assigned day is %s; expected 500 or an incomplete one", sum)
	}
	knownbug.Expect(t, violation)
}

// The flush of a queued copy runs completely before one write of a queued correction, whose outbox then sends it again.
func TestKnownBugQueuedCorrectionThatOverlapsAFlushIsSavedTwice(t *testing.T) {
	const correct, flush = "send A=450 replaces=a queued=day1 after=90m", "send A=500 add again queued=day1 after=1h"
	var violation error
	for flushIndex, hasOverlapped := int64(1), true; hasOverlapped && violation == nil; flushIndex++ {
		s := newScriptWithTwoDevices(t)
		s.runLines("a: send A=500 add\nassign a day0")
		other := &script{t, s.mesh, newNode(s.mesh, firstNoon.Add(2*time.Hour)), s.values}
		s.service = newNode(s.mesh, firstNoon.Add(2*time.Hour))
		var writeCount atomic.Int64
		s.service.device = &observedMesh{Mesh: s.mesh, beforeSubmit: func(string) {
			if writeCount.Add(1) == flushIndex {
				other.runCommand(flush)
			}
		}}
		first := s.runCommand("c: " + correct)
		hasOverlapped = writeCount.Load() >= flushIndex
		if !hasOverlapped || first == "counted" { // the outbox does not send a counted sheet again
			continue
		}
		s.runCommand("d: " + correct + " saved=c")
		if s.values["c"] != "" && s.values["d"] != s.values["c"] {
			violation = fmt.Errorf("with the flush before write %d, the correction is saved as %q (%s) and as %q; expected one sheet", flushIndex, s.values["c"], first, s.values["d"])
		}
	}
	knownbug.Expect(t, violation)
}

// 0.2.0 copies no question to a correction, and its sum reads only the question in the log of the current version.
func TestKnownBugCorrectionThroughAnEarlierReleaseLacksTheQuestion(t *testing.T) {
	s := newScriptWithTwoDevices(t)
	s.runLines("a: send A=500 add\nassign a day0\ndevice 1\nc: send A=45 replaces=a\ndevice 0\nb: send A=500 add again queued=day1 after=1h -> undecided other_day\nconfirm b")
	openSheet := func(label string) *request {
		r := newNode(s.mesh, firstNoon.Add(2*time.Hour)).newRequest(t.Context()).openSheet(s.values[label])
		if r.err != nil {
			t.Fatal(r.err)
		}
		return r
	}
	// Without the question during the correction, this release writes no copy of it, like 0.2.0.
	question := openSheet("c").getSheet().question
	s.mesh.DeleteJob(formatSheetLog(s.values["c"]) + strconv.Itoa(question.index))
	s.service = newNode(s.mesh, firstNoon.Add(2*time.Hour))
	s.runLines("d: send A=450 replaces=c")
	openSheet("c").appendToSheet(s.values["c"], record{Action: actionAsk, Reason: question.Reason, Token: question.Token})
	s.runLines("sum day0 -> 0 undecided")
	var violation error
	if openSheet("d").getSheet().question == nil {
		violation = fmt.Errorf("the log of %q has no question, so a sum of 0.2.0 counts it unasked", s.values["d"])
	}
	knownbug.Expect(t, violation)
}

// In a sum of 0.2.0, an actionReplace clears the earlier questions in its log.
func TestKnownBugReplacementEndsTheQuestionInAnEarlierRelease(t *testing.T) {
	s := newScriptWithTwoDevices(t)
	s.runLines(`a: send A=500,A:Oil=5 add
		assign a day0
		device 1
		c: send A=450 replaces=a -> undecided other_sites
		device 0
		send A=500,A:Oil=5 add again queued=day1 after=1h -> undecided other_day
		replace c a -> undecided`)
	r := s.service.newRequest(t.Context()).openSheet(s.values["c"])
	if r.err != nil {
		t.Fatal(r.err)
	}
	var violation error
	if r.getSheet().getLastStored().Action != actionAsk {
		violation = fmt.Errorf("no question follows the replacement in the log of %q, so a sum of 0.2.0 counts it unasked", s.values["c"])
	}
	knownbug.Expect(t, violation)
}
