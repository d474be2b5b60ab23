package sheet

import (
	"sort"
	"strings"
	"unicode"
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

// These bound the memory of the hashes of a recalculation, in a small and a large workbook. Later text is unknownText, except in the last two rows.
const (
	maxTextRunCount      = 30_000
	maxLargeTextRunCount = 12_000
)

// hashText uses FNV-1a, which needs no lower-case copy.
func hashText(text string) textHash {
	if text == "" {
		return emptyText
	}
	const offsetBasis, prime = 2166136261, 16777619
	trimmedText, hash := strings.TrimSpace(text), textHash(offsetBasis)
	for _, character := range trimmedText {
		hash = (hash ^ textHash(unicode.ToLower(character))) * prime
	}
	hash = max(emptyText+1, hash) &^ paddingBit
	if len(trimmedText) != len(text) {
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
	if recent := c.recentTexts[rowNumber&1]; int(recent.firstRowNumber) == rowNumber {
		return recent.hash
	}
	index := sort.Search(len(c.textRuns), func(index int) bool { return int(c.textRuns[index].lastRowNumber) >= rowNumber })
	if index == len(c.textRuns) || int(c.textRuns[index].firstRowNumber) > rowNumber {
		return noText
	}
	return c.textRuns[index].hash
}

// IsError reports whether text is an error value such as #N/A.
func IsError(text string) bool {
	return strings.HasPrefix(text, "#") && (text == "#N/A" || text == "#NAME?" || strings.HasSuffix(text, "!"))
}

func (r *recalculation) addText(table *numberTable, column *numberColumn, rowNumber int32, text string) {
	hash := errorText
	if !IsError(text) {
		hash = hashText(text)
	}
	column.recentTexts[rowNumber&1] = textRun{rowNumber, rowNumber, hash}
	if hash > emptyText && r.remainingTextRunCount == 0 {
		hash = unknownText
	}
	if last := len(column.textRuns) - 1; last >= 0 && column.textRuns[last].lastRowNumber == rowNumber-1 && column.textRuns[last].hash == hash {
		column.textRuns[last].lastRowNumber++
		return
	}
	column.textRuns = append(column.textRuns, textRun{rowNumber, rowNumber, hash})
	if hash > emptyText {
		r.remainingTextRunCount--
	} else {
		r.addCellCount(table, 1)
	}
}

// discardUnhashedText keeps the runs that a lookup can use, of which there is a bounded number.
func (c *numberColumn) discardUnhashedText() {
	keptRuns := c.textRuns[:c.keptRunCount]
	for _, run := range c.textRuns[c.keptRunCount:] {
		if run.hash > emptyText {
			keptRuns = append(keptRuns, run)
		}
	}
	c.textRuns, c.indexedRunCount, c.keptRunCount = keptRuns, min(c.indexedRunCount, c.keptRunCount), len(keptRuns)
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
