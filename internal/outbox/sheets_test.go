package outbox

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/shared/sharedtest"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/verify/knownbug"
)

type meshDevice struct {
	*sheettest.SharedMesh
	*sharedtest.Catalog
}

func newMeshDevice() meshDevice {
	return meshDevice{&sheettest.SharedMesh{Mesh: sheettest.NewMesh()}, &sharedtest.Catalog{}}
}

func (meshDevice) SetHasQueuedSheets(bool) {}

func addSheet(t *testing.T, outbox *Outbox, options client.SheetOptions, row string) string {
	t.Helper()
	queued, err := outbox.AddSheet(options, []byte(sheettest.Header+row+"\n"), "")
	if err != nil {
		t.Fatal(err)
	}
	return queued.ID
}

func requireCountedOutputs(t *testing.T, device meshDevice, expectedRows ...string) {
	t.Helper()
	sum, _, err := sheet.NewService(device).Sum(t.Context(), "", "tally/")
	if err != nil {
		t.Fatal(err)
	}
	var rows []string
	for _, listed := range sum.Sheets {
		if answer, _ := device.Get(context.Background(), listed.ID, 0); listed.State == client.SheetCounted {
			rows = append(rows, strings.TrimSpace(strings.TrimPrefix(string(answer.Outcome.Output), sheettest.Header)))
		}
	}
	slices.Sort(rows)
	if !slices.Equal(rows, expectedRows) {
		t.Fatalf("the counted rows are %q; expected %q", rows, expectedRows)
	}
}

func TestQueuedSheetsAndCorrectionsCountOnce(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	outbox := openOutbox(t, directory, device)
	first := addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	correction := addSheet(t, outbox, client.SheetOptions{Replaces: first}, "A,Rice,80,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,80,kg")
	addSheet(t, outbox, client.SheetOptions{Replaces: correction}, "A,Rice,70,kg")
	second := addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "B,Rice,50,kg")
	addSheet(t, outbox, client.SheetOptions{Replaces: addSheet(t, outbox, client.SheetOptions{Replaces: second}, "B,Rice,5,kg")}, "B,Rice,50,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "c.csv"}, "C,Rice,1,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "d.csv"}, "C,Rice,1,kg")

	device.Intercept = func() bool { return false }
	outbox.flushSheets(t.Context(), true)
	outbox = openOutbox(t, directory, device)
	requireCounts(t, outbox, 9, 0)
	device.Intercept = nil
	outbox.flushSheets(t.Context(), false)
	requireCounts(t, outbox, 0, 0)
	requireCountedOutputs(t, device, "A,Rice,70,kg", "B,Rice,50,kg", "C,Rice,1,kg")
}

func TestQueuedSheetKeepsTheDoubtAboutItsDay(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	day := []byte(`{"id":"2099-01-01"}`)
	device.SetJob("ceres/day/0", model.MakeBlobRef(sheet.GetRecordModule()).Digest.String(), "", &model.Outcome{Output: day, OutputRef: model.MakeBlobRef(day)})
	outbox := openOutbox(t, directory, device)
	today, err := outbox.GetSheetService().GetToday(t.Context())
	id := addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	if doubt := openOutbox(t, directory, device).entries[id].dayDoubt; err != nil || doubt == "" || doubt != today.Doubt {
		t.Errorf("dayDoubt is %q, %v after a restart; expected %q", doubt, err, today.Doubt)
	}
}

func TestQueuedSheetStaysUntilItIsSettled(t *testing.T) {
	device := newMeshDevice()
	outbox := openOutbox(t, t.TempDir(), device)
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	edit := addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,80,kg")
	rejected := addSheet(t, outbox, client.SheetOptions{Name: "bad.csv"}, "B,Rice,many,kg")
	outbox.flushSheets(t.Context(), false)
	requireCounts(t, outbox, 0, 2)
	if entries := outbox.List(); !strings.Contains(entries[0].Rejection, `"many"`) || !strings.Contains(entries[1].Rejection, "already is a stock count") {
		t.Fatalf("entries are %+v; expected tally's reason and the question", entries)
	}

	_, confirmErr := outbox.sheets.Confirm(t.Context(), edit, sheet.AnyCount, sheet.Answer{})
	_, withdrawErr := outbox.sheets.Withdraw(t.Context(), rejected, sheet.AnyCount)
	if confirmErr != nil || withdrawErr != nil {
		t.Fatal(confirmErr, withdrawErr)
	}
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireCountedOutputs(t, device, "A,Rice,100,kg", "A,Rice,80,kg")
}

func TestQueuedAnswersApplyInOrder(t *testing.T) {
	device := newMeshDevice()
	outbox := openOutbox(t, t.TempDir(), device)
	first := addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	second := addSheet(t, outbox, client.SheetOptions{Replaces: first}, "A,Rice,80,kg")
	addSheet(t, outbox, client.SheetOptions{Replaces: second}, "A,Rice,100,kg")
	addSheet(t, outbox, client.SheetOptions{Replaces: first}, "A,Rice,80,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,5,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv", IsSeparate: true}, "A,Rice,5,kg")
	mistyped, err := outbox.AddSheet(client.SheetOptions{Day: "2001-01-01"}, nil, "")
	if err != nil || mistyped.Question != client.QuestionUnknownDay {
		t.Fatalf("AddSheet returned %+v, %v; expected the question %s", mistyped, err, client.QuestionUnknownDay)
	}
	outbox.flushSheets(t.Context(), true)
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireCountedOutputs(t, device, "A,Rice,5,kg", "A,Rice,80,kg")
}

func TestQueuedRepairOfAnEmptyLineIsKept(t *testing.T) {
	for _, isFlushedFirst := range []bool{false, true} {
		device, options := newMeshDevice(), client.SheetOptions{Name: "truck.csv", IsDelivery: true}
		outbox := openOutbox(t, t.TempDir(), device)
		addSheet(t, outbox, options, "\nA,Rice,500,kg")
		if isFlushedFirst {
			outbox.flushSheets(t.Context(), true)
		}
		addSheet(t, outbox, options, "A,Rice,500,kg")
		addSheet(t, outbox, options, "A,Rice,500,kg")
		if count := len(outbox.List()); count != 2 {
			t.Fatalf("the outbox has %d entries; expected the file and its repair", count)
		}
		outbox.flushSheets(t.Context(), true)
		outbox.flushSheets(t.Context(), true)
		requireCounts(t, outbox, 0, 0)
		requireCountedOutputs(t, device, "A,Rice,500,kg")
	}
}

func TestQueuedSheetKeepsItsEpochAndItsSavedID(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	device.Epoch = 7
	outbox := openOutbox(t, directory, device)
	id := addSheet(t, outbox, client.SheetOptions{Name: "bad.csv"}, "A,Rice,many,kg")
	outbox.flushSheets(t.Context(), true)
	if entry := openOutbox(t, directory, device).entries[id]; entry.epoch != device.Epoch || entry.SavedID != id {
		t.Errorf("the entry is %+v after a restart; expected epoch %d and SavedID %q", entry, device.Epoch, id)
	}
}

func TestSavedEntryDoesNotAbsorbAnEqualDelivery(t *testing.T) {
	for _, isAssigned := range []bool{false, true} {
		directory, device := t.TempDir(), newMeshDevice()
		outbox, options := openOutbox(t, directory, device), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
		addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,20,kg")
		outbox.flushSheets(t.Context(), false)
		id := addSheet(t, outbox, options, "A,Rice,500,kg")
		outbox.flushSheets(t.Context(), false)
		requireCounts(t, outbox, 0, 1)
		if isAssigned {
			if _, err := outbox.sheets.Assign(t.Context(), id, sheet.AnyCount, "2020-01-01"); err != nil {
				t.Fatal(err)
			}
		}
		addSheet(t, outbox, options, "A,Rice,500,kg")
		addSheet(t, outbox, options, "A,Rice,500,kg")
		outbox = openOutbox(t, directory, device)
		requireCounts(t, outbox, 1, 0)
		outbox.flushSheets(t.Context(), true)
		requireCounts(t, outbox, 0, 1)
		if savedID := outbox.List()[0].SavedID; (savedID != id) != isAssigned {
			t.Errorf("with isAssigned=%t, the entry %q is saved as %q; expected another ID only after an assignment", isAssigned, id, savedID)
		}
	}
}

const assignedDay = "2020-01-01"

func assignSheet(t *testing.T, outbox *Outbox, id string) {
	t.Helper()
	if _, err := outbox.sheets.Assign(t.Context(), id, sheet.AnyCount, assignedDay); err != nil {
		t.Fatal(err)
	}
}

// describeSum returns the total of the only item of day, followed by the states of its unsettled sheets.
func describeSum(t *testing.T, outbox *Outbox, day string) string {
	t.Helper()
	sum, _, err := outbox.sheets.Sum(t.Context(), day, "")
	if err != nil {
		t.Fatal(err)
	}
	description := "0"
	if len(sum.Items) > 0 {
		description = sum.Items[0].Quantity
	}
	for _, listed := range sum.Sheets {
		if !listed.State.IsSettled() {
			description += " " + string(listed.State)
		}
	}
	return description
}

// requireSums checks the sums of assignedDay and of the day that id names.
func requireSums(t *testing.T, outbox *Outbox, id string, expectedSums ...string) {
	t.Helper()
	if sums := []string{describeSum(t, outbox, assignedDay), describeSum(t, outbox, sheet.GetDay(id))}; !slices.Equal(sums, expectedSums) {
		t.Fatalf("the sums are %q; expected %q", sums, expectedSums)
	}
}

// confirmOnlyEntry confirms the sheet of the outbox's only entry, which must be saved.
func confirmOnlyEntry(t *testing.T, outbox *Outbox) {
	t.Helper()
	requireCounts(t, outbox, 0, 1)
	if _, err := outbox.sheets.Confirm(t.Context(), outbox.List()[0].SavedID, sheet.AnyCount, sheet.Answer{}); err != nil {
		t.Fatal(err)
	}
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
}

func TestInterruptedFlushAbsorbsNoEqualDelivery(t *testing.T) {
	for _, isAssigned := range []bool{false, true} {
		directory, snapshotDirectory, device := t.TempDir(), t.TempDir(), newMeshDevice()
		outbox, options := openOutbox(t, directory, device), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
		id := addSheet(t, outbox, options, "A,Rice,500,kg")
		// A crash after the mesh has saved the sheet, and before the outbox has the result, leaves these files.
		if err := os.CopyFS(snapshotDirectory, os.DirFS(directory)); err != nil {
			t.Fatal(err)
		}
		outbox.flushSheets(t.Context(), false)
		if isAssigned {
			assignSheet(t, outbox, id)
		}
		outbox = openOutbox(t, snapshotDirectory, device)
		requireCounts(t, outbox, 1, 0)
		addSheet(t, outbox, options, "A,Rice,500,kg")
		outbox = openOutbox(t, snapshotDirectory, device)
		requireCounts(t, outbox, 1, 0)
		outbox.flushSheets(t.Context(), true)
		if !isAssigned {
			requireCounts(t, outbox, 0, 0)
			requireSums(t, outbox, id, "0", "500")
			continue
		}
		requireSums(t, outbox, id, "500", "0 undecided")
		confirmOnlyEntry(t, outbox)
		requireSums(t, outbox, id, "500", "500")
	}
}

func TestResultEndsTheRepetitionOfAnEntry(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	outbox, options := openOutbox(t, directory, device), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,20,kg")
	outbox.flushSheets(t.Context(), false)
	id := addSheet(t, outbox, options, "A,Rice,500,kg")
	addSheet(t, outbox, options, "A,Rice,500,kg")
	outbox.flushSheets(t.Context(), false)
	requireCounts(t, outbox, 0, 1)
	device.DeviceNumber++
	assignSheet(t, outbox, id)
	device.DeviceNumber--
	outbox = openOutbox(t, directory, device)
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireSums(t, outbox, id, "500", "20")
}

// queueCorrectionAndEqualSheet assigns a sheet to assignedDay, and queues a correction and a sheet with equal content. It returns the ID of both.
func queueCorrectionAndEqualSheet(t *testing.T, outbox *Outbox) string {
	t.Helper()
	options := client.SheetOptions{Name: "waybill.csv"}
	id := addSheet(t, outbox, options, "A,Rice,500,kg")
	outbox.flushSheets(t.Context(), false)
	assignSheet(t, outbox, id)
	correctionID := addSheet(t, outbox, client.SheetOptions{Name: options.Name, Replaces: id}, "A,Rice,450,kg")
	requireCounts(t, outbox, 1, 0)
	addSheet(t, outbox, options, "A,Rice,450,kg")
	return correctionID
}

func TestQueuedCorrectionAbsorbsNoEqualSheet(t *testing.T) {
	outbox := openOutbox(t, t.TempDir(), newMeshDevice())
	id := queueCorrectionAndEqualSheet(t, outbox)
	requireCounts(t, outbox, 2, 0)
	outbox.flushSheets(t.Context(), true)
	requireSums(t, outbox, id, "450", "0 undecided")
	confirmOnlyEntry(t, outbox)
	requireSums(t, outbox, id, "450", "450")
}

// The last request is meant for the correction, but equals one to correct the equal sheet.
func TestKnownBugCorrectionOfAnIDThatWasQueuedTwiceWaits(t *testing.T) {
	outbox := openOutbox(t, t.TempDir(), newMeshDevice())
	id := queueCorrectionAndEqualSheet(t, outbox)
	addSheet(t, outbox, client.SheetOptions{Name: "waybill.csv", Replaces: id}, "A,Rice,400,kg")
	outbox.flushSheets(t.Context(), true)
	var violation error
	if sum := describeSum(t, outbox, assignedDay); sum != "400" {
		violation = fmt.Errorf("the sum of %s is %q; expected 400", assignedDay, sum)
		requireSums(t, outbox, id, "450 undecided", "0 undecided undecided")
	}
	knownbug.Expect(t, violation)
}

func TestKnownBugRepetitionBeforeAnAssignmentBecomesASecondSheet(t *testing.T) {
	device := newMeshDevice()
	outbox, options := openOutbox(t, t.TempDir(), device), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,20,kg")
	outbox.flushSheets(t.Context(), false)
	id := addSheet(t, outbox, options, "A,Rice,500,kg")
	outbox.flushSheets(t.Context(), false)
	requireCounts(t, outbox, 0, 1)
	addSheet(t, outbox, options, "A,Rice,500,kg")
	device.DeviceNumber++
	if _, err := sheet.NewService(device).Assign(t.Context(), id, sheet.AnyCount, "2020-01-01"); err != nil {
		t.Fatal(err)
	}
	device.DeviceNumber--
	outbox.flushSheets(t.Context(), true)
	var violation error
	if entries := outbox.List(); len(entries) > 0 && entries[0].SavedID != id {
		violation = fmt.Errorf("the repetition is saved as %q; expected no other sheet than %q", entries[0].SavedID, id)
	}
	knownbug.Expect(t, violation)
}

func TestRepetitionThatCannotBeStored(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		directory, device := t.TempDir(), newMeshDevice()
		outbox, options := openOutbox(t, directory, device), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
		id := addSheet(t, outbox, options, "A,Rice,500,kg")
		if isRestarted { // the previous process may have saved the sheet
			outbox = openOutbox(t, directory, device)
		}
		entry := outbox.entries[id]
		unwritable := *entry
		unwritable.fileName = filepath.Join(entry.fileName, "child")
		err := outbox.recordRepetition(&unwritable, repetition{Options: options}, []byte(sheettest.Header+"A,Rice,500,kg\n"))
		if (err != nil) != isRestarted || err != nil && !strings.Contains(err.Error(), "is still queued") {
			t.Errorf("with isRestarted=%t, the error is %v; expected one only after a restart, which says that the sheet is queued", isRestarted, err)
		}
		outbox.flushSheets(t.Context(), false)
		requireSums(t, outbox, id, "0", "500")
		if outbox.recordRepetition(&unwritable, repetition{Options: options}, nil) == nil {
			t.Error("a repetition that was not stored is accepted after a flush; expected an error")
		}
	}
}

// The previous process may have saved the sheet, so the repetition may be an equal delivery, which needs a write.
func TestKnownBugRepetitionFailsOnAFullDiskAfterARestart(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	options := client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
	id := addSheet(t, openOutbox(t, directory, device), options, "A,Rice,500,kg")
	outbox := openOutbox(t, directory, device)
	unwritable := *outbox.entries[id]
	unwritable.fileName = filepath.Join(unwritable.fileName, "child")
	knownbug.Expect(t, outbox.recordRepetition(&unwritable, repetition{Options: options}, []byte(sheettest.Header+"A,Rice,500,kg\n")))
}
