package main

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/examples/tally/sheet"
)

// checkExpiry refuses a row whose expiry date precedes its own date. It compares
// only ISO dates and a workbook's stored dates, whose order is certain.
func checkExpiry(h *header, row *sheet.Row) error {
	if h.dateIndex < 0 || h.expiryIndex < 0 {
		return nil
	}
	areStored := row.GetProperties(h.dateIndex).IsNumber && row.GetProperties(h.expiryIndex).IsNumber
	date, expiry := trimTime(row.GetText(h.dateIndex), areStored), trimTime(row.GetText(h.expiryIndex), areStored)
	if (areStored && len(date) == len(expiry) || isISODate(date) && isISODate(expiry)) && expiry < date[:min(len(date), len(expiry))] {
		return fmt.Errorf("%s is earlier than %s; delete the row if it has expired, and otherwise clear that cell", h.describeColumn(h.expiryIndex), h.describeColumn(h.dateIndex))
	}
	return nil
}

func isISODate(text string) bool {
	return (len(text) == len("2006-01") || len(text) == len("2006-01-02")) && text[0] == '2' && text[4] == '-'
}

// trimTime returns a cell without its time of day.
func trimTime(text string, isStoredNumber bool) string {
	end := strings.LastIndexAny(text[:max(0, strings.IndexByte(text, ':'))], "T ")
	if isStoredNumber && !strings.HasPrefix(text, "0") {
		end = strings.IndexByte(text, '.')
	}
	if end > 0 {
		return text[:end]
	}
	return text
}
