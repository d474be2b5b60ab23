// Package count is the logic of tally. A node also links it, to learn a sheet's questions before it submits the job.
//
// Whatever could change a total has its meaning from an exact list (lists.go), an HXL hashtag or an answer. Anything else
// is a question, and a sheet with an open question has no totals. No list excludes a row, apart from a sheet's own total rows.
//
// The module and its input share a job's 8 MiB, so the functions whose inlining enlarges the module most are marked go:noinline.
//
// The invariant that a node relies on: reading a sheet again with only [Result.UsedOptions] gives the same result.
package count

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

const (
	// maxPreambleSize is how far into a CSV file the header row may end.
	maxPreambleSize = 64 << 10
	encodingAdvice  = `save the sheet as "CSV UTF-8" or xlsx`
)

// Result is one reading of a sheet.
type Result struct {
	// Template identifies the titles of the sheet's header, in any order. It is empty if there is no header.
	Template string
	// Questions has the open and the answered ones. Answers can reveal further questions.
	Questions []supply.Question
	// UsedOptions is the part of the options that the result depends on.
	UsedOptions supply.Options
	// MayUseAnswers is set unless the sheet has no question or rejected row, and no column or name whose answer could matter without one.
	MayUseAnswers bool
	// Err is nil while a question is open, because the answer may remove its cause.
	Err error
	// RejectedRows has the rows that Err names, if answers can repair them.
	RejectedRows []RejectedRow
	Report       supply.Report

	sums *accumulator
	mark decimalMark
}

// ReadSheet reads a CSV file or an xlsx workbook.
func ReadSheet(input io.Reader, options supply.Options) *Result {
	t, err := newTable(options)
	if err != nil {
		return &Result{Err: err}
	}
	buffered := bufio.NewReaderSize(input, 512)
	if signature, _ := buffered.Peek(4); string(signature) == "PK\x03\x04" {
		err = t.countWorkbook(buffered)
	} else {
		err = t.countCSV(buffered)
	}
	result := &Result{
		Template: t.template, Questions: t.listQuestions(), UsedOptions: t.usedOptions,
		MayUseAnswers: t.mayUseAnswers || len(t.questions)+len(t.rejectedRows) > 0,
	}
	if t.openCount == 0 && err != nil {
		result.Err, result.RejectedRows = err, t.rejectedRows
	} else if t.openCount == 0 {
		result.Report, result.sums, result.mark = t.makeReport(), t.sums, t.mark
	}
	return result
}

// IsCounted reports whether the sheet has neither an error nor an open question.
func (r *Result) IsCounted() bool { return r.sums != nil }

// DescribeFailure returns the stderr of a sheet that is not counted, and otherwise "".
func (r *Result) DescribeFailure() string {
	switch {
	case r.IsCounted():
		return ""
	case r.Err == nil:
		return formatOpenQuestions(r.Questions)
	case len(r.UsedOptions.Answers) > 0:
		return fmt.Sprintf("tally: %v\ntally: if an answer about this sheet is wrong, run `ceres answer --change`\n", r.Err)
	}
	return fmt.Sprintf("tally: %v\n", r.Err)
}

// formatOpenQuestions lists the questions that fit an outcome's stderr.
func formatOpenQuestions(questions []supply.Question) string {
	const advice = "tally: to answer, run `ceres answer`, or `ceres check tally FILE --answer KEY=VALUE`\n"
	var text strings.Builder
	for _, question := range questions {
		if !question.IsOpen() {
			continue
		}
		entry := "tally: question: " + question.Text + "\n" + formatChoices(question.Choices)
		if text.Len()+len(entry) > supply.MaxStderrSize-2*len(advice) {
			text.WriteString("tally: more questions follow\n")
			break
		}
		text.WriteString(entry)
	}
	return text.String() + advice
}

// formatChoices omits the texts of a long list, whose values are the roles of a column or the names of units.
func formatChoices(choices []supply.Choice) (text string) {
	const maxDescribedCount = 5
	if len(choices) > maxDescribedCount {
		for _, choice := range choices[1:] {
			text += "|" + choice.Value
		}
		return "  " + choices[0].FormatAnswer() + text + "\n"
	}
	for _, choice := range choices {
		text += "  " + choice.FormatAnswer() + ": " + choice.Text + "\n"
	}
	return text
}

// countCSV chooses the delimiter that gives the best header.
func (t *table) countCSV(input io.Reader) error {
	text := sheet.DecodeText(input)
	// A buffer of maxPreambleSize would take a tenth of a small sheet's time.
	content, err := io.ReadAll(io.LimitReader(text, maxPreambleSize))
	if err != nil {
		return err
	}
	preamble := string(content)
	if len(preamble) < maxPreambleSize {
		text = nil
	}
	if strings.IndexByte(preamble, 0) >= 0 {
		return errors.New("the input is not CSV text or an xlsx workbook without a password; " + encodingAdvice)
	}
	var best *header
	var bestDelimiter rune
	for _, delimiter := range ",;\t|" {
		if best != nil && (best.countListedRoles() == requiredRoleCount || !strings.ContainsRune(preamble, delimiter)) {
			continue
		}
		found, err := findHeader(sheet.NewCSVReader(preamble, nil, delimiter))
		if err != nil {
			return err
		}
		if found != nil && found.isBetterThan(best) {
			best, bestDelimiter = found, delimiter
		}
	}
	if best == nil {
		return errors.New("the input is empty: no header row names the columns site, item and quantity")
	}
	t.template, t.header = best.computeTemplate(), best
	return t.countRows(sheet.NewCSVReader(preamble, text, bestDelimiter))
}
