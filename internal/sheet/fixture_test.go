package sheet

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/sheet/sheettest"
)

const (
	firstDay  = "2027-01-08"
	secondDay = "2027-01-09"
)

type fixture struct {
	testing.TB
	mesh    *sheettest.Mesh
	service *Service
}

func newFixture(t testing.TB) fixture {
	return fixture{TB: t, mesh: sheettest.NewMesh()}.addNode(firstDay)
}

// addNode returns the fixture of another node of the mesh, whose clock shows clockDay.
func (f fixture) addNode(clockDay string) fixture {
	f.service = NewService(f.mesh)
	f.service.tally = newProgram(func() ([]byte, error) { return make([]byte, 2048), nil })
	f.setClock(clockDay + " 12:00:00")
	return f
}

func (f fixture) setClock(text string) {
	now, err := time.Parse(time.DateTime, text)
	if err != nil {
		f.Fatal(err)
	}
	f.service.getTime = func() time.Time { return now }
}

func formatSheet(site string, quantity any) string {
	return fmt.Sprintf("%s%s,Rice,%v,kg\n", sheettest.Header, site, quantity)
}

func makeSubmission(options client.SheetOptions, content string) client.SheetSubmission {
	return client.SheetSubmission{SheetOptions: options, Content: []byte(content)}
}

// formatState returns the state, then "repeated" and the question if they apply.
func formatState(sheet client.Sheet) string {
	state := string(sheet.State)
	if sheet.Repeated {
		state += " repeated"
	}
	return strings.TrimSpace(state + " " + string(sheet.Question))
}

func (f fixture) requireState(expectedState string, sheet client.Sheet, err error) client.Sheet {
	f.Helper()
	if err != nil || formatState(sheet) != expectedState {
		f.Fatalf("result is %+v, %v; expected the state %q", sheet, err, expectedState)
	}
	return sheet
}

func (f fixture) sendWithOptions(expectedState string, options client.SheetOptions, content string) client.Sheet {
	f.Helper()
	sheet, err := f.service.Send(f.Context(), makeSubmission(options, content))
	return f.requireState(expectedState, sheet, err)
}

func (f fixture) sendFile(expectedState, name, content string) client.Sheet {
	f.Helper()
	return f.sendWithOptions(expectedState, client.SheetOptions{Name: name}, content)
}

func (f fixture) sendCorrection(expectedState, id, content string) client.Sheet {
	f.Helper()
	return f.sendWithOptions(expectedState, client.SheetOptions{Replaces: id}, content)
}

func (f fixture) confirmSheet(id string) {
	f.Helper()
	sheet, err := f.service.Confirm(f.Context(), id)
	f.requireState("counted", sheet, err)
}

func (f fixture) withdrawSheet(id string) {
	f.Helper()
	sheet, err := f.service.Withdraw(f.Context(), id)
	f.requireState("withdrawn", sheet, err)
}

// addPlainJob stores a sheet as PUT /v1/jobs/{id} does.
func (f fixture) addPlainJob(id, content string) {
	f.mesh.SetJob(id, content, sheettest.RunTally(content))
}

// computeSum returns the total of rice under prefix or, for "tally/DAY", of that day, followed by the states that are not settled.
func (f fixture) computeSum(prefix string) string {
	f.Helper()
	addJobs := func(batch *Batch, filter model.ListFilter) error {
		for _, job := range f.mesh.SelectJobs(filter) {
			batch.Add(&job)
		}
		return nil
	}
	batch := NewBatch()
	var err error
	if day := GetDay(prefix + "/"); day != "" {
		batch, err = f.service.CollectDay(f.Context(), day, addJobs)
	} else {
		err = addJobs(batch, model.ListFilter{Prefix: prefix})
	}
	if err != nil {
		f.Fatal(err)
	}
	sheets := batch.Resolve()
	_, items, err := batch.ComputeTotals(sheets)
	if err != nil {
		f.Fatal(err)
	}
	sum := append(items, client.Total{Quantity: "0"})[0].Quantity
	for _, sheet := range sheets {
		if !sheet.State.IsSettled() {
			sum += " " + string(sheet.State)
		}
	}
	return sum
}

func (f fixture) requireSum(day, expectedSum string) {
	f.Helper()
	if sum := f.computeSum("tally/" + day); sum != expectedSum {
		f.Fatalf("the sum of %q is %q; expected %q", day, sum, expectedSum)
	}
}
