package main

import (
	"bytes"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"cepheid.example/ceres/examples/internal/guesttest"
)

const (
	inputHeader  = "site,item,quantity\n"
	outputHeader = "site,item,quantity,unit\n"
)

func TestMain(m *testing.M) { guesttest.RunTests(m, "tally") }

func TestSample(t *testing.T) {
	expected, err := os.ReadFile("expected.csv")
	if output := guesttest.RequireOutput(t, guesttest.LoadSample(t, "tally")); err != nil || !bytes.Equal(output, expected) {
		t.Errorf("output is %q; expected %q (%v)", output, expected, err)
	}
}

var validSheets = []struct{ name, input, expected string }{
	{"no rows", inputHeader, ""},
	{"semicolons and decimal commas", "Site;Item;Qty\r\nA;rice;1,5\r\nA;rice;1.200\r\n", "A,rice,1201.5,\n"},
	{"the last row decides the mark", "site;item;qty\nA;rice;1.200\nB;rice;0.5", "A,rice,1.2,\nB,rice,0.5,\n"},
	{"byte-order mark and title rows", "\ufeffsep=;\nStock, \"north\n;;\nQUANTITY;Notes;SITE;ITEM\n3;;A;rice\n", "A,rice,3,\n"},
	{"tabs and CR", "site\titem\tamount\rA\trice\t2\rA\trice\t3\r", "A,rice,5,\n"},
	{"case, spaces and accents", inputHeader + "São  Bento ,Rice,1\n sa\u0303o\u00a0bento,RICE.,2\n", "São Bento,Rice,3,\n"},
	{"units are separate", "site,item,quantity,unit\nA,rice,1,kg\nA,rice,2,bags\nA,rice,3,KG\n", "A,rice,2,bags\nA,rice,4,kg\n"},
	{"exact decimals", inputHeader + "A,oil,0.1\nA,oil,0.2\nA,oil,0.30000000000000004\n", "A,oil,0.6,\n"},
	{"three decimals stay unambiguous", inputHeader + "A,oil,1.1250\n", "A,oil,1.1250,\n"},
	{"grouping", inputHeader + "A,x,\"1,234,567\"\nA,x,1 000\nA,x,1'000\nA,x,\"1,00,000\"\n", "A,x,1336567,\n"},
	{"signs", inputHeader + "A,x,(1)\nA,x,\u22122\nA,x,4-\nA,x,+0.5\n", "A,x,-6.5,\n"},
	{"exponents", inputHeader + "A,x,1.200E+03\nA,x,5E-2\n", "A,x,1200.05,\n"},
	{"summaries and repeated headers", inputHeader + "A,x,1\n,Subtotal,1\n,,\nSite,Item,Quantity\nA,x,2\nTotal:,,3\n", "A,x,3,\n"},
	{"a site named Total", inputHeader + "Total,diesel,20\n", "Total,diesel,20,\n"},
	{"inch mark", inputHeader + "A,2\" pipe,1\n", "A,\"2\"\" pipe\",1,\n"},
	{"formulas stay text", inputHeader + "=A1,@x,1\n", "'=A1,'@x,1,\n"},
}

func TestValidSheets(t *testing.T) {
	for _, test := range validSheets {
		inUTF16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.TrimPrefix(test.input, "\ufeff"))
		if err != nil {
			t.Fatal(err)
		}
		// Tallying a tally changes nothing, so headquarters can sum the results.
		for _, input := range []string{test.input, inUTF16, outputHeader + test.expected} {
			if output := guesttest.RequireOutput(t, []byte(input)); string(output) != outputHeader+test.expected {
				t.Errorf("%s: %q gave %q; expected %q", test.name, input, output, test.expected)
			}
		}
	}
}

var invalidSheets = []struct{ input, message string }{
	{"", "no header row"},
	{"site,quantity\nA,1\n", "no header row"},
	{"PK\x03\x04\x00", "not CSV text"},
	{"site,item,qty,Qty\n", `row 1: two columns have the title "qty"`},
	{inputHeader + "A,x,1\n\nA,x,12 kg\n", `row 4: the quantity "12 kg"`},
	{inputHeader + "A,x,\n", "row 2: the quantity is empty"},
	{inputHeader + "A,x,1\n,y,2\n", "row 3: the site is empty"},
	{inputHeader + "A,x,1,5\n", "row 2: it has 4 cells"},
	{inputHeader + "A,x,1.234\nA,x,7\n", `row 2: the quantity "1.234" is ambiguous`},
	{"site;item;qty\nA;x;1.5\nA;x;2,5\n", `row 2 writes "1.5" in the decimal point format and row 3 writes "2,5"`},
	{inputHeader + "A,x,1.23E+05\n", "not an exact number"},
	{inputHeader + "A,x,999999999999\nA,x,1\n", "row 3: the total has more than 12 digits"},
	{inputHeader + "S\xe3o Bento,x,1\n", "row 2: the site \"S\\xe3o Bento\" is not UTF-8"},
	{"site,item,qty,notes\nA,x,1,\"open\nA,x,2,\n", "row 2: the cell"},
}

func TestInvalidSheets(t *testing.T) {
	for _, test := range invalidSheets {
		guesttest.ExpectFailure(t, []byte(test.input), 1, test.message)
	}
}

func TestLargestSheet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	input := []byte("site;item;quantity\n")
	totals := make([]big.Rat, maxGroupCount)
	for row := 0; len(input) < 5_000_000; row++ {
		index, hundredths := row*7%maxGroupCount, random.Int64N(100_000)
		input = fmt.Appendf(input, "Camp %03d;Item %02d;%d,%02d\n", index/100, index%100, hundredths/100, hundredths%100)
		totals[index].Add(&totals[index], big.NewRat(hundredths, 100))
	}
	expected := []byte(outputHeader)
	for index := range totals {
		total := strings.TrimSuffix(strings.TrimRight(totals[index].FloatString(2), "0"), ".")
		expected = fmt.Appendf(expected, "Camp %03d,Item %02d,%s,\n", index/100, index%100, total)
	}
	if output := guesttest.RequireOutput(t, input); !bytes.Equal(output, expected) {
		t.Errorf("output starts with %.200q; expected %.200q", output, expected)
	}
	guesttest.ExpectFailure(t, append(input, "Another camp;x;1\n"...), 1, "more than 10000 combinations")
}

func FuzzTallySupplies(f *testing.F) {
	for _, test := range validSheets {
		f.Add(test.input)
	}
	for _, test := range invalidSheets {
		f.Add(test.input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		var output bytes.Buffer
		if err := tallySupplies(strings.NewReader(input), &output); err != nil {
			if output.Len() > 0 {
				t.Fatalf("output %q precedes the error %v", output.Bytes(), err)
			}
			return
		}
		// The apostrophe before a formula can push a name over the limit.
		if err := tallySupplies(&output, io.Discard); err != nil && !strings.Contains(err.Error(), "the limit is") {
			t.Fatalf("the output is not valid input: %v", err)
		}
	})
}
