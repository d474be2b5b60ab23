package sheet

import "math/bits"

// Anomaly is a set of reasons why a person may not see a cell as it is stored.
type Anomaly uint16

// The anomalies, in the order of anomalyMessages.
const (
	Uncalculated Anomaly = 1 << iota
	Stale
	Volatile
	StruckOut
	HiddenColumn
	Invisible
	ConditionallyFormatted
	ReformattedText
	RaisedDigit
	MixedDigits
)

const recalculationAdvice = "recalculate the workbook in a spreadsheet program and save it, or paste the results as values"

var anomalyMessages = [...]string{
	"is a formula without a saved result; " + recalculationAdvice,
	"is a formula whose saved result may be out of date; turn on automatic calculation, " + recalculationAdvice,
	"is a formula that depends on the time, on chance or on another file; paste its result as a value",
	"is struck out, wholly or in part; delete what no longer applies, or clear the format to count it",
	"is in a hidden column; show the column to count it, or delete it",
	"may be invisible, because of its color or size; clear the format to count it, or delete it",
	"has a conditional format that can strike it out, hide it or change its number format; delete that rule, and any row that it cancels",
	"has a format that displays other text; clear the format and type what it should say",
	"has a superscript or subscript digit; delete the digit, or clear the format",
	"has digits in different fonts, which may be two numbers; type it again",
}

// Describe returns a predicate and advice for the first anomaly of a set that is not empty.
func (a Anomaly) Describe() string { return anomalyMessages[bits.TrailingZeros16(uint16(a))] }
