package sheet

import (
	"math"
	"slices"
	"strings"
)

// sumTolerance allows for a cell's value being the difference of two running sums.
const sumTolerance = 1e-7

// argument is an evaluated argument of a function.
type argument struct {
	value float64
	// isRange means that value is the sum of several cells.
	isRange bool
	// isIgnored marks a reference to text or an empty cell in MIN or MAX.
	isIgnored bool
	text      textHash
}

// readCall reads the arguments of the function name, and its closing parenthesis.
func (e *evaluator) readCall(name string) float64 {
	if e.isTextSaved && e.readLookup(name) {
		return math.NaN()
	}
	arguments := make([]argument, 0, 4)
	for len(arguments) == 0 || e.skipPrefix(",") {
		next, start := argument{value: math.NaN()}, *e
		if index := strings.IndexAny(e.remainingText, `:,()"`); index >= 0 && e.remainingText[index] == ':' {
			next.value, next.isRange = e.readCells(true), true
		} else {
			next.value = e.readComparison()
			next.text = e.text
		}
		if name == "IFERROR" && len(arguments) == 0 && next.text == errorText && e.hasReadOnlyReference(&start) {
			e.hasReadError = start.hasReadError
		}
		if name == "SUM" && math.IsInf(next.value, 0) && e.hasReadOnlyReference(&start) {
			next.value = 0 // SUM ignores text
		}
		if (name == "MIN" || name == "MAX") && !next.isRange && e.hasReadOnlyReference(&start) {
			next.isIgnored = e.isRangeEmpty || math.IsInf(next.value, 0) && next.text != errorText
		}
		arguments = append(arguments, next)
	}
	result := argument{value: math.NaN()}
	if name == "IF" && len(arguments) == 2 {
		arguments = append(arguments, argument{}) // FALSE
	}
	if e.skipPrefix(")") {
		result = e.selectResult(name, arguments)
	}
	e.text = result.text
	return result.value
}

// selectResult returns the argument that IF or IFERROR selects, or the result of another function.
func (e *evaluator) selectResult(name string, arguments []argument) argument {
	switch first := arguments[0]; {
	case name != "SUM" && slices.ContainsFunc(arguments, func(a argument) bool { return a.isRange }):
	case name == "IF" && math.IsInf(first.value, 0):
		return argument{value: first.value}
	case name == "IF" && len(arguments) == 3:
		// Empty text cannot be the source of a saved number.
		isKnown := !math.IsNaN(first.value)
		if math.Abs(first.value) <= sumTolerance || !isKnown && !e.isTextSaved && arguments[1].text == emptyText {
			return arguments[2]
		} else if isKnown || !e.isTextSaved && arguments[2].text == emptyText {
			return arguments[1]
		}
	case name == "IFERROR" && len(arguments) == 2:
		if math.IsInf(first.value, 0) && first.text <= errorText {
			return arguments[1]
		}
		return first
	case (name == "UPPER" || name == "LOWER" || name == "PROPER") && first.text > unknownText: // a textHash ignores letter case
		return first
	default:
		return argument{value: applyFunction(name, arguments)}
	}
	return argument{value: math.NaN()}
}

// hasReadOnlyReference reports whether e has read one reference and no operator since it equalled start.
func (e *evaluator) hasReadOnlyReference(start *evaluator) bool {
	text := strings.TrimLeft(start.remainingText[:len(start.remainingText)-len(e.remainingText)], " ")
	if strings.HasPrefix(text, "'") {
		_, text, _ = strings.Cut(text, "'!") // a worksheet's name may have an operator
	}
	return e.rangeCount == start.rangeCount+1 && !strings.ContainsAny(text, "+-*/(%<>=")
}

// applyFunction returns NaN for an unknown function.
func applyFunction(name string, arguments []argument) float64 {
	if arguments = slices.DeleteFunc(arguments, func(a argument) bool { return a.isIgnored }); len(arguments) == 0 {
		return 0
	}
	result, count := arguments[0].value, len(arguments)
	switch {
	case name == "SUM" || name == "MAX" || name == "MIN":
		for _, next := range arguments[1:] {
			switch name {
			case "SUM":
				result += next.value
			case "MAX":
				result = max(result, next.value)
			default:
				result = min(result, next.value)
			}
		}
		return result
	case name == "ROUND" && count == 2 && !math.IsNaN(arguments[1].value):
		scale := math.Pow10(int(arguments[1].value))
		return math.Round(result*scale*(1+1e-15)) / scale // a spreadsheet rounds 15 decimal digits
	}
	return math.NaN()
}

// readComparison reads an expression, or compares two and returns 1 or 0.
func (e *evaluator) readComparison() float64 {
	start := *e
	left := e.readSum()
	isReference, leftText := e.hasReadOnlyReference(&start), e.text
	allowsLess, allowsGreater, allowsEqual := e.skipPrefix("<"), e.skipPrefix(">"), e.skipPrefix("=")
	if !allowsLess && !allowsGreater && !allowsEqual {
		return left
	}
	difference := 1.0
	if !isReference || allowsLess != allowsGreater || !e.skipPrefix(`""`) {
		right := e.readSum()
		if math.IsInf(left, 0) && leftText == noText || math.IsInf(right, 0) && e.text == noText {
			e.text = noText
			return math.Inf(1) // an error propagates
		}
		difference = left - right
		if leftText == errorText || e.text == errorText {
			difference = math.NaN()
		} else if allowsLess == allowsGreater && leftText > emptyText && e.text > emptyText && !leftText.isSimilar(e.text) {
			difference = 1 // equal hashes can still differ in spaces
		}
	} else if e.isRangeEmpty {
		difference = 0
	}
	e.text = noText
	switch {
	case math.IsNaN(difference):
		return difference
	case allowsLess && difference < -sumTolerance, allowsGreater && difference > sumTolerance, allowsEqual && math.Abs(difference) <= sumTolerance:
		return 1
	}
	return 0
}
