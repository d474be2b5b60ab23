package sheet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/internal/protocol/model"
)

func TestScenarios(t *testing.T) {
	content, err := os.ReadFile("testdata/scenarios.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, scenario := range strings.Split(string(content), "# ")[1:] {
		name, lines, _ := strings.Cut(scenario, "\n")
		t.Run(name, func(t *testing.T) { newScript(t).runLines(lines) })
	}
}

func TestSendersNeedNoListing(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=1\nb: send A=2 -> undecided same_site\nreplace b a\nsend A=3 replaces=b\nnode day2\nsend A=4 queued=day1 after=1h separate\nget a -> replaced")
	if s.mesh.ListingCount != 0 {
		t.Errorf("ListingCount is %d; expected 0", s.mesh.ListingCount)
	}
}

func TestRepeatingTheDayRepairsTheLossOfAnyJob(t *testing.T) {
	sendDay := func(s *script) {
		for _, command := range []string{"node day1", "send B=50", "a: send A=100", "send A=80 replaces=a"} {
			s.runCommand(command)
		}
		s.runLines("sum day1 -> 130")
	}
	complete := newScript(t)
	sendDay(complete)
	page, _ := complete.mesh.ListPage(t.Context(), model.ListFilter{}, model.JobKey{})
	for _, lost := range page.Jobs {
		t.Run(lost.ID, func(t *testing.T) {
			s := newScript(t)
			sendDay(s)
			s.mesh.DeleteJob(lost.ID)
			sendDay(s)
		})
	}
}

func TestConcurrentRequests(t *testing.T) {
	for commands, expectedSums := range map[[2]string][]string{
		{"send B=2 name=x", "send B=2 name=y"}:           {"13"},
		{"send B=2", "send B=2.0"}:                       {"13 undecided"},
		{"send B=2", "send B=2.0 add"}:                   {"13 undecided"},
		{"send B=2 add", "send B=2.0 add name=y"}:        {"13 undecided"},
		{"send B=2 add", "send B=3 add name=y"}:          {"16"},
		{"send A=2 replaces=a", "send A=2.0 replaces=a"}: {"12 undecided", "10 undecided undecided"},
		{"replace a b", "replace b a"}:                   {"1", "10", "0 undecided undecided"},
	} {
		for range 100 {
			s := newScript(t)
			s.runLines("a: send A=1\nb: send A=10 separate")
			var group sync.WaitGroup
			for _, command := range commands {
				group.Go(func() { s.runCommand(command) })
			}
			group.Wait()
			if sum := s.runCommand("sum day1"); !slices.Contains(expectedSums, sum) {
				t.Fatalf("after %q the sum is %q; expected one of %q", commands, sum, expectedSums)
			}
		}
	}
}

// Each request fails at each of its steps, before or after the step takes effect, and is then repeated.
func TestInterruptedRequestNeverGivesAWrongSum(t *testing.T) {
	for command, expectedSum := range map[string]string{
		"send B=50": "151", "send A=80": "101 undecided", "send A=80 replaces=a": "81", "send B=50 replaces=a other_sites": "51",
		"send A=7 separate": "108", "replace b a": "1", "withdraw a": "1", "assign d day1": "121",
	} {
		for failingStep, hasFailed := int64(1), true; hasFailed; failingStep++ {
			s := newScript(t)
			s.runLines("a: send A=100\nb: send A=1 separate\nc: send C=10 day=day2\nd: send C=20 replaces=c")
			var stepCount atomic.Int64
			s.mesh.Intercept = func() bool { return stepCount.Add(1) != failingStep }
			s.runCommand(command)
			hasFailed, s.mesh.Intercept = stepCount.Load() >= failingStep, nil
			if sum := s.runCommand("sum day1"); sum != "101" && sum != expectedSum && !strings.Contains(sum, " ") {
				t.Fatalf("after step %d of %q the sum is %q; expected 101, %q or an incomplete one", failingStep, command, sum, expectedSum)
			}
			s.runCommand(command)
			if sum := s.runCommand("sum day1"); sum != expectedSum {
				t.Fatalf("after step %d of %q and its repetition the sum is %q; expected %q", failingStep, command, sum, expectedSum)
			}
		}
	}
}

func TestPendingRecordMakesTheSumIncomplete(t *testing.T) {
	records := NewRecords()
	records.Add(&client.ListedJob{ID: formatSheetLog("a") + "1", Spec: client.Spec{Program: recordProgram}})
	sum, err := records.Resolve("").SumDay(formatDay(1), Conditions{})
	if err != nil || sum.Complete {
		t.Errorf("the sum is %+v, %v; expected an incomplete one", sum, err)
	}
}

func TestTotals(t *testing.T) {
	s := newScript(t)
	s.runLines("send Camp_1=0.1,Camp_2=-3 name=a\nsend CAMP-1:rice=0.2 name=b add separate")
	sum, _, err := s.service.Sum(t.Context(), formatDay(1), "")
	expected := []client.Total{
		{Site: "Camp 1", Item: "Rice", Quantity: "0.3", Unit: "kg", SheetCount: 2, Delivered: "0.2"},
		{Site: "Camp 2", Item: "Rice", Quantity: "-3", Unit: "kg", SheetCount: 1},
		{Item: "Rice", Quantity: "-2.7", Unit: "kg", SheetCount: 2, Delivered: "0.2"},
	}
	if err != nil || !slices.Equal(slices.Concat(sum.Sites, sum.Items), expected) {
		t.Errorf("the sum is %+v, %v; expected the totals %+v", sum, err, expected)
	}
}

// sendDeliveries sends sheetCount sheets of 40 items for 300 sites, and returns a check of their sum.
func sendDeliveries(t testing.TB, sheetCount int) (checkSum func()) {
	s := newScript(t)
	for index := range sheetCount {
		totals := fmt.Sprintf("Camp_%d=1", index%300)
		for item := range 39 {
			totals += fmt.Sprintf(",Camp_%d:Tent_%d=%d", index%300, item, index+1)
		}
		s.runLines(fmt.Sprintf("send %s add name=%d.csv", totals, index))
	}
	return func() {
		sum, _, err := s.service.Sum(t.Context(), formatDay(1), "")
		if err != nil || !sum.Complete || sum.Items[0].Quantity != fmt.Sprint(sheetCount) {
			t.Fatalf("the totals are %+v, %v; expected a complete sum with %d of rice", sum.Items, err, sheetCount)
		}
	}
}

func TestSumAsksAboutAnEditAmongManyDeliveries(t *testing.T) {
	s := newScript(t)
	for index := range 20 {
		s.runLines(fmt.Sprintf("first: send A=%d add name=%[1]d.csv", 20-index))
	}
	s.runCommand("edit: send A=101 add name=1.csv")
	s.runLines("sum day1 -> 210 undecided\nreplace edit first\nsum day1 -> 310")
}

func TestFindSimilarSites(t *testing.T) {
	for pair, isSimilar := range map[string]bool{
		"Hilltop/Hiltop": true, "Camp 7/cmap-7": true, "Camp 7/Cam 7": true, "Riverside/Riverzide": true, "São Bento/Sao Bentto": true, "Киев/Києв": true,
		"Camp 7/Camp 8": false, "Camp 1/Camp 11": false, "Camp A/Camp B": false, "Zone II/Zone III": false, "Camp East/Camp West": false, "Camp 7/Cmap 8": false,
	} {
		left, right, _ := strings.Cut(pair, "/")
		similar := findSimilarSites(map[string]string{supply.FoldSite(left): left, supply.FoldSite(right): right})
		if len(similar) != map[bool]int{true: 2}[isSimilar] {
			t.Errorf("%s gives %q; expected isSimilar=%t", pair, similar, isSimilar)
		}
	}
}

func TestSumOfSeveralPages(t *testing.T) { sendDeliveries(t, 1000)() }

func BenchmarkSum(b *testing.B) {
	checkSum := sendDeliveries(b, 10_000)
	for b.Loop() {
		checkSum()
	}
}

func TestDeriveID(t *testing.T) {
	for name, expected := range map[string]string{
		"stock.csv": "stock.csv", "stock (12).csv": "stock.csv", `C:\a/b\São Bento; $(x).csv`: "São-Bento-x-.csv", "x/revision-2": "revision-2", "": "",
		strings.Repeat("洪", 200): strings.Repeat("洪", 33),
	} {
		id, err := DeriveID(client.SheetOptions{Name: name, Day: formatDay(1)}, nil)
		if err != nil || id != "tally/2027-01-08/"+expected+"@e3b0c44298fc" {
			t.Errorf("the name %q gives %q, %v; expected %q", name, id, err, expected)
		}
	}
	_, err := DeriveID(client.SheetOptions{Day: "8.1.2027"}, nil)
	if !errors.Is(err, client.CodeInvalidRequest) {
		t.Errorf("an invalid day gives %v; expected %s", err, client.CodeInvalidRequest)
	}
}

// These values are stored in every mesh. With others, a new release would count old sheets again.
func TestStoredIdentifiersAreStable(t *testing.T) {
	actual := recordProgram + " " + contentIndexPrefix + hashKey(computeFingerprint([]byte("\xff\xfea\x00\r\x00\n\x00b\x00")), "")
	if expected := "sha256:829980d1fa598731a6922fef309d6a246dfb7283e7490fcb59706b11a4a359ed ceres/content/15c3a28982c1e34c71ec505ec2a0aa2c"; actual != expected {
		t.Errorf("identifiers are %q; expected %q", actual, expected)
	}
}

func TestUnreadableRecordOfAnAssignedSheetMakesTheSumIncomplete(t *testing.T) {
	s := newScript(t)
	s.runLines("a: send A=1 day=day0\nassign a day1\nsum day1 -> 1")
	s.mesh.BlockedPrefix = formatSheetLog(s.values["a"]) + "2"
	s.mesh.SetJob(s.mesh.BlockedPrefix, recordProgram, "", nil)
	sum, _, err := s.service.Sum(t.Context(), formatDay(1), "")
	if err != nil || sum.Complete {
		t.Errorf("the sum is %+v, %v; expected an incomplete one", sum, err)
	}
}

// Both sides of a fork have saved one sheet, and the merge has superseded the log entry of the losing side's job.
func TestSheetThatBothSidesOfAForkSavedCountsOnce(t *testing.T) {
	for lines, expected := range map[string]string{
		"a: send A=5 crlf":                            "5",
		"a: send A=5 crlf add":                        "5",
		"a: send A=5 crlf\nsend A=7 replaces=a":       "7",
		"a: send A=5 crlf\nwithdraw a -> withdrawn\n": "0",
	} {
		s := newScript(t)
		s.runLines(lines)
		s.runLines(fmt.Sprintf("job %s A=5\nsum day1 -> %s", strings.Replace(s.values["a"], "stock.csv", "copy.csv", 1), expected))
	}
}
