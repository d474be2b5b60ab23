package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestStatusUnderAnyTitleIsRead(t *testing.T) {
	const header = "site,item,Stock on hand,"
	for _, title := range []string{"Storekeeper remarks", "Comments by camp manager", "Manager assessment", "Submission status", "State", "Estado", "District", "Checked by"} {
		expectRefusals(t, map[string]string{header + title + "\nA,x,1,\nB,x,5,expired\n": "row 3: column 4", header + title + "\nB,x,5,in transit\n": "row 2: column 4"})
	}
	expectRefusals(t, map[string]string{
		header + "Estado\nA,x,1,Bueno\nB,x,5,Mojado\n":  `says "Mojado", and "Bueno"`,
		header + "Remarks\nA,x,1,wet and thrown away\n": `title that column "other"`,
	})
	for _, cells := range []string{
		"State\nA,x,1,Borno", "District\nA,x,1,Bad Kissingen", "Entered by\nA,x,1,Will", "other\nA,x,1,long grain", "Delivery note\nA,x,1,DN-17", "Storekeeper remarks\nA,x,1,dry",
	} {
		expectTotals(t, map[string]string{header + cells: "A,x,1,\n"})
	}
}

func TestShortfallIsNotStock(t *testing.T) {
	expectRefusals(t, map[string]string{
		"site,item,Target,Received,Balance\nA,x,10,6,4\n":                 "can both be the quantity",
		"site,item,Target,Balance\nA,x,10,4\n":                            `column 3 ("Target")`,
		"site,item,Qty dispatched,Qty delivered,Remaining\nA,x,10,10,0\n": "can both be the quantity",
		"site,item,Qty delivered,Qty dispatched,Remaining\nA,x,6,10,4\n":  `title it "stock on hand"`,
		"site,item,Quantity\n#loc,#item,#inneed\nA,x,9\n":                 `says "inneed"`,
		"site,item,Quantity\n#loc,#item,#indicator+targeted\nA,x,9\n":     `says "targeted"`,
	})
	expectTotals(t, map[string]string{
		"site,item,Target,Stock on hand\nA,x,10,4\n":                   "A,x,4,\n",
		"site;item;Opening;Issued;Received;Balance\nA;x;5;2,5;2;4,5\n": "A,x,4.5,\n",
		"site,item,Quantity\n#loc,#item,#indicator+num\nA,x,9\n":       "A,x,9,\n",
	})
}

func TestItemIsNotSkippedAsATotal(t *testing.T) {
	const sand = "Camp: A\nItem,Stock on hand,Notes\nSand,12\n"
	expectTotals(t, map[string]string{
		sand + "Aggregate,18\n":                           "A,Aggregate,18,\nA,Sand,12,\n",
		inputHeader + "A,x,4\n,Combined relief kits,18\n": "A,Combined relief kits,18,\nA,x,4,\n",
		sand + "All items,12\n":                           "A,Sand,12,\n",
	})
	for _, row := range []string{"Aggregate,12", "Overall,18", "Timber,12,total of two stores"} {
		expectRefusals(t, map[string]string{sand + row: "may mark a total"})
	}
}

func TestAmbiguousCellsAreRefused(t *testing.T) {
	expectRefusals(t, map[string]string{
		"Warehouse,Location,Item,Qty\nNorth,A1,x,1\nHill,A2,x,5\n":   "can both be the site",
		"Village,Site,Item,Qty\nNorth,School,x,1\nHill,School,x,5\n": "give two sites different names",
		twoSites + "C,-do-,20\n":                                     "is not a name",
		"site;item;qty\nA;x;100,-\n":                                 "is not an exact number",
		inputHeader + "A,x,100.-\n":                                  "is not an exact number",
		"Date,site,item,qty\n7 Jan 2027,A,x,100\n7 Jan 2027,A,y,10\n8 Jan 2027,A,x,90\n8 Jan 2027,A,y,-2\n": "row 4: row 2 also has",
		"site,item,qty,Pack size,unit\nA,x,40,25,kg\n":                                                      "may count packs",
		inputHeader + "North,x,130\nSouth,x,210\nEast,x,260\nWhole valley,x,510\n":                          "is the sum of other sites",
	})
	expectTotals(t, map[string]string{"site,item,Qty (kg),Pack size\nA,x,40,25\n": "A,x,40,kg\n"})
}

func TestRepeatedRowsAreRefused(t *testing.T) {
	const (
		datedHeader = "Date,site,item,Qty received\n"
		datedRows   = "2027-01-09 08:10,A,x,500\n2027-01-09 15:40,A,x,70\n"
	)
	expectRefusals(t, map[string]string{
		datedHeader + datedRows + datedRows:                                                            "row 4: it may repeat row 2",
		strings.Repeat(datedHeader+datedRows, 2):                                                       "row 5: it may repeat row 2",
		deliveryHeader + "A,x,1\nA,x,500\nA,y,5\nA,x,500\nA,y,5\nA,y,7\n":                              "row 6: it may repeat row 4",
		deliveryHeader + "A,x,500\nA,x,70\nA,x,70\n":                                                   "row 4: it may repeat row 3",
		"Waybill,site,item,Qty received\nWB-17,A,x,500\nwb 017,A,x,500\n":                              "row 3: it may repeat row 2",
		"Date received,Waybill,site,item,Qty received\n8 Jan 2027,W1,A,x,500\n9 Jan 2027,W1,A,x,500\n": "row 3: it may repeat row 2",
		"Batch,site,item,Stock on hand\nB-17,A,x,500\nB17,A,x,480\n":                                   "row 3: row 2 also has",
	})
	expectTotals(t, map[string]string{
		"Date,Batch,site,item,Qty received\n8 Jan 2027,B1,A,x,5\n9 Jan 2027,B1,A,x,5\n": "A,x,10,\n",
		deliveryHeader + "A,x,50\nA,x,70\nA,x,50\n":                                     "A,x,170,\n",
		deliveryHeader + strings.Repeat("A,x,25\n", 4) + "A,x,12\n":                     "A,x,112,\n",
	})
}

func TestLargestDatedSheetFitsInMemory(t *testing.T) {
	input := []byte("date,site,item,Qty received\n")
	for index := 0; len(input) < 4_280_000; index++ {
		input = fmt.Appendf(input, "%d,C%d,I%d,%d\n", index/maxGroupCount+1, index%maxGroupCount/100, index%100, index%7+1)
	}
	requireOutput(t, input)
}

func TestSubmissionQualifiesItsRepeatGroup(t *testing.T) {
	encodeExport := func(title, first, second string) string {
		submissions := fmt.Sprintf("site,%s,_uuid,_index\nA,%s,u1,1\nA,%s,u2,2\n", title, first, second)
		rows := "item,qty received,_index,_parent_table_name,_parent_index\nx,5,1,Sheet1,1\nx,70,2,Sheet1,1\nx,5,3,Sheet1,2\n"
		return string(newWorkbook(makeWorksheet(submissions), makeWorksheet(rows)).encodeFile(t))
	}
	expectRefusals(t, map[string]string{
		encodeExport("waybill", "W1", "W1"):        "row 4: it may repeat row 2",
		encodeExport("district", "Upper", "Lower"): "give two sites different names",
		encodeExport("kipimo", "tonnes", "kg"):     "it has no unit",
	})
	expectTotals(t, map[string]string{encodeExport("waybill", "W1", "W2"): "A,x,80,\n", encodeExport("unit", "kg", "tonnes"): "A,x,75,kg\nA,x,5,tonnes\n"})
}

func TestExpiryDatesInAnyFormatAreCompared(t *testing.T) {
	const header = "site,item,qty,Date,Expiry\nA,x,5,"
	for _, dates := range []string{
		"09/01/2027,31/12/2026", "2027-01-09,31.12.26", "1/9/27,12/31/26", "9 Jan 2027,Dec-26", "2027-01-09,DEC26", "09/01/2027,12/2026", "2027-01-09,20261231", "08/01/2027,03/06/2027", "2027-01-09,31 Desemba 2026",
	} {
		expectRefusals(t, map[string]string{header + dates: `row 2: column 5 ("Expiry")`})
	}
	expectRefusals(t, map[string]string{string(makeWorkbook(header + "46396,31/12/2026").encodeFile(t)): "is earlier"})
	for _, dates := range []string{"09/01/2027,31/01/2027", "9 Jan 2027,Jan 2027", "09/01/2027,N/A", "2027,2027-06-01", "2027-01,2027-01-15", "09/01/2027,03/06/2028"} {
		expectTotals(t, map[string]string{header + dates: "A,x,5,\n"})
	}
	expectOutput(t, header+"Jan 28,2027-06-01", "A,x,5,\n", "--for-day=2027-01-28")
	expectTotals(t, map[string]string{header + "08/01/2027,03/06/2027\nA,y,1,08/01/2027,30/06/2027\n": "A,x,5,\nA,y,1,\n"})
}

func TestFunctionResultsAreChecked(t *testing.T) {
	encodeWorkbook := func(formula string, result int) []byte {
		const rows = "site,item,qty,other,Price\nA,x,<c><f>%s</f><v>%d</v></c>,4,<c><f>PI()</f><v>3.14</v></c>\nTotal,,<c><f>SUBTOTAL(9&#44;C2:C2)</f><v>1</v></c>"
		return makeWorkbook(fmt.Sprintf(rows, strings.ReplaceAll(formula, ",", "&#44;"), result)).encodeFile(t)
	}
	for _, formula := range []string{
		"IF(D2=0,0,D2*25)", "IF(D2&gt;=4,100,0)", `IF(A2="","",D2*25)`, `IFERROR(400/D2,"")`, "MAX(0,MIN(100,D2*99))", "ROUND(D2*26,-1)", "D2*2500%", "Stock[[#This Row],[other]]*25",
	} {
		requireOutput(t, encodeWorkbook(formula, 100))
		expectQuestionOrError(t, encodeWorkbook(formula, 5000), "is not the result of its formula")
	}
	for _, formula := range []string{"VLOOKUP(B2,B2:D2,3,FALSE)", `SUMIF(B:B,"x",D:D)`, "E2*0+100", "Sheet2!C2"} {
		expectQuestionOrError(t, encodeWorkbook(formula, 100), "as values")
	}
}

func TestMostTotalsWithAPhotoFitInMemory(t *testing.T) {
	var rows, sharedStrings strings.Builder
	for index := range maxGroupCount / 2 {
		fmt.Fprintf(&sharedStrings, "<si><t>Medical article, catalogue number %05d</t></si>", index)
		fmt.Fprintf(&rows, "Hilltop,<c t=\"s\"><v>%d</v></c>,5\nNorthgate,<c t=\"s\"><v>%[1]d</v></c>,7\n", index)
	}
	workbook, photo := makeWorkbook(inputHeader+rows.String()), make([]byte, 3_850_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(photo) // it never fails
	workbook["xl/media/photo.jpg"], workbook["xl/strings.xml"] = string(photo), "<sst>"+sharedStrings.String()+"</sst>"
	requireOutput(t, workbook.encodeFile(t))
}

// expectQuestion checks that a sheet has an open question with this key.
func expectQuestion(t *testing.T, input, key string, arguments ...string) {
	t.Helper()
	expectRefusal(t, []byte(input), "  "+key+"=", arguments...)
}

// "mbovu" is "rotten".
func TestUnknownStatusInADescriptiveColumnIsAskedAbout(t *testing.T) {
	expectQuestion(t, "site,item,Stock on hand,Category\nA,x,5,mbovu\n", "column:category")
}

// "Hali" is "condition", and "imeharibika" is "spoiled". Only a dictionary tells them from "Mkoa" (region) and "Morogoro".
func TestUnknownStatusUnderAnUnknownTitleIsAskedAbout(t *testing.T) {
	for title, value := range map[string]string{"Hali": "imeharibika", "Zustand": "Verdorben", "Assessment": "Beyond repair", "Maoni": "mbovu 20"} {
		expectQuestion(t, "site,item,Stock on hand,"+title+"\nA,x,5,"+value, "column:"+strings.ToLower(title))
	}
}

// "HS" is "hors service", and also the prefix of a customs code.
func TestUnknownWordJoinedToANumberIsAskedAbout(t *testing.T) {
	for remark, key := range map[string]string{"HS:20": "hs20", "20mbovu": "20mbovu"} {
		expectQuestion(t, "site,item,Stock on hand,Remarks\nA,x,100,"+remark, "note:remarks:"+key)
	}
}

func TestExpiredRowWithoutYearIsAskedAbout(t *testing.T) {
	const input = "site,item,qty,Date,Expiry\nA,x,5,9-Jan,2026-12-31\n"
	expectRefusal(t, []byte(input), "has no year")
	expectQuestion(t, input, "expired", "--for-day=2027-01-09")
}

func TestUnrecognizableRowsAreRefused(t *testing.T) {
	expectRefusals(t, map[string]string{
		"Date,Dispatch ref,Site,Item,Qty received,Unit\n2027-01-08,SH-17,A,Rice,500,kg\n2027-01-08,SH-18,A,Oil,20,L\n2027-01-09,SH-17,A,Rice,500,kg\n": "row 4: it may repeat row 2",
		"Site,Item,Stock on hand,Unit,Remarks\nA,Rice,100,kg,WET:20\n":                                                                                 "not understood",
		"Site,Item,Stock on hand,Unit,Expiry notes\nA,Rice,100,kg,20 decayed\n":                                                                        "not understood",
	})
}

func TestCorrectReportsAreCounted(t *testing.T) {
	const dateHeader = "site,item,Stock on hand,Date,Expiry date"
	expectTotals(t, map[string]string{
		"Site,Item,Unit,Opening balance,Qty received,Qty issued,Losses,Closing balance,Qty to order\nA,Rice,kg,100,50,30,-5,115,200\n": "A,Rice,115,kg\n",
		"site,item,Target,Opening,Received,Issued,Losses,Balance\nA,x,200,100,50,-30,-5,115\n":                                         "A,x,115,\n",
		"site,item,Stock on hand,Date,Expiry,Next count date\nA,x,5,09Jan2027,2027-12-31,09Feb2027\n":                                  "A,x,5,\n",
		dateHeader + "\nA,x,5,09Jan2027,2027-12-31\n":                                                                                  "A,x,5,\n",
		dateHeader + "\nA,x,5,09JAN2027,30JUN2027\n":                                                                                   "A,x,5,\n",
		dateHeader + "\nA,x,5,2027-01-09,30Jun2027\n":                                                                                  "A,x,5,\n",
	})
}

func TestShortfallWithoutAnOpeningIsRefused(t *testing.T) {
	const header = "site,item,Target,Received,Issued,Final balance\n"
	for _, balance := range []string{"900", "940", "960", "840", "901"} {
		expectRefusals(t, map[string]string{header + "A,x,1000,100,60," + balance: "row 2: column 6"})
	}
	const shortfall = "A,x,1000,100,60,900\n"
	expectRefusals(t, map[string]string{
		header + shortfall + "A,y,500,100,60,70\n":                             "may be a shortfall",
		header + shortfall + header + "B,y,500,100,60,70\nB,z,500,100,60,90\n": "may be a shortfall",
		"site,item,Received,Issued,Balance,Target\nA,x,100,60,700,1000\n":      "may be a shortfall",
	})
	for _, input := range []string{
		header + shortfall + "B,x,,200,50,800\nC,x,,100,50,900\n",
		header + shortfall + "B,x,ditto,200,50,800\nC,x,ditto,100,50,900\n",
		"site,item,Target,Received,In transit,Issued,Final balance\nA,x,1000,100,300,60,600\n",
		"site,item,Target,Received,Returned,Issued,Final balance\nA,x,1000,100,30,60,930\n",
	} {
		expectRefusals(t, map[string]string{input: "may be a shortfall"})
	}
}

func TestClosingBalanceWithoutAnOpeningCounts(t *testing.T) {
	const input = "Site,Item,Unit,Received,Issued,Closing balance,Qty to order\nA,Rice,kg,50,30,120,200\n"
	expectOutput(t, input, "A,Rice,120,kg\n", "--answers=balance=count")
}

func TestDefectCountUnderAnUnknownTitleIsRefused(t *testing.T) {
	const row = "site,item,Stock on hand,QC\nA,x,100,"
	for _, text := range []string{"WET:20", "wet = 20", "20 wet", "20wet", "DRY:80 WET:20", "20expired"} {
		expectRefusals(t, map[string]string{row + text: "row 2: column 4"})
	}
	for _, text := range []string{"12 Old Road", "WET-2", "2026 wet", "WET:0", "20 wet wipes", "Wet wipes: 20", "Old: 17", "Wet:", ":"} {
		expectTotals(t, map[string]string{row + text: "A,x,100,\n"})
	}
}

func TestClosingBalanceBeforeATargetIsChecked(t *testing.T) {
	const message = "may be a shortfall"
	expectRefusals(t, map[string]string{
		"site,item,Opening,Received,Issued,Closing balance,Target\nA,x,0,100,60,900,1000\n":       message,
		"site,item,Opening,Received,Issued,Closing balance,Qty to order\nA,x,0,100,60,900,1000\n": message,
		"site,item,Received,Issued,Closing balance,Qty to order\nA,x,100,60,900,1000\n":           message,
		"site,item,Received,Closing balance,Requested\nA,x,100,900,1000\n":                        "can both be the quantity",
		"site,item,Received,Issued,Closing balance,Qty ordered\nA,x,100,60,900,1000\n":            message,
		"Site,Article,Reçu,Distribué,Solde final,Besoin\nA,x,100,60,900,1000\n":                   message,
		"Sitio,Artículo,Recibido,Distribuido,Saldo final,Solicitado\nA,x,100,60,900,1000\n":       message,
	})
	expectTotals(t, map[string]string{
		"site,item,Opening,Received,Issued,Closing balance,Target\nA,x,0,100,60,40,1000\n": "A,x,40,\n",
		"site,item,Target,Opening,Received,Issued,Balance\nA,x,200,100,50,-30,180\n":       "A,x,180,\n",
	})
}

func TestDescriptiveColumnsAreAccepted(t *testing.T) {
	const header = "site,item,Stock on hand,"
	for _, cells := range []string{
		"Category\nA,x,1,Grains", "Driver\nA,x,1,Juma Ali", "Programme areas\nA,x,1,Livelihoods", "Marque\nA,x,1,Soleil", "ASIN\nA,x,1,B08XKA2", "Tarehe\nA,x,1,9 Jan 2027", "Hali\nA,x,1,OK",
		"Sekta\n#loc,#item,#item+quantity,#sector\nA,x,1,Chakula", "start\nA,x,1,Sat Jan 09 2027 08:00:00 GMT+0200",
		"phonenumber\nA,x,1,phonenumber not found", "KEY\nA,x,1,uuid:0b9e4c6a-1111-4222-8333-abcdef012345", "From\nA,x,1,Mombasa", "In charge\nA,x,1,Amina",
		"Township\nA,x,1,Sittwe", "Organización\nA,x,1,Cruz Roja", "Enquêteur\nA,x,1,Diallo",
	} {
		expectTotals(t, map[string]string{header + cells: "A,x,1,\n"})
	}
}

func TestRemarkIsToldFromACode(t *testing.T) {
	const header = "site,item,Stock on hand,Remarks\nA,x,100,"
	for _, remark := range []string{"WET-20", "WET20", "20wet", "wet=20", "DMG-20", "20expired"} {
		expectRefusals(t, map[string]string{header + remark: "row 2: column 4"})
	}
	for _, remark := range []string{"DN-17", "GRN:17", "INV-17", "TRK-204", "ABC-017", "ABC/2027/17", "25kg bags", "checked 09Jan2027", "B12", "PO:4501", "DN:17", "UAX-123B", "100tabs", "IEHK2017"} {
		expectTotals(t, map[string]string{header + remark: "A,x,100,\n"})
	}
}

func TestAnyDocumentNumberIdentifiesADelivery(t *testing.T) {
	const rows = ",Date,site,item,Qty received\nS-17,8 Jan 2027,A,x,5\nS-17,9 Jan 2027,A,x,5\n"
	for _, title := range []string{
		"Transfer reference", "Our ref", "Receipt no", "Dispatch ID", "Voucher number", "Tracking code",
		"Goods receipt no", "Warehouse receipt no", "Stock transfer ref", "Delivery order no", "Número de guía",
	} {
		expectRefusals(t, map[string]string{title + rows: "row 3: it may repeat row 2"})
	}
	for _, title := range []string{
		"Project ref", "Truck no", "Site ref", "Purchase order reference", "Vehicle ref", "Document type ID",
		"Funding ref", "Supplier ref", "Grid ref", "Ref projet", "Delivery team no", "Order no", "Stock ref",
	} {
		expectTotals(t, map[string]string{title + rows: "A,x,10,\n"})
	}
}
