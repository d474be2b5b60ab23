package main

import (
	"fmt"
	"strings"
	"testing"

	"cepheid.example/ceres/programs/internal/guesttest"
)

// encodeFormula returns a cell for makeWorksheet. result is a string or an int.
func encodeFormula(formula string, result any) string {
	formula = strings.NewReplacer(",", "&#44;", "&", "&amp;", "<", "&lt;", ">", "&gt;").Replace(formula)
	if text, isText := result.(string); isText {
		return fmt.Sprintf(`<c t="str"><f>%s</f><v>%s</v></c>`, formula, text)
	}
	return fmt.Sprintf("<c><f>%s</f><v>%d</v></c>", formula, result)
}

// encodeFormulaRow returns a workbook with the operands 70 in D2, text in E2 and F2, and #N/A in G2.
func encodeFormulaRow(t *testing.T, item, quantity, laterRows string) string {
	t.Helper()
	const rows = "site,item,qty,other,other 2,other 3,other 4\nA,%s,%s,70,-,rice,<c t=\"e\"><v>#N/A</v></c>\n%s"
	return string(makeWorkbook(fmt.Sprintf(rows, item, quantity, laterRows)).encodeFile(t))
}

const staleMessage = "is not the result of its formula"

func TestErrorPropagatesToIFERROR(t *testing.T) {
	for _, formula := range []string{"IFERROR(E2-F2,D2)", "IFERROR(E2*0,D2)", "IFERROR(D2/E2,D2)", "IFERROR(H2/H2,D2)", "IFERROR(G2,D2)"} {
		expectTotals(t, map[string]string{encodeFormulaRow(t, "x", encodeFormula(formula, 70), ""): "A,x,70,\n"})
		expectRefusals(t, map[string]string{encodeFormulaRow(t, "x", encodeFormula(formula, 0), ""): staleMessage})
	}
}

func TestTextResultOfAQuantityIsChecked(t *testing.T) {
	emptyText := encodeFormula(`IF(D2>99,D2,"")`, "")
	expectRefusals(t, map[string]string{
		encodeFormulaRow(t, "x", encodeFormula(`IF(D2=0,"nil",D2)`, "nil"), ""):                      staleMessage,
		encodeFormulaRow(t, "x", encodeFormula(`IF(D2>0,"nil",D2)`, 70), ""):                         staleMessage,
		encodeFormulaRow(t, "x", encodeFormula(`D2&" kg"`, "5 kg"), ""):                              "as values",
		encodeFormulaRow(t, "x", encodeFormula(`TEXT(D2,"0")`, "5"), ""):                             "as values",
		encodeFormulaRow(t, "x", encodeFormula("SUM(D2:D3)", 70), ",,,"+encodeFormula("D2*2", "")):   staleMessage,
		encodeFormulaRow(t, "x", encodeFormula("D2", 70), ",,"+encodeFormula(`IF(D2="","",D2)`, "")): staleMessage,
	})
	expectTotals(t, map[string]string{
		encodeFormulaRow(t, "x", encodeFormula("D2-D3", 70), ",,,"+encodeFormula("H3", "")):             "A,x,70,\n",
		encodeFormulaRow(t, "x", encodeFormula(`IF(D2>0,"nil",D2)`, "nil"), ""):                         "A,x,0,\n",
		encodeFormulaRow(t, "x", encodeFormula("D2", 70), ",,"+emptyText):                               "A,x,70,\n",
		encodeFormulaRow(t, "x", encodeFormula("D2", 70), ",,"+encodeFormula(`IF(OR(A3=""),"",5)`, "")): "A,x,70,\n",
		encodeFormulaRow(t, "x", encodeFormula(`IF(D3="",D2,0)`, 70), ",,,"+emptyText):                  "A,x,70,\n",
		encodeFormulaRow(t, "x", encodeFormula("IFERROR(5-D3,D2)", 70), ",,,"+emptyText):                "A,x,70,\n",
	})
}

func TestTextResultOfANameIsChecked(t *testing.T) {
	for _, formula := range []string{"F2", "$F$2", `IF(F2="","",F2)`, `IFERROR(F2,"oil")`, `IF(D2>0,"Rice","oil")`, "UPPER(F2)", `IF(E2="x","oil",F2)`} {
		expectTotals(t, map[string]string{encodeFormulaRow(t, encodeFormula(formula, "rice"), "5", ""): "A,rice,5,\n"})
		expectRefusals(t, map[string]string{encodeFormulaRow(t, encodeFormula(formula, "oil"), "5", ""): staleMessage})
	}
}

func TestConditionsFollowASpreadsheet(t *testing.T) {
	for _, formula := range []string{
		`IFERROR(IF(D2/H2<1,"oil","oil"),"rice")`, `IFERROR(IF(D2/H2,"oil","oil"),"rice")`, `IF(MIN(D2,H2)<10,"oil","rice")`,
		`IF(MAX(D2,E2)>99,"oil","rice")`, `IF(MAX(H2,E2)=0,"rice","oil")`, `IF(D4-0.2,"oil","rice")`,
	} {
		const laterRows = "B,x,1,0.1\nC,x,2,0.2"
		expectTotals(t, map[string]string{encodeFormulaRow(t, encodeFormula(formula, "rice"), "5", laterRows): "A,rice,5,\nB,x,1,\nC,x,2,\n"})
		expectRefusals(t, map[string]string{encodeFormulaRow(t, encodeFormula(formula, "oil"), "5", laterRows): staleMessage})
	}
}

func TestTextResultOfAnErrorCellIsAccepted(t *testing.T) {
	for _, condition := range []string{"MIN(D2,G2)>10", `G2<>""`, "SUM(D2,G2)>0"} {
		item := encodeFormula("IFERROR(IF("+condition+`,"oil","oil"),"rice")`, "rice")
		expectTotals(t, map[string]string{encodeFormulaRow(t, item, "5", ""): "A,rice,5,\n"})
	}
}

func TestLookupDoesNotIgnoreSpaces(t *testing.T) {
	rows := "site,Item code,item,qty\nA,R1," + encodeFormula("VLOOKUP(B2,Sheet2!A:B,2,0)", "rice") + ",5"
	workbook := newWorkbook(makeWorksheet(rows), makeWorksheet("Code,Name\nR1 ,oil\nR1,rice"))
	expectTotals(t, map[string]string{string(workbook.encodeFile(t)): "A,rice,5,\n"})
}

// encodeLookup returns a workbook whose item is a formula, and whose second worksheet is a catalogue with a price that cannot be checked.
func encodeLookup(t *testing.T, formula, item string) string {
	t.Helper()
	rows := "site,Item code,item,qty,other\nA,R2," + encodeFormula(formula, item) + "," + encodeFormula(`IF(C2="","",E2)`, 5) + ",5"
	catalogue := "Code,Name,Price\nR1,oil,1\nR2,rice," + encodeFormula("PI()", 3) + "\nR2,salt,2"
	return string(newWorkbook(makeWorksheet(rows), makeWorksheet(catalogue)).encodeFile(t))
}

func TestLookupOfANameIsChecked(t *testing.T) {
	for _, formula := range []string{"VLOOKUP(B2,Sheet2!$A$2:$C$9,2,FALSE)", "VLOOKUP(B2, Sheet2!A:C,2,0)", `IFERROR(VLOOKUP($B2,'Sheet2'!$A:$B,2,FALSE()),"")`, "Sheet2!B3"} {
		expectTotals(t, map[string]string{encodeLookup(t, formula, "rice"): "A,rice,5,\n"})
		expectRefusals(t, map[string]string{encodeLookup(t, formula, "oil"): staleMessage})
	}
	for _, formula := range []string{"VLOOKUP(B2,Sheet2!A4:C9,2,0)", "VLOOKUP(B2,Sheet2!A2:C9,2)", "VLOOKUP(B2,Catalogue,2,0)", "INDEX(Sheet2!A2:C9,3,2)"} {
		expectTotals(t, map[string]string{encodeLookup(t, formula, "salt"): "A,salt,5,\n"})
	}
}

func TestNameFromINDEXOrAnErrorCellIsChecked(t *testing.T) {
	for _, formula := range []string{
		"INDEX(Sheet2!B2:B9,MATCH(B2,Sheet2!A2:A9,0))", "INDEX(Sheet2!$A:$C, MATCH(B2,Sheet2!$A:$A,0), 2)", "INDEX(Sheet2!B3:B9,MATCH(B2,Sheet2!A3:A9,0))",
		"_xlfn.XLOOKUP(B2,Sheet2!A:A,Sheet2!B:B)", `_xlfn.XLOOKUP(B2,Sheet2!A2:A9,Sheet2!B2:B9,"")`,
	} {
		expectTotals(t, map[string]string{encodeLookup(t, formula, "rice"): "A,rice,5,\n"})
		expectRefusals(t, map[string]string{encodeLookup(t, formula, "oil"): staleMessage})
	}
	for _, formula := range []string{
		"INDEX(Sheet2!B3:B9,MATCH(B2,Sheet2!A2:A8,0))", "INDEX(Sheet2!B:B,MATCH(B2,Sheet2!A:A,0)+1)", "INDEX(Sheet2!B:B,MATCH(B2,Sheet2!A:A))",
		`_xlfn.XLOOKUP(B2,Sheet2!A:A,Sheet2!B:B,"",0,-1)`,
	} {
		expectTotals(t, map[string]string{encodeLookup(t, formula, "salt"): "A,salt,5,\n"})
	}
	expectTotals(t, map[string]string{encodeFormulaRow(t, encodeFormula(`IFERROR(G2,"rice")`, "rice"), "5", ""): "A,rice,5,\n"})
	expectRefusals(t, map[string]string{encodeFormulaRow(t, encodeFormula(`IFERROR(G2,"rice")`, "oil"), "5", ""): staleMessage})
}

func TestNameOfAnUnknownFunctionIsAskedAbout(t *testing.T) {
	expectQuestion(t, encodeFormulaRow(t, encodeFormula("LEFT(F2,4)", "oil"), "5", ""), "file:formulas")
}

func TestLargeWorksheetOfNameFormulasIsCounted(t *testing.T) {
	var rows, catalogue strings.Builder
	for index := range 2_000 {
		fmt.Fprintf(&catalogue, "R%d,item %[1]d\n", index)
	}
	for index := range maxGroupCount {
		item := encodeFormula(fmt.Sprintf("VLOOKUP(B%d,Sheet2!A:B,2,0)", index+2), fmt.Sprint("item ", index%2_000))
		fmt.Fprintf(&rows, "Camp %d,R%d,%s,5\n", index/2_000, index%2_000, item)
	}
	workbook := newWorkbook(makeWorksheet("site,Item code,item,qty\n"+rows.String()), makeWorksheet("Code,Name\n"+catalogue.String()))
	result := guesttest.RunJob(t, workbook.encodeFile(t))
	t.Logf("%v of CPU time, %d KiB of memory", result.CPUTime, result.PeakMemory>>10)
	if result.ExitCode != 0 {
		t.Errorf("exit code is %d, stderr %q; expected 0", result.ExitCode, result.Stderr)
	}
}

// encodeUnitFormulas returns a workbook of rowCount rows whose unit is a formula that gives "kg", with the result savedUnit.
func encodeUnitFormulas(t *testing.T, rowCount int, savedUnit string) string {
	t.Helper()
	var rows strings.Builder
	for index := range rowCount {
		unit := encodeFormula(fmt.Sprintf(`IF(C%d="oil","L","kg")`, index+2), savedUnit)
		fmt.Fprintf(&rows, "WB%d,A,rice,1,%s\n", index, unit)
	}
	return string(makeWorkbook("Waybill,site,item,Qty received,unit\n" + rows.String()).encodeFile(t))
}

func TestStaleTextOfALargeWorkbookIsRefused(t *testing.T) {
	expectRefusals(t, map[string]string{encodeUnitFormulas(t, 2_000, "L"): staleMessage, encodeUnitFormulas(t, 8_000, "L"): staleMessage})
}

// The rows exceed maxTextCheckSize of package sheet.
func TestTextFormulasOfTheLargestWorkbooksAreAskedAbout(t *testing.T) {
	expectQuestion(t, encodeUnitFormulas(t, 20_000, "L"), "file:formulas")
}

// A total over discarded rows is checked by a second pass if a quantity refers to it.
func TestStaleTotalThatAQuantityReadsIsRefused(t *testing.T) {
	var rows strings.Builder
	for index := range 8_000 {
		fmt.Fprintf(&rows, "WB%d,A,rice,%s,1\n", index, encodeFormula(fmt.Sprint("E", index+2), 1))
	}
	encodeWorkbook := func(total int) string {
		lastRows := ",Total,," + encodeFormula("SUM(D2:D8001)", 8_000) + "," + encodeFormula("SUM(E2:E8001)", total) + "\nX1,A,oil," + encodeFormula("E8002", total)
		return string(makeWorkbook("Waybill,site,item,Qty received,other\n" + rows.String() + lastRows).encodeFile(t))
	}
	expectTotals(t, map[string]string{encodeWorkbook(8_000): "A,oil,8000,\nA,rice,8000,\n"})
	expectRefusals(t, map[string]string{encodeWorkbook(7_000): staleMessage})
}

// The rows exceed maxConcurrentCellCount and maxLargeTextRunCount of package sheet.
func TestLastRowOfALargeWorkbookIsChecked(t *testing.T) {
	const rowCount = 8_000
	var rows strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&rows, "WB%d,A,rice,%s,1,text %[1]d\n", index, encodeFormula(fmt.Sprint("E", index+2), 1))
	}
	encodeLastRow := func(item, quantity string) string {
		return string(makeWorkbook("Waybill,site,item,Qty received,other,other 2\n" + rows.String() + "X1,A," + item + "," + quantity + ",1,rice").encodeFile(t))
	}
	expectTotals(t, map[string]string{encodeLastRow(encodeFormula("F8002", "rice"), encodeFormula("E2*7", 7)): "A,rice,8007,\n"})
	expectRefusals(t, map[string]string{
		encodeLastRow(encodeFormula("F8002", "oil"), "1"):                  staleMessage,
		encodeLastRow("rice", encodeFormula("E2*7", 9)):                    staleMessage,
		encodeLastRow("rice", encodeFormula(`IF(E8002=0,"nil",1)`, "nil")): staleMessage,
	})
}

// A second pass over these rows exceeded a job's memory.
func TestQuantityFormulasWithMostTotalsFitInMemory(t *testing.T) {
	var rows, sharedStrings strings.Builder
	for index := range 36_000 {
		fmt.Fprintf(&sharedStrings, "<si><t>W%d</t></si>", index)
		fmt.Fprintf(&rows, `<c t="s"><v>%d</v></c>,%d,%d,1,%s`+"\n", index, index%maxGroupCount/100, index%100, encodeFormula(fmt.Sprint("D", index+2), 1))
	}
	encodeWorkbook := func(lastRow string) []byte {
		workbook := makeWorkbook("Batch,site,item,other,Qty received\n" + rows.String() + lastRow)
		workbook["xl/strings.xml"] = "<sst>" + sharedStrings.String() + "</sst>"
		return workbook.encodeFile(t)
	}
	const maxTotalRowMemory = 512 << 10
	plain := guesttest.RunJob(t, encodeWorkbook(""))
	totalled := guesttest.RunJob(t, encodeWorkbook(",Total,,,"+encodeFormula("SUM(E2:E36001)", 36_000)))
	if plain.ExitCode != 0 || totalled.ExitCode != 0 {
		t.Fatalf("exit codes are %d and %d, stderr %q and %q; expected 0", plain.ExitCode, totalled.ExitCode, plain.Stderr, totalled.Stderr)
	}
	if totalled.PeakMemory > plain.PeakMemory+maxTotalRowMemory {
		t.Errorf("a total row raises the peak memory from %d to %d bytes; expected at most %d more", plain.PeakMemory, totalled.PeakMemory, maxTotalRowMemory)
	}
}

// The worksheet and the shared strings fit the work limit once, but not with a second pass for the text formulas.
func TestTextFormulasNearTheXMLLimitAreCounted(t *testing.T) {
	const rowCount, rowSize, stringsSize = 20_000, 417, 800_000
	var rows strings.Builder
	for index := range rowCount {
		formula := fmt.Sprintf(`IF(C%d="oil","L","kg")`, index+2)
		formatRow := func() string { return fmt.Sprintf("WB%d,A,rice,1,%s\n", index, encodeFormula(formula, "kg")) }
		formula += strings.Repeat(" ", rowSize-len(makeWorksheet(formatRow()))+len(makeWorksheet("")))
		rows.WriteString(formatRow())
	}
	const unusedString = "<si><t>an unused shared string</t></si>"
	workbook := makeWorkbook("Waybill,site,item,Qty received,unit\n"+rows.String()).
		replaceText("xl/strings.xml", "</sst>", strings.Repeat(unusedString, stringsSize/len(unusedString))+"</sst>")
	expectTotals(t, map[string]string{string(workbook.encodeFile(t)): "A,rice,20000,kg\n"})
}
