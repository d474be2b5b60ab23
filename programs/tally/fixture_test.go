package main

import (
	"bytes"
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

// expectRefusals takes a part of the expected error for each input, unless questionsPath has its questions.
func expectRefusals(t *testing.T, messages map[string]string) {
	t.Helper()
	for input, message := range messages {
		expectQuestionOrError(t, []byte(input), message)
	}
}

func expectQuestionOrError(t *testing.T, input []byte, message string) {
	t.Helper()
	var keys []string
	for _, question := range listOpenQuestions(count.ReadSheet(bytes.NewReader(input), supply.Options{})) {
		keys, message = append(keys, question.Choices[0].Key), questionPrefix
	}
	actual := strings.Join(keys, " ")
	if expected := getRecordedEntry(t, "asks", input, func(string) string { return actual }); actual != expected {
		t.Errorf("input %.200q has the questions %q; expected %q", input, actual, expected)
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

// expectTotals takes the expected output rows for each input, with the answers that questionsPath has for it.
func expectTotals(t *testing.T, totals map[string]string) {
	t.Helper()
	for input, expected := range totals {
		expectOutput(t, input, expected, getRecordedAnswers(t, []byte(input), outputHeader+expected)...)
	}
}

// expectOutput checks the output rows of a job with exactly these arguments.
func expectOutput(t *testing.T, input, expected string, arguments ...string) {
	t.Helper()
	if result := guesttest.RunJob(t, []byte(input), arguments...); result.ExitCode != 0 || string(result.Output) != outputHeader+expected {
		t.Errorf("%.200q with %q gave %.200q, stderr %.300q; expected %.200q", input, arguments, result.Output, result.Stderr, expected)
	}
}

// requireOutput returns the output of a sheet that must count, with the answers that questionsPath has for it.
func requireOutput(t *testing.T, input []byte) []byte {
	t.Helper()
	result := guesttest.RunJob(t, input, getRecordedAnswers(t, input, "")...)
	if result.ExitCode != 0 {
		t.Fatalf("input %.200q gave exit code %d: %.500s", input, result.ExitCode, result.Stderr)
	}
	return result.Output
}
