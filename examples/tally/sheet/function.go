package sheet

import (
	"math"
	"slices"
	"strings"
)

// argument is an evaluated argument of a function.
type argument struct {
	value float64
	// isRange means that value is the sum of several cells.
	isRange bool
	// isEmptyText marks the literal "", which cannot be the source of a saved number.
	isEmptyText bool
}

// readCall reads the arguments of the function name, and its closing parenthesis.
func (e *evaluator) readCall(name string) float64 {
	arguments := make([]argument, 0, 4)
	for len(arguments) == 0 || e.skipPrefix(",") {
		next := argument{value: math.NaN()}
		if index := strings.IndexAny(e.remainingText, `:,()"`); index >= 0 && e.remainingText[index] == ':' {
			next.value, next.isRange = e.readCells(true), true
		} else if next.isEmptyText = e.skipPrefix(`""`); !next.isEmptyText {
			next.value = e.readComparison()
		}
		arguments = append(arguments, next)
	}
	if !e.skipPrefix(")") {
		return math.NaN()
	}
	return applyFunction(name, arguments)
}

// applyFunction returns NaN for an unknown function. It requires one argument at least.
func applyFunction(name string, arguments []argument) float64 {
	result, count := arguments[0].value, len(arguments)
	switch {
	case name != "SUM" && slices.ContainsFunc(arguments, func(a argument) bool { return a.isRange }):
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
	case name == "IF" && count == 3:
		if result == 0 || math.IsNaN(result) && arguments[1].isEmptyText {
			return arguments[2].value
		} else if arguments[2].isEmptyText || !math.IsNaN(result) {
			return arguments[1].value
		}
	case name == "IFERROR" && count == 2:
		if math.IsInf(result, 0) {
			return arguments[1].value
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
	left := e.readSum()
	allowsLess, allowsGreater, allowsEqual := e.skipPrefix("<"), e.skipPrefix(">"), e.skipPrefix("=")
	if !allowsLess && !allowsGreater && !allowsEqual {
		return left
	}
	const tolerance = 1e-7 // a cell's value is the difference of two running sums
	switch difference := left - e.readSum(); {
	case math.IsNaN(difference):
		return difference
	case allowsLess && difference < -tolerance, allowsGreater && difference > tolerance, allowsEqual && math.Abs(difference) <= tolerance:
		return 1
	}
	return 0
}
