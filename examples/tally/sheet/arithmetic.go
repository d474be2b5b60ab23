package sheet

import (
	"math"
	"strconv"
	"strings"
)

// maxEvaluatedSize bounds the time and the recursion of an evaluation.
const maxEvaluatedSize = 128

// evaluator computes +, -, *, / and SUM of numbers and the cells of one row. Anything else gives NaN.
type evaluator struct {
	remainingText string
	row           *Row
	// rowNumber is that of the formula's text, and columnOffset is added to its relative references.
	rowNumber, columnOffset int
}

func (e *evaluator) evaluateFormula() float64 {
	result := e.readSum()
	if e.remainingText != "" {
		return math.NaN()
	}
	return result
}

func (e *evaluator) skipPrefix(prefix string) (isFound bool) {
	e.remainingText, isFound = strings.CutPrefix(strings.TrimLeft(e.remainingText, " "), prefix)
	return isFound
}

func (e *evaluator) readSum() float64 {
	result := e.readProduct()
	for {
		switch {
		case e.skipPrefix("+"):
			result += e.readProduct()
		case e.skipPrefix("-"):
			result -= e.readProduct()
		default:
			return result
		}
	}
}

func (e *evaluator) readProduct() float64 {
	result := e.readOperand()
	for {
		switch {
		case e.skipPrefix("*"):
			result *= e.readOperand()
		case e.skipPrefix("/"):
			result /= e.readOperand()
		default:
			return result
		}
	}
}

func (e *evaluator) readOperand() (result float64) {
	switch {
	case e.skipPrefix("+"):
		return e.readOperand()
	case e.skipPrefix("-"):
		return -e.readOperand()
	case e.skipPrefix("("):
		result = e.readSum()
	case e.skipPrefix("SUM("):
		result = e.readArgument()
		for e.skipPrefix(",") {
			result += e.readArgument()
		}
	default:
		token := e.readToken()
		if index := e.findColumn(token); index >= 0 {
			return e.getNumber(index)
		}
		return parseNumber(token)
	}
	if !e.skipPrefix(")") {
		return math.NaN()
	}
	return result
}

// readArgument reads a range or an expression.
func (e *evaluator) readArgument() (result float64) {
	text := e.remainingText
	firstIndex := e.findColumn(e.readToken())
	if !e.skipPrefix(":") {
		e.remainingText = text
		return e.readSum()
	}
	lastIndex := e.findColumn(e.readToken())
	if firstIndex < 0 || lastIndex < firstIndex {
		return math.NaN()
	}
	for index := firstIndex; index <= min(lastIndex, len(e.row.Cells)-1); index++ {
		result += e.getNumber(index)
	}
	return result
}

func (e *evaluator) readToken() (token string) {
	size := strings.IndexAny(e.remainingText, "+-*/(),: ")
	if size < 0 {
		size = len(e.remainingText)
	}
	token, e.remainingText = e.remainingText[:size], e.remainingText[size:]
	return token
}

// findColumn returns the column index of a reference to the row, or a negative number.
func (e *evaluator) findColumn(token string) int {
	reference, isAbsolute := strings.CutPrefix(token, "$")
	index, rowNumber := parseReference(reference)
	switch {
	case index < 0 || rowNumber != e.rowNumber:
		return -1
	case isAbsolute:
		return index
	}
	return index + e.columnOffset
}

func (e *evaluator) getNumber(index int) float64 {
	switch properties := e.row.GetProperties(index); {
	case properties.IsMerged:
	case properties.IsNumber:
		return parseNumber(e.row.Cells[index])
	case index >= len(e.row.Cells) || e.row.Cells[index] == "":
		return 0
	}
	return math.NaN()
}

func parseNumber(text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return math.NaN()
	}
	return number
}
