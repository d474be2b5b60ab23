package sheet

import (
	"hash/crc32"
	"math"
	"sort"
	"strconv"
	"strings"
)

// textHash identifies the text of a cell or a formula without regard to letter case.
type textHash uint32

const (
	// noText is a number, an empty cell, or a result that is not known.
	noText textHash = iota
	// errorText is a cell such as #N/A.
	errorText
	// unknownText is text whose hash is not recorded.
	unknownText
	emptyText
)

// maxTextRunCount bounds the memory of the hashes of a recalculation. Later text is unknownText.
const maxTextRunCount = 30_000

func hashText(text string) textHash {
	if text == "" {
		return emptyText
	}
	trimmedText := strings.TrimSpace(text)
	hash := max(emptyText+1, textHash(crc32.ChecksumIEEE([]byte(strings.ToLower(trimmedText))))) &^ paddingBit
	if trimmedText != text {
		hash |= paddingBit
	}
	return hash
}

// paddingBit is set in the hash of text with leading or trailing spaces, which a lookup does not ignore.
const paddingBit textHash = 1

// isSimilar reports whether two texts are equal apart from leading and trailing spaces.
func (h textHash) isSimilar(other textHash) bool {
	return h == other || h > emptyText && h^other == paddingBit
}

// textRun is consecutive cells of a column with one textHash.
type textRun struct {
	firstRowNumber, lastRowNumber int32
	hash                          textHash
}

func (c *numberColumn) getText(rowNumber int) textHash {
	index := sort.Search(len(c.textRuns), func(index int) bool { return int(c.textRuns[index].lastRowNumber) >= rowNumber })
	if index == len(c.textRuns) || int(c.textRuns[index].firstRowNumber) > rowNumber {
		return noText
	}
	return c.textRuns[index].hash
}

func (r *recalculation) addText(column *numberColumn, rowNumber int32, text string) {
	hash := unknownText
	if strings.HasPrefix(text, "#") {
		hash = errorText
	} else if text == "" || r.counted.HasTextResults && r.textRunCount < maxTextRunCount {
		hash = hashText(text)
	}
	if last := len(column.textRuns) - 1; last >= 0 && column.textRuns[last].lastRowNumber == rowNumber-1 && column.textRuns[last].hash == hash {
		column.textRuns[last].lastRowNumber++
		return
	}
	column.textRuns = append(column.textRuns, textRun{rowNumber, rowNumber, hash})
	if hash > emptyText {
		r.textRunCount++
	} else {
		r.cellCount++
	}
}

// findText returns the first row that has key, or 0 if that is not known.
func (c *numberColumn) findText(key textHash) int {
	if c.firstRowNumbers == nil {
		c.firstRowNumbers = map[textHash]int32{}
	}
	for ; c.indexedRunCount < len(c.textRuns) && c.textRuns[c.indexedRunCount].hash != unknownText; c.indexedRunCount++ {
		if run := c.textRuns[c.indexedRunCount]; c.firstRowNumbers[run.hash] == 0 {
			c.firstRowNumbers[run.hash] = run.firstRowNumber
		}
	}
	return int(c.firstRowNumbers[key])
}

// readLookup reads the arguments of an exact VLOOKUP from text to text, and its closing parenthesis. Any other lookup is unknown.
func (e *evaluator) readLookup() float64 {
	e.readComparison()
	key := e.text
	e.skipPrefix(",")
	e.remainingText = strings.TrimLeft(e.remainingText, " ")
	worksheet := e.readWorksheet()
	keyIndex, firstRowNumber := e.readBound(1)
	e.skipPrefix(":")
	_, lastRowNumber := e.readBound(math.MaxInt32)
	e.skipPrefix(",")
	position, _ := strconv.Atoi(e.readToken()) // 0 if it is no literal
	resultIndex := keyIndex + position - 1
	isExact := e.skipPrefix(",") && (e.skipPrefix("0") || e.skipPrefix("FALSE()") || e.skipPrefix("FALSE")) && e.skipPrefix(")")
	e.text = noText
	if !isExact {
		e.remainingText = "(" // the rest cannot be read
	}
	if !isExact || key <= emptyText || worksheet == nil || keyIndex < 0 || resultIndex < keyIndex {
		return math.NaN()
	}
	if columns := e.recalculation.loadTable(worksheet).columns; resultIndex < len(columns) {
		if rowNumber := columns[keyIndex].findText(key); rowNumber >= firstRowNumber && rowNumber <= lastRowNumber {
			e.addSource(columns[resultIndex])
			e.text = columns[resultIndex].getText(rowNumber)
		}
	}
	return math.NaN()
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
