package sheet

import (
	"encoding/hex"
	"errors"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
)

func (f fixture) assignSheet(id, day string) {
	f.Helper()
	sheet, err := f.service.Assign(f.Context(), id, day)
	if err != nil || sheet.AssignedDay != day {
		f.Fatalf("assigning %q returned %+v, %v; expected the day %s", id, sheet, err, day)
	}
}

// submitOwnID runs the service's tally as PUT /v1/jobs/{id} does.
func (f fixture) submitOwnID(id, content string) {
	f.Helper()
	_, _, err := f.service.submitJob(f.Context(), id, f.service.tally, []byte(content), 0)
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) sendQueued(expectedState, queuedDay string, options client.SheetOptions, content string) {
	f.Helper()
	sheet, err := f.service.SendQueued(f.Context(), makeSubmission(options, content), "tally/"+queuedDay+"/queued")
	f.requireState(expectedState, sheet, err)
}

func TestSheetWithItsOwnIDIsReportedUntilAssigned(t *testing.T) {
	for _, id := range []string{"tally/day-3/b.csv", "b", "tally/2027-1-8/b", "tally/" + firstDay + "-b"} {
		f := newFixture(t)
		f.sendFile("counted", "a.csv", campOne)
		f.submitOwnID(id, campTwo)
		f.mesh.SetJob("photo", "photo", &model.Outcome{Output: []byte("{}")})
		f.requireSum(firstDay, "100 undecided")
		for _, step := range [][3]string{{firstDay, "150", "0"}, {secondDay, "100", "50"}, {client.NoDay, "100", "0"}, {firstDay, "150", "0"}} {
			f.assignSheet(id, step[0])
			f.requireSum(firstDay, step[1])
			f.requireSum(secondDay, step[2])
		}
		f.sendCorrection("counted", id, formatSheet("Camp 2", 5))
		f.requireSum(firstDay, "105")
		f.requireSum(secondDay, "0")
	}
}

func TestCopyWithItsOwnIDCountsOnce(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "a.csv", campOne)
	f.submitOwnID("tally/camp-7/0900", campOne)
	f.requireSum(firstDay, "100")
	f.assignSheet("tally/camp-7/0900", firstDay)
	f.confirmSheet("tally/camp-7/0900")
	f.requireSum(firstDay, "100")
}

func TestCopyOfAWithdrawnSheetIsReported(t *testing.T) {
	f := newFixture(t)
	copyID := "tally/" + firstDay + "/copy"
	f.submitOwnID(copyID, campOne)
	f.withdrawSheet(f.sendFile("counted", "a.csv", campOne).ID)
	f.requireSum(firstDay, "0 undecided")
	f.confirmSheet(copyID)
	f.requireSum(firstDay, "100")
}

func TestPendingAssignmentMakesTheSumIncomplete(t *testing.T) {
	batch := NewBatch()
	batch.day = firstDay
	batch.Add(&client.ListedJob{ID: formatAssignmentID("a", 0), Spec: client.Spec{Program: recordProgram}})
	if sheets := batch.Resolve(); len(sheets) != 1 || sheets[0].State != client.SheetPending {
		t.Errorf("sheets are %+v; expected one that is pending", sheets)
	}
}

func TestDayFilterSelectsTheTallyOfEarlierReleases(t *testing.T) {
	filter, err := newFixture(t).service.MakeDayFilter(firstDay)
	digest, decodeErr := hex.DecodeString(releasedTallyDigests["0.1.0"])
	if err != nil || decodeErr != nil {
		t.Fatal(err, decodeErr)
	}
	for id, isExpected := range map[string]bool{"4f1c": true, "tally/" + firstDay + "/a": true, "tally/" + secondDay + "/a": false, "ceres/day/0": false} {
		if filter.SelectsJob(id, model.Digest(digest)) != isExpected {
			t.Errorf("the selection of %q is %t; expected %t", id, !isExpected, isExpected)
		}
	}
}

func TestQueuedSheetWithAQuestionIsInEverySum(t *testing.T) {
	const wrongDay = "2026-03-01"
	for name, settle := range map[string]func(f fixture){
		"the sender names the day": func(f fixture) { f.sendWithOptions("counted", client.SheetOptions{Day: firstDay}, campTwo) },
		"headquarters assigns it":  func(f fixture) { f.assignSheet(f.mesh.ListJobs(undatedPrefix)[0].ID, firstDay) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sendFile("counted", "a.csv", campOne)
			wrong := f.addNode(wrongDay)
			wrong.sendQueued("undecided unknown_day", wrongDay, client.SheetOptions{Name: "b.csv"}, campTwo)
			f.requireSum(firstDay, "100 undecided")
			settle(f)
			f.requireSum(firstDay, "150")
			sheet, err := wrong.service.SendQueued(t.Context(), makeSubmission(client.SheetOptions{Name: "b.csv"}, campTwo), "tally/"+wrongDay+"/queued")
			if err != nil || sheet.State != client.SheetCounted {
				t.Fatalf("the outbox's next attempt returned %+v, %v; expected a counted sheet", sheet, err)
			}
			f.requireSum(firstDay, "150")
			f.requireSum(secondDay, "0")
		})
	}
}

func TestQueuedCopyOfYesterdayIsInEverySum(t *testing.T) {
	f := newFixture(t)
	f.sendFile("counted", "a.csv", campOne)
	f = f.addNode(secondDay)
	f.sendQueued("undecided repeated other_day", secondDay, client.SheetOptions{}, campOne)
	f.requireSum(firstDay, "100")
	f.requireSum(secondDay, "0 undecided")
	f.sendQueued("counted", secondDay, client.SheetOptions{CountsAgain: true}, campOne)
	f.requireSum(secondDay, "100")
}

func TestQueuedCorrectionWithoutItsSheetIsInEverySum(t *testing.T) {
	f := newFixture(t)
	id, err := DeriveID(client.SheetOptions{Day: firstDay, Name: "a.csv"}, []byte(campOne))
	if err != nil {
		t.Fatal(err)
	}
	_, err = f.service.SendQueued(t.Context(), makeSubmission(client.SheetOptions{Replaces: id}, campOneEdit), "tally/"+firstDay+"/queued")
	if !errors.Is(err, client.CodeNotFound) {
		t.Fatalf("the correction returned %v; expected %s", err, client.CodeNotFound)
	}
	f.sendFile("counted", "a.csv", campOne)
	f.requireSum(firstDay, "100 undecided")
	f.sendQueued("counted", firstDay, client.SheetOptions{Replaces: id}, campOneEdit)
	f.requireSum(firstDay, "80")
}
