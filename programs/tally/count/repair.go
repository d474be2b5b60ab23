package count

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// A repair is an answer about one file: repairKeyPrefix + ROW=skip, or repairKeyPrefix + ROW:COLUMN=TEXT.
// It is applied before any check, so the other cells of a workbook keep their formats, formulas and anomalies.
const repairKeyPrefix = supply.FileKeyPrefix + "repair:"

// RejectedRow is a row that an error names.
type RejectedRow struct {
	Number int
	// Key is that of the answer that leaves it out, and with a colon and a column's number, that of a cell.
	Key     string
	Problem string
	Cells   []RejectedCell
}

// RejectedCell is a cell of a RejectedRow. Role is "site", "item", "quantity", "unit", "date", "waybill", "expiry" or empty.
type RejectedCell struct{ Title, Role, Text string }

// cellRepair is the new text of the cell at index or, if that is -1, skipValue for the row.
type cellRepair struct {
	key, text string
	index     int
}

// parseRepairs returns the valid repairs among answers by row number, each in the order of their keys.
func parseRepairs(answers map[string]string) map[int][]cellRepair {
	var keys []string
	for key := range answers {
		if strings.HasPrefix(key, repairKeyPrefix) {
			keys = append(keys, key)
		}
	}
	if keys == nil {
		return nil
	}
	supply.SortStrings(keys)
	repairs := map[int][]cellRepair{}
	for _, key := range keys {
		rowText, columnText, isCell := strings.Cut(key[len(repairKeyPrefix):], ":")
		rowNumber, _ := strconv.Atoi(rowText)
		columnNumber, _ := strconv.Atoi(columnText)
		text := answers[key]
		isValid := !isCell && text == skipValue || columnNumber > 0 && columnNumber < maxColumnCount && text != "" &&
			strconv.Itoa(columnNumber) == columnText && len(text) <= maxCellSize && !strings.ContainsFunc(text, unicode.IsControl)
		if isValid && strconv.Itoa(rowNumber) == rowText {
			repairs[rowNumber] = append(repairs[rowNumber], cellRepair{key, text, columnNumber - 1})
		}
	}
	return repairs
}

// repairRow returns row as people have repaired it, or nil if it is left out. Each repair is an answered question.
func (t *table) repairRow(row *sheet.Row) *sheet.Row {
	for _, repair := range t.repairs[row.Number] {
		text, choice := fmt.Sprintf("Row %d could not be counted.", row.Number), "Leave it out"
		if repair.index >= 0 {
			text = fmt.Sprintf("In row %d, column %d of the file has %.60q.", row.Number, repair.index+1, row.GetText(repair.index))
			choice = fmt.Sprintf("Read it as %q", sheet.CleanText(repair.text))
		}
		t.ask(text, makeChoices(repair.key, repair.text, choice, "", "Undo the repair")...)
		if repair.index < 0 {
			t.omissions.addRow(answerReason, row)
			return nil
		}
		t.omissions.addLine("a person has changed %.60q in row %d to %.60q", row.GetText(repair.index), row.Number, sheet.CleanText(repair.text))
		row = row.ReplaceText(repair.index, repair.text)
	}
	// Emptying the last cells repairs a row that an unquoted delimiter has made too wide.
	for t.repairs[row.Number] != nil && len(row.Cells) > t.header.titleCount && row.GetText(len(row.Cells)-1) == "" {
		row.Cells = row.Cells[:len(row.Cells)-1]
	}
	return row
}

// describeRow returns what a person needs to repair row. A job only prints the error.
func (t *table) describeRow(row *sheet.Row, problem error) RejectedRow {
	if sheet.IsGuest {
		return RejectedRow{}
	}
	h := t.header
	described := RejectedRow{Number: row.Number, Key: repairKeyPrefix + strconv.Itoa(row.Number)}
	if problem != nil {
		described.Problem = problem.Error()
	}
	for index := range min(max(len(row.Cells), h.titleCount), maxColumnCount-1) {
		text := row.GetText(index)
		cell := RejectedCell{Text: strings.ToValidUTF8(strings.Clone(text[:min(len(text), 2*maxCellSize)]), "\ufffd")}
		if index < len(h.columns) {
			c := &h.columns[index]
			if cell.Title = c.title; c.role < singleRoleCount {
				cell.Role = roleNames[c.role]
			}
		}
		cell.Title = cmp.Or(cell.Title, fmt.Sprintf("Column %d", index+1))
		described.Cells = append(described.Cells, cell)
	}
	return described
}

// rejectRow returns problem with the row's number, and offers the row for a repair if it is below the header.
func (t *table) rejectRow(row *sheet.Row, problem error) error {
	if row.Number > t.header.rowNumber {
		t.rejectedRows = append(t.rejectedRows, t.describeRow(row, problem))
	}
	return fmt.Errorf("row %d: %w", row.Number, problem)
}

// rejectMarkRows offers the rows that an error about the decimal mark names.
func (t *table) rejectMarkRows(problem error) {
	for _, row := range t.markRows {
		if t.marks.counterexamples[decimalPoint].rowNumber == 0 || row.Number != t.marks.ambiguous.rowNumber {
			row.Problem = strings.TrimPrefix(problem.Error(), fmt.Sprintf("row %d: ", row.Number))
			t.rejectedRows = append(t.rejectedRows, row)
		}
	}
}
