package count

import (
	"fmt"
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// skipReason says why a row is not counted.
type skipReason int

const (
	noReason skipReason = iota
	titleReason
	headerReason
	totalReason
	headingReason
	signatureReason
	emptyReason
	blankReason
	answerReason
	repeatReason
	otherDayReason
	expiredReason
	skipReasonCount
)

var skipReasonNames = [skipReasonCount]string{
	"", "the title", "a repeated header", "the sheet's own totals", "a heading", "a signature or date", "a row without an item",
	"an item without a quantity", "what a person has said does not count", "a repeated entry", "the entries of other days", "expired goods",
}

const (
	maxListedRowCount = 40
	// maxOmissionCount bounds the memory of the lines, of which about 50 fit an outcome's stderr.
	maxOmissionCount = 200
)

// omissionList records what a table leaves out, and the notes that it has read.
type omissionList struct {
	// rowNumbers has the first comma-separated numbers of rowCounts rows.
	rowNumbers [skipReasonCount][]byte
	rowCounts  [skipReasonCount]int
	// worksheetRowNumbers has all skipped rows of a worksheet in ascending order.
	worksheetRowNumbers []int
	lines               []supply.Omission
}

func (o *omissionList) addRow(reason skipReason, row *sheet.Row) {
	o.rowCounts[reason]++
	if o.rowCounts[reason] <= maxListedRowCount {
		o.rowNumbers[reason] = strconv.AppendInt(append(o.rowNumbers[reason], ", "...), int64(row.Number), 10)
	}
	// The formulas of a row that an answer leaves out must be right, because they may be the reason.
	if row.Delimiter == "" && reason < answerReason {
		o.worksheetRowNumbers = append(o.worksheetRowNumbers, row.Number)
	}
}

func (o *omissionList) addLine(format string, arguments ...any) {
	if line := supply.Omission(fmt.Sprintf(format, arguments...)); len(o.lines) < maxOmissionCount &&
		!slices.Contains(o.lines, line) {
		o.lines = append(o.lines, line)
	}
}

func (o *omissionList) listOmissions() (omissions []supply.Omission) {
	for reason, numbers := range o.rowNumbers {
		if len(numbers) == 0 {
			continue
		}
		text := "skipped " + skipReasonNames[reason] + " in row " + string(numbers[len(", "):])
		if unlistedCount := o.rowCounts[reason] - maxListedRowCount; unlistedCount > 0 {
			text += fmt.Sprintf(" and %d more", unlistedCount)
		}
		omissions = append(omissions, supply.Omission(text))
	}
	return append(omissions, o.lines...)
}
