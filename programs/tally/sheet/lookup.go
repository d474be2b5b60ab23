package sheet

import (
	"math"
	"strconv"
	"strings"
)

// lookupRange is a range that a lookup searches or takes its result from. Its worksheet is nil if it is not understood.
type lookupRange struct {
	worksheet                     *Worksheet
	firstIndex, lastIndex         int
	firstRowNumber, lastRowNumber int
}

// readLookup reads the arguments of an exact VLOOKUP, XLOOKUP or INDEX with MATCH from text to text, and its closing
// parenthesis. The result of any other lookup is unknown. It reads nothing and returns false for another function.
func (e *evaluator) readLookup(name string) bool {
	var key textHash
	var keys, results lookupRange
	isExact := true
	switch start := e.remainingText; name {
	case "VLOOKUP":
		key, keys = e.readKey()
		results, keys.lastIndex = keys, keys.firstIndex
		e.readPosition(&results)
		isExact = e.skipExactFlag()
	case "_xlfn.XLOOKUP", "XLOOKUP":
		key, keys = e.readKey()
		results = e.readLookupRange()
		if e.skipPrefix(",") {
			e.readComparison() // the result for a missing key
		}
	case "INDEX":
		results = e.readLookupRange()
		if !e.skipPrefix(",") || !e.skipPrefix("MATCH(") {
			e.remainingText = start
			return false
		}
		key, keys = e.readKey()
		isExact = e.skipExactFlag() && e.skipPrefix(")")
		e.readPosition(&results)
	default:
		return false
	}
	e.text = noText
	if !isExact || !e.skipPrefix(")") {
		e.remainingText = "(" // the rest cannot be read
	} else if key > emptyText && keys.isColumn() && results.isColumn() {
		e.lookUpText(key, &keys, &results)
	}
	return true
}

func (r *lookupRange) isColumn() bool {
	return r.worksheet != nil && r.firstIndex >= 0 && r.firstIndex == r.lastIndex
}

// lookUpText sets e.text to the cell of results that corresponds to the first cell of keys with key, if that is known.
func (e *evaluator) lookUpText(key textHash, keys, results *lookupRange) {
	keyTable, resultTable := e.recalculation.loadTable(keys.worksheet), e.recalculation.loadTable(results.worksheet)
	if keys.firstIndex >= len(keyTable.columns) || results.firstIndex >= len(resultTable.columns) {
		return
	}
	keyRowNumber := keyTable.columns[keys.firstIndex].findText(key)
	rowNumber := keyRowNumber - keys.firstRowNumber + results.firstRowNumber
	if keyRowNumber >= keys.firstRowNumber && keyRowNumber <= keys.lastRowNumber && rowNumber <= results.lastRowNumber {
		e.addSource(resultTable.columns[results.firstIndex])
		e.text = resultTable.columns[results.firstIndex].getText(rowNumber)
	}
}

// readKey reads a key and the range to search for it.
func (e *evaluator) readKey() (textHash, lookupRange) {
	e.readComparison()
	key := e.text
	return key, e.readLookupRange()
}

// readLookupRange reads a range, after a comma if there is one.
func (e *evaluator) readLookupRange() (result lookupRange) {
	e.skipPrefix(",")
	e.remainingText = strings.TrimLeft(e.remainingText, " ")
	result.worksheet = e.readWorksheet()
	result.firstIndex, result.firstRowNumber = e.readBound(1)
	e.skipPrefix(":")
	result.lastIndex, result.lastRowNumber = e.readBound(math.MaxInt32)
	return result
}

// readPosition narrows results to the column that the next argument selects, if there is one.
func (e *evaluator) readPosition(results *lookupRange) {
	if !e.skipPrefix(",") {
		return
	}
	e.skipPrefix("")
	position, _ := strconv.Atoi(e.readToken()) // 0 if it is no literal
	if position < 1 || results.firstIndex < 0 || position > results.lastIndex-results.firstIndex+1 {
		results.worksheet = nil
	}
	results.firstIndex += position - 1
	results.lastIndex = results.firstIndex
}

func (e *evaluator) skipExactFlag() bool {
	return e.skipPrefix(",") && (e.skipPrefix("0") || e.skipPrefix("FALSE()") || e.skipPrefix("FALSE"))
}

// readBound reads a corner of a range. A whole column, such as $A, has defaultRowNumber.
func (e *evaluator) readBound(defaultRowNumber int) (columnIndex, rowNumber int) {
	token := e.readToken()
	if strings.ContainsAny(token, "0123456789") {
		return e.resolveReference(token)
	}
	columnIndex, _ = e.resolveReference(token + "$1")
	return columnIndex, defaultRowNumber
}
