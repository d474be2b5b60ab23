package sheet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestScenarios(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, scenario := range strings.Split("\n"+string(content), "\n# ")[1:] {
			name, lines, _ := strings.Cut(scenario, "\n")
			t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
		}
	}
}

func TestOrdinarySheetIsOneEventAndNeedsNoListing(t *testing.T) {
	s := newScript(t)
	s.runLines(`
		sites expect day1 A B C
		send A=1
		send B=2 add waybill=w1
		send B=4 add waybill=w2
		on 1
		queued C=8`)
	if count := s.mesh.CountListings(); count != 0 {
		t.Errorf("the sends made %d listings; expected 0", count)
	}
	if ids := s.mesh.ListIDs("tally/"); len(ids) != 5 {
		t.Errorf("the jobs are %q; expected four sheets and the decision", ids)
	}
}

func TestSenderOfASheetWithoutAHintIsToldThatItsStateIsProvisional(t *testing.T) {
	s := newScript(t)
	s.runLines("send A=100\nlose " + hintPrefix)
	if sheet, err := s.node.Send(t.Context(), s.makeSubmission("A=80", nil)); err != nil || !sheet.IsProvisional {
		t.Errorf("Send returned %+v, %v; expected a provisional state", sheet, err)
	}
	s.runLines("sum day1 -> 100 undecided")
}

// countListedSheets returns the number of sheets that the next sum of day receives.
func (s *script) countListedSheets(day string) (count int) {
	loaded, err := s.node.load(s.Context(), scope{day: day})
	s.requireNoError(err)
	return len(loaded.ListSheets("tally/"))
}

func TestSummariesStandInForLargePastDays(t *testing.T) {
	s := newScript(t)
	for index := range minSummarizedSheets + 2 {
		s.runLines(fmt.Sprintf("first%d: send S%[1]d=1 add day=day0\nsend T%[1]d=1 add day=2027-01-06 confirm_day", index))
	}
	requireSummarized := func(expectedSum string) {
		t.Helper()
		s.runLines("sum day2 -> " + expectedSum + "\nrun\nrestart\nsum day2 -> " + expectedSum)
		if count := s.countListedSheets(formatDay(2)); count >= minSummarizedSheets {
			t.Fatalf("a sum lists %d sheets; expected none of the past days", count)
		}
	}
	s.runLines("send A=1\ntime day2\nsend A=2")
	requireSummarized("2")
	s.runLines("copy: send S0=1 add -> undecided other_day\nsum day2 -> 2 undecided")
	s.runLines("on 1\nwithdraw first0 -> withdrawn\non 0")
	requireSummarized("3")
	s.runLines("on 1\nsend Late=5 day=day0 confirm_day\non 0")
	requireSummarized("3 silent:Late")
	s.runLines("job tally/2027-01-07/own Own=5")
	s.computeSum(formatDay(0)) // finds that its summary is outdated
	requireSummarized("3 silent:Late silent:Own")
	s.runLines("on 1\nassign first1 day2\non 0\nsum day2 -> 4 silent:Late silent:Own")
}

func TestOldRecordsAreConvertedOnceAndAgainForALateOne(t *testing.T) {
	s := newScript(t)
	requireManifestCount := func(expected int) {
		t.Helper()
		if ids := s.mesh.ListIDs(manifestPrefix); len(ids) != expected {
			t.Fatalf("the manifests are %q; expected %d", ids, expected)
		}
	}
	s.runLines("a: legacy tally/2027-01-08/a A=100\nlegacy tally/2027-01-08/b A=7\nlegacy tally/2027-01-07/a A=1\nsum day1 -> 107\nrun")
	requireManifestCount(1)
	s.runLines("on 1\nsum day1 -> 107\nb: send A=90 replaces=a\nrun\nsum day1 -> 97")
	requireManifestCount(1)
	if s.node.conversion.Load() != nil {
		t.Error("the second node has converted the records again")
	}
	s.runLines("legacy tally/2027-01-08/b/revision-1 A=8\nsum day1 -> 98\nrun\non 2\nsum day1 -> 98\nget a -> replaced")
	requireManifestCount(2)
}

func TestSenderThatHasSleptEndsItsAcceptanceAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t)
		s.runLines("on 1\nsend A=1")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go s.nodes[1].Run(ctx)
		synctest.Wait()
		s.runLines("on 0\ncut 1\nsites accept day1\nsum day1 -> 1\nheal 1\ntime day1 12:05") // its timers stand still meanwhile
		time.Sleep(retryInterval)
		synctest.Wait()
		if ids := s.mesh.ListIDs(senderPrefix + s.nodes[1].getShortDeviceID() + "/2/"); len(ids) != 1 {
			t.Errorf("the second registration has the events %q; expected one", ids)
		}
		s.runLines("cut 1\nsum day1 -> 1 awaits:1")
	})
}

func TestFirstSumOfANodeListsOnceAmongSummarizedDays(t *testing.T) {
	s := newScript(t)
	for day := -maxUnsummarizedDays; day <= 1; day++ {
		for index := range minSummarizedSheets {
			s.runLines(fmt.Sprintf("send S%d=%d day=%s confirm_day", index, 10+day, formatDay(day)))
		}
	}
	s.runLines("sum day1 -> 550\nrun\non 1")
	countBefore := s.mesh.CountListings()
	s.runLines("sum day1 -> 550")
	if count := s.mesh.CountListings() - countBefore; count != 1 {
		t.Errorf("the sum read %d pages; expected 1", count)
	}
	s.runLines("on 0\nsend Late=5 day=day0\non 2\nsum day1 -> 550 silent:Late") // the hint is outdated
}
