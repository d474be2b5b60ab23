package main

import (
	"fmt"
	"strings"

	"cepheid.example/ceres/examples/tally/sheet"
)

// distinction is what a difference in a column means for two rows of one site, item and unit.
type distinction uint8

const (
	// unknownDistinction is a remark or an unknown column, which can say that a row does not count.
	unknownDistinction distinction = iota
	// lotDistinction is a batch, waybill or shelf: the rows are different goods.
	lotDistinction
	// occasionDistinction is a date, author or submission: the rows may count the same goods twice.
	occasionDistinction
	// noDistinction is a line number or a price.
	noDistinction
)

const (
	// maxCopyCount is the most equal rows that may be a mistake. More deliveries are a packing list.
	maxCopyCount = 3
	// maxIdentifierCount keeps the identifiers of lots and submissions inside a job's memory.
	maxIdentifierCount = 50_000
)

func (c *column) getDistinction() distinction {
	switch {
	case c.words.has(ignoredWord), c.isLineNumber:
		return noDistinction
	case c.words.has(expiryWord), c.words.has(dateWord) && c.words.has(inflowWord):
		return lotDistinction
	case c.words.has(dateWord | personWord | submissionWord), strings.HasPrefix(c.title, "_"):
		return occasionDistinction
	case c.words.has(lotWord | identifierWord), c.role == siteRole, c.role == itemRole:
		return lotDistinction
	case c.isArea, c.role == moneyRole, c.role == packSizeRole, c.words.has(unrelatedWord | thresholdWord), c.role == quantityRole && c.isWeight:
		return noDistinction
	}
	return unknownDistinction
}

// fingerprint has hashes of a row's other cells. A hash is 0 if its cells are empty.
type fingerprint struct {
	hashes [noDistinction]uint32
	// dayHash covers the dates without their times.
	dayHash       uint32
	hasIdentifier bool
}

func (f *fingerprint) addCell(c *column, row *sheet.Row, index int, text string, textHash uint64) {
	if c.distinction == noDistinction {
		return
	}
	f.hashes[c.distinction] = uint32(combineHashes(uint64(f.hashes[c.distinction]), textHash))
	f.hasIdentifier = f.hasIdentifier || c.words.has(identifierWord)
	if c.words.has(dateWord) {
		if day := trimTime(text, row.GetProperties(index).IsNumber); len(day) < len(text) {
			textHash = extendHash(uint64(index), day)
		}
		f.dayHash = uint32(combineHashes(uint64(f.dayHash), textHash))
	}
}

// rowHistory summarizes the rows of a group.
type rowHistory struct {
	firstRowNumber, lastRowNumber int32
	// firstHashes is the first row's fingerprint, and firstContent covers that row's quantity, lot, day and remarks.
	firstHashes  [noDistinction]uint32
	firstContent uint32
	// rowCount saturates above maxCopyCount.
	rowCount                      uint8
	hasDifferentRows, endsWithSum bool
}

// repeatChecker decides whether the rows of one site, item and unit add up.
type repeatChecker struct {
	// identifiers has the row number of each submission, and of each lot of the groups with several rows.
	identifiers map[uint64]int32
	// isLedger means that a negative quantity adds to another. No count is negative, so the rows are movements.
	isLedger bool
	// recountError is the first error that applies unless the sheet is a ledger.
	recountError error
}

// checkRecord checks r, which has not been added to target yet.
func (c *repeatChecker) checkRecord(h *header, r *record, target *group) error {
	history, hashes := &target.history, r.fingerprint.hashes
	content := uint32(combineHashes(uint64(r.quantity.values[decimalPoint]), uint64(r.quantity.values[decimalComma]),
		uint64(hashes[lotDistinction])<<32|uint64(hashes[unknownDistinction]), uint64(r.fingerprint.dayHash)))
	history.lastRowNumber, history.rowCount = int32(r.rowNumber), min(history.rowCount, maxCopyCount)+1
	if history.rowCount == 1 {
		history.firstRowNumber, history.firstHashes, history.firstContent = int32(r.rowNumber), hashes, content
		return nil
	}
	c.isLedger = c.isLedger || r.quantity.isNegative() || min(target.totals[decimalPoint], target.totals[decimalComma]) < 0
	history.hasDifferentRows = history.hasDifferentRows || content != history.firstContent
	history.endsWithSum = history.rowCount > 2 && !r.quantity.isZero() && r.quantity.equals(target.totals) && hashes[lotDistinction]|r.fingerprint.dayHash == 0
	quantity := h.getQuantityColumn()
	isSameLot := hashes[lotDistinction] == history.firstHashes[lotDistinction]
	difference := noDistinction
	if hashes[occasionDistinction] != history.firstHashes[occasionDistinction] {
		difference = occasionDistinction
	} else if isSameLot && hashes[unknownDistinction] != history.firstHashes[unknownDistinction] {
		difference = unknownDistinction
	}
	if r.hasInheritedSite && isSameLot && difference == noDistinction || quantity.kind.isStock() && (isSameLot || difference != noDistinction || h.isStockCard) {
		return makeRecountError(h, r, history.firstRowNumber, difference)
	}
	// "Total received" may be cumulative.
	if isDelivery := quantity.kind == deliveryKind && !quantity.words.has(totalWord); !isDelivery && difference != noDistinction {
		c.addRecount(h, r, history.firstRowNumber, difference)
	}
	lotKey := uint64(history.firstRowNumber)<<32 | uint64(hashes[lotDistinction])
	switch {
	case quantity.kind.isStock():
		return c.addIdentifier(lotKey, r.rowNumber)
	case r.fingerprint.hasIdentifier && content == history.firstContent:
		return makeCopyError(history.firstRowNumber)
	case quantity.kind != plainKind || c.isLedger:
	case isSameLot:
		c.addRecount(h, r, history.firstRowNumber, noDistinction)
	case c.identifiers[lotKey] != 0:
		c.addRecount(h, r, c.identifiers[lotKey], noDistinction)
	default:
		err := c.addIdentifier(lotKey, r.rowNumber)
		if err != nil {
			return err
		}
	}
	if !r.fingerprint.hasIdentifier {
		return nil
	}
	return c.addIdentifier(uint64(history.firstRowNumber)<<32|uint64(content), r.rowNumber)
}

func (c *repeatChecker) addRecount(h *header, r *record, earlierRowNumber int32, difference distinction) {
	if c.recountError == nil && !c.isLedger {
		c.recountError = fmt.Errorf("row %d: %w", r.rowNumber, makeRecountError(h, r, earlierRowNumber, difference))
	}
}

// checkSubmission refuses a second row with the same _uuid.
func (c *repeatChecker) checkSubmission(h *header, row *sheet.Row) error {
	identifier := row.GetText(h.submissionIndex)
	if identifier == "" {
		return nil
	}
	err := c.addIdentifier(extendHash(0, identifier), row.Number)
	if err != nil {
		return fmt.Errorf("%s says %.60q: %w", h.describeColumn(h.submissionIndex), identifier, err)
	}
	return nil
}

func (c *repeatChecker) addIdentifier(key uint64, rowNumber int) error {
	if earlierRowNumber := c.identifiers[key]; earlierRowNumber != 0 {
		return makeCopyError(earlierRowNumber)
	}
	if len(c.identifiers) == maxIdentifierCount {
		return fmt.Errorf("more than %d submissions, batches or waybills; split the file", maxIdentifierCount)
	}
	if c.identifiers == nil {
		c.identifiers = map[uint64]int32{}
	}
	c.identifiers[key] = int32(rowNumber)
	return nil
}

// checkGroups returns the error, if any, that only the whole sheet shows.
func (c *repeatChecker) checkGroups(sums *accumulator) error {
	var first *rowHistory
	for _, target := range sums.groups {
		history := &target.history
		isCopy := !history.hasDifferentRows && history.rowCount > 1 && history.rowCount <= maxCopyCount && target.totals != quantities{}
		if (isCopy || history.endsWithSum) && (first == nil || history.lastRowNumber < first.lastRowNumber) {
			first = history
		}
	}
	switch {
	case first == nil && !c.isLedger:
		return c.recountError
	case first == nil:
		return nil
	case first.endsWithSum:
		return fmt.Errorf("row %d: it equals the sum of the earlier rows of its site and item; delete it if it is their total, and otherwise combine it with row %d", first.lastRowNumber, first.firstRowNumber)
	}
	return fmt.Errorf("row %d: %w", first.lastRowNumber, makeCopyError(first.firstRowNumber))
}

// checkUnits refuses what may be a recount in another unit. The groups are sorted by name.
func (c *repeatChecker) checkUnits(groups []*group) error {
	for index := 1; index < len(groups) && !c.isLedger; index++ {
		a, b := groups[index-1], groups[index]
		if a.site == b.site && a.item == b.item && a.history.firstHashes[occasionDistinction] != b.history.firstHashes[occasionDistinction] {
			return fmt.Errorf("row %d: row %d also has %q at %q, in another unit and from another date, person or table; keep only the row that is the stock now, or make them agree if both count",
				b.history.firstRowNumber, a.history.firstRowNumber, a.item.firstSpelling, a.site.firstSpelling)
		}
	}
	return nil
}

func makeCopyError(earlierRowNumber int32) error {
	return fmt.Errorf("it may repeat row %d; delete one of them, or combine them into one row if both count", earlierRowNumber)
}

func makeRecountError(h *header, r *record, earlierRowNumber int32, difference distinction) error {
	var columns []string
	for index := range h.columns {
		if difference != noDistinction && h.columns[index].distinction == difference && !h.isCountedColumn(index) && len(columns) < maxListedColumnCount {
			columns = append(columns, h.describeColumn(index))
		}
	}
	detail, advice := "", ""
	if len(columns) > 0 {
		detail = ", with another value in " + strings.Join(columns, " or ")
	}
	if difference == occasionDistinction && h.sectionIndex > 0 {
		detail = ", under another header or on another date"
	}
	if h.getQuantityColumn().kind == plainKind {
		advice = `; if all rows are deliveries, title the quantity "quantity received"`
	}
	return fmt.Errorf("row %d also has %q at %q%s; keep only the row that is the stock now, or combine the rows if both count%s", earlierRowNumber, r.name.Item, r.name.Site, detail, advice)
}
