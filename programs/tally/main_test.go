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

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/internal/guesttest"
)

const (
	inputHeader    = "site,item,quantity\n"
	deliveryHeader = "site,item,quantity received\n"
	outputHeader   = "site,item,quantity,unit\n"
)

func TestMain(m *testing.M) { guesttest.RunTests(m, "tally") }

func TestSample(t *testing.T) {
	expected, err := os.ReadFile("expected.csv")
	if output := guesttest.RequireOutput(t, guesttest.LoadSample(t, "tally")); err != nil || !bytes.Equal(output, expected) {
		t.Errorf("output is %q; expected %q (%v)", output, expected, err)
	}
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

func TestInvalidSheets(t *testing.T) {
	for _, test := range invalidSheets {
		guesttest.ExpectFailure(t, []byte(test.input), 1, test.message)
	}
}

func TestLargestSheet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	input := []byte("site;item;quantity received\n")
	totals := make([]big.Rat, maxGroupCount)
	for row := 0; len(input) < 4_150_000; row++ {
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
	guesttest.ExpectFailure(t, append(input, "Another camp;x;1\n"...), 1, "more than 20000 combinations")
}

func TestLargestFormExportFitsInMemory(t *testing.T) {
	input := []byte("site,item,Qty received,_uuid,District\n")
	for index := range maxIdentifierCount {
		input = fmt.Appendf(input, "Camp %d,Rice,%d,%036d,D%d\n", index%maxGroupCount, maxIdentifierCount+index, index, index%5)
	}
	if rowCount := bytes.Count(guesttest.RequireOutput(t, input), []byte("\n")); rowCount != maxGroupCount+1 {
		t.Errorf("the output has %d rows; expected %d", rowCount, maxGroupCount+1)
	}
	guesttest.ExpectFailure(t, append(input, "Camp 0,Rice,1,u,D0\n"...), 1, "more than 50000 submissions")
}

func TestSheetsPastALimitAreRefused(t *testing.T) {
	var longNames strings.Builder
	for index := range maxGroupCount {
		fmt.Fprintf(&longNames, "%0100d,%0100d,1\n", index, index)
	}
	for input, message := range map[string]string{
		inputHeader + longNames.String():                        "the distinct names need more than 3 MiB",
		twoSites + `A,x,"` + strings.Repeat("A,x,1\n", 690_000): "row 4: it is longer than 256 KiB",
		twoSites + strings.Repeat(",", 4_000_000):               "row 4: it is longer than 256 KiB",
		"site,item,qty" + strings.Repeat(",", 3_000):            "row 1: it has 2000 or more columns",
	} {
		guesttest.ExpectFailure(t, []byte(input), 1, message)
	}
}

func FuzzTallySupplies(f *testing.F) {
	for _, test := range validSheets {
		f.Add(test.input)
	}
	for _, test := range invalidSheets {
		f.Add(test.input)
	}
	f.Fuzz(func(t *testing.T, input string) { checkOutput(t, []byte(input)) })
}

// checkOutput checks that input gives either an error alone or output that is valid input.
func checkOutput(t *testing.T, input []byte) {
	var output bytes.Buffer
	if err := tallySupplies(bytes.NewReader(input), &output, io.Discard); err != nil {
		if output.Len() > 0 {
			t.Fatalf("output %q precedes the error %v", output.Bytes(), err)
		}
		return
	}
	if _, err := supply.ParseTotals(output.Bytes()); err != nil {
		t.Fatalf("the output cannot be parsed: %v", err)
	}
	// The apostrophe before a formula can push a name over the limit, and sorting can put "Total station" below an equal sum.
	err := tallySupplies(&output, io.Discard, io.Discard)
	if err != nil && !strings.Contains(err.Error(), "the limit is") && !strings.Contains(err.Error(), "may mark a total") && !strings.Contains(err.Error(), "sum of other sites") {
		t.Fatalf("the output is not valid input: %v", err)
	}
}
