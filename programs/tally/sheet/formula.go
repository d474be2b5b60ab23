package sheet

import "strings"

// formula is what matters of a formula's text.
type formula struct {
	isColumnSum, isVolatile bool
	// text is empty if it is too long to evaluate. It was written for the cell at columnIndex and rowNumber.
	text                   string
	columnIndex, rowNumber int
}

// formulaCell is a cell with a formula whose saved result is a number or text.
type formulaCell struct {
	columnIndex, rowNumber int
	savedResult            float64
	// savedText is noText if the result is a number.
	savedText textHash
	formula   formula
}

// maxSharedTextCount bounds the memory of the texts of shared formulas.
const maxSharedTextCount = 2_000

// readFormula consumes an f element. Of the cells that share a formula, only the first has its text.
func (r *worksheetReader) readFormula(element tag, columnIndex int) (formula, error) {
	text, err := r.scanner.readText(element)
	sharedID := element.getAttribute("si")
	if text == "" {
		return r.sharedFormulas[sharedID], err
	}
	result := formula{isColumnSum: sumsColumn(text, columnIndex), isVolatile: isVolatile(text)}
	if len(text) <= maxEvaluatedSize && (sharedID == "" || len(r.sharedFormulas) < maxSharedTextCount) {
		result.text, result.columnIndex, result.rowNumber = text, columnIndex, r.row.Number
	}
	if result != (formula{}) && sharedID != "" {
		result.text = strings.Clone(result.text)
		r.sharedFormulas[strings.Clone(sharedID)] = result
	}
	return result, err
}

// isVolatile reports whether opening the workbook can change the result. [1]Sheet1!A1 refers to another file.
func isVolatile(formula string) bool {
	for index := range len(formula) - 1 {
		switch before, next := formula[:index], formula[index+1]; formula[index] {
		case '[':
			if next >= '1' && next <= '9' && strings.Contains(formula[index:min(len(formula), index+128)], "!") {
				return true
			}
		case '(':
			if strings.HasSuffix(before, "TODAY") || strings.HasSuffix(before, "NOW") || strings.HasSuffix(before, "RAND") || strings.HasSuffix(before, "RANDBETWEEN") {
				return true
			}
		}
	}
	return false
}

// sumsColumn reports whether formula is like SUM(C2:C9) or C2+C3 for the column C.
func sumsColumn(formula string, columnIndex int) bool {
	referenceCount := 0
	for operand := range strings.FieldsFuncSeq(strings.ReplaceAll(formula, "$", ""), func(r rune) bool { return strings.ContainsRune("(),+ ", r) }) {
		first, last, isRange := strings.Cut(operand, ":")
		firstIndex, firstRowNumber := parseReference(first)
		lastIndex, _ := parseReference(last)
		if isRange && firstIndex == columnIndex && lastIndex == columnIndex {
			referenceCount += 2
		} else if !isRange && firstIndex == columnIndex && firstRowNumber > 0 {
			referenceCount++
		}
	}
	return referenceCount >= 2
}
