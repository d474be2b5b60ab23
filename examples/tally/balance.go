package main

import (
	"fmt"

	"cepheid.example/ceres/examples/tally/sheet"
	"cepheid.example/ceres/internal/crew/supply"
)

// maxRoundingError is in the last decimal.
const maxRoundingError = 2

// balanceChecker tells the balance of a stock card from what is missing from a target.
type balanceChecker struct {
	// shortfallLead counts the rows of a section that equal a shortfall, less the other rows that their movements do not explain.
	shortfallLead  int
	firstShortfall error
}

// movements has the sums of a row's columns by quantityKind, under one decimalMark.
type movements struct {
	sums [plannedKind]supply.Quantity
	// negativeSums covers the negative cells, which may be returns or may carry the sign of their column.
	negativeSums [plannedKind]supply.Quantity
	hasOpening   bool
}

func readMovements(h *header, row *sheet.Row, mark int) (m movements) {
	for index := range h.columns {
		if c := &h.columns[index]; c.isSuperseded && (c.kind <= outflowKind || c.kind == lossKind && h.hasTarget) {
			value := readQuantity(row, index, row.GetText(index)).values[mark]
			m.sums[c.kind] += value
			m.hasOpening = m.hasOpening || c.kind == openingKind
			m.negativeSums[c.kind] += min(0, value)
		}
	}
	return m
}

// checkRow refuses a remainder on a stock card that exceeds what the row's movements leave, or differs from it if h.hasTarget.
// The movements cannot give a closing balance without an opening one, so that is compared with the shortfalls instead.
func (c *balanceChecker) checkRow(h *header, row *sheet.Row, r *record) error {
	if !h.isStockCard || h.getQuantityKind() != remainderKind {
		return nil
	}
	isShortfall, hasOpening := false, false
	for mark, balance := range &r.quantity.values {
		if !r.quantity.isValid[mark] {
			continue
		}
		m := readMovements(h, row, mark)
		excess := balance - m.sums[openingKind] - m.sums[deliveryKind] + m.sums[outflowKind] + m.sums[lossKind]
		for _, negated := range &[...]supply.Quantity{0, m.negativeSums[outflowKind], m.negativeSums[lossKind], m.negativeSums[outflowKind] + m.negativeSums[lossKind]} {
			if value := excess - 2*negated; value <= maxRoundingError && (value >= -maxRoundingError || !h.hasTarget) {
				return nil
			}
		}
		isShortfall, hasOpening = isShortfall || m.matchesShortfall(h, row, mark, balance), m.hasOpening
	}
	if hasOpening || !h.hasTarget || !h.getQuantityColumn().words.has(closingWord) {
		return makeShortfallError(h, r)
	}
	if !isShortfall {
		c.shortfallLead--
		return nil
	}
	c.shortfallLead++
	if c.firstShortfall == nil {
		c.firstShortfall = fmt.Errorf("row %d: %w", row.Number, makeShortfallError(h, r))
	}
	return nil
}

// matchesShortfall reports whether balance is within 1% of a target of what the movements leave of it. An unreadable target matches.
func (m *movements) matchesShortfall(h *header, row *sheet.Row, mark int, balance supply.Quantity) bool {
	received, issued, lost := m.sums[deliveryKind], m.sums[outflowKind]-2*m.negativeSums[outflowKind], m.sums[lossKind]-2*m.negativeSums[lossKind]
	for index := range h.columns {
		text := row.GetText(index)
		if !h.columns[index].isTarget() || !startsWithNumber(text) {
			continue
		}
		target := readQuantity(row, index, text)
		if !target.isNumber() {
			return true
		}
		// What is still to be ordered follows the balance, and is not reduced by both movements.
		fulfilledAmounts := [...]supply.Quantity{received + issued, received, received - lost, issued, issued + lost, received - issued, received - issued - lost}
		for position, fulfilled := range &fulfilledAmounts {
			difference := balance - max(0, target.values[mark]-fulfilled)
			if (position > 0 || index < h.getIndex(quantityRole)) && max(difference, -difference) <= target.values[mark]/100 {
				return true
			}
		}
	}
	return false
}

// finishSection refuses a section in which at least half of the unexplained balances equal a shortfall. Fewer do so by chance.
//
//go:noinline
func (c *balanceChecker) finishSection() (err error) {
	if c.shortfallLead >= 0 {
		err = c.firstShortfall
	}
	*c = balanceChecker{}
	return err
}

//go:noinline
func makeShortfallError(h *header, r *record) error {
	return fmt.Errorf("%s says %q, which is not what the row's movements leave, so it may be a shortfall; correct it, or title it \"stock on hand\"", h.describeColumn(h.getIndex(quantityRole)), r.quantityText)
}
