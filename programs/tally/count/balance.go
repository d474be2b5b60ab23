package count

import (
	"fmt"

	"cepheid.example/ceres/internal/crew/supply"
	"cepheid.example/ceres/programs/tally/sheet"
)

// maxRoundingError is in the last decimal.
const maxRoundingError = 2

// resolveStockCard takes the other quantities for movements if there is one column of stock, and an opening balance or
// an inflow. checkBalance then verifies that in each row. Elsewhere, an opening balance or an outflow is asked about.
// It reports whether the card has an opening balance, with which that check shows that the balance is the stock.
func (h *header) resolveStockCard() (isBalanceProven bool) {
	var counts [outflowKind + 1]int
	for _, c := range h.columns {
		if c.role == quantityRole && (!c.isAnswered || c.kind == stockKind) {
			counts[c.kind]++
		}
	}
	h.isStockCard = counts[stockKind]+counts[balanceKind] == 1 && counts[plainKind] == 0 &&
		counts[openingKind]+counts[receivedKind] > 0
	for index := range h.columns {
		switch c := &h.columns[index]; {
		case c.role != quantityRole || c.isAnswered || c.kind < receivedKind:
		case h.isStockCard:
			c.role = movementRole
		case c.kind != receivedKind:
			c.meaning = meaning{}
		}
	}
	return h.isStockCard && counts[openingKind] > 0
}

// checkBalance asks about a stock card whose balance is not what the row's movements leave. An outflow may have either sign.
func (t *table) checkBalance(row *sheet.Row, r *record) error {
	h := t.header
	if h.columns[h.indexes[quantityRole]].isAnswered {
		return nil
	}
	for mark, excess := range r.quantity.values {
		var negativeOutflow supply.Quantity
		for index := range h.columns {
			if c := &h.columns[index]; c.role == movementRole {
				value := readQuantity(row, index, row.GetText(index)).values[mark]
				if c.kind == outflowKind {
					value, negativeOutflow = -value, negativeOutflow+min(0, value)
				}
				excess -= value
			}
		}
		unsignedExcess := excess - 2*negativeOutflow
		if r.quantity.isValid[mark] && min(max(excess, -excess), max(unsignedExcess, -unsignedExcess)) <= maxRoundingError {
			return nil
		}
	}
	_, err := t.askOrRefuse(
		fmt.Sprintf("In row %d, %s says %q, which is not what the row's other quantities leave. Is that column the stock on hand?",
			row.Number, h.describeColumn(h.indexes[quantityRole]), r.quantityText),
		"No, it is a mistake or what is still missing",
		makeChoices("balance", countValue, "Yes, count that column, whatever the others say")...)
	return err
}
