package main

import (
	"fmt"
	"strings"
	"unicode"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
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
	case c.words.has(remarkWord|conditionWord) && !c.words.has(identifierWord|dateWord|expiryWord) && !strings.HasPrefix(c.title, "_"):
		return unknownDistinction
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
	dayHash uint32
	// waybillHash covers the waybill numbers, and detailHash the rest of the lot without its date of receipt.
	waybillHash, detailHash uint32
	// detailTitleHash covers the titles of the cells in detailHash.
	detailTitleHash uint16
	hasIdentifier   bool
}

// getContentHash covers the lot, the day and the remarks.
func (f *fingerprint) getContentHash() uint64 {
	return combineHashes(uint64(f.hashes[lotDistinction])<<32|uint64(f.hashes[unknownDistinction]), uint64(f.dayHash))
}

// addCell sums the hashes of cells, because joined files can order their columns differently. textHash is extendHash(0, text).
func (f *fingerprint) addCell(c *column, row *sheet.Row, index int, text string, textHash uint64) {
	if c.distinction == noDistinction {
		return
	}
	titleHash := c.titleHash
	if c.title == "" {
		titleHash = uint64(index)
	}
	isDetail := c.distinction == lotDistinction && (!c.words.has(dateWord) || c.words.has(expiryWord))
	if c.isWaybill || isDetail && c.words.has(lotWord|identifierWord) {
		textHash = hashIdentifier(1, text)
	}
	cellHash := uint32(combineHashes(titleHash, textHash))
	if c.isWaybill && strings.ContainsFunc(text, unicode.IsDigit) && (!c.words.has(remarkWord) || isDocumentNumber(text)) {
		f.waybillHash, f.hasIdentifier = f.waybillHash+uint32(textHash), true
	} else if isDetail {
		f.detailHash += cellHash
		f.detailTitleHash += uint16(titleHash)
	}
	f.hashes[c.distinction] += cellHash
	f.hasIdentifier = f.hasIdentifier || c.words.has(identifierWord)
	if c.words.has(dateWord) {
		if day := trimTime(text, row.GetProperties(index).IsNumber); len(day) < len(text) {
			textHash = extendHash(0, day)
		}
		f.dayHash += uint32(textHash)
	}
}

// rowHistory summarizes the rows of a group.
type rowHistory struct {
	firstRowNumber, lastRowNumber int32
	// firstHashes is the first row's fingerprint, and firstContent covers that row's quantity, lot, day and remarks.
	firstHashes  [noDistinction]uint32
	firstContent uint32
	// recountRowNumber is the first row that may be a recount, 0 or ledgerRowNumber, and recountDifference is how it differs.
	recountRowNumber  int32
	recountDifference distinction
	// rowCount saturates above maxCopyCount.
	rowCount                      uint8
	hasDifferentRows, endsWithSum bool
}

// ledgerRowNumber replaces a flag, which would enlarge each group from 80 to 96 bytes.
const ledgerRowNumber = -1

// isLedger reports whether a negative quantity adds to another. No count is negative, so the rows are movements.
func (h *rowHistory) isLedger() bool { return h.recountRowNumber == ledgerRowNumber }

// repeatChecker decides whether the rows of one site, item and unit add up.
type repeatChecker struct {
	copies copyChecker
}

// checkRecord checks r, which has not been added to target yet.
func (c *repeatChecker) checkRecord(h *header, r *record, target *group) error {
	history, hashes := &target.history, r.fingerprint.hashes
	content := uint32(combineHashes(uint64(r.quantity.values[decimalPoint]), uint64(r.quantity.values[decimalComma]), r.fingerprint.getContentHash()))
	history.lastRowNumber, history.rowCount = int32(r.rowNumber), min(history.rowCount, maxCopyCount)+1
	if history.rowCount == 1 {
		history.firstRowNumber, history.firstHashes, history.firstContent = int32(r.rowNumber), hashes, content
		return c.copies.checkRecord(h, r, uint64(r.rowNumber))
	}
	if r.quantity.isNegative() || min(target.totals[decimalPoint], target.totals[decimalComma]) < 0 {
		history.recountRowNumber = ledgerRowNumber
	}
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
		return makeRecountError(h, r.name, history.firstRowNumber, difference)
	}
	// "Total received" may be cumulative.
	if isDelivery := quantity.kind == deliveryKind && !quantity.words.has(totalWord); !isDelivery && difference != noDistinction {
		history.addRecount(r, difference)
	}
	if quantity.kind != deliveryKind && !history.isLedger() {
		earlierRowNumber := history.firstRowNumber
		if !isSameLot {
			var err error
			earlierRowNumber, err = c.copies.addIdentifier(combineHashes(uint64(history.firstRowNumber), uint64(hashes[lotDistinction])), r.rowNumber)
			if err != nil {
				return err
			}
		}
		if earlierRowNumber != 0 && quantity.kind.isStock() {
			return makeCopyError(earlierRowNumber)
		} else if earlierRowNumber != 0 {
			history.addRecount(r, noDistinction)
		}
	}
	return c.copies.checkRecord(h, r, uint64(history.firstRowNumber))
}

func (h *rowHistory) addRecount(r *record, difference distinction) {
	if h.recountRowNumber == 0 {
		h.recountRowNumber, h.recountDifference = int32(r.rowNumber), difference
	}
}

// checkSubmission refuses a second row with the same _uuid.
func (c *repeatChecker) checkSubmission(h *header, row *sheet.Row) error {
	identifier := row.GetText(h.submissionIndex)
	if identifier == "" {
		return nil
	}
	earlierRowNumber, err := c.copies.addIdentifier(combineHashes(extendHash(0, identifier)), row.Number)
	if earlierRowNumber != 0 {
		err = makeCopyError(earlierRowNumber)
	}
	if err != nil {
		return fmt.Errorf("%s says %.60q: %w", h.describeColumn(h.submissionIndex), identifier, err)
	}
	return nil
}

// checkGroups returns the error, if any, that only the whole sheet shows.
func (c *repeatChecker) checkGroups(h *header, sums *accumulator) error {
	var first *rowHistory
	var recount *group
	for _, target := range sums.groups {
		history := &target.history
		isCopy := !history.hasDifferentRows && history.rowCount > 1 && history.rowCount <= maxCopyCount && target.totals != quantities{}
		if (isCopy || history.endsWithSum) && (first == nil || history.lastRowNumber < first.lastRowNumber) {
			first = history
		}
		if history.recountRowNumber > 0 && (recount == nil || history.recountRowNumber < recount.history.recountRowNumber) {
			recount = target
		}
	}
	switch {
	case first == nil && recount != nil:
		history := &recount.history
		return fmt.Errorf("row %d: %w", history.recountRowNumber, makeRecountError(h, recount.getSpelling(), history.firstRowNumber, history.recountDifference))
	case first == nil:
		return c.copies.checkRepeats()
	case first.endsWithSum:
		return fmt.Errorf("row %d: it equals the sum of the earlier rows of its site and item; delete it if it is their total, and otherwise combine it with row %d", first.lastRowNumber, first.firstRowNumber)
	}
	return fmt.Errorf("row %d: %w", first.lastRowNumber, makeCopyError(first.firstRowNumber))
}

// checkUnits refuses what may be a recount in another unit. The groups are sorted by name.
func checkUnits(groups []*group) error {
	for index := 1; index < len(groups); index++ {
		a, b := groups[index-1], groups[index]
		if a.site == b.site && a.item == b.item && !a.history.isLedger() && !b.history.isLedger() && a.history.firstHashes[occasionDistinction] != b.history.firstHashes[occasionDistinction] {
			return fmt.Errorf("row %d: row %d also has %q at %q, in another unit and from another date, person or table; keep only the row that is the stock now, or make them agree if both count",
				b.history.firstRowNumber, a.history.firstRowNumber, a.item.firstSpelling, a.site.firstSpelling)
		}
	}
	return nil
}

//go:noinline
func makeCopyError(earlierRowNumber int32) error {
	return fmt.Errorf("it may repeat row %d; delete one of them, or combine them into one row if both count", earlierRowNumber)
}

func makeRecountError(h *header, name supply.Name, earlierRowNumber int32, difference distinction) error {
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
	return fmt.Errorf("row %d also has %q at %q%s; keep only the row that is the stock now, or combine the rows if both count%s", earlierRowNumber, name.Item, name.Site, detail, advice)
}
