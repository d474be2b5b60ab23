package template

import (
	"archive/zip"
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

// repeatRows fills size bytes with copies of format, in which # stands for the number of the row, and ~ for the next.
func repeatRows(size int, format string) string {
	var rows strings.Builder
	for number := 2; rows.Len() < size; number++ {
		rows.WriteString(strings.NewReplacer("#", fmt.Sprint(number), "~", fmt.Sprint(number+1)).Replace(format))
	}
	return rows.String()
}

// makeWorkbook returns one with worksheetCount worksheets, each with a header and then copyCount times rows.
func makeWorkbook(t *testing.T, worksheetCount, copyCount int, rows, trailer string) string {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	addPart := func(name string, texts ...string) {
		part, err := writer.Create(name)
		for index := 0; err == nil && index < len(texts); index++ {
			_, err = part.Write([]byte(texts[index]))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	const relationshipType = "http://schemas.openxmlformats.org/officeDocument/2006/relationships/"
	var sheets, relationships string
	for index := range worksheetCount {
		sheets += fmt.Sprintf(`<sheet name="S%d" sheetId="%[1]d" r:id="r%[1]d"/>`, index)
		relationships += fmt.Sprintf(`<Relationship Id="r%d" Type="%sworksheet" Target="s%[1]d.xml"/>`, index, relationshipType)
		texts := []string{`<worksheet><sheetData><row r="1">` + formatTextCells("site", "item", "quantity") + "</row>"}
		for range copyCount {
			texts = append(texts, rows)
		}
		addPart(fmt.Sprintf("xl/s%d.xml", index), append(texts, "</sheetData>"+trailer+"</worksheet>")...)
	}
	addPart("_rels/.rels", `<Relationships><Relationship Id="r" Type="`+relationshipType+`officeDocument" Target="xl/workbook.xml"/></Relationships>`)
	addPart("xl/workbook.xml", "<workbook><sheets>"+sheets+`</sheets><calcPr calcId="1"/></workbook>`)
	addPart("xl/_rels/workbook.xml.rels", "<Relationships>"+relationships+"</Relationships>")
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return archive.String()
}

func formatTextCells(texts ...string) (cells string) {
	for _, text := range texts {
		cells += `<c t="inlineStr"><is><t>` + text + "</t></is></c>"
	}
	return cells
}

// measurePeakMemory returns the most heap and stack that was in use during run, above that before.
func measurePeakMemory(run func()) (peak int64) {
	read := func() int64 {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	runtime.GC()
	before, done := read(), make(chan struct{})
	go func() {
		defer close(done)
		run()
	}()
	for {
		select {
		case <-done:
			return max(peak, read()-before)
		case <-time.After(time.Millisecond):
			peak = max(peak, read()-before)
		}
	}
}

// The node reads a sheet outside the sandbox, where only the limits of tally itself protect it.
func TestReadingAMalformedOrHugeSheetIsBounded(t *testing.T) {
	const size, maxMemory = model.MaxPayloadSize, 64 << 20
	const header = "site,item,quantity\n"
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // never fails
	formatFormulaRows := func(size int, formula string) string {
		return repeatRows(size, `<row r="#">`+formatTextCells("A", "Item #")+"<c><f>"+formula+"</f><v>1</v></c></row>")
	}
	for name, content := range map[string]string{
		"noise":                 string(noise),
		"noise after a zip tag": "PK\x03\x04" + string(noise),
		"one cell":              header + `"` + strings.Repeat("a", size),
		"separators":            header + strings.Repeat(",", size),
		"empty lines":           header + strings.Repeat("\n", size),
		"combining marks":       header + repeatRows(size, "A,a"+strings.Repeat("\u0301", 90)+"#,1\n"),
		"distinct sites":        header + repeatRows(size, "Site #,Rice,1\n"),
		"equal rows":            header + repeatRows(size, "A,Rice,1\n"),
		"rejected rows":         header + repeatRows(size, "A,Rice,x#\n"),
		"total rows":            header + repeatRows(size, "A,Rice,1\nA,Total,#\n"),
		"distinct remarks":      "site,item,quantity,status,notes,waybill\n" + repeatRows(size, "A,Rice,1,s#,n#,w#\n"),
		"many columns":          header[:len(header)-1] + repeatRows(10_000, ",c#") + "\n" + repeatRows(size, "A,Rice,1"+strings.Repeat(",#", 1500)+"\n"),
		"256 MiB of XML":        makeWorkbook(t, 1, 256, strings.Repeat(" ", 1<<20), ""),
		"many large worksheets": makeWorkbook(t, 40, 7, strings.Repeat("<row/>", 1<<20/6), ""),
		"nested elements":       makeWorkbook(t, 1, 2, strings.Repeat("<a>", 1<<20), ""),
		"nested formula":        makeWorkbook(t, 1, 1, formatFormulaRows(1, strings.Repeat("(", 100_000)), ""),
		"chain of formulas":     makeWorkbook(t, 1, 1, formatFormulaRows(2<<20, "C~"), ""),
		"short chain":           makeWorkbook(t, 1, 1, formatFormulaRows(900<<10, "C~+C~"), ""),
		"wide sums":             makeWorkbook(t, 1, 1, formatFormulaRows(900<<10, "1+SUM(D1:XFD1048576)"), ""),
		"lookups":               makeWorkbook(t, 1, 1, formatFormulaRows(900<<10, "1+SUMIF(B:B,B#,D:D)"), ""),
		"merged ranges": makeWorkbook(t, 1, 1, formatFormulaRows(1<<20, "1"),
			"<mergeCells>"+repeatRows(600_000, `<mergeCell ref="D#:XFD1048576"/>`)+"</mergeCells>"),
		"last cell": makeWorkbook(t, 1, 1, repeatRows(7<<20, `<row r="#"><c r="XFD#"><v>1</v></c></row>`), ""),
	} {
		sheet, startTime, description := Sheet{Content: []byte(content), Day: "2027-01-08", IsDelivery: true}, time.Now(), ""
		peak := measurePeakMemory(func() {
			result := NewService(nil).readSheet(sheet, nil)
			description = fmt.Sprintf("counted %t, %d questions, error %.70v", result.IsCounted(), len(result.Questions), result.Err)
		})
		t.Logf("%s: %v, %d MiB: %s", name, time.Since(startTime).Round(time.Millisecond), peak>>20, description)
		if peak > maxMemory || strings.Contains(description, "cannot be read: runtime error") {
			t.Errorf("%s takes %d bytes, and is %s; expected at most %d, and no panic", name, peak, description, maxMemory)
		}
	}
}
