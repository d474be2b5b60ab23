package main

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// testWorkbook maps the names of an xlsx file's parts to their content.
type testWorkbook map[string]string

// The indexes of the styles of newWorkbook.
const (
	dateStyle = iota + 1
	kilogramStyle
	struckOutStyle
	percentageStyle
	moneyStyle
	accountingStyle
)

const stylesXML = `<styleSheet><numFmts><numFmt numFmtId="164" formatCode="#,##0.0\ &quot;kg&quot;"/><numFmt numFmtId="165" formatCode="[$USD]\ 0"/>
<numFmt numFmtId="166" formatCode="_(* #,##0_);[Red]_(* \(#,##0\);&quot;none&quot;"/></numFmts>
<fonts><font/><font><strike/></font></fonts><cellStyleXfs><xf numFmtId="14"/></cellStyleXfs>
<cellXfs><xf/><xf numFmtId="16"/><xf numFmtId="164"/><xf fontId="1"/><xf numFmtId="9"/><xf numFmtId="165"/><xf numFmtId="166"/></cellXfs></styleSheet>`

// newWorkbook returns a workbook whose worksheets, named Sheet1 and so on, have the given XML.
func newWorkbook(worksheets ...string) testWorkbook {
	const relationship = `<Relationship Id="%s" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/%s" Target="%s"/>`
	w := testWorkbook{
		"_rels/.rels":    fmt.Sprintf(relationship, "a", "officeDocument", "xl/workbook.xml"),
		"xl/styles.xml":  stylesXML,
		"xl/strings.xml": `<sst><si><t>unused</t></si><si><r><t>Salt &amp; </t></r><r><t>sug&#x61;r_x000D_</t></r><rPh><t>reading</t></rPh></si></sst>`,
	}
	relationships := fmt.Sprintf(relationship, "b", "styles", "styles.xml") + fmt.Sprintf(relationship, "c", "sharedStrings", "/xl/strings.xml")
	sheets := ""
	for index, worksheet := range worksheets {
		name := fmt.Sprintf("Sheet%d", index+1)
		relationships += fmt.Sprintf(relationship, name, "worksheet", name+".xml")
		sheets += fmt.Sprintf(`<sheet name="%s" sheetId="%d" r:id="%[1]s"/>`, name, index+1)
		w["xl/"+name+".xml"] = `<?xml version="1.0"?><worksheet>` + worksheet + "</worksheet>"
	}
	w["xl/_rels/workbook.xml.rels"] = "<Relationships>" + relationships + "</Relationships>"
	w["xl/workbook.xml"] = "<workbook><sheets>" + sheets + `</sheets><calcPr calcId="1"/></workbook>`
	return w
}

// makeWorksheet converts comma-separated rows to XML. A cell that starts with "<" is XML already.
func makeWorksheet(rows string, mergedRanges ...string) string {
	var xml strings.Builder
	xml.WriteString("<sheetData>")
	for row := range strings.Lines(rows) {
		xml.WriteString("<row>")
		for cell := range strings.SplitSeq(strings.TrimSuffix(row, "\n"), ",") {
			if _, err := strconv.ParseFloat(cell, 64); err == nil {
				cell = "<c><v>" + cell + "</v></c>"
			} else if cell == "" {
				cell = `<c s="1"/>`
			} else if cell[0] != '<' {
				cell = `<c t="inlineStr"><is><t>` + cell + "</t></is></c>"
			}
			xml.WriteString(cell)
		}
		xml.WriteString("</row>")
	}
	xml.WriteString("</sheetData><mergeCells>")
	for _, reference := range mergedRanges {
		xml.WriteString(`<mergeCell ref="` + reference + `"/>`)
	}
	return xml.String() + "</mergeCells>"
}

func makeWorkbook(rows string, mergedRanges ...string) testWorkbook {
	return newWorkbook(makeWorksheet(rows, mergedRanges...))
}

func makeStyledRow(style int) testWorkbook {
	return makeWorkbook(fmt.Sprintf(inputHeader+`A,x,<c s="%d"><v>5</v></c>`, style))
}

func (w testWorkbook) replaceText(partName, oldText, newText string) testWorkbook {
	w[partName] = strings.Replace(w[partName], oldText, newText, 1)
	return w
}

func (w testWorkbook) encodeFile(tb testing.TB) []byte {
	tb.Helper()
	var file bytes.Buffer
	writer := zip.NewWriter(&file)
	for _, name := range slices.Sorted(maps.Keys(w)) {
		part, err := writer.Create(name)
		if err == nil {
			_, err = io.WriteString(part, w[name])
		}
		if err != nil {
			tb.Fatal(err)
		}
	}
	if err := writer.Close(); err != nil {
		tb.Fatal(err)
	}
	return file.Bytes()
}

const (
	submissionRows = "start,visit/site,_uuid,_index\n46395,A,u1,1\n46395,B,u2,2\n"
	repeatHeader   = "stock/item,stock/quantity,_index,_parent_table_name,_parent_index\n"
)

var validWorkbooks = []struct {
	name     string
	workbook testWorkbook
	expected string
}{
	{"stored numbers are not ambiguous", makeWorkbook(deliveryHeader + "A,x,1.234\nA,x,1.1000000000000001E-2\nA,y,1.23E+5\n"), "A,x,1.2450,\nA,y,123000,\n"},
	{"shared rich text", makeWorkbook(inputHeader + `A,<c t="s"><v>1</v></c>,1`), "A,Salt & sugar,1,\n"},
	{"XML syntax", makeWorkbook(inputHeader + `<x:c x:t = 'str' o="a>b"><!-- <c> --><x:v>A<![CDATA[<&]]></x:v></x:c>,x,1`), "A<&,x,1,\n"},
	{"omitted cells", makeWorkbook("site,notes,item,qty\nA," + `<c r="C2" t="str"><v>x</v></c>,1`), "A,x,1,\n"},
	{"merged names", makeWorkbook("Stock\nsite,item,qty received,unit\nA,x,1,kg\n,,2,\n,y,4,\n,Total,7,\n", "A3:A6", "A1:D1", "D3:D5", "B3:B4"), "A,x,3,kg\nA,y,4,kg\n"},
	{"a header of two rows", makeWorkbook("Site,Item,Stock,\n,,Quantity,Unit\nA,x,1,kg\n", "A1:A2", "B1:B2", "C1:D1"), "A,x,1,kg\n"},
	{"a unit in the number format", makeStyledRow(kilogramStyle), "A,x,5,kg\n"},
	{"an accounting format", makeStyledRow(accountingStyle), "A,x,5,\n"},
	{"formulas", makeWorkbook(inputHeader + "A,x,<c><f>SUM(1+2)*2</f><v>6</v></c>\n" + `,,<c t="str"><f>T(1)</f><v></v></c>`), "A,x,6,\n"},
	{"totals without a label", makeWorkbook(twoSites + `,rice,<c><f t="shared" si="0">SUM($C$2:C3)</f><v>150</v></c>` + "\n" + `,,<c><f t="shared" si="0"/></c>`), twoTotals},
	{"other worksheets", newWorkbook(makeWorksheet("Read me"), "<sheetData/>", makeWorksheet(inputHeader), makeWorksheet(twoSites), makeWorksheet("item,weight\nrice,25")), twoTotals},
	{"a KoboToolbox repeat group", newWorkbook(makeWorksheet(submissionRows), makeWorksheet(strings.Replace(repeatHeader, "quantity", "quantity_received", 1)+"rice,60,1,Sheet1,1\nrice,40,2,Sheet1,1\nrice,50,3,Sheet1,2\n")), twoTotals},
}

func TestValidWorkbooks(t *testing.T) {
	for _, test := range validWorkbooks {
		t.Run(test.name, func(t *testing.T) {
			if output := requireOutput(t, test.workbook.encodeFile(t)); string(output) != outputHeader+test.expected {
				t.Errorf("output is %q; expected %q", output, test.expected)
			}
		})
	}
}

var invalidWorkbooks = []struct {
	workbook testWorkbook
	message  string
}{
	{testWorkbook{"content.xml": ""}, "not an xlsx workbook"},
	{newWorkbook("<sheetData/>"), "the workbook is empty"},
	{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "</sheetData>", ""), "damaged"},
	{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "<worksheet>", "<!DOCTYPE a><worksheet>"), "damaged"},
	{makeWorkbook(inputHeader + `A,<c t="s"><v>2</v></c>,1`), `no shared string "2"`},
	{makeWorkbook(twoSites).replaceText("xl/Sheet1.xml", "</row><row>", `</row><row r="7" hidden="1">`), `worksheet "Sheet1": row 7: it is hidden`},
	{makeWorkbook(twoSites).replaceText("xl/workbook.xml", "sheetId", `state="veryHidden" sheetId`), `worksheet "Sheet1": it is hidden`},
	{makeWorkbook(inputHeader + "A,x,<c><f>2*3</f><v/></c>"), "row 2: the quantity is a formula without a saved result"},
	{makeWorkbook(inputHeader+"A,x,<c><f>2*3</f><v>0</v></c>").replaceText("xl/workbook.xml", "calcId", "fullCalcOnLoad"), "may be out of date"},
	{makeWorkbook(inputHeader + `A,x,<c t="b"><v>1</v></c>`), `the quantity "true"`},
	{makeWorkbook(inputHeader + `A,x,<c t="str"><v>1.234</v></c>`), "is ambiguous"},
	{makeWorkbook(inputHeader+"A,x,5\nA,y,5\n", "C2:C3"), "row 3: the quantity is merged"},
	{makeWorkbook(inputHeader+"A,x,5\n,y,5\n,z,5\n", "A2:A3"), "row 4: the site is empty"},
	{makeWorkbook("Site,Item,Qty (kg)\n,,Received\nA,x,1\n", "A1:A2", "B1:B2"), `the title in row 1 says "kg"`},
	{makeWorkbook(twoSites + "North,rice,<c><f>C2+C3</f><v>149</v></c>"), "row 4: \"=SUM\" in column 3"},
	{makeStyledRow(dateStyle), "row 2: the quantity 5 is formatted as a date"},
	{makeStyledRow(percentageStyle), "formatted as a percentage"},
	{makeStyledRow(moneyStyle), "formatted as money"},
	{makeStyledRow(struckOutStyle), "is struck out"},
	{newWorkbook(makeWorksheet(twoSites), makeWorksheet(twoSites)), `the worksheets "Sheet1" and "Sheet2" both have quantities`},
	{newWorkbook(makeWorksheet(twoSites), makeWorksheet("item,qty\nx,1")), "both have quantities"},
	{newWorkbook(makeWorksheet(twoSites), makeWorksheet("C,oil,1")), `worksheet "Sheet2": row 1: it looks like data`},
	{newWorkbook(makeWorksheet(submissionRows), makeWorksheet(repeatHeader+"x,1,1,Sheet1,3")), `row 2: no worksheet has a site for the _parent_index "3"`},
	{newWorkbook(makeWorksheet(submissionRows), makeWorksheet(repeatHeader+"x,1,1,tent,1")), `_parent_index "1" of "tent"`},
}

func TestInvalidWorkbooks(t *testing.T) {
	for _, test := range invalidWorkbooks {
		expectQuestionOrError(t, test.workbook.encodeFile(t), test.message)
	}
}

// Each of these is a small file that would otherwise exceed a job's memory or time.
func TestWorkbooksPastALimitAreRefused(t *testing.T) {
	manyParts := makeWorkbook(twoSites)
	for index := range 5_000 {
		manyParts[strconv.Itoa(index)] = ""
	}
	for message, workbook := range map[string]testWorkbook{
		"more than 8 MiB of XML":            newWorkbook(strings.Repeat(" ", 64<<20)),
		"longer than 256 KiB":               makeWorkbook(twoSites + strings.Repeat("a", 7<<20)),
		"more than 2 MiB of distinct text":  makeWorkbook(twoSites).replaceText("xl/strings.xml", "<si>", strings.Repeat("<si><t>"+strings.Repeat("a", 999)+"</t></si>", 7_000)+"<si>"),
		"more than 20000 merged cells":      makeWorkbook(twoSites, slices.Repeat([]string{"A2:A3"}, 100_000)...),
		"more than 2000 columns":            makeWorkbook(inputHeader + `A,x,1,<c r="XFD1" t="str"><v>a</v></c>`),
		"ZIP directory is too large":        manyParts,
		"more than 100 worksheets":          newWorkbook(make([]string, 101)...),
		"the workbook has more than 8 MiB ": makeWorkbook(inputHeader + strings.Repeat(`A,x,1,<c r="XFD1" t="str"><v> </v></c>`+"\n", 10_000)),
	} {
		expectQuestionOrError(t, workbook.encodeFile(t), message)
	}
}

func TestDamagedWorkbookIsRefused(t *testing.T) {
	file := makeWorkbook(twoSites).encodeFile(t)
	expectQuestionOrError(t, file[:len(file)-30], "not a complete xlsx workbook")
	// The directory entry has the checksum 30 bytes before the name.
	file[bytes.LastIndex(file, []byte("xl/Sheet1.xml"))-30] ^= 1
	expectQuestionOrError(t, file, "checksum error")
}

func TestLargeWorkbookWithAPhoto(t *testing.T) {
	const groupCount, rowsPerGroup = 5_000, 6
	var rows, expected strings.Builder
	for index := range groupCount {
		rows.WriteString(strings.Repeat(fmt.Sprintf("Camp %02d,Item %02d,%d.5\n", index/100, index%100, index), rowsPerGroup))
		fmt.Fprintf(&expected, "Camp %02d,Item %02d,%d,\n", index/100, index%100, rowsPerGroup*index+rowsPerGroup/2)
	}
	workbook, photo := makeWorkbook(deliveryHeader+rows.String()), make([]byte, 4_000_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(photo) // it never fails
	workbook["xl/media/photo.jpg"] = string(photo)
	if output := requireOutput(t, workbook.encodeFile(t)); string(output) != outputHeader+expected.String() {
		t.Errorf("output starts with %.200q; expected %.200q", output, expected.String())
	}
}

func FuzzWorksheet(f *testing.F) {
	for _, test := range validWorkbooks {
		f.Add(test.workbook["xl/Sheet1.xml"], stylesXML)
	}
	f.Fuzz(func(t *testing.T, worksheet, styles string) {
		workbook := newWorkbook("")
		workbook["xl/Sheet1.xml"], workbook["xl/styles.xml"] = worksheet, styles
		checkOutput(t, workbook.encodeFile(t))
	})
}
