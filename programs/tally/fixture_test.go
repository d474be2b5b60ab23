package main

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/internal/guesttest"
	"cepheid.example/ceres/programs/tally/count"
)

// The limits of README.md.
const (
	maxGroupCount      = 20_000
	maxIdentifierCount = 50_000
)

const (
	inputHeader    = "site,item,quantity\n"
	deliveryHeader = "site,item,quantity received\n"
	outputHeader   = supply.OutputHeader
	questionPrefix = "tally: question: "
)

func TestMain(m *testing.M) { guesttest.RunTests(m, "tally") }

// expectRefusal checks that the job has no output, and that its stderr has message, which is a part of an error or of an open question.
func expectRefusal(t *testing.T, input []byte, message string, arguments ...string) {
	t.Helper()
	result := guesttest.RunJob(t, input, arguments...)
	if result.ExitCode != 1 || len(result.Output) > 0 || !strings.Contains(string(result.Stderr), message) {
		t.Errorf("input %.200q gave exit code %d, output %.200q, stderr %.300q; expected 1 and %q", input, result.ExitCode, result.Output, result.Stderr, message)
	}
}

// expectRefusals takes a part of the expected error for each input. An open question may take the place of the error.
func expectRefusals(t *testing.T, messages map[string]string) {
	t.Helper()
	for input, message := range messages {
		expectQuestionOrError(t, []byte(input), message)
	}
}

func expectQuestionOrError(t *testing.T, input []byte, message string) {
	t.Helper()
	if listOpenQuestions(count.ReadSheet(bytes.NewReader(input), supply.Options{})) != nil {
		message = questionPrefix
	}
	expectRefusal(t, input, message)
}

func listOpenQuestions(result *count.Result) (open []supply.Question) {
	for _, question := range result.Questions {
		if question.IsOpen() {
			open = append(open, question)
		}
	}
	return open
}

// findAnswers returns the arguments with which a sheet has the expected output, by trying the choices
// of its open questions, or nil. An empty expected stands for any output.
func findAnswers(input []byte, expected string) []string {
	const maxChangeCount = 3
	for changeCount := range maxChangeCount + 1 {
		if arguments, isFound := searchAnswers(input, expected, nil, changeCount); isFound {
			return arguments
		}
	}
	return nil
}

// searchAnswers gives at most changeCount answers other than those that count the rows as they are.
func searchAnswers(input []byte, expected string, answers map[string]string, changeCount int) (arguments []string, isFound bool) {
	result := count.ReadSheet(bytes.NewReader(input), supply.Options{Answers: answers})
	var output strings.Builder
	if result.IsCounted() && result.WriteTotals(&output) == nil {
		return result.UsedOptions.FormatArguments(), expected == "" || output.String() == expected
	}
	open := listOpenQuestions(result)
	if open == nil {
		return nil, false
	}
	for _, choice := range open[0].Choices {
		remainingCount := changeCount
		if !slices.Contains([]string{"ignore", "count", "add"}, choice.Value) {
			remainingCount--
		}
		if remainingCount < 0 || answers[choice.Key] != "" {
			continue
		}
		next := map[string]string{choice.Key: choice.Value}
		maps.Copy(next, answers)
		if arguments, isFound = searchAnswers(input, expected, next, remainingCount); isFound {
			return arguments, true
		}
	}
	return nil, false
}

// expectTotals takes the expected output rows for each input, which may need answers.
func expectTotals(t *testing.T, totals map[string]string) {
	t.Helper()
	for input, expected := range totals {
		expectOutput(t, input, expected, findAnswers([]byte(input), outputHeader+expected)...)
	}
}

// expectOutput checks the output rows of a job with exactly these arguments.
func expectOutput(t *testing.T, input, expected string, arguments ...string) {
	t.Helper()
	if result := guesttest.RunJob(t, []byte(input), arguments...); result.ExitCode != 0 || string(result.Output) != outputHeader+expected {
		t.Errorf("%.200q with %q gave %.200q, stderr %.300q; expected %.200q", input, arguments, result.Output, result.Stderr, expected)
	}
}

// requireOutput returns the output of a sheet that must count, after the answers that change least.
func requireOutput(t *testing.T, input []byte) []byte {
	t.Helper()
	result := guesttest.RunJob(t, input, findAnswers(input, "")...)
	if result.ExitCode != 0 {
		t.Fatalf("input %.200q gave exit code %d: %.500s", input, result.ExitCode, result.Stderr)
	}
	return result.Output
}
