package main

import (
	"fmt"
	"html"
	"testing"
)

// makeFormattedWorkbook formats value with formatCode, and substitutes that cell into rowTemplate.
func makeFormattedWorkbook(rowTemplate, formatCode, value string) testWorkbook {
	cell := fmt.Sprintf(`<c s="%d"><v>%s</v></c>`, moneyStyle, value)
	return makeWorkbook(inputHeader+fmt.Sprintf(rowTemplate, cell)).replaceText("xl/styles.xml", `[$USD]\ 0`, html.EscapeString(formatCode))
}

func TestQuantityIsCountedOnlyIfDisplayedAsStored(t *testing.T) {
	const accountingCode = `_(* #,##0.00_);_(* \(#,##0.00\);_(* "-"??_);_(@_)`
	for _, test := range []struct{ formatCode, value, message string }{
		{"#,##0.00", "2500.25", ""}, {`#\ ##0`, "2500", ""}, {accountingCode, "-2.5", ""}, {accountingCode, "0", ""}, {"0;-0;", "0", ""}, {"[Blue]General", "2.5", ""},
		{`[>=10000000]##\,##\,##\,##0;[>=100000]##\,##\,##0;##,##0`, "250000", ""},
		{"0.0,", "2500", "formatted as thousands"}, {`0,,"M"`, "2000000", "formatted as thousands"}, {"[h]", "1.5", "formatted as a date"},
		{"0", "2.5", "is displayed as 3"}, {";;;", "5", "is hidden by its number format"}, {`"nil"`, "5", "is hidden"},
		{"0;[Red]0", "-5", "the other sign"}, {"-0", "5", "the other sign"}, {`0"k"`, "5", "no known unit"},
		{`0"00"`, "5", "other than a plain number"}, {`0"."0`, "25", "other than"}, {"0-0", "25", "other than"}, {"0.0E+0", "1234", "other than"},
		{"# ?/?", "2.4", "other than"}, {`[>=1000]0.0,"t";0"kg"`, "2500", "is formatted as"}, {`[<10]0;"many"`, "25", "other than"},
	} {
		input := makeFormattedWorkbook("A,x,%s", test.formatCode, test.value).encodeFile(t)
		t.Run(test.formatCode, func(t *testing.T) {
			if test.message != "" {
				expectQuestionOrError(t, input, test.message)
			} else if output := requireOutput(t, input); string(output) != outputHeader+"A,x,"+test.value+",\n" {
				t.Errorf("output is %q; expected the quantity %s", output, test.value)
			}
		})
	}
}

func makeRunsCell(firstText, secondFont, secondText string) string {
	return `<c t="inlineStr"><is><r><t>` + firstText + "</t></r><r><rPr>" + secondFont + "</rPr><t>" + secondText + "</t></r></is></c>"
}

func (w testWorkbook) appendToWorksheet(xml string) testWorkbook {
	return w.replaceText("xl/Sheet1.xml", "</worksheet>", xml+"</worksheet>")
}

func makeConditionalWorkbook(references, format string) testWorkbook {
	return makeWorkbook(twoSites).appendToWorksheet(`<conditionalFormatting sqref="`+references+`"><cfRule dxfId="1"/></conditionalFormatting>`).
		replaceText("xl/styles.xml", "</styleSheet>", "<dxfs><dxf/><dxf>"+format+"</dxf></dxfs></styleSheet>")
}

func makeCommentedWorkbook(comment string) testWorkbook {
	w := makeWorkbook(twoSites).appendToWorksheet(`<legacyDrawing r:id="a"/>`)
	w["xl/_rels/Sheet1.xml.rels"] = `<Relationship Id="b" Type="relationships/comments" Target="comments.xml"/>`
	w["xl/comments.xml"] = `<comments><comment ref="C2"><text><t>` + comment + "</t></text></comment></comments>"
	return w
}

func TestHarmlessFormattingIsCounted(t *testing.T) {
	for _, test := range []struct {
		workbook testWorkbook
		expected string
	}{
		{makeWorkbook(deliveryHeader + "1.1000000000000001,x,1\n" + `<c t="str"><v>1.1</v></c>,x,2`), "1.1,x,3,\n"},
		{makeWorkbook("site,item,qty,unit\nA,x,5," + makeRunsCell("m", `<vertAlign val="superscript"/><strike val="0"/>`, "3")), "A,x,5,m3\n"},
		{makeConditionalWorkbook("A:C", `<font><color theme="0"/></font><fill><patternFill><bgColor rgb="FFFF0000"/></patternFill></fill>`), twoTotals},
		{makeConditionalWorkbook("D1:D9 A4:C9", "<font><strike/></font>"), twoTotals},
		{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "<sheetData>", `<cols><col min="4" max="16384" hidden="1"/></cols><sheetData>`), twoTotals},
		{makeCommentedWorkbook("weighed"), twoTotals},
	} {
		expectOutput(t, string(test.workbook.encodeFile(t)), test.expected, "--answers=comment:weighed=count")
	}
}

func TestCellsThatMayDisplayOtherwiseAreRefused(t *testing.T) {
	const formulaRows, calculation = inputHeader + "A,x,<c><f>D2*25</f><v>100</v></c>", `<calcPr calcId="1"/>`
	const repeatRows = repeatHeader + "rice,60,1,Sheet1,1\nrice,50,2,Sheet1,2\n"
	for _, test := range []struct {
		workbook testWorkbook
		message  string
	}{
		{makeWorkbook(inputHeader + "A,x," + makeRunsCell("100 ", "<strike/>", "120")), `row 2: the quantity "100 120" is struck out`},
		{makeWorkbook(inputHeader+`A,<c t="s"><v>1</v></c>,1`).replaceText("xl/strings.xml", "<r>", "<r><rPr><strike/></rPr>"), `the item "Salt & sugar" is struck out`},
		{makeWorkbook(inputHeader + "A,x," + makeRunsCell("100", `<vertAlign val="superscript"/>`, "1")), "superscript"},
		{makeWorkbook(inputHeader + "A,x," + makeRunsCell("120", `<color rgb="FFFF0000"/>`, " 100")), "digits in different fonts"},
		{makeWorkbook("no,site,item,qty\n" + `<c s="3"><v>1</v></c>,A,x,5`), `row 2: column 1 ("no") is struck out`},
		{makeStyledRow(struckOutStyle).replaceText("xl/styles.xml", "<strike/>", `<color theme="0"/>`), "may be invisible"},
		{makeWorkbook(twoSites).replaceText("xl/styles.xml", "</fonts>", `</fonts><borders><border diagonalUp="1"><diagonal style="thin"/></border></borders>`), "is struck out"},
		{makeConditionalWorkbook("E1 A3:D3", "<font><strike/></font>"), `row 3: the site "B" has a conditional format`},
		{makeConditionalWorkbook("C:C", `<numFmt formatCode="0,"/>`), `row 2: the quantity "100" has a conditional format`},
		{makeWorkbook(twoSites).appendToWorksheet("<x14:conditionalFormatting><x14:cfRule><x14:dxf><font><strike/></font></x14:dxf></x14:cfRule><xm:sqref>B2</xm:sqref></x14:conditionalFormatting>"), "has a conditional format"},
		{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "<sheetData>", `<cols><col min="3" max="3" hidden="true"/></cols><sheetData>`), "is in a hidden column"},
		{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "</row><row>", `</row><row ht="0.75">`), "row 2: it is hidden"},
		{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "<row>", `<row hidden="1">`), "row 1: it is a hidden header"},
		{makeWorkbook(twoSites, "B3:C3"), "row 3: the quantity is empty"},
		{makeFormattedWorkbook("A,%s,1", "00000", "42"), "row 2: the item is stored as the number 42"},
		{makeFormattedWorkbook("%s,x,1", "d-m", "46082"), "row 2: the site is stored as the number"},
		{makeFormattedWorkbook("%s,x,1", `"Camp "0`, "7"), "row 2: the site is stored as the number"},
		{makeFormattedWorkbook("A,%s,1", `@" (old)"`, "x").replaceText("xl/Sheet1.xml", ` s="5"`, ` s="5" t="str"`), "displays other text"},
		{makeWorkbook("site,item,qty,unit\n" + `A,x,1,<c t="str"><f>E2</f></c>`), "the unit is a formula without a saved result"},
		{makeWorkbook(formulaRows).replaceText("xl/workbook.xml", calculation, ""), "may be out of date"},
		{makeWorkbook(formulaRows).replaceText("xl/workbook.xml", calculation, `<calcPr calcMode="manual"/>`), "may be out of date"},
		{makeWorkbook(formulaRows).replaceText("xl/workbook.xml", calculation, `<calcPr calcCompleted="0"/>`), "may be out of date"},
		{makeWorkbook(formulaRows).appendToWorksheet(`<sheetCalcPr fullCalcOnLoad="1"/>`), "may be out of date"},
		{makeWorkbook(formulaRows).replaceText("xl/Sheet1.xml", "D2", "[1]Stock!D2"), "on another file"},
		{makeWorkbook(formulaRows).replaceText("xl/Sheet1.xml", "D2", "(D2-TODAY())"), "depends on the time"},
		{makeWorkbook(inputHeader + "A,small tent,20\nA,large tent,30\nA,groundsheet,<c><f>C2+C3</f><v>50</v></c>"), `row 4: "=SUM"`},
		{makeWorkbook(twoSites + "C,rice,<c><f>C2+C3</f><v>150</v></c>"), `row 4: "=SUM"`},
		{makeCommentedWorkbook("40 have expired"), `the comment on cell "C2" says "expired"`},
		{makeWorkbook(twoSites).replaceText("xl/workbook.xml", `name="Sheet1"`, `name="Requests"`), `its name says "Requests"`},
		{newWorkbook(makeWorksheet(twoSites), makeWorksheet("Page 2\n,C,oil,70")), `worksheet "Sheet2": row 2: it looks like data`},
		{newWorkbook(makeWorksheet(twoSites), makeWorksheet("Bidhaa,Idadi\noil,70")), `worksheet "Sheet2": row 2: it looks like data`},
		{newWorkbook(makeWorksheet(submissionRows), makeWorksheet(repeatRows)).replaceText("xl/Sheet1.xml", "</row><row>", `</row><row hidden="1">`), `worksheet "Sheet1": row 2: it is hidden`},
		{newWorkbook(makeWorksheet(submissionRows), makeWorksheet(repeatRows)).replaceText("xl/Sheet1.xml", "u2", "u1"), "it may repeat row 2"},
		{newWorkbook(makeWorksheet(submissionRows), makeWorksheet(repeatRows)).replaceText("xl/Sheet1.xml", ">B<", ">A<"), `row 3: row 2 also has "rice" at "A"`},
		{newWorkbook(makeWorksheet("site,_index,_validation_status\nA,1,Approved\nB,2,Not Approved"), makeWorksheet(repeatRows)), `says "Not Approved"`},
	} {
		expectQuestionOrError(t, test.workbook.encodeFile(t), test.message)
	}
}
