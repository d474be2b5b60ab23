package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/internal/guesttest"
	"cepheid.example/ceres/programs/tally/count"
)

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
			expectTotals(t, map[string]string{input: test.expected})
		}
	}
}

func TestInvalidSheets(t *testing.T) {
	for _, test := range invalidSheets {
		expectQuestionOrError(t, []byte(test.input), test.message)
	}
}

func TestLargestSheet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	input := []byte("site;item;quantity received\n")
	totals := make([]big.Rat, maxGroupCount)
	for row := 0; len(input) < 4_280_000; row++ {
		index, hundredths := row*7%maxGroupCount, random.Int64N(100_000)
		input = fmt.Appendf(input, "Camp %03d;Item %02d;%d,%02d\n", index/100, index%100, hundredths/100, hundredths%100)
		totals[index].Add(&totals[index], big.NewRat(hundredths, 100))
	}
	expected := []byte(outputHeader)
	for index := range totals {
		total := strings.TrimSuffix(strings.TrimRight(totals[index].FloatString(2), "0"), ".")
		expected = fmt.Appendf(expected, "Camp %03d,Item %02d,%s,\n", index/100, index%100, total)
	}
	if output := requireOutput(t, input); !bytes.Equal(output, expected) {
		t.Errorf("output starts with %.200q; expected %.200q", output, expected)
	}
	expectQuestionOrError(t, append(input, "Another camp;x;1\n"...), "more than 20000 combinations")
}

func TestLargestFormExportFitsInMemory(t *testing.T) {
	input := []byte("site,item,Qty received,_uuid,District\n")
	for index := range maxIdentifierCount {
		input = fmt.Appendf(input, "Camp %d,Rice,%d,%036d,D%d\n", index%maxGroupCount, maxIdentifierCount+index, index, index%5)
	}
	if rowCount := bytes.Count(requireOutput(t, input), []byte("\n")); rowCount != maxGroupCount+1 {
		t.Errorf("the output has %d rows; expected %d", rowCount, maxGroupCount+1)
	}
	expectQuestionOrError(t, append(input, "Camp 0,Rice,1,u,D0\n"...), "more than 50000 submissions")
}

func TestSheetsPastALimitAreRefused(t *testing.T) {
	var longNames strings.Builder
	for index := range maxGroupCount {
		fmt.Fprintf(&longNames, "%0100d,%0100d,1\n", index, index)
	}
	for input, message := range map[string]string{
		inputHeader + longNames.String():                        "the distinct names need more than 5 MiB",
		twoSites + `A,x,"` + strings.Repeat("A,x,1\n", 690_000): "row 4: it is longer than 256 KiB",
		twoSites + strings.Repeat(",", 4_000_000):               "row 4: it is longer than 256 KiB",
		"site,item,qty" + strings.Repeat(",", 3_000):            "row 1: it has 2000 or more columns",
	} {
		expectQuestionOrError(t, []byte(input), message)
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

// checkOutput checks that a sheet that counts, after any answers, passes its self-check, gives the same
// output with only the options that it has used, and that this output is valid input.
func checkOutput(t *testing.T, input []byte) {
	options := supply.Options{Answers: map[string]string{}, Day: "2027-01-09"}
	result := count.ReadSheet(bytes.NewReader(input), options)
	for round := 0; round < 8 && listOpenQuestions(result) != nil; round++ {
		for _, question := range listOpenQuestions(result) {
			choice := question.Choices[(len(input)+round+len(question.Text))%len(question.Choices)]
			options.Answers[choice.Key] = choice.Value
		}
		result = count.ReadSheet(bytes.NewReader(input), options)
	}
	repeated := count.ReadSheet(bytes.NewReader(input), supply.ParseOptions(result.UsedOptions.FormatArguments()))
	if failure := result.DescribeFailure(); failure != repeated.DescribeFailure() && (result.IsCounted() || repeated.IsCounted()) {
		t.Fatalf("the failure is %q with %v, and %q with the used options", failure, options, repeated.DescribeFailure())
	} else if failure != "" {
		return
	}
	var output, repeatedOutput bytes.Buffer
	if err := errors.Join(result.WriteTotals(&output), repeated.WriteTotals(&repeatedOutput)); err != nil || output.String() != repeatedOutput.String() {
		t.Fatalf("the output is %q with %v, and %q with the used options; error %v", output.Bytes(), options, repeatedOutput.Bytes(), err)
	}
	if _, err := supply.ParseTotals(output.Bytes()); err != nil {
		t.Fatalf("the output cannot be parsed: %v", err)
	}
	// The apostrophe before a formula can push a name over the limit.
	if err := count.ReadSheet(&output, supply.Options{}).Err; err != nil && !strings.Contains(err.Error(), "the limit is") {
		t.Fatalf("the output is not valid input: %v", err)
	}
}
