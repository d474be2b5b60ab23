//go:build !wasm

package supply

import (
	"fmt"
	"strings"
)

// The prefixes of the lines of stderr that hold the fields of a Report.
const (
	dayPrefix        = "tally: read for the day "
	datesPrefix      = "tally: the rows are dated "
	datesSeparator   = " to "
	expiryPrefix     = "tally: the earliest expiry is "
	referencesPrefix = "tally: the references are "
)

// Report is what a successful run of tally says about a sheet besides its totals. Dates have the form YYYY-MM-DD, or are empty.
type Report struct {
	Kind Kind
	// Day is the day with which tally has compared the dates, so that a person has answered any question about them.
	Day string
	// FirstDate, LastDate and EarliestExpiry cover the counted rows.
	FirstDate, LastDate, EarliestExpiry string
	// References are the folded waybill numbers, sorted. They are empty unless each counted row has one and all fit stderr.
	References []string
	Omissions  []Omission
}

// ParseReport parses the stderr of a successful run of any version of tally.
func ParseReport(stderr string) Report {
	report := Report{Kind: ParseKind(stderr), Omissions: ParseOmissions(stderr)}
	for line := range strings.SplitSeq(stderr, "\n") {
		if text, isFound := strings.CutPrefix(line, dayPrefix); isFound {
			report.Day = text
		} else if text, isFound := strings.CutPrefix(line, datesPrefix); isFound {
			report.FirstDate, report.LastDate, _ = strings.Cut(text, datesSeparator)
		} else if text, isFound := strings.CutPrefix(line, expiryPrefix); isFound {
			report.EarliestExpiry = text
		} else if text, isFound := strings.CutPrefix(line, referencesPrefix); isFound {
			report.References = strings.Fields(text)
		}
	}
	return report
}

// CheckDay returns the reason why the sheet may not count on day as it is, or "". isDelivery is what its sender has said.
func (r Report) CheckDay(day string, isDelivery bool) string {
	isDelivery = r.Kind == KindReceived || isDelivery && r.Kind != KindStock
	switch {
	case day == "" || day == r.Day:
		return ""
	case isDelivery && r.FirstDate != "" && (r.FirstDate != day || r.LastDate != day):
		return fmt.Sprintf("its deliveries are dated %s to %s, so another day than %s may have counted them", r.FirstDate, r.LastDate, day)
	case r.EarliestExpiry != "" && r.EarliestExpiry < day:
		return fmt.Sprintf("it counts goods that expired on %s, before %s", r.EarliestExpiry, day)
	}
	return ""
}
