package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

func TestDateTitleMayHaveARemarkWord(t *testing.T) {
	for _, title := range []string{"Observation date", "Date d'observation", "Fecha de observación"} {
		header := title + ",site,item,Stock on hand,Shelf,Expiry\n"
		expectRefusals(t, map[string]string{
			header + "2027-01-02,A,x,500,A,\n2027-01-09,A,x,480,B,\n": "row 3: row 2 also has",
			header + "2027-01-09,A,x,500,A,2026-12-31\n":              "is earlier",
		})
		expectTotals(t, map[string]string{header + "9 Jan 2027,A,x,500,A,2027-12-31\n": "A,x,500,\n"})
	}
}

func TestTotalLabelIsToldFromGoods(t *testing.T) {
	const rows = "Camp: A\nItem,Stock on hand,Unit\nx,100,bags\ny,20,kits\nz,50,bags\n"
	for _, row := range []string{"All bags,150,bags", "All bags,160,bags", "Combined bags,160,bags", "Combined kits,20,kits", "Aggregate (t),170,t", "Overall,170,pcs"} {
		expectRefusals(t, map[string]string{rows + row: "may mark a total"})
	}
}

func TestWaybillIsRecognizedInAnyLayout(t *testing.T) {
	const columns = ",Date,site,item,Qty received\n"
	for _, title := range []string{"Waybill", "Delivery note", "WB no", "Way bill", "Bon de livraison", "Ref"} {
		for _, prefix := range []string{"DN-2027-0", "DN/", "DN "} {
			first := title + columns + prefix + "17,8 Jan 2027,A,x,5\n" + prefix
			expectRefusals(t, map[string]string{first + "17,9 Jan 2027,A,x,5\n": "row 3: it may repeat row 2"})
			expectTotals(t, map[string]string{first + "18,8 Jan 2027,A,x,5\n": "A,x,10,\n"})
		}
	}
	for _, title := range []string{"Item ref", "Référence", "PO ref", "Donor reference"} {
		expectTotals(t, map[string]string{title + columns + "W-100,8 Jan 2027,A,x,5\nW-100,9 Jan 2027,A,x,5\n": "A,x,10,\n"})
	}
	for _, title := range []string{"Supplier", "Batch"} {
		template := title + ",Waybill" + columns + "%s,W1,8 Jan 2027,A,x,5\n%s,W1,9 Jan 2027,A,x,5\n"
		for _, details := range [][]any{{"B1", ""}, {"", "B1"}, {"B1", "B1"}} {
			expectRefusals(t, map[string]string{fmt.Sprintf(template, details...): "row 3: it may repeat row 2"})
		}
		expectTotals(t, map[string]string{fmt.Sprintf(template, "B1", "B2"): "A,x,10,\n"})
	}
	for _, title := range []string{"Waybill", "Batch"} {
		expectRefusals(t, map[string]string{title + columns + "W1,8 Jan 2027,A,x,5\nDate," + title + ",site,item,Qty received\n8 Jan 2027,W1,A,x,5\n": "row 4: it may repeat row 2"})
	}
	expectRefusals(t, map[string]string{"Delivery note" + columns + "wet 20,8 Jan 2027,A,x,50\n": "not understood"})
}

func TestBalanceBesideATargetNeedsItsArithmetic(t *testing.T) {
	for _, target := range []string{"Target stock", "Requested"} {
		for _, balance := range []string{"Balance", "Final balance"} {
			card := "site,item,Opening,Received,Issued,Losses," + balance + "," + target + "\nA,x,100,50,25,5,"
			expectTotals(t, map[string]string{card + "120,200\n": "A,x,120,\n"})
			expectRefusals(t, map[string]string{
				card + "80,200\n": "may be a shortfall",
				"site,item," + target + ",Received," + balance + "\nA,x,1000,100,900\n": "can both be the quantity",
			})
		}
	}
	expectTotals(t, map[string]string{"site,item,Closing balance,Needed\nA,x,120,500\n": "A,x,120,\n"})
}

func TestLocationInAStoreIsRefused(t *testing.T) {
	expectRefusals(t, map[string]string{
		"Store,Location,item,qty\nNorth,A1,x,1\n":         "or shelves",
		"Warehouse: Central\nLocation,item,qty\nA1,x,1\n": "or shelves",
	})
	expectTotals(t, map[string]string{"Warehouse: Central\nShelf,item,qty\nA1,x,1\n": "Central,x,1,\n"})
}

func TestUnreadDateDoesNotHideAnExpiry(t *testing.T) {
	const header = "site,item,qty,Date,Expiry\nA,x,5,"
	for _, dates := range []string{
		"09/01/2027 08.30,31/12/2026", "9 января 2027,2026-12-31", "٠٩/٠١/٢٠٢٧,2026-12-31",
		"2027-01-09,31122026", "2027-01-09,202612", "2027-01-09,2612", "2027-01-09,٣١/١٢/٢٠٢٦", "2027-01-09,15-Mar", "2027-01-09,31-Dec",
	} {
		expectRefusals(t, map[string]string{header + dates: "not understood; write the date"})
	}
	expectRefusals(t, map[string]string{header + "09Jan27,2026-12-31": "is earlier", header + "09Jan2027,2026-12-31": "is earlier"})
	for _, dates := range []string{"28-Jan,2027-06-30", "28/01,2027-06-30"} {
		expectOutput(t, header+dates, "A,x,5,\n", "--for-day=2027-01-28")
	}
	for _, dates := range []string{"9 января 2027,2028-01-31", "09Jan2027,N/A", "08:30:00,2027-06-30", "2027-01-09,90"} {
		expectTotals(t, map[string]string{header + dates: "A,x,5,\n"})
	}
	expectRefusals(t, map[string]string{"site,item,qty,Week,Date,Expiry\nA,x,5,2,2027-01-09,2026-12-31": "is earlier"})
}

func TestFormulasOnEmptyAndTextCellsAreChecked(t *testing.T) {
	encodeWorkbook := func(formula string, result int) []byte {
		formula = strings.NewReplacer(",", "&#44;", "<", "&lt;", ">", "&gt;").Replace(formula)
		return makeWorkbook(fmt.Sprintf("site,item,other,other 2,other 3,qty\nA,x,70,-,,<c><f>%s</f><v>%d</v></c>", formula, result)).encodeFile(t)
	}
	for _, formula := range []string{`IF(C2="",0,C2)`, `IF(B2<>"",C2-E2,0)`, `IF(E2="",C2,0)`, `IF(D2="",0,C2)`, "IF(C2>0,C2)", "SUM(C2)-SUM(D2)", "SUM(B2:E2)", "IFERROR(C2-D2,C2)", "IFERROR(B2*2,C2)"} {
		expectTotals(t, map[string]string{string(encodeWorkbook(formula, 70)): "A,x,70,\n"})
		expectQuestionOrError(t, encodeWorkbook(formula, 0), "is not the result of its formula")
	}
}

func TestLargestSheetWithAreasFitsInMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 2))
	input := []byte("Date,Region,District,Site,Item,Qty received,Unit\n")
	for index := range 110_000 {
		input = fmt.Appendf(input, "2027-01-%02d,R%d,D%d,Camp %d,Rice,%d,kg\n", 1+index/maxGroupCount, index%4, index%20, index%maxGroupCount, 10+random.IntN(89))
	}
	// The peak varies with the timing of the collector, so it needs a margin.
	if result := guesttest.RunJob(t, input); result.ExitCode != 0 || result.PeakMemory >= 16<<20 {
		t.Errorf("exit code is %d, PeakMemory %d; expected 0 and less than 16 MiB", result.ExitCode, result.PeakMemory)
	}
}

// generateDeliveries returns 50 undated rows of 1 to 200 for each of 4 items.
func generateDeliveries(seed uint64) (rows []string) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range 200 {
		rows = append(rows, fmt.Sprintf("A,item %d,%d\n", index/50, 1+random.IntN(200)))
	}
	return rows
}

func TestEqualDeliveriesAreAskedAbout(t *testing.T) {
	for seed := range uint64(20) {
		rows := generateDeliveries(seed)
		input := deliveryHeader + strings.Join(rows, "")
		added := guesttest.RunJob(t, []byte(input), "--answers=file:repeats=add,file:rows=add").Output
		var expected [4]int
		for index, row := range rows {
			quantity, _ := strconv.Atoi(strings.TrimSpace(row[len("A,item 0,"):]))
			expected[index/50] += quantity
		}
		if string(added) != outputHeader+fmt.Sprintf("A,item 0,%d,\nA,item 1,%d,\nA,item 2,%d,\nA,item 3,%d,\n", expected[0], expected[1], expected[2], expected[3]) {
			t.Errorf("seed %d: the output is %q; expected the totals %v", seed, added, expected)
		}
		// One row entered twice, a block pasted twice, and the whole sheet.
		for _, repeated := range [][]string{rows[20:21], rows[20:30], rows} {
			expectRefusal(t, []byte(input+strings.Join(repeated, "")), "file:repeats=once")
		}
	}
}

// The sample of an earlier release has two positive rows of rice on two dates, as two counts do.
func TestEarlierSampleCountsAfterTheAdvisedEdit(t *testing.T) {
	sample := guesttest.LoadSample(t, "tally")
	earlierSample := strings.NewReplacer("117.5", "82.5", "-17.5", "17.5").Replace(string(sample))
	expectRefusals(t, map[string]string{earlierSample: `title the quantity "quantity received"`})
	output := requireOutput(t, []byte(strings.Replace(earlierSample, "quantity", "quantity received", 1)))
	if expected := requireOutput(t, sample); !bytes.Equal(output, expected) {
		t.Errorf("output is %q; expected %q", output, expected)
	}
}
