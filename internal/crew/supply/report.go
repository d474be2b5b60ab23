package supply

import (
	"fmt"
	"strconv"
	"strings"
)

// The prefixes of the lines of stderr that hold the fields of a Report.
const (
	dayPrefix        = "tally: read for the day "
	datesPrefix      = "tally: the rows are dated "
	datesSeparator   = " to "
	expiryPrefix     = "tally: the earliest expiry is "
	referencesPrefix = "tally: the references are "
	earlierPrefix    = "tally: the digest of the rows of earlier days is "
	partialPrefix    = "tally: the digests of parts of the rows are "
	rowsPrefix       = "tally: the digests of single rows are "
	omissionPrefix   = "tally: note: "
)

const (
	// MaxStderrSize is the size of the stderr that an outcome keeps.
	MaxStderrSize = 4 << 10
	// MaxReferencesSize bounds the references of a Report, each with a separator.
	MaxReferencesSize = 1 << 10
	// MaxRowDigests bounds the RowDigests of a Report.
	MaxRowDigests = 64
	digestBase    = 36
)

// Kind is what the title of a sheet's quantities says that they are. It is the first line of stderr, and empty for a neutral title.
type Kind string

// The values of Kind.
const (
	KindStock    Kind = "tally: the quantities are stock on hand\n"
	KindReceived Kind = "tally: the quantities were received\n"
)

// Omission is one line for a person, which names rows, columns or a worksheet
// that tally did not count, and the reason. It can quote the sheet's text.
type Omission string

// Report is what a successful run of tally says about a sheet besides its totals. Dates have the form YYYY-MM-DD, or are empty.
type Report struct {
	Kind Kind
	// Day is the day with which tally has compared the dates, so that a person has answered any question about them.
	Day string
	// FirstDate, LastDate and EarliestExpiry cover the counted rows.
	FirstDate, LastDate, EarliestExpiry string
	// References are the folded waybill numbers, sorted. They are empty unless each counted row has one and all fit stderr.
	References []string
	// EarlierDigest covers the deliveries that a running log has left out because they precede Day.
	EarlierDigest Digest
	// PartialDigests are the shortened digests of the rows without the first few, and without the last few,
	// if they are deliveries without dates or References.
	PartialDigests []uint32
	// RowDigests are the smallest shortened digests of single such rows, ascending, distinct and not 0.
	// They may be omitted if no two rows have one site, item and unit, because the totals are then the rows.
	RowDigests []uint32
	Omissions  []Omission
}

// FormatStderr returns at most MaxStderrSize bytes. It replaces the omissions that do not fit with their number.
func (r Report) FormatStderr() string {
	stderr := string(r.Kind)
	addLine := func(prefix, text string) {
		if text != "" {
			stderr += prefix + text + "\n"
		}
	}
	addLine(dayPrefix, r.Day)
	if r.FirstDate != "" {
		addLine(datesPrefix, r.FirstDate+datesSeparator+r.LastDate)
	}
	addLine(expiryPrefix, r.EarliestExpiry)
	addLine(referencesPrefix, strings.Join(r.References, " "))
	if r.EarlierDigest != 0 {
		addLine(earlierPrefix, strconv.FormatUint(uint64(r.EarlierDigest), digestBase))
	}
	addLine(partialPrefix, formatDigests(r.PartialDigests))
	addLine(rowsPrefix, formatDigests(r.RowDigests))
	const lastLineSize = 100
	for index, omission := range r.Omissions {
		if len(stderr)+len(omission) > MaxStderrSize-lastLineSize {
			addLine(omissionPrefix, fmt.Sprintf("%d more notes do not fit here", len(r.Omissions)-index))
			break
		}
		addLine(omissionPrefix, string(omission))
	}
	return stderr
}

func formatDigests(digests []uint32) string {
	fields := make([]string, len(digests))
	for index, digest := range digests {
		fields[index] = strconv.FormatUint(uint64(digest), digestBase)
	}
	return strings.Join(fields, " ")
}

func parseDigests(text string) (digests []uint32) {
	for field := range strings.FieldsSeq(text) {
		digest, _ := strconv.ParseUint(field, digestBase, 32)
		digests = append(digests, uint32(digest))
	}
	return digests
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
		} else if text, isFound := strings.CutPrefix(line, earlierPrefix); isFound {
			digest, _ := strconv.ParseUint(text, digestBase, 64)
			report.EarlierDigest = Digest(digest)
		} else if text, isFound := strings.CutPrefix(line, partialPrefix); isFound {
			report.PartialDigests = parseDigests(text)
		} else if text, isFound := strings.CutPrefix(line, rowsPrefix); isFound {
			report.RowDigests = parseDigests(text)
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
		return fmt.Sprintf("its deliveries are dated %s to %s, so another day than %s may have counted them", r.FirstDate,
			r.LastDate, day)
	case r.EarliestExpiry != "" && r.EarliestExpiry < day:
		return fmt.Sprintf("it counts goods that expired on %s, before %s", r.EarliestExpiry, day)
	}
	return ""
}

// ParseKind returns the kind that [Report.FormatStderr] has written.
func ParseKind(stderr string) Kind {
	for _, kind := range []Kind{KindStock, KindReceived} {
		if strings.HasPrefix(stderr, string(kind)) {
			return kind
		}
	}
	return ""
}

// ParseOmissions parses the stderr of a successful run of any version of tally.
func ParseOmissions(stderr string) (omissions []Omission) {
	for line := range strings.Lines(stderr) {
		if text, isOmission := strings.CutPrefix(line, omissionPrefix); isOmission {
			omissions = append(omissions, Omission(strings.TrimSuffix(text, "\n")))
		}
	}
	return omissions
}
