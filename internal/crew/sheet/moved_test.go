package sheet

import (
	"sync/atomic"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

func TestSheetsBesideOneThatHasLeftItsDay(t *testing.T) {
	const start = "a: send A=500 add\nassign a day0\n"
	const queueCopy = "b: send A=500 add again queued=day1 after=1h -> undecided other_day\n"
	for name, lines := range map[string]string{
		"a correction has its content": `b: send A=50 add name=today.csv
			c: send A=500 replaces=b -> undecided other_day
			sum day0 -> 500
			sum day1 -> 0 undecided
			confirm c
			send A=500 replaces=b -> counted repeated
			sum day0 -> 500
			sum day1 -> 500
			assign c day0 -> undecided same_site
			send A=500 replaces=b -> undecided repeated same_site
			get a`,
		"a queued correction has its content and its name": `b: send A=50 add
			c: send A=500 replaces=b queued=day1 after=1h -> undecided other_day
			withdraw a -> invalid_request
			confirm c
			sum day0 -> 500
			sum day1 -> 500`,
		"its correction has the content of a sheet that has stayed": `send A=50 add name=today.csv
			c: send A=50 replaces=a -> undecided other_day
			sum day1 -> 50
			confirm c
			sum day0 -> 50`,
		"a correction is repeated after the withdrawal of the sheet with its content": `b: send A=450 add name=fix.csv
			c: send A=450 replaces=a -> undecided other_day
			withdraw b -> withdrawn
			confirm c
			send A=450 replaces=a -> counted repeated
			send A=450 replaces=c -> counted repeated
			send A=450 replaces=a queued=day1 after=1h -> counted repeated
			get b -> withdrawn
			sum day0 -> 450`,
		"the suffix names it as the other sheet": queueCopy + `confirm b
			c: send A=9 add day=day0 -> undecided same_site
			confirm c a+/moved
			sum day0 -> 509`,
		"the copy was first sent under another name": `send A=500 add again name=scan.csv -> undecided other_day
			b: send A=500 add again queued=day1 after=1h -> undecided repeated other_day
			get a -> invalid_request
			confirm b
			send A=450 replaces=a -> invalid_request
			sum day0 -> 500`,
		"the suffix names it in each command": queueCopy + `moved: get a+/moved
			withdraw a+/moved -> withdrawn
			undo a+/moved
			assign a+/moved 2027-01-06
			send A=490 replaces=moved queued=day1 after=2h
			get b -> undecided other_day
			confirm b
			sum 2027-01-06 -> 490`,
	} {
		t.Run(name, func(t *testing.T) { newScript(t).runLines(start + lines) })
	}
}

func TestCommandDoesNotOvertakeAQueuedCopy(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=500 add\nb: send B=5\nassign a day0")
	s.service.ListUnsentIDs = func() []string { return []string{s.values["a"], s.values["b"]} }
	s.runLines("send A=450 replaces=a -> invalid_request\nundo a -> invalid_request\nsend B=6 replaces=b\nsum day0 -> 500")
}

func TestSumNamesTheCommandIDOfASheetWithASharedID(t *testing.T) {
	s := newScript(t)
	s.runLines(`
		send A=7 day=day0
		a: send A=500 add
		assign a day0 -> undecided same_site
		send A=500 add again queued=day1 after=1h -> undecided other_day`)
	sum, _, err := s.service.Sum(t.Context(), formatDay(0), "")
	if err != nil || len(sum.Sheets) != 2 {
		t.Fatalf("Sum returned %+v, %v; expected 2 sheets", sum, err)
	}
	for _, listed := range sum.Sheets {
		if listed.HasSharedID != (listed.ID == s.values["a"]) {
			t.Errorf("sheet %q has HasSharedID=%t", listed.ID, listed.HasSharedID)
		}
		s.runLines("withdraw " + FormatCommandID(listed.ID, listed.SheetOrigin) + " -> withdrawn")
	}
}

// newScriptWithTwoDevices returns a script in whose sums devices 0 and 1 are reachable.
func newScriptWithTwoDevices(t *testing.T) *script {
	s := newScript(t)
	s.mesh.OtherOutboxes = map[model.DeviceID]model.OutboxState{{0}: model.OutboxHasNoSheets, {1}: model.OutboxHasNoSheets}
	return s
}

// The correction c may be meant for the queued delivery, but equals a request to correct the assigned one.
func TestCorrectionOnAnotherDeviceOvertakesAQueuedCopy(t *testing.T) {
	const (
		start     = "a: send A=500 add\nassign a day0\n"
		correct   = "device 1\nc: send A=450 replaces=a\ndevice 0\n"
		queueCopy = "b: send A=500 add again queued=day1 after=1h -> undecided other_day\n"
		flushCopy = "send A=500 add again queued=day1 after=1h -> undecided repeated other_day\n"
	)
	for name, lines := range map[string]string{
		"it is meant for the copy": start + correct + queueCopy + `confirm b
			sum day0 -> 0 undecided
			withdraw c -> withdrawn
			d: send A=450 replaces=b -> undecided other_day
			confirm d
			sum day0 -> 500
			sum day1 -> 450`,
		"it is meant for the assigned sheet": start + correct + queueCopy + "confirm c\n" + flushCopy + `confirm b
			sum day0 -> 450
			sum day1 -> 500`,
		"the copy has another name": start + correct + `send A=500 add name=today.csv queued=day1 after=1h -> undecided other_day
			sum day0 -> 0 undecided`,
		"it has been corrected": start + correct + "d: send A=400 replaces=c\n" + queueCopy + `confirm b
			sum day0 -> 0 undecided
			confirm d
			sum day0 -> 400`,
		"the copy has no day": `a: send A=500 add queued=1970-01-01 -> undecided unassigned
			assign a day0
			` + correct + `send A=500 add queued=1970-01-01 after=1h -> undecided unassigned
			get c -> undecided`,
		"it precedes the assignment":         "a: send A=500 add\n" + correct + "assign c day0\n" + queueCopy + "confirm b\nsum day0 -> 450",
		"the queueing device has sent it":    start + "send A=450 replaces=a\n" + queueCopy + "confirm b\nsum day0 -> 450",
		"it names the sheet after the flush": start + queueCopy + "device 1\nmoved: get a+/moved\nsend A=450 replaces=moved\ndevice 0\n" + flushCopy + "confirm b\nsum day0 -> 450",
	} {
		t.Run(name, func(t *testing.T) { newScriptWithTwoDevices(t).runLines(lines) })
	}
}

func TestQuestionOfAQueuedCopyNeedsItsOwnAnswer(t *testing.T) {
	const (
		start     = "a: send A=500 add\nassign a day0\n"
		queueCopy = "device 0\nb: send A=500 add again queued=day1 after=1h -> undecided other_day\nconfirm b\n"
		conflict  = "o: send A=450,A:Oil=5 add day=day0 name=other.csv\n" + start + "device 1\nc: send A=450 replaces=a -> undecided same_site\n"
	)
	for name, lines := range map[string]string{
		"the first sheet corrects an assigned one": "z: send A=50 add\nassign z day0\na: send A=500 replaces=z\ndevice 1\nc: send A=450 replaces=a\n" + queueCopy + `sum day0 -> 0 undecided
			confirm c
			sum day0 -> 450`,
		"a confirmation has an earlier count": conflict + queueCopy + `confirm c o seen=1 -> invalid_request
			sum day0 -> 450 undecided
			confirm c o seen=2
			sum day0 -> 900`,
		"a confirmed correction is corrected before the flush": conflict + "confirm c o\nd: send A=440 replaces=c\n" + queueCopy + `sum day0 -> 450 undecided
			confirm d
			sum day0 -> 890`,
		"a confirmed correction is corrected after the flush": conflict + "confirm c o\n" + queueCopy + `d: send A=440 replaces=c -> undecided
			confirm d
			sum day0 -> 890`,
		"the correction adds to every sheet": start + "device 1\nc: send A=450 replaces=a\nconfirm c *\n" + queueCopy + `sum day0 -> 0 undecided
			confirm c *
			sum day0 -> 450`,
	} {
		t.Run(name, func(t *testing.T) { newScriptWithTwoDevices(t).runLines(lines) })
	}
}

// 0.2.0 reads only the question in the log of the current version.
func TestQuestionOfAQueuedCopyIsStoredForEachVersion(t *testing.T) {
	s := newScriptWithTwoDevices(t)
	s.runLines(`a: send A=500 add
		assign a day0
		device 1
		c: send A=45 replaces=a
		d: send A=450 replaces=c
		device 0
		b: send A=500 add again queued=day1 after=1h -> undecided other_day
		e: send A=440 replaces=d -> undecided`)
	for _, label := range []string{"c", "d", "e"} {
		if r := s.service.newRequest(t.Context()).openSheet(s.values[label]); r.err != nil || r.getSheet().question == nil {
			t.Errorf("the log of %q has no question; the error is %v", s.values[label], r.err)
		}
	}
	s.runLines("confirm b\nconfirm e\nsend A=440 replaces=d -> counted repeated\nsend A=430 replaces=e\nsum day0 -> 430")
}

// One request runs completely before each write of the other.
func TestCorrectionOverlapsTheFlushOfAQueuedCopy(t *testing.T) {
	const correct, flush = "send A=450 replaces=a", "send A=500 add again queued=day1 after=1h"
	for outer, inner := range map[string]string{correct: flush, flush: correct} {
		for innerIndex, hasOverlapped := int64(1), true; hasOverlapped; innerIndex++ {
			s := newScriptWithTwoDevices(t)
			s.runLines("a: send A=500 add\nassign a day0")
			other := &script{t, s.mesh, newNode(s.mesh, firstNoon.Add(2*time.Hour)), s.values}
			s.service = newNode(s.mesh, firstNoon.Add(2*time.Hour)) // the correction follows the queueing
			var writeCount atomic.Int64
			s.service.device = &observedMesh{Mesh: s.mesh, beforeSubmit: func(string) {
				if writeCount.Add(1) == innerIndex {
					other.runCommand(inner)
				}
			}}
			s.runCommand(outer)
			hasOverlapped = writeCount.Load() >= innerIndex
			sum, _, err := other.service.Sum(t.Context(), formatDay(0), "")
			if err != nil || hasOverlapped && sum.Complete && sum.Items[0].Quantity != "500" {
				t.Errorf("with %q before write %d of %q, the sum is %+v, %v; expected 500 or an incomplete one", inner, innerIndex, outer, sum.Items, err)
			}
		}
	}
}

func TestRetryOfAQueuedCopyRepeatsNoAnsweredQuestion(t *testing.T) {
	newScriptWithTwoDevices(t).runLines(`a: send A=500 add
		assign a day0
		device 1
		c: send A=450 replaces=a
		device 0
		b: send A=500 add again queued=day1 after=1h -> undecided other_day
		confirm c
		send A=440 replaces=c
		send A=500 add again queued=day1 after=1h -> undecided repeated other_day
		confirm b
		sum day0 -> 440`)
}

func TestReplacementDoesNotAnswerTheQuestionOfAQueuedCopy(t *testing.T) {
	const (
		start     = "a: send A=500,A:Oil=5 add\nassign a day0\ndevice 1\n"
		queueCopy = "device 0\nb: send A=500,A:Oil=5 add again queued=day1 after=1h -> undecided other_day\nconfirm b\n"
	)
	for name, lines := range map[string]string{
		"the second correction":      "d: send A=45,A:Oil=5 replaces=a\nc: send A=450,A:Oil=5 replaces=a -> undecided already_corrected\n" + queueCopy + "replace c d -> undecided",
		"the correction lacks items": "c: send A=450 replaces=a -> undecided other_sites\n" + queueCopy + "replace c a -> undecided",
		"the correction is restored": "c: send A=450,A:Oil=5 replaces=a\n" + queueCopy + "d: send A=45,A:Oil=5 replaces=c -> undecided\nsend A=450,A:Oil=5 replaces=d -> undecided repeated",
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptWithTwoDevices(t)
			s.runLines(start + lines + "\nsum day0 -> 0 undecided\nconfirm c\nget c -> counted")
		})
	}
}

func TestConfirmedAdditionDoesNotAnswerTheQuestionOfAQueuedCopy(t *testing.T) {
	const (
		start     = "a: send A=500,A:Oil=5 add\nassign a day0\ndevice 1\nc: send A=45,A:Oil=5 replaces=a\n"
		addition  = "d: send A=450 replaces=c -> undecided other_sites\nconfirm d c\n"
		queueCopy = "device 0\nb: send A=500,A:Oil=5 add again queued=day1 after=1h -> undecided other_day\nconfirm b\n"
	)
	for name, lines := range map[string]string{
		"before the flush":          addition + queueCopy + "replace d c -> undecided\nsum day0 -> 0 undecided\nconfirm d *\nsum day0 -> 450",
		"the addition is corrected": addition + "e: send A=440 replaces=d\n" + queueCopy + "replace e c -> undecided\nsum day0 -> 0 undecided\nconfirm e\nsum day0 -> 440",
	} {
		t.Run(name, func(t *testing.T) { newScriptWithTwoDevices(t).runLines(start + lines) })
	}
}

func TestUndecidedCorrectionCopiesTheQuestionOfAQueuedCopy(t *testing.T) {
	s := newScriptWithTwoDevices(t)
	s.runLines(`a: send A=500,A:Oil=5 add
		assign a day0
		device 1
		c: send A=45,A:Oil=5 replaces=a
		device 0
		b: send A=500,A:Oil=5 add again queued=day1 after=1h -> undecided other_day
		confirm b`)
	s.runCommand("d: send A=450 replaces=c")
	corrected, _ := s.service.Get(t.Context(), s.values["c"])
	correction, err := s.service.Get(t.Context(), s.values["d"])
	if err != nil || correction.Reason == "" || correction.Reason != corrected.Reason {
		t.Fatalf("the correction has the reason %q and the error %v; expected the reason %q", correction.Reason, err, corrected.Reason)
	}
	s.runLines("replace d c -> undecided\nconfirm d\nsum day0 -> 450")
}
