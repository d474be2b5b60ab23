package main

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/count"
)

// questionsPath has a line for each input of the tests that asks a question or needs an answer: its ID, the keys or the
// arguments, and the input for a reader. An input without a line must need none, so a new or a lost question fails a test.
const questionsPath = "testdata/questions.tsv"

var updatesQuestions = flag.Bool("update-questions", false, "add the changed lines to "+questionsPath+"; review them, and delete the file first to drop unused ones")

// loadRecordedLines returns the lines by ID.
var loadRecordedLines = sync.OnceValue(func() map[string]string {
	content, _ := os.ReadFile(questionsPath) // without it, each case with a question fails
	lines := map[string]string{}
	for line := range strings.Lines(string(content)) {
		id, _, _ := strings.Cut(line, "\t")
		lines[id] = line
	}
	return lines
})

// identifyInput does not depend on the compression of a workbook.
func identifyInput(input []byte) (id, description string) {
	description = fmt.Sprintf("%.110q", bytes.ToValidUTF8(input, nil))
	if workbook, err := zip.NewReader(bytes.NewReader(input), int64(len(input))); err == nil {
		input, description = nil, "a workbook"
		for _, part := range workbook.File {
			input = fmt.Append(input, part.Name, part.CRC32)
		}
	} else if bytes.IndexByte(input, 0) >= 0 {
		description = "in UTF-16"
	}
	return fmt.Sprintf("%.5x", sha256.Sum256(input)), description
}

// getRecordedEntry returns the second field of the line of input, or "". It calls compute only to update that.
func getRecordedEntry(t *testing.T, kind string, input []byte, compute func(recorded string) string) string {
	t.Helper()
	hash, description := identifyInput(input)
	id, lines := kind+":"+hash, loadRecordedLines()
	if *updatesQuestions {
		recorded := getEntry(lines[id])
		delete(lines, id)
		if entry := compute(recorded); entry != "" {
			lines[id] = id + "\t" + entry + "\t" + description + "\n"
		}
		sorted := slices.SortedFunc(maps.Values(lines), func(a, b string) int {
			return strings.Compare(a[:len("asks")]+a[len(id):]+a, b[:len("asks")]+b[len(id):]+b)
		})
		if err := os.WriteFile(questionsPath, []byte(strings.Join(sorted, "")), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return getEntry(lines[id])
}

func getEntry(line string) string {
	_, fields, _ := strings.Cut(line, "\t")
	entry, _, _ := strings.Cut(fields, "\t")
	return entry
}

func getRecordedAnswers(t *testing.T, input []byte, expected string) []string {
	t.Helper()
	return strings.Fields(getRecordedEntry(t, "uses", input, func(recorded string) string {
		// A reviewed line has the answers that a person would give, which need not be the first that a search finds.
		arguments, isFound := searchAnswers(input, expected, supply.ParseOptions(strings.Fields(recorded)).Answers, 0)
		if unanswered, isCounted := searchAnswers(input, expected, nil, 0); !isFound || isCounted && unanswered == nil {
			arguments = findAnswers(input, expected)
		}
		return strings.Join(arguments, " ")
	}))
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
