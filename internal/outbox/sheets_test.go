package outbox

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/crew/event/eventtest"
	"cepheid.example/ceres/internal/crew/shared/sharedtest"
	"cepheid.example/ceres/internal/crew/sheet"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
	"cepheid.example/ceres/internal/crew/sheet/sheettest"
	"cepheid.example/ceres/internal/node"
	"cepheid.example/ceres/internal/protocol/model"
)

type meshDevice struct {
	*sheettest.Device
	*sharedtest.Catalog
}

func newMeshDevice() meshDevice {
	mesh := sheettest.NewMesh(eventtest.NewMesh())
	runTally := mesh.RunProgram
	mesh.RunProgram = func(spec model.Spec, input []byte) *model.Outcome {
		if spec.Program.Size < 1024 { // a program that copies a shared file
			return eventtest.MakeOutcome(input)
		}
		return runTally(spec, input)
	}
	return meshDevice{mesh.AddDevice(), &sharedtest.Catalog{}}
}

func (meshDevice) OpenProgram(model.Digest) (io.ReadCloser, error) {
	return nil, node.ErrUnknownProgram
}

func (meshDevice) IsGroupMember(model.Shard) bool { return false }

func newService(device meshDevice) *sheet.Service {
	return sheet.NewService(device.AddDevice(), sheet.Config{HasUnsentSheets: func() bool { return false }})
}

func decideSheet(t *testing.T, outbox *Outbox, command resolver.Command) {
	t.Helper()
	command.SeenCount = resolver.AnyCount
	if _, err := outbox.sheets.Decide(t.Context(), command); err != nil {
		t.Fatal(err)
	}
}

func addSheet(t *testing.T, outbox *Outbox, options client.SheetOptions, row string) string {
	t.Helper()
	queued, err := outbox.AddSheet(client.SheetSubmission{SheetOptions: options, Content: []byte(sheettest.Header + row + "\n"), Token: client.GenerateToken()})
	if err != nil {
		t.Fatal(err)
	}
	return queued.ID
}

func requireCountedOutputs(t *testing.T, device meshDevice, expectedRows ...string) {
	t.Helper()
	sum, _, err := newService(device).Sum(t.Context(), "", "tally/")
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
	device.AddDevice().SetQueryResponder(func(string) bool { return true })
	outbox := openOutbox(t, directory, device)
	today, err := outbox.GetSheetService().GetToday(t.Context())
	id := addSheet(t, openOutbox(t, directory, device), client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	if doubt := openOutbox(t, directory, device).entries[id].Sheet.Event.Reason; err != nil || doubt == "" || doubt != today.Doubt {
		t.Errorf("the doubt is %q, %v after a restart; expected %q", doubt, err, today.Doubt)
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

	decideSheet(t, outbox, resolver.Command{Action: resolver.ActionConfirm, ID: edit})
	decideSheet(t, outbox, resolver.Command{Action: resolver.ActionWithdraw, ID: rejected})
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireCountedOutputs(t, device, "A,Rice,100,kg", "A,Rice,80,kg")
}

func TestQueuedAnswersApplyInOrder(t *testing.T) {
	device := newMeshDevice()
	outbox := openOutbox(t, t.TempDir(), device)
	first := addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,100,kg")
	second := addSheet(t, outbox, client.SheetOptions{Replaces: first}, "A,Rice,80,kg")
	third := addSheet(t, outbox, client.SheetOptions{Replaces: second}, "A,Rice,100,kg")
	addSheet(t, outbox, client.SheetOptions{Replaces: third}, "A,Rice,80,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,5,kg")
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv", IsSeparate: true}, "A,Rice,5,kg")
	mistyped, err := outbox.AddSheet(client.SheetSubmission{SheetOptions: client.SheetOptions{Day: "2001-01-01"}})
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

func TestQueuedSheetKeepsItsSavedID(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	outbox := openOutbox(t, directory, device)
	id := addSheet(t, outbox, client.SheetOptions{Name: "bad.csv"}, "A,Rice,many,kg")
	outbox.flushSheets(t.Context(), true)
	if entry := openOutbox(t, directory, device).entries[id]; entry.SavedID != id {
		t.Errorf("the entry is %+v after a restart; expected SavedID %q", entry, id)
	}
}

func TestSavedEntryDoesNotAbsorbAnEqualDelivery(t *testing.T) {
	outbox, options := openOutbox(t, t.TempDir(), newMeshDevice()), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,20,kg")
	outbox.flushSheets(t.Context(), false)
	id := addSheet(t, outbox, options, "A,Rice,500,kg")
	outbox.flushSheets(t.Context(), false)
	requireCounts(t, outbox, 0, 1)
	assignSheet(t, outbox, id)
	if otherID := addSheet(t, outbox, options, "A,Rice,500,kg"); otherID == id {
		t.Fatalf("the equal delivery has the ID %q of the assigned one", id)
	}
	outbox.flushSheets(t.Context(), true)
	requireSums(t, outbox, id, "500", "20 undecided")
}

const assignedDay = "2020-01-01"

func assignSheet(t *testing.T, outbox *Outbox, id string) {
	t.Helper()
	decideSheet(t, outbox, resolver.Command{Action: resolver.ActionAssign, ID: id, Day: assignedDay})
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
	decideSheet(t, outbox, resolver.Command{Action: resolver.ActionConfirm, ID: outbox.List()[0].SavedID})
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

func TestRepetitionOfAnUnsentEntryIsOneSheet(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	outbox, options := openOutbox(t, directory, device), client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
	addSheet(t, outbox, client.SheetOptions{Name: "stock.csv"}, "A,Rice,20,kg")
	outbox.flushSheets(t.Context(), false)
	id := addSheet(t, outbox, options, "A,Rice,500,kg")
	addSheet(t, outbox, options, "A,Rice,500,kg")
	outbox.flushSheets(t.Context(), false)
	requireCounts(t, outbox, 0, 1)
	assignSheet(t, outbox, id)
	outbox = openOutbox(t, directory, device)
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireSums(t, outbox, id, "500", "20")
}

// queueCorrectionAndEqualSheet assigns a sheet to assignedDay, and queues a correction and a sheet with equal content. It returns the ID of the correction.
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

func TestQueuedCorrectionAndEqualSheetCountOnce(t *testing.T) {
	outbox := openOutbox(t, t.TempDir(), newMeshDevice())
	id := queueCorrectionAndEqualSheet(t, outbox)
	requireCounts(t, outbox, 2, 0)
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireSums(t, outbox, id, "450", "0")
}

func TestQueuedCorrectionOfACorrectionFindsItBesideAnEqualSheet(t *testing.T) {
	outbox := openOutbox(t, t.TempDir(), newMeshDevice())
	id := queueCorrectionAndEqualSheet(t, outbox)
	addSheet(t, outbox, client.SheetOptions{Name: "waybill.csv", Replaces: id}, "A,Rice,400,kg")
	outbox.flushSheets(t.Context(), true)
	requireSums(t, outbox, id, "400", "0")
}

func TestRetryBeforeAnAssignmentIsNoSecondSheet(t *testing.T) {
	outbox := openOutbox(t, t.TempDir(), newMeshDevice())
	submission := client.SheetSubmission{
		SheetOptions: client.SheetOptions{Name: "waybill.csv", IsDelivery: true}, Content: []byte(sheettest.Header + "A,Rice,500,kg\n"), Token: client.GenerateToken(),
	}
	queued, _ := outbox.AddSheet(submission)
	outbox.flushSheets(t.Context(), false)
	if _, err := outbox.AddSheet(submission); err != nil {
		t.Fatal(err)
	}
	assignSheet(t, outbox, queued.ID)
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireSums(t, outbox, queued.ID, "500", "0")
}

type fullDevice struct{ meshDevice }

func (fullDevice) ClaimDiskSpace(int64) error { return node.ErrDiskFull }

func TestRepetitionNeedsNoDiskSpaceAfterARestart(t *testing.T) {
	directory, device := t.TempDir(), newMeshDevice()
	options := client.SheetOptions{Name: "waybill.csv", IsDelivery: true}
	id := addSheet(t, openOutbox(t, directory, device), options, "A,Rice,500,kg")
	if repeatedID := addSheet(t, openOutbox(t, directory, fullDevice{device}), options, "A,Rice,500,kg"); repeatedID != id {
		t.Errorf("the repetition has the ID %q; expected %q", repeatedID, id)
	}
}

func TestEntryOfAnEarlierReleaseKeepsItsPrintedID(t *testing.T) {
	directory, device, day := t.TempDir(), newMeshDevice(), time.Now().Format(time.DateOnly)
	firstID := "tally/" + day + "/stock.csv@0123456789ab"
	for sequence, queued := range [][3]string{
		{firstID, "", "100"}, {firstID + "+1", `,"separate":true`, "100"}, {"tally/" + day + "/stock.csv@ba9876543210", `,"replaces":"` + firstID + `"`, "80"},
	} {
		content := []byte(sheettest.Header + "A,Rice," + queued[2] + ",kg\n")
		spec, _ := json.Marshal(model.Spec{Input: model.MakeBlobRef(content)})
		line := formatHeaderLine(fmt.Appendf(nil, `{"Version":2,"ID":%q,"Spec":%s,"Sheet":{"name":"stock.csv"%s,"Sequence":%d,"Time":"%sT00:00:0%[4]dZ"}}`,
			queued[0], spec, queued[1], sequence, day))
		if err := os.WriteFile(filepath.Join(directory, formatJobFileName(queued[0])), append(line, content...), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	outbox := openOutbox(t, directory, device)
	outbox.flushSheets(t.Context(), true)
	requireCounts(t, outbox, 0, 0)
	requireCountedOutputs(t, device, "A,Rice,80,kg")
	if first, err := outbox.sheets.Get(t.Context(), firstID); err != nil || first.State != client.SheetReplaced {
		t.Errorf("Get returned %+v, %v; expected the state replaced", first, err)
	}
}
