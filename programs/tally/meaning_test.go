package main

import (
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

func TestOrdinarySheetsNeedNoQuestion(t *testing.T) {
	const riceTotal = "A,rice,120,\n"
	for _, test := range []struct{ input, expected string }{
		{"Camp: A\nItem,Quantity\nrice,120\n", riceTotal},
		{"Camp: A\nitem,qty\nx,1\nCamp: B\ny,1\n", "A,x,1,\nB,y,1,\n"},
		{"Stock count\nSite name:,A,Date:,8 Jan\nItem,Quantity\nrice,120\nTotal,120\n", riceTotal},
		{inputHeader + "A,rice,1\n,oil,2\nB,rice,4\n,oil,8\n", "A,oil,2,\nA,rice,1,\nB,oil,8,\nB,rice,4,\n"},
		{"Camp,Item,Opening balance,Received,Issued,Closing balance\nA,rice,100,50,30,120\n", riceTotal},
		{"Camp,Item,In,Out,Losses,Balance\nA,rice,150,30,-,120\n", riceTotal},
		{"S/N,Evacuation center,Item,Qty in store\n1,A,rice,120\n", riceTotal},
		{"Distribution site,Item,Qty,Unit of issue\nA,rice,120,kg\n", "A,rice,120,kg\n"},
		{inputHeader + "FOOD,,\nA,rice,120\n,Non-food items,\nA,soap,nil\n,,\nCounted by: storekeeper,,Signature:\n", riceTotal + "A,soap,0,\n"},
		{"site,item,qty,Status\nA,rice,120,In good condition\nA,soap,0,Out of stock\n", riceTotal + "A,soap,0,\n"},
		{"Date,site,item,Qty received\n7 Jan 2027,A,rice,30\n8 Jan 2027,A,rice,30\n9 Jan 2027,A,rice,60\n", riceTotal},
		{"Date,site,item,Batch,Expiry date,Stock on hand\n2027-01-08,A,rice,B1,2027-01,60\n2027-01-08,A,rice,B2,2028-05-01,60\n", riceTotal},
		{inputHeader + "Camp 1,x,10\nCamp 2,x,10\nCamp 3,x,20\n", "Camp 1,x,10,\nCamp 2,x,10,\nCamp 3,x,20,\n"},
		{inputHeader + "East,x,10\nNorth,x,10\nWest,x,20\nWest,y,3\n", "East,x,10,\nNorth,x,10,\nWest,x,20,\nWest,y,3,\n"},
		{deliveryHeader + "Camp 7,oil 1.5 l,1\nCAMP-7,Oil 1.5L,2\nCamp7,oil 15 l,4\n", "Camp 7,oil 1.5 l,3,\nCamp 7,oil 15 l,4,\n"},
	} {
		result := guesttest.RunJob(t, []byte(test.input))
		if string(result.Output) != outputHeader+test.expected {
			t.Errorf("%q gave %q, stderr %q; expected %q", test.input, result.Output, result.Stderr, test.expected)
		}
	}
}

func TestOrdinarySheetsWithOtherColumnsCount(t *testing.T) {
	const riceTotal = "A,rice,120,\n"
	expectTotals(t, map[string]string{
		"Camp,Item,Have,Quantity needed\nA,rice,120,500\n":                                                           riceTotal,
		"Stock and needs\nCamp,Item,Stock level,Reorder level,Remarks\nA,rice,120,500,more needed\n":                 riceTotal,
		"site,item,qty,Expired?,Urgent,Notes\nA,rice,120,no,yes,not damaged\nA,soap,1,,no,from the transit centre\n": riceTotal + "A,soap,1,\n",
	})
}

func TestRowsThatMayNotBeStockAreRefused(t *testing.T) {
	for title, values := range map[string][]string{
		"Status":                   {"In transit", "Distributed", "Expired", "Imeharibika", "Not available", "?", "Ready for delivery"},
		"Condition":                {"Wet", "Good, 5 damaged"},
		"_validation_status":       {"validation_status_on_hold"},
		"Remarks":                  {"on the way", "not yet received", "PÉRIMÉ", "ETA Monday", "to be delivered", "do not count", "sent Camp 3", "in thousands"},
		"Order status":             {"Confirmed"},
		"Recount":                  {"380"},
		"Of which spoiled by rain": {"400"},
		"Expired?":                 {"yes", "x", "400"},
		"Received":                 {"no", "partly"},
		"Is deleted":               {"TRUE", "1"},
		"Issued to":                {"Block C"},
	} {
		for _, value := range values {
			expectQuestionOrError(t, fmt.Appendf(nil, "site,item,qty,%s\nA,rice,400,\"%s\"\n", title, value), fmt.Sprintf("row 2: column 4 (%q)", title))
		}
	}
	for _, title := range []string{"Qty requested", "Qty in transit", "Expired stock", "Opening balance", "Qty distributed", "Cantidad solicitada", "#item+quantity+planned"} {
		expectQuestionOrError(t, []byte("site,item,"+title+"\nA,rice,500\n"), "may not be stock on hand")
	}
	expectRefusal(t, []byte("site,item,Quantity needed\nA,rice,500\n"), `has no column "quantity"`)
}

func TestDoubtfulSheetsAreRefused(t *testing.T) {
	const namedSites = "North,rice,100\nSouth,rice,50\n"
	for _, test := range []struct{ input, message string }{
		{"site,item,Stock on hand\nA,x,-999\n", `row 2: the stock "-999" is negative`},
		{twoSites + "B,of which damaged,20\n", "is a part of another row"},
		{"Please send\n" + twoSites, `row 1: the title says "send"`},
		{"Needs list\n" + twoSites, `row 1: the title says "Needs"`},
		{"site,Items requested,qty\nA,x,1\n", `says "requested"`},
		{"site,item,Needed\nsite,item,Qty\nA,x,1\n", `says "Needed"`},
		{"Ort,Ware,Total gap to fill\n#loc,#item,#value\nA,x,1\n", `says "gap"`},
		{"site,item,Ordered,Received,Balance\nA,x,9,4,5\n", "can both be the quantity"},
		{"site,item,Stock,Issued\nA,x,9,4\n", "can both be the quantity"},
		{"site,item,Expired,Stock\nA,x,4,9\n", "can both be the quantity"},
		{"site,item,qty,Imefika\nA,x,1,yes\nA,y,2,no\n", `row 3: column 4 ("Imefika") says "no", and "yes" in row 2`},
		{"site,item,qty,Arrived\nA,x,1,x\nA,y,2,\n", `row 3: column 4 ("Arrived")`},
		{"site,item,qty,Status\nA,x,1,In stock\nA,y,2,Delivered\n", `says "Delivered", and "In stock" in row 2`},
		{twoSites + "In transit,rice,7\n", `row 4: the site "In transit"`},
		{twoSites + "B (expired),rice,7\n", `row 4: the site "B (expired)"`},
		{twoSites + "EXPIRED,,\nB,oil,7\n", "row 4: "},
		{twoSites + "ON THE TRUCK,,\nB,oil,7\n", "row 4: "},
		{twoSites + "Date: 9 Jan 2027,,\nB,rice,7\n", "row 5: it follows the signature or date in row 4"},
		{twoSites + "site,item,Qty received\nB,oil,7\n", "one table has deliveries and another stock"},
		{"Camp: A\nCamp: B\nitem,qty\nx,1\n", `has no column "site"`},
		{inputHeader + "A,x,1\n,y,2\n\n,z,3\n", "row 5: the site is empty"},
		{inputHeader + "A,x,1\n,y,2\nB,x,4\n,x,5\n", `row 5: row 4 also has "x" at "B"`},

		{"Date,site,item,Balance\n7 Jan 2027,A,x,500\n8 Jan 2027,A,x,420\n", `row 3: row 2 also has "x" at "A", with another value in column 1 ("Date")`},
		{"Tarehe,site,item,qty\n7 Jan 2027,A,x,500\n8 Jan 2027,A,x,420\n", `with another value in column 1 ("Tarehe")`},
		{"site,item,qty,Counted by\nA,x,500,N1\nA,x,420,N2\n", `with another value in column 4`},
		{"site,item,qty,Notes\nA,x,500,\nA,x,420,checked\n", `with another value in column 4`},
		{"site,item,Stock on hand\nA,x,500\nA,x,420\n", "row 3: row 2 also has"},
		{"Waybill,site,item,In,Out,Balance\nW1,A,x,9,,9\nW2,A,x,,4,5\n", "row 3: row 2 also has"},
		{"Date,site,item,qty,Expiry\n2027-01-08,A,x,5,2026-12-31\n", `row 2: column 5 ("Expiry") is earlier`},
		{twoSites + "A,rice,100\n", "row 4: it may repeat row 2"},
		{twoSites + inputHeader + "A,rice,90\n", "under another header"},
		{"Date,site,item,qty,unit\n7 Jan 2027,A,x,500,kg\n8 Jan 2027,A,x,420,kgs\n", "in another unit"},
		{"Date,site,item,qty\n7 Jan 2027,A,x,500\n8 Jan 2027,A,x,420\n8 Jan 2027,B,y,-1\n", "row 3: row 2 also has"},
		{"site,item,qty,Hali\nA,x,1,OK\nA,y,2,mbovu\n", `says "mbovu", and "OK" in row 2`},
		{inputHeader + "A,x,many\nA,y,1\nA,,2\n", "\nrow 4: the item is empty"},
		{inputHeader + namedSites + "District,rice,151\n", `row 4: "District" in the site column`},
		{inputHeader + namedSites + "East,rice,7\nNorth + South,rice,150\n", `row 5: "North + South" in the site column`},
		{"Waybill,site,item,Qty received\nW1,A,x,9\nW2,A,x,4\nW2,A,x,4\n", "row 4: it may repeat row 3"},
		{"site,item,qty,_uuid\nA,x,1,u1\nB,y,2,u1\n", "row 3: it has the _uuid of row 2"},
		{"Timestamp,site,item,Qty received,_uuid\n2027-01-08T09:00,A,x,1,u1\n2027-01-08T09:01,A,x,1,u2\n", "row 3: it may repeat row 2"},

		{inputHeader + namedSites + "Wilaya,rice,150\n", `row 4: the quantity of "Wilaya" is the sum of other sites`},
		{inputHeader + "Wilaya,rice,150\n" + namedSites + "East,rice,7\n", `row 2: the quantity of "Wilaya"`},
		{inputHeader + "North,rice,100\nOffice,rice,150\nSouth,rice,50\nNorth,oil,3\nOffice,oil,3\n", `row 3: the quantity of "Office"`},
		{inputHeader + "A,x,100\nA,x,50\nA,x,150\n", "row 4: it equals the sum of the earlier rows"},
		{inputHeader + "All camps,,7\n", "every row is marked as a total"},
	} {
		expectQuestionOrError(t, []byte(test.input), test.message)
	}
}

func TestRemarksOfAPlainQuantityMustBeUnderstood(t *testing.T) {
	for _, title := range []string{"Remarks", ""} {
		for _, remark := range []string{"imeharibika", "still at the port", "belongs to Camp 3", "rats got in", "under the mud", "not clean", "no more", "Gone", "80 usable"} {
			expectQuestionOrError(t, fmt.Appendf(nil, "site,item,qty,%s\nA,rice,400,%s\n", title, remark), "row 2: column 4")
		}
		for _, remark := range []string{"Donated by Red Cross", "from WFP", "stored in tent 2", "Good condition", "enough for 3 days", "N/A", "-", "no change", "running low"} {
			requireOutput(t, fmt.Appendf(nil, "site,item,qty,%s\nA,rice,400,%s\n", title, remark))
		}
	}
	expectQuestionOrError(t, []byte("site,item,Stock on hand,Remarks\nA,oil,1,dry\nA,rice,400,long grain\n"), `row 3: column 4 ("Remarks") says "long grain"`)
}

func TestSecondCountIsRefused(t *testing.T) {
	for _, rows := range []string{"A,x,500\nA,y,9\nA,x,420\nA,y,8\n", "A,x,500\n,,\nA,x,420\n", "A,x,500\nB,x,9\nA,x,420\n"} {
		expectQuestionOrError(t, []byte(inputHeader+rows), `row 4: row 2 also has "x" at "A"`)
		requireOutput(t, []byte("site,item,quantity received\n"+rows))
	}
	for _, input := range []string{
		inputHeader + "A,x,500\nA,x,420\n", inputHeader + "A,x,500\nA,x,420\nA,x,400\nA,x,380\n", "site,item,qty,Batch\nA,x,9,B1\nA,x,500,B2\nA,x,420,B2\n",
	} {
		expectQuestionOrError(t, []byte(input), `title the quantity "quantity received"`)
	}
	requireOutput(t, []byte("site,item,qty,Batch\nA,x,500,B1\nA,y,9,B1\nA,x,420,B2\n"))
}

func TestMiscalculatedTotalIsRefused(t *testing.T) {
	const rice = inputHeader + "North,rice,100\nSouth,rice,50\n"
	for _, rows := range []string{
		"Wilaya,rice,151\n",
		",,\nWilaya,rice,400\n",
		"East,rice,70\nWest,rice,90\nWilaya,rice,210\n",
		"East,rice,70\nWilaya,rice,220\nWilaya,tents,4\n",
		"East,rice,70\nWest,rice,90\nHill,rice,80\nWilaya,rice,500\n",
		"North,oil,7\nSouth,oil,5\nWilaya,rice,160\nWilaya,oil,12\n",
		"East,rice,70\nWest,rice,90\nWilaya,rice,300\n",
		"East,rice,70\nWest,rice,90\nWilaya,rice,220\n",
	} {
		expectQuestionOrError(t, []byte(rice+rows), `the quantity of "Wilaya" is the sum of other sites`)
	}
	for _, rows := range []string{"East,rice,140\n", ",,\nMain warehouse,rice,400\n", ",,\nEast,rice,80\n", "North,oil,7\nSouth,oil,5\nEast,rice,151\nEast,oil,3\n"} {
		requireOutput(t, []byte(rice+rows))
	}
}

func TestFormulaResultIsChecked(t *testing.T) {
	const rows = "site,item,Opening,Received,Issued,Closing\nA,x,100,50,30,<c><f t=\"shared\" si=\"0\">%s</f><v>120</v></c>\nA,y,9,,4,<c><f t=\"shared\" si=\"0\"/><v>%d</v></c>"
	for _, formula := range []string{"C2+D2-E2", "SUM(C2:D2) - $E2", "+(SUM(C2&#44;D2)*2+-E2*2)/2.0"} {
		requireOutput(t, makeWorkbook(fmt.Sprintf(rows, formula, 5)).encodeFile(t))
		expectQuestionOrError(t, makeWorkbook(fmt.Sprintf(rows, formula, 9)).encodeFile(t), "row 3: the number 9 in column 6 is not the result of its formula")
	}
	for _, formula := range []string{"ROUND(C2&#44;0)", "C2*5%"} {
		expectQuestionOrError(t, makeWorkbook(fmt.Sprintf(rows, formula, 9)).encodeFile(t), "row 2: the number 120 in column 6 is not the result of its formula")
	}
	for _, formula := range []string{"Sheet2!C2", "C2^2", "Stock[[#This Row]&#44;[In]]"} {
		expectQuestionOrError(t, makeWorkbook(fmt.Sprintf(rows, formula, 9)).encodeFile(t), "a formula that cannot be checked, in row 2, column 6")
	}
}

func TestFormulaAcrossRowsIsChecked(t *testing.T) {
	const rows = "site,item,qty,other\nA,x,7,2\nA,y,<c><f>%s</f><v>%d</v></c>,<c><f>D4+1</f><v>%d</v></c>\nA,z,1,4"
	encodeWorkbook := func(formula string, quantity, operand int) []byte {
		return newWorkbook(makeWorksheet(fmt.Sprintf(rows, formula, quantity, operand)), makeWorksheet("item,weight\nx,25")).encodeFile(t)
	}
	for formula, result := range map[string]int{"C2*2": 14, "C2-$D$4": 3, "SUM(D2:D4)": 11, "D3*2": 10, "C2*Sheet2!B2": 175, "SUM('Sheet2'!B1:B9)+1": 26} {
		requireOutput(t, encodeWorkbook(formula, result, 5))
		expectQuestionOrError(t, encodeWorkbook(formula, result+1, 5), "in column 3 is not the result of its formula")
	}
	expectQuestionOrError(t, encodeWorkbook("ROUND(D3&#44;0)", 6, 6), "the number 6 in column 4 is not the result of its formula")
}

func TestTitlesOfAPlainQuantityMustBeUnderstood(t *testing.T) {
	const rows = "Riverside,rice,400\n"
	for _, title := range []string{"Bidhaa zilizoharibika", "Stock still at the port", "Goods To Fetch", "Wish-for next convoy", "Eaten by rats"} {
		expectQuestionOrError(t, []byte(title+"\n"+inputHeader+rows), "row 1: the title ")
	}
	expectQuestionOrError(t, makeWorkbook(inputHeader+rows).replaceText("xl/workbook.xml", "Sheet1", "Mbovu").encodeFile(t), `its name has the unknown word "Mbovu"`)
	requireOutput(t, []byte("Ghala kuu\nsite,item,stock on hand\n"+rows))
	for _, title := range []string{
		"Cepheid Relief daily supply report", "Stock count - Beira", "Riverside supplies 8 January 2027", "Sofala Province", "District:,Buzi", "Prepared by Amina",
		"# Exported: 2027-01-08\n# Source: Logbook", "Details,,Values",
	} {
		requireOutput(t, []byte(title+"\n"+inputHeader+rows))
	}
}

func TestOmissionsAreListed(t *testing.T) {
	const header = "site,item,Have,Needed,Notes\n"
	const expected = `tally: the quantities are stock on hand
tally: note: skipped the title in row 1
tally: note: skipped a repeated header in row 5
tally: note: skipped the sheet's own totals in row 7, 8
tally: note: skipped a heading in row 3
tally: note: skipped a signature or date in row 9
tally: note: row 4 has the note "dry"
tally: note: did not use column 4 ("Needed") with "7"
tally: note: did not use column 4 ("Needed") with "8"
tally: note: skipped the worksheet "Sheet2"
tally: note: used the answers worksheet:sheet2:879ee9f9=skip
`
	rows := "Count\n" + header + "FOOD\nA,rice,100,7,dry\n" + header + "B,rice,50,8\nTotal,rice,150\nTotal,,150\nSignature:\n"
	input := newWorkbook(makeWorksheet(rows), makeWorksheet("Read me\nVersion:,2")).encodeFile(t)
	if stderr := guesttest.RunJob(t, input, "--answers=worksheet:sheet2:879ee9f9=skip,unused=count").Stderr; string(stderr) != expected {
		t.Errorf("stderr is %q; expected %q", stderr, expected)
	}
	if stderr := guesttest.RunJob(t, []byte(twoSites+strings.Repeat("Total,,150\n", 1000))).Stderr; !strings.HasSuffix(string(stderr), " 43 and 960 more\n") {
		t.Errorf("stderr is %q; expected 40 of 1000 total rows", stderr)
	}
}
