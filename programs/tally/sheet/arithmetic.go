package sheet

import (
	"math"
	"slices"
	"strconv"
	"strings"
)

// maxEvaluatedSize bounds the time and the recursion of an evaluation.
const maxEvaluatedSize = 256

const delimiters = `+-*/(),: <>=%"[`

// isDelimiter spares each token the set that strings.IndexAny builds.
var isDelimiter = func() (set [256]bool) {
	for _, character := range []byte(delimiters) {
		set[character] = true
	}
	return set
}()

// evaluator computes +, -, *, /, comparisons and the functions of applyFunction from numbers and the saved values
// of cells. Anything else gives NaN.
type evaluator struct {
	remainingText string
	recalculation *recalculation
	worksheet     *Worksheet
	// rowOffset and columnOffset are added to the relative references of a shared formula.
	rowOffset, columnOffset int
	isDeferred              bool
	// rangeCount counts the ranges and cells that have been read, and isRangeEmpty describes the last.
	rangeCount   int
	isRangeEmpty bool
	// text is the value of the last expression, if that is text.
	text textHash
	// isTextSaved means that the saved result is text.
	isTextSaved bool
	// isOperand means that the cell is a number or a counted quantity, and not other text such as a name.
	isOperand bool
	// Excel takes the result "" for an error in arithmetic, and other spreadsheets for 0.
	isEmptyTextAnError, hasReadEmptyText bool
	// hasReadError means that an error cell was read where its propagation is not modelled.
	hasReadError, hasReadDiscardedRow bool
	// column and rowNumber locate the formula's cell.
	rowNumber int
	column    *numberColumn
}

func (e *evaluator) evaluateFormula() float64 {
	result := e.readSum()
	if e.remainingText != "" {
		e.text = noText
		return math.NaN()
	}
	return result
}

// applyOperator propagates an error, which is infinite. Text that is no number and a division by 0 are errors.
func (e *evaluator) applyOperator(left float64, operator byte, right float64) float64 {
	e.text = noText
	switch {
	case math.IsInf(left, 0), math.IsInf(right, 0), operator == '/' && right == 0:
		return math.Inf(1)
	case operator == '+':
		return left + right
	case operator == '-':
		return left - right
	case operator == '*':
		return left * right
	}
	return left / right
}

//go:noinline
func (e *evaluator) skipPrefix(prefix string) (isFound bool) {
	for e.remainingText != "" && e.remainingText[0] == ' ' {
		e.remainingText = e.remainingText[1:]
	}
	if prefix != "" && (e.remainingText == "" || e.remainingText[0] != prefix[0]) {
		return false
	}
	e.remainingText, isFound = strings.CutPrefix(e.remainingText, prefix)
	return isFound
}

func (e *evaluator) readSum() float64 {
	result := e.readProduct()
	for {
		switch {
		case e.skipPrefix("+"):
			result = e.applyOperator(result, '+', e.readProduct())
		case e.skipPrefix("-"):
			result = e.applyOperator(result, '-', e.readProduct())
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
			result = e.applyOperator(result, '*', e.readOperand())
		case e.skipPrefix("/"):
			result = e.applyOperator(result, '/', e.readOperand())
		default:
			return result
		}
	}
}

func (e *evaluator) readOperand() (result float64) {
	e.text = noText
	switch {
	case e.skipPrefix("+"):
		return e.readOperand()
	case e.skipPrefix("-"):
		return e.applyOperator(0, '-', e.readOperand())
	case e.skipPrefix("("):
		result = e.readSum()
		if !e.skipPrefix(")") {
			e.text = noText
			return math.NaN()
		}
	case e.skipPrefix(`"`):
		var literal string
		literal, e.remainingText, _ = strings.Cut(e.remainingText, `"`)
		e.text = hashText(literal)
		return math.NaN()
	default:
		result = e.readNamedOperand()
	}
	if e.skipPrefix("%") {
		return e.applyOperator(result, '/', 100)
	}
	return result
}

// readNamedOperand reads a call, a cell of a table such as Stock[[#This Row],[In]], a reference or a number.
func (e *evaluator) readNamedOperand() float64 {
	text := e.remainingText
	switch name := e.readToken(); {
	case !strings.HasPrefix(name, "'") && e.skipPrefix("("):
		return e.readCall(name)
	case e.skipPrefix("[[#This Row],["):
		name, e.remainingText, _ = strings.Cut(e.remainingText, "]]")
		index := slices.Index(e.recalculation.counted.Titles, CleanText(name))
		if index < 0 || e.worksheet != e.recalculation.worksheet {
			return math.NaN()
		}
		return e.sumRange(e.worksheet, index, index, e.rowNumber, e.rowNumber)
	}
	e.remainingText = text
	return e.readCells(false)
}

// readCells reads a number or a reference, or sums a range if isRange.
func (e *evaluator) readCells(isRange bool) float64 {
	worksheet, token := e.readWorksheet(), e.readToken()
	firstIndex, firstRowNumber := e.resolveReference(token)
	if firstIndex < 0 && !isRange {
		return parseNumber(token)
	}
	lastIndex, lastRowNumber := firstIndex, firstRowNumber
	if isRange && e.skipPrefix(":") {
		lastIndex, lastRowNumber = e.resolveReference(e.readToken())
	}
	if worksheet == nil || firstIndex < 0 || lastIndex < firstIndex || lastRowNumber < firstRowNumber {
		return math.NaN()
	}
	return e.sumRange(worksheet, firstIndex, lastIndex, firstRowNumber, lastRowNumber)
}

func (e *evaluator) sumRange(worksheet *Worksheet, firstIndex, lastIndex, firstRowNumber, lastRowNumber int) (sum float64) {
	table := e.recalculation.loadTable(worksheet)
	if lastRowNumber > table.lastRowNumber {
		e.isDeferred = true
		return math.NaN()
	}
	e.rangeCount, e.isRangeEmpty = e.rangeCount+1, true
	if firstRowNumber <= table.discardedRowNumber {
		if firstIndex == lastIndex && firstIndex < len(table.columns) {
			e.text, e.isRangeEmpty = table.columns[firstIndex].getText(firstRowNumber), false
			e.addSource(table.columns[firstIndex])
		}
		e.hasReadDiscardedRow = e.hasReadDiscardedRow || e.isOperand || e.text <= emptyText || firstIndex != lastIndex || firstRowNumber != lastRowNumber
		return math.NaN()
	}
	for index := firstIndex; index <= min(lastIndex, len(table.columns)-1); index++ {
		source := table.columns[index]
		value, isEmpty := source.sumCells(firstRowNumber, lastRowNumber)
		if firstIndex == lastIndex || !math.IsInf(value, 0) {
			sum += value
		}
		e.isRangeEmpty, e.text = e.isRangeEmpty && isEmpty, source.getText(firstRowNumber)
		e.hasReadError = e.hasReadError || e.text == errorText
		e.addSource(source)
	}
	if e.text == emptyText && firstIndex == lastIndex && firstRowNumber == lastRowNumber {
		e.hasReadEmptyText = true
		if !e.isEmptyTextAnError {
			return 0
		}
	}
	return sum
}

func (e *evaluator) addSource(source *numberColumn) {
	if !slices.Contains(e.column.sources, source) {
		e.column.sources = append(e.column.sources, source)
		e.recalculation.cellCount++
	}
}

// readWorksheet reads the optional worksheet name of a reference. It returns nil for an unknown name.
func (e *evaluator) readWorksheet() *Worksheet {
	name, reference, hasName := strings.Cut(e.remainingText, "!")
	if !hasName || !strings.HasPrefix(name, "'") && strings.ContainsAny(name, delimiters) {
		return e.worksheet
	}
	e.remainingText = reference
	for _, worksheet := range e.worksheet.workbook.Worksheets {
		if strings.EqualFold(worksheet.Name, strings.ReplaceAll(strings.Trim(name, "'"), "''", "'")) {
			return worksheet
		}
	}
	return nil
}

func (e *evaluator) readToken() (token string) {
	size := 0
	for size < len(e.remainingText) && !isDelimiter[e.remainingText[size]] {
		size++
	}
	token, e.remainingText = e.remainingText[:size], e.remainingText[size:]
	return token
}

// resolveReference returns a negative columnIndex unless token refers to a cell.
func (e *evaluator) resolveReference(token string) (columnIndex, rowNumber int) {
	columnIndex, rowNumber = parseReference(strings.ReplaceAll(token, "$", ""))
	if columnIndex < 0 || rowNumber <= 0 {
		return -1, 0
	}
	if token[0] != '$' {
		columnIndex += e.columnOffset
	}
	if !strings.Contains(token[1:], "$") {
		rowNumber += e.rowOffset
	}
	return columnIndex, rowNumber
}

func parseNumber(text string) float64 {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return math.NaN()
	}
	return number
}
