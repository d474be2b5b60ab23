package main

import (
	"fmt"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// maxRoundingError is in the last decimal.
const maxRoundingError = 2

// movements has the sums of a row's columns by quantityKind, under one decimalMark.
type movements struct {
	sums [plannedKind]supply.Quantity
	// negativeSums covers the negative cells, which may be returns or may carry the sign of their column.
	negativeSums [plannedKind]supply.Quantity
}

func readMovements(h *header, row *sheet.Row, mark int) (m movements) {
	for index := range h.columns {
		if c := &h.columns[index]; c.isSuperseded && (c.kind <= outflowKind || c.kind == lossKind && h.hasTarget) {
			value := readQuantity(row, index, row.GetText(index)).values[mark]
			m.sums[c.kind] += value
			m.negativeSums[c.kind] += min(0, value)
		}
	}
	return m
}

// checkBalance refuses a remainder on a stock card that exceeds what the row's movements leave, or differs from it if h.hasTarget.
func (h *header) checkBalance(row *sheet.Row, r *record) error {
	if !h.isStockCard || h.getQuantityKind() != remainderKind {
		return nil
	}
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
	}
	return fmt.Errorf("%s says %q, which is not what the row's movements leave, so it may be a shortfall; correct it, or title it \"stock on hand\"", h.describeColumn(h.getIndex(quantityRole)), r.quantityText)
}
