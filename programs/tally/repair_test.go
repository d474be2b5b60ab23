package main

import (
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/internal/guesttest"
	"cepheid.example/ceres/programs/tally/count"
)

func TestRejectedRowsCanBeRepaired(t *testing.T) {
	for _, test := range []struct {
		name, input string
		rowNumbers  []int
		repairs     map[string]string
		expected    string
	}{
		{"a quantity and an item", inputHeader + "A,x,abt 50\nA,y,1\nA,,2\n", []int{2, 4},
			map[string]string{"2:3": "50", "4:2": "=z, 5%2C"}, "A,\"'=z, 5%2C\",2,\nA,x,50,\nA,y,1,\n"},
		{"a row that is left out", inputHeader + "A,x,many\nA,y,1\n", []int{2}, map[string]string{"2": "skip"}, "A,y,1,\n"},
		{"an unquoted comma", inputHeader + "A,y,1\nA,x,1,200\n", []int{3}, map[string]string{"3:3": "1200", "3:4": " "}, "A,x,1200,\nA,y,1,\n"},
		{"an unclear mark", inputHeader + "A,x,1.234\nA,y,7\n", []int{2}, map[string]string{"2:3": "1234"}, "A,x,1234,\nA,y,7,\n"},
		{"two marks", "site;item;qty\nA;x;1.5\nA;y;1.000\nA;z;2,5\n", []int{2, 4}, map[string]string{"4:3": "2.5"}, "A,x,1.5,\nA,y,1,\nA,z,2.5,\n"},
		{"a workbook", string(makeWorkbook(inputHeader + "A,x,many\nA,y,1.234").encodeFile(t)), []int{2},
			map[string]string{"2:3": "5"}, "A,x,5,\nA,y,1.2340,\n"},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := count.ReadSheet(strings.NewReader(test.input), supply.Options{})
			var rowNumbers []int
			for _, row := range result.RejectedRows {
				if rowNumbers = append(rowNumbers, row.Number); row.Problem == "" || row.Cells[2].Role != "quantity" {
					t.Errorf("the rejected row is %+v; expected its problem and its roles", row)
				}
			}
			if !slices.Equal(rowNumbers, test.rowNumbers) || !result.MayUseAnswers {
				t.Fatalf("the rejected rows are %v, and MayUseAnswers is %v; expected %v and true", rowNumbers, result.MayUseAnswers, test.rowNumbers)
			}
			options := supply.Options{Answers: map[string]string{}}
			for cell, text := range test.repairs {
				options.Answers["file:repair:"+cell] = text
			}
			expectOutput(t, test.input, test.expected, count.ReadSheet(strings.NewReader(test.input), options).UsedOptions.FormatArguments()...)
		})
	}
}

func TestRepairIsReportedAndChecked(t *testing.T) {
	input := []byte(inputHeader + "A,x,abt 50\n")
	if stderr := string(guesttest.RunJob(t, input, "--answers=file:repair:2:3=50").Stderr); !strings.Contains(stderr, `has changed "abt 50" in row 2 to "50"`) {
		t.Errorf("stderr is %q; expected a note about the repair", stderr)
	}
	expectRefusal(t, input, `the quantity "fifty"`, "--answers=file:repair:2:3=fifty")
	expectRefusal(t, input, `the quantity "abt 50"`, "--answers=file:repair:1:3=item,file:repair:2:0=5,file:repair:02:3=5,file:repair:2=5")
}
