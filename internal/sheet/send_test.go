package sheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/sheet/sheettest"
)

var (
	campOne       = formatSheet("Camp 1", 100)
	campOneEdit   = formatSheet("Camp 1", 80)
	campOneReedit = formatSheet("Camp 1", 70)
	campTwo       = formatSheet("Camp 2", 50)
	unreadable    = formatSheet("Camp 1", "many")
)

func TestRepeatedSheetCountsOnce(t *testing.T) {
	f := newFixture(t)
	first := f.sendFile("counted", "stock.csv", campOne)
	for _, name := range []string{"stock.csv", "stock (1).csv", "other.csv", ""} {
		for _, content := range []string{campOne, strings.ReplaceAll(campOne, "\n", "\r\n"), "\ufeff" + campOne + "\n\n", strings.TrimSpace(campOne)} {
			repeated := f.sendFile("counted repeated", name, content)
			if repeated.ID != first.ID {
				t.Fatalf("%q under the name %q has the ID %q; expected %q", content, name, repeated.ID, first.ID)
			}
		}
	}
	f.requireSum(firstDay, "100")
}

func TestFileSavedAgainWithOtherBytesCountsOnce(t *testing.T) {
	f := newFixture(t)
	first := f.sendFile("counted", "stock.csv", campOne)
	for range 2 {
		f.sendFile("counted repeated", "stock.csv", formatSheet(`"Camp 1"`, "100.0"))
	}
	f.requireSum(firstDay, "100")
	f.sendCorrection("counted", first.ID, campOneEdit)
	f.requireSum(firstDay, "80")
}

func TestRepeatingTheDayRepairsTheLossOfAnyJob(t *testing.T) {
	sendDay := func(f fixture) {
		second, secondErr := f.service.Send(t.Context(), makeSubmission(client.SheetOptions{Name: "stock.csv"}, campTwo))
		first, firstErr := f.service.Send(t.Context(), makeSubmission(client.SheetOptions{Name: "stock.csv"}, campOne))
		_, err := f.service.Send(t.Context(), makeSubmission(client.SheetOptions{Replaces: first.ID}, campOneEdit))
		f.requireState(formatState(second), second, errors.Join(firstErr, secondErr, err))
		f.requireSum(firstDay, "130")
	}
	complete := newFixture(t)
	sendDay(complete)
	for _, lost := range complete.mesh.ListJobs("") {
		f := newFixture(t)
		sendDay(f)
		f.mesh.DeleteJob(lost.ID)
		sendDay(f.addNode(firstDay))
	}
}

func TestIdenticalSheetOnAnotherDayNeedsAgain(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "stock.csv", campOne)
	f.sendWithOptions("undecided repeated other_day", client.SheetOptions{Name: "stock.csv", Day: secondDay}, campOne)
	f.requireSum(secondDay, "0")
	f.sendWithOptions("counted", client.SheetOptions{Name: "stock.csv", Day: secondDay, CountsAgain: true}, campOne)
	f.sendWithOptions("counted repeated", client.SheetOptions{Name: "copy.csv", Day: secondDay, CountsAgain: true}, campOne)
	f.sendWithOptions("counted repeated", client.SheetOptions{Name: "copy.csv", Day: secondDay}, campOne)
	f.requireSum(firstDay, "100")
	f.requireSum(secondDay, "100")
	f.requireSum("", "200")
}

func TestSheetWithdrawnFromTheWrongDayCountsOnTheRightOne(t *testing.T) {
	f := newFixture(t)
	f.withdrawSheet(f.sendFile("counted", "stock.csv", campOne).ID)
	f.sendFile("withdrawn repeated", "stock.csv", campOne)
	f.sendWithOptions("counted", client.SheetOptions{Name: "stock.csv", Day: secondDay}, campOne)
	f.requireSum(firstDay, "0")
	f.requireSum(secondDay, "100")
}

func TestCampsWithOneFileNameAreAllCounted(t *testing.T) {
	f := newFixture(t)
	first := f.sendFile("counted", "stock.csv", campOne)
	second := f.sendFile("counted", "stock.csv", campTwo)
	f.requireSum(firstDay, "150")
	edit := f.sendFile("undecided known_name", "stock.csv", formatSheet("camp 2", 40))
	if edit.OtherID != second.ID {
		t.Fatalf("the second camp's edit is compared with %q; expected %q", edit.OtherID, second.ID)
	}
	f.sendCorrection("counted", second.ID, formatSheet("camp 2", 40))
	f.requireSum(firstDay, "140")
	f.sendFile("counted", "stock.csv", formatSheet("Camp 3", 1))
	f.sendCorrection("rejected", first.ID, unreadable)
	f.sendFile("counted repeated", "stock.csv", formatSheet("Camp 3", 1))
}

func TestChangedFileUnderAKnownNameNeedsAChoice(t *testing.T) {
	for choice, test := range map[string]struct {
		apply      func(f fixture, question client.Sheet)
		state, sum string
	}{
		"correction": {func(f fixture, question client.Sheet) { f.sendCorrection("counted", question.OtherID, campOneEdit) }, "counted repeated", "80"},
		"confirm":    {func(f fixture, question client.Sheet) { f.confirmSheet(question.ID) }, "counted repeated", "180"},
		"withdraw":   {func(f fixture, question client.Sheet) { f.withdrawSheet(question.ID) }, "withdrawn repeated", "100"},
		"none":       {func(fixture, client.Sheet) {}, "undecided repeated known_name", "100 undecided"},
		"separate": {func(f fixture, _ client.Sheet) {
			f.sendWithOptions("counted repeated", client.SheetOptions{Name: "stock.csv", IsSeparate: true}, campOneEdit)
		}, "counted repeated", "180"},
		"withdraw, then correction": {func(f fixture, question client.Sheet) {
			f.withdrawSheet(question.ID)
			f.sendCorrection("counted", question.OtherID, campOneEdit)
		}, "counted repeated", "80"},
	} {
		for _, name := range []string{"stock.csv", "Stock (1).CSV", "stock - Copy.csv", "stock v2.xlsx"} {
			t.Run(choice+"/"+name, func(t *testing.T) {
				f := newFixture(t)
				f.sendFile("counted", "stock.csv", campOne)
				test.apply(f, f.sendFile("undecided known_name", name, campOneEdit))
				f.sendFile(test.state, "renamed.csv", campOneEdit)
				f.requireSum(firstDay, test.sum)
			})
		}
	}
}

func TestCorrectedSiteNameIsNotASecondCamp(t *testing.T) {
	f := newFixture(t)
	misspelt := f.sendFile("counted", "stock.csv", formatSheet("Cmap 1", 100))
	f.sendFile("undecided known_name", "stock.csv", campOne)
	f.sendCorrection("undecided other_sites", misspelt.ID, campOne)
	f.sendWithOptions("counted", client.SheetOptions{Replaces: misspelt.ID, ChangesSites: true}, campOne)
	f.requireSum(firstDay, "100")
}

func TestSheetsWithoutANameAreNoNamesakes(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "", campOne)
	f.sendFile("counted", "", campOneEdit)
	f.requireSum(firstDay, "180")
}

func TestCorrectionsFormAChain(t *testing.T) {
	f := newFixture(t)
	original := f.sendFile("counted", "stock.csv", campOne)
	second := f.sendWithOptions("counted", client.SheetOptions{Replaces: original.ID, Day: secondDay}, campOneEdit)
	f.sendCorrection("counted repeated", original.ID, campOneEdit)
	f.sendFile("replaced repeated", "stock.csv", campOne)
	f.requireSum(firstDay, "80")
	f.requireSum(secondDay, "0")

	third := f.sendCorrection("counted", second.ID, campOneReedit)
	f.sendCorrection("replaced repeated", original.ID, campOneEdit)
	f.sendFile("replaced repeated", "copy.csv", campOneEdit)
	f.requireSum(firstDay, "70")

	reverted := f.sendCorrection("counted", third.ID, campOne)
	f.sendFile("counted repeated", "stock.csv", campOne)
	f.sendCorrection("counted repeated", reverted.ID, campOne)
	f.requireSum(firstDay, "100")
	if reverted.ID != original.ID+"/revision-4" {
		t.Fatalf("the third correction has the ID %q; expected revision 4 of %q", reverted.ID, original.ID)
	}

	f.withdrawSheet(reverted.ID)
	f.requireSum(firstDay, "0")
	f.sendCorrection("counted", original.ID+"/revision-5", campOneEdit)
	f.requireSum(firstDay, "80")
}

func TestCorrectionNamesItsCopyOnAnotherDay(t *testing.T) {
	f := newFixture(t)
	original := f.sendFile("counted", "stock.csv", campOne)
	afterMidnight := f.addNode(secondDay)
	mistake := afterMidnight.sendFile("counted", "stock.csv", campOneEdit)
	afterMidnight.withdrawSheet(afterMidnight.sendCorrection("counted", original.ID, campOneEdit).OtherID)
	afterMidnight.requireSum(firstDay, "80")
	afterMidnight.requireSum(GetDay(mistake.ID), "0")
}

func TestCorrectionNeedsItsSheet(t *testing.T) {
	f := newFixture(t)
	f.mesh.SetJob("photo", "photo", &model.Outcome{Output: []byte("{}")})
	for id, expected := range map[string]client.Code{"missing": client.CodeNotFound, "photo": client.CodeInvalidRequest, strings.Repeat("x", 250): client.CodeInvalidRequest} {
		_, err := f.service.Send(t.Context(), makeSubmission(client.SheetOptions{Replaces: id}, campOne))
		if !errors.Is(err, expected) || len(f.mesh.ListJobs("")) != 1 {
			t.Errorf("correcting %.20q returned %v; expected %s and no new job", id, err, expected)
		}
	}
}

func TestCorrectionOfOtherSitesIsReported(t *testing.T) {
	f := newFixture(t)
	original := f.sendFile("counted", "stock.csv", campOne)
	question := f.sendCorrection("undecided other_sites", original.ID, campTwo)
	f.requireSum(firstDay, "100 undecided")
	f.confirmSheet(question.ID)
	f.requireSum(firstDay, "150")
}

func TestRejectedSheetIsNotCountedUntilCorrected(t *testing.T) {
	f := newFixture(t)
	rejected := f.sendFile("rejected", "stock.csv", unreadable)
	if !strings.Contains(rejected.Reason, `"many"`) {
		t.Errorf("the reason is %q; expected tally's message", rejected.Reason)
	}
	f.sendWithOptions("rejected repeated", client.SheetOptions{Day: secondDay}, unreadable)
	f.requireSum(firstDay, "0 rejected")
	f.sendFile("undecided known_name", "stock.csv", campOne)
	repaired := f.sendCorrection("counted", rejected.ID, campOne)
	f.requireSum(firstDay, "100")

	f.sendCorrection("rejected", repaired.ID, formatSheet("Camp 1", "some"))
	f.requireSum(firstDay, "0 rejected")
	f.sendCorrection("counted", repaired.ID, campOneEdit)
	f.requireSum(firstDay, "80")
}

func TestUpgradeRerunsOnlyARejectedSheet(t *testing.T) {
	f := newFixture(t)
	for content, outcome := range map[string]*model.Outcome{campOne: sheettest.RunTally(campOne), campTwo: {ExitCode: 1}, unreadable: {ExitCode: 1}} {
		id, err := DeriveID(client.SheetOptions{Day: firstDay}, []byte(content))
		if err != nil {
			t.Fatal(err)
		}
		_, err = f.service.writeRecord(t.Context(), formatIndexID("content", computeFingerprint([]byte(content)), ""), record{ID: id})
		if err != nil {
			t.Fatal(err)
		}
		f.mesh.SetJob(id, content, outcome)
	}
	for range 2 {
		f.sendFile("counted repeated", "a.csv", campOne)
		f.sendFile("counted repeated", "b.csv", campTwo)
		f.sendFile("rejected repeated", "c.csv", unreadable)
	}
	f.requireSum(firstDay, "150 rejected")
	if jobCount := len(f.mesh.ListJobs("tally/")); jobCount != 5 {
		t.Errorf("the batch has %d jobs; expected 3 sheets and one rerun of each rejected one", jobCount)
	}
}

// sendConcurrently returns the sorted states.
func (f fixture) sendConcurrently(submissions ...client.SheetSubmission) []string {
	states := make([]string, len(submissions))
	var group sync.WaitGroup
	for index, submission := range submissions {
		group.Go(func() {
			sheet, err := f.service.Send(f.Context(), submission)
			states[index] = fmt.Sprint(sheet.State, " ", sheet.Question, " ", err)
		})
	}
	group.Wait()
	slices.Sort(states)
	return states
}

func TestConcurrentRequests(t *testing.T) {
	const counted = "counted  <nil>"
	f := newFixture(t)
	for index := range 200 {
		day := fmt.Sprintf("%d-01-01", 2030+index)
		send := func(options client.SheetOptions, quantity int) client.SheetSubmission {
			options.Day = day
			return makeSubmission(options, formatSheet("Camp "+day, quantity))
		}
		states := f.sendConcurrently(send(client.SheetOptions{Name: "a"}, 1), send(client.SheetOptions{Name: "b"}, 1))
		original := f.sendWithOptions("counted repeated", client.SheetOptions{Day: day}, formatSheet("Camp "+day, 1))
		states = append(states, f.sendConcurrently(send(client.SheetOptions{Replaces: original.ID}, 10), send(client.SheetOptions{Replaces: original.ID}, 20))...)
		states = append(states, f.sendConcurrently(send(client.SheetOptions{Name: "c"}, 100), send(client.SheetOptions{Name: "c"}, 200))...)
		expected := []string{counted, counted, counted, "undecided already_corrected <nil>", counted, "undecided known_name <nil>"}
		sum, unsettled, _ := strings.Cut(f.computeSum("tally/"+day), " ")
		if !slices.Equal(states, expected) || !slices.Contains([]string{"110", "120", "210", "220"}, sum) || unsettled != "undecided undecided" {
			t.Fatalf("states are %q and the sum is %s %s; expected %q and one sheet of each pair", states, sum, unsettled, expected)
		}
	}
}

// Each request fails at each of its steps, before or after the step takes effect, and is then repeated.
func TestInterruptedRequestNeverGivesAWrongSum(t *testing.T) {
	for name, test := range map[string]struct {
		options       client.SheetOptions
		isCorrection  bool
		content       string
		expectedState client.SheetState
		expectedSum   string
	}{
		"second camp": {client.SheetOptions{Name: "stock.csv"}, false, campTwo, client.SheetCounted, "150"},
		"edit":        {client.SheetOptions{Name: "stock.csv"}, false, campOneEdit, client.SheetUndecided, "100 undecided"},
		"correction":  {client.SheetOptions{}, true, campOneEdit, client.SheetCounted, "80"},
		"other sites": {client.SheetOptions{ChangesSites: true}, true, campTwo, client.SheetCounted, "50"},
	} {
		t.Run(name, func(t *testing.T) {
			for failingStep, hasFailed := 1, true; hasFailed; failingStep++ {
				f := newFixture(t)
				original := f.sendFile("counted", "stock.csv", campOne)
				if test.isCorrection {
					test.options.Replaces = original.ID
				}
				stepCount := 0
				f.mesh.Intercept = func() bool {
					stepCount++
					return stepCount != failingStep
				}
				_, err := f.service.Send(t.Context(), makeSubmission(test.options, test.content))
				_, hasFailed = errors.AsType[*UnavailableError](err)
				if hasFailed != (stepCount >= failingStep) {
					t.Fatalf("step %d of %d failed, and the error is %v", failingStep, stepCount, err)
				}
				if sum := f.computeSum("tally/"); sum != "100" && sum != test.expectedSum && !strings.HasSuffix(sum, "undecided") {
					t.Fatalf("after step %d the sum is %q; expected 100, %q or an incomplete one", failingStep, sum, test.expectedSum)
				}
				f.mesh.Intercept = nil
				sheet, err := f.service.Send(t.Context(), makeSubmission(test.options, test.content))
				if err != nil || sheet.State != test.expectedState {
					t.Fatalf("after step %d the repetition returned %+v, %v; expected %s", failingStep, sheet, err, test.expectedState)
				}
				f.requireSum(firstDay, test.expectedSum)
			}
		})
	}
}

func TestDeriveID(t *testing.T) {
	for name, expected := range map[string]string{
		"stock.csv": "stock.csv", "stock (12).csv": "stock.csv", `C:\a/b\São Bento; $(x).csv`: "São-Bento-x-.csv", "x/revision-2": "revision-2", "": "",
		strings.Repeat("洪", 200): strings.Repeat("洪", 33),
	} {
		id, err := DeriveID(client.SheetOptions{Name: name, Day: firstDay}, nil)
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
	actual := recordProgram + " " + formatIndexID("content", computeFingerprint([]byte("\xff\xfea\x00\r\x00\n\x00b\x00")), "")
	if expected := "sha256:829980d1fa598731a6922fef309d6a246dfb7283e7490fcb59706b11a4a359ed ceres/content/15c3a28982c1e34c71ec505ec2a0aa2c"; actual != expected {
		t.Errorf("identifiers are %q; expected %q", actual, expected)
	}
}
