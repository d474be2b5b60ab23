package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cepheid.example/ceres/internal/crew/supply"
)

// skipReason says why a row is not counted.
type skipReason int

const (
	titleReason skipReason = iota
	headerReason
	totalReason
	categoryReason
	signatureReason
	skipReasonCount
)

var skipReasonNames = [skipReasonCount]string{"the title", "a repeated header", "the sheet's own totals", "a category heading", "a signature or date"}

// maxListedColumnCount limits the columns that are named, because a form can have hundreds.
const maxListedColumnCount = 8

// omissionList records what a table leaves out.
type omissionList struct {
	// rowNumbers has comma-separated numbers.
	rowNumbers [skipReasonCount][]byte
	columns    []string
	// unlistedColumnCount counts the columns after the first maxListedColumnCount.
	unlistedColumnCount int
	// allRowNumbers has the rows of rowNumbers in ascending order.
	allRowNumbers []int
}

func (o *omissionList) addRow(reason skipReason, rowNumber int) {
	// supply.FormatStderr refuses a list that has reached this size.
	if len(o.rowNumbers[reason]) <= supply.MaxOmissionsSize {
		o.rowNumbers[reason] = strconv.AppendInt(append(o.rowNumbers[reason], ", "...), int64(rowNumber), 10)
		o.allRowNumbers = append(o.allRowNumbers, rowNumber)
	}
}

// addColumn records a column and its first cell, if it is another quantity or its meaning is unknown.
func (o *omissionList) addColumn(h *header, index int, first cellReference) {
	c := h.getColumn(index)
	c.isListed = true
	switch {
	case c.role != quantityRole && (c.distinction != unknownDistinction || c.words.has(statusWord)) && !c.words.has(expiryWord|conditionWord):
	case slices.ContainsFunc(o.columns, func(text string) bool { return strings.HasPrefix(text, h.describeColumn(index)+" ") }): // under an earlier header
	case len(o.columns) < maxListedColumnCount:
		o.columns = append(o.columns, fmt.Sprintf("%s with %.40q in row %d", h.describeColumn(index), first.text, first.rowNumber))
	default:
		o.unlistedColumnCount++
	}
}

func (o *omissionList) listOmissions() (omissions []supply.Omission) {
	for reason, numbers := range o.rowNumbers {
		if len(numbers) > 0 {
			omissions = append(omissions, supply.Omission("skipped "+skipReasonNames[reason]+" in row "+string(numbers[len(", "):])))
		}
	}
	if len(o.columns) == 0 {
		return omissions
	}
	text := "did not use " + strings.Join(o.columns, ", ")
	if o.unlistedColumnCount > 0 {
		text += fmt.Sprintf(" and %d more", o.unlistedColumnCount)
	}
	return append(omissions, supply.Omission(text))
}
