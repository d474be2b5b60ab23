package main

import "strings"

// quantityKind is what the title of a quantity column says that it measures.
type quantityKind uint8

const (
	plainKind quantityKind = iota
	stockKind
	// remainderKind is "Balance" or "Remaining": stock, unless it is what remains of an order.
	remainderKind
	deliveryKind
	// The kinds from openingKind on are never counted.
	openingKind
	outflowKind
	lossKind
	plannedKind
)

func (k quantityKind) isStock() bool   { return k == stockKind || k == remainderKind }
func (k quantityKind) isCounted() bool { return k < openingKind }

//go:noinline
func (t titleWords) getQuantityKind() quantityKind {
	switch last := len(t.words) - 1; {
	case t.union.has(lossWord):
		return lossKind
	case t.union.has(plannedWord):
		return plannedKind
	case t.union.has(outflowWord):
		return outflowKind
	case t.union.has(openingWord):
		return openingKind
	case t.union.has(inflowWord), last >= 0 && strings.EqualFold(t.words[last], "in"): // "Stock in", not "In stock"
		return deliveryKind
	case t.union.has(stockWord | closingWord):
		return stockKind
	case t.union.has(remainderWord):
		return remainderKind
	}
	return plainKind
}

//go:noinline
func (h *header) getQuantityKind() quantityKind {
	if !h.hasRole(quantityRole) {
		return plainKind
	}
	return h.getQuantityColumn().kind
}

func (c *column) isTarget() bool { return c.words.has(targetWord) || c.kind == plannedKind }

// classifyBalances sets h.hasTarget, and takes "Final balance" for a remainder if it follows a target or a target has deliveries.
func (h *header) classifyBalances() {
	targetIndex, hasDelivery := -1, false
	for index := len(h.columns) - 1; index >= 0; index-- {
		c := &h.columns[index]
		if c.isTarget() {
			targetIndex = index
		}
		hasDelivery = hasDelivery || c.kind == deliveryKind
	}
	h.hasTarget = targetIndex >= 0
	for index := range h.columns {
		if c := &h.columns[index]; h.hasTarget && c.kind == stockKind && !c.words.has(stockWord) && (hasDelivery || targetIndex < index) {
			c.kind = remainderKind
		}
	}
}

// findStockColumn returns the one column of stock on hand, or -1 if there is none or another
// quantity may change it. Movements must precede it, as on a stock card, unless it is a closing balance.
func (h *header) findStockColumn() int {
	var counts [plannedKind + 1]int
	stockIndex, lastMovementIndex, hasDispatch := -1, -1, false
	for index := range h.columns {
		c := &h.columns[index]
		// A remainder may be missing from a dispatch that precedes its delivery.
		if c.kind == deliveryKind && counts[outflowKind] > 0 && counts[openingKind]+counts[deliveryKind] == 0 {
			hasDispatch = true
		}
		if c.role != quantityRole || c.kind == plainKind && (c.mayBeMoney || c.isWeight && c.isVague) {
			continue
		}
		counts[c.kind]++
		if c.kind.isStock() {
			stockIndex = index
		} else if c.kind != plannedKind {
			lastMovementIndex = index
		}
	}
	// checkBalance tells the balance of a complete stock card from a shortfall.
	mayBeShortfall := hasDispatch || h.hasTarget && counts[openingKind]+counts[outflowKind] == 0
	if counts[stockKind]+counts[remainderKind] != 1 || counts[plainKind] > 0 || mayBeShortfall && counts[remainderKind] > 0 ||
		counts[plannedKind] > 0 && h.columns[stockIndex].words.has(totalWord) {
		return -1
	}
	hasSource := counts[openingKind]+counts[deliveryKind] > 0
	isResult := lastMovementIndex < stockIndex || h.columns[stockIndex].words.has(closingWord) && counts[lossKind] == 0
	if lastMovementIndex >= 0 && (!hasSource || !isResult) {
		return -1
	}
	return stockIndex
}

// inheritQuantityKind applies an upper header row, in which "Needed" can span "Quantity" and "Unit".
func (h *header) inheritQuantityKind(upper *header) {
	quantity := h.getQuantityColumn()
	index := min(h.getIndex(quantityRole), len(upper.columns)-1)
	for index > 0 && upper.columns[index].title == "" {
		index--
	}
	if quantity.kind != plainKind {
		return
	}
	quantity.kind = upper.columns[index].kind
	if word := findDoubtfulWord(upper.columns[index].title, notStockWord); word != "" {
		quantity.problem = describeNotStock(word)
	}
}

// mayCompete reports whether the numbers of another column may be the stock, or a part of the quantity that is not.
func (h *header) mayCompete(index int) bool {
	other, quantity := h.getColumn(index), h.getQuantityColumn()
	switch {
	case other.isSuperseded, other.isLineNumber, other.isArea, other.words.has(ignoredWord), other.role <= itemRole, other.role == moneyRole:
		return false
	case other.role == quantityRole:
		return quantity.isVague && quantity.kind != stockKind || other.kind != plainKind || !other.isWeight && !other.mayBeMoney
	case other.role == metadataRole:
		return other.words.has(lossWord) || other.words.has(targetWord) && quantity.kind == remainderKind && !h.isStockCard
	case other.title == "":
		return quantity.isVague || index > 0 // the first is a line number
	case quantity.kind == stockKind && other.words.has(needWord|outflowWord): // "Monthly consumption"
		return false
	}
	// Forms and HXL files have many other numbers, but nobody adds a recount to them.
	return quantity.isVague && quantity.kind != stockKind || other.words.has(stateWord) || h.submissionIndex < 0 && !h.hasHashtags && other.title[0] != '_'
}
