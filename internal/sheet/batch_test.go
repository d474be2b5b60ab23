package sheet

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/client"
	"cepheid.example/ceres/internal/sheet/sheettest"
)

func TestSumOfHandMadeIDs(t *testing.T) {
	for name, test := range map[string]struct {
		jobs        map[string]string // beside d/stock.csv
		expectedSum string
	}{
		"copy":                       {map[string]string{"d/stock (1).csv": campOne}, "100"},
		"copy in another directory":  {map[string]string{"d/phone/stock.csv": campOne}, "100 undecided"},
		"re-saved copy":              {map[string]string{"d/other.csv": strings.ReplaceAll(campOne, "\n", "\r\n")}, "100 undecided"},
		"edited copy":                {map[string]string{"d/stock (1).csv": campOneEdit}, "100 undecided"},
		"trailing space":             {map[string]string{"d/stock.csv ": campOneEdit}, "100 undecided"},
		"another sheet of the site":  {map[string]string{"d/delivery.csv": campOneEdit}, "180"},
		"revisions with a gap":       {map[string]string{"d/stock.csv/revision-2": campOneEdit, "d/stock.csv/revision-10": campOneReedit}, "70"},
		"nested revision":            {map[string]string{"d/stock.csv/revision-2": campOneEdit, "d/stock.csv/revision-2/revision-3": campOneReedit}, "70"},
		"revision without original":  {map[string]string{"d/stock/revision-2": campOneEdit}, "100 undecided"},
		"capital letter":             {map[string]string{"d/stock.csv/Revision-2": campTwo}, "100 undecided"},
		"other suffix":               {map[string]string{"d/stock.csv/rev2": campOneEdit}, "100 undecided"},
		"revision of another site":   {map[string]string{"d/stock.csv/revision-2": campTwo}, "0 undecided"},
		"other site corrected again": {map[string]string{"d/stock.csv/revision-2": campTwo, "d/stock.csv/revision-3": formatSheet("Camp 2", 5)}, "0 undecided"},
		"other site reverted":        {map[string]string{"d/stock.csv/revision-2": campTwo, "d/stock.csv/revision-3": campOne, "d/two.csv": campTwo}, "150"},
		"equal revision numbers":     {map[string]string{"d/stock.csv/revision-2": campOneEdit, "d/stock.csv/revision-02": campOneReedit}, "0 undecided"},
		"rival revisions":            {map[string]string{"d/stock.csv/revision-2/revision-3": campOneEdit, "d/stock.csv/revision-3": campOneReedit}, "0 undecided"},
		"copy of a replaced version": {map[string]string{"d/stock.csv/revision-2": campOneEdit, "d/a.csv": campOne}, "80"},
		"copies corrected twice":     {map[string]string{"d/stock.csv/revision-2": campOneEdit, "d/second.csv": campOne, "d/second.csv/revision-2": campOneReedit}, "80 undecided"},
		"rejected revision":          {map[string]string{"d/stock.csv/revision-2": unreadable}, "0 rejected"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.addPlainJob("tally/d/stock.csv", campOne)
			for id, content := range test.jobs {
				f.addPlainJob("tally/"+id, content)
			}
			f.requireSum("d/", test.expectedSum)
		})
	}
}

func TestEveryDoubtOfASumCanBeSettled(t *testing.T) {
	for id, test := range map[string]struct{ content, confirmedSum, withdrawnSum string }{
		"d/other.csv":            {campOne + "\n", "200", "100"},
		"d/stock (1).csv":        {campOneEdit, "180", "100"},
		"d/lost/revision-2":      {campTwo, "150", "100"},
		"d/stock.csv/Revision-2": {campTwo, "150", "100"},
		"d/stock.csv/revision-2": {campTwo, "50", "0"},
	} {
		for expectedSum, settle := range map[string]func(fixture, string){test.confirmedSum: fixture.confirmSheet, test.withdrawnSum: fixture.withdrawSheet} {
			f := newFixture(t)
			f.addPlainJob("tally/d/stock.csv", campOne)
			f.addPlainJob("tally/"+id, test.content)
			settle(f, "tally/"+id)
			f.requireSum("d/", expectedSum)
		}
	}
}

func TestCorrectionBelowAHandMadeRevisionIsReported(t *testing.T) {
	f := newFixture(t)
	f.addPlainJob("tally/d/stock.csv", campOne)
	f.addPlainJob("tally/d/stock.csv/revision-5", campOneEdit)
	f.sendCorrection("counted", "tally/d/stock.csv", campOneReedit)
	f.requireSum("d/", "0 undecided")
	f.sendCorrection("counted", "tally/d/stock.csv/revision-5", campOneReedit)
	f.requireSum("d/", "70")
}

func TestSheetSentByBothRoutesCountsOnce(t *testing.T) {
	f := newFixture(t)
	f.addPlainJob("tally/"+firstDay+"/camp-1/a.csv", campOne)
	f.sendFile("counted", "stock.csv", campOne)
	f.requireSum(firstDay, "100")
	f.mesh.SetJob("tally/"+firstDay+"/pending", campTwo, nil)
	f.requireSum(firstDay, "100 pending")
}

func TestTotals(t *testing.T) {
	f := newFixture(t)
	f.addPlainJob("a", sheettest.Header+"Camp 1,Rice,0.1,kg\nCamp 2,Rice,-3,kg\nCamp 2,Rice,2,t\n")
	f.addPlainJob("b", sheettest.Header+"CAMP 1,rice,0.2,KG\n")
	batch := NewBatch()
	for _, job := range f.mesh.ListJobs("") {
		batch.Add(&job)
	}
	sites, items, err := batch.ComputeTotals(batch.Resolve())
	expected := []client.Total{
		{Site: "Camp 1", Item: "Rice", Quantity: "0.3", Unit: "kg", SheetCount: 2},
		{Site: "Camp 2", Item: "Rice", Quantity: "-3", Unit: "kg", SheetCount: 1},
		{Site: "Camp 2", Item: "Rice", Quantity: "2", Unit: "t", SheetCount: 1},
		{Item: "Rice", Quantity: "-2.7", Unit: "kg", SheetCount: 2},
		{Item: "Rice", Quantity: "2", Unit: "t", SheetCount: 1},
	}
	if totals := slices.Concat(sites, items); err != nil || !slices.Equal(totals, expected) {
		t.Errorf("totals are %+v, %v; expected %+v", totals, err, expected)
	}
}

// addCamps stores sheetCount sheets with one file name, each of 40 items and its own site.
func (f fixture) addCamps(sheetCount int) {
	for camp := range sheetCount {
		content := formatSheet(fmt.Sprint("Camp ", camp), 1)
		for item := range 39 {
			content += fmt.Sprintf("Camp %d,Tent %d,%d,\n", camp, item, camp)
		}
		f.addPlainJob(fmt.Sprintf("tally/%s/stock.csv@%012x", firstDay, camp), content)
	}
}

func TestSumOfManyCamps(t *testing.T) {
	f := newFixture(t)
	f.addCamps(300)
	f.requireSum(firstDay, "300")
}

func BenchmarkSum(b *testing.B) {
	f := newFixture(b)
	f.addCamps(10_000)
	for b.Loop() {
		f.requireSum(firstDay, "10000")
	}
}

func TestSheetsWithEqualRowsAreReported(t *testing.T) {
	const original = "Camp 1,Rice,100,kg\nCamp 1,Soap,7,\nCamp 1,Tent,9,\nCamp 1,Water,0,\nCamp 1,Wood,0,\n"
	for name, test := range map[string]struct{ rows, expectedSum string }{
		"edit":             {strings.Replace(original, "100", "80", 1), "100 undecided"},
		"edit in capitals": {strings.ToUpper(strings.Replace(original, "100", "80", 1)), "100 undecided"},
		"part":             {"Camp 1,Rice,100,kg\n", "100 undecided"},
		"district's sum":   {original + "Camp 2,Rice,1,kg\nCamp 2,Soap,2,\nCamp 3,Soap,2,\nCamp 4,Soap,2,\n", "100 undecided"},
		"next delivery":    {"Camp 1,Rice,80,kg\nCamp 1,Soap,7,\nCamp 1,Tent,2,\nCamp 1,Water,0,\nCamp 1,Wood,0,\n", "180"},
		"other camp":       {strings.ReplaceAll(original, "Camp 1", "Camp 2"), "200"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sendFile("counted", "stock.csv", sheettest.Header+original)
			second := f.sendFile("counted", "from the north.csv", sheettest.Header+test.rows)
			f.requireSum(firstDay, test.expectedSum)
			f.confirmSheet(second.ID)
			if sum := f.computeSum("tally/" + firstDay); strings.Contains(sum, " ") {
				t.Errorf("after the confirmation the sum is %q; expected a complete one", sum)
			}
		})
	}
}

func TestResavedCopyOfAConfirmedSheetIsReported(t *testing.T) {
	for name, confirm := range map[string]func(f fixture){
		"separate": func(f fixture) {
			f.sendWithOptions("counted", client.SheetOptions{Name: "stock.csv", IsSeparate: true}, campOneEdit)
		},
		"confirm": func(f fixture) { f.confirmSheet(f.sendFile("undecided known_name", "stock.csv", campOneEdit).ID) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sendFile("counted", "stock.csv", campOne)
			confirm(f)
			resaved := f.sendFile("counted", "b.csv", formatSheet(`"Camp 1"`, 80))
			f.requireSum(firstDay, "180 undecided")
			f.confirmSheet(resaved.ID)
			f.requireSum(firstDay, "260")
		})
	}
}
