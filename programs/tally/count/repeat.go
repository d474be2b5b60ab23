package count

import (
	"cmp"
	"fmt"

	"cepheid.example/ceres/internal/crew/supply"
)

const (
	// maxIdentifierCount keeps the identifiers of lots and submissions inside a job's memory.
	maxIdentifierCount = 50_000
	repeatsKey         = supply.FileKeyPrefix + "repeats"
	onceValue          = "once"
	addValue           = "add"
)

// rowHistory summarizes the rows of a group.
type rowHistory struct {
	// firstHash covers the first row's quantity and what tells it from an equal one, and firstLotHash its lot.
	firstHash, firstLotHash uint64
	// occasionHash covers the first row's date and header.
	occasionHash   uint32
	firstRowNumber int32
	// recountRowNumber is the first row that may count the same goods again. sumRowNumber
	// is the last row, if it equals those before it.
	recountRowNumber, sumRowNumber int32
	// isLedger means that a row is negative, so that the rows may be movements.
	isLedger, hasSecondRow, hasPositiveRow bool
}

// repeatChecker finds the rows that were entered twice.
type repeatChecker struct {
	rows            rowSet
	identifierCount int
	hasNegativeRow  bool
	// count counts the repeated rows, and examples describes the first ones.
	count    int
	examples string
}

// addIdentifier returns the number of an earlier row with hash, or 0.
func (c *repeatChecker) addIdentifier(hash uint64, rowNumber int) (int32, error) {
	c.identifierCount++
	if c.identifierCount > maxIdentifierCount {
		return 0, fmt.Errorf("more than %d submissions or batches; %w", maxIdentifierCount, errSplitFile)
	}
	return c.rows.addRow(hash, rowNumber), nil
}

// addRepeat records that a row repeats an earlier one, and reports whether an answer leaves it out.
func (t *table) addRepeat(rowNumber int, earlierRowNumber int32) (isSkipped bool) {
	const maxExampleCount = 8
	t.repeats.count++
	if t.repeats.count <= maxExampleCount {
		t.repeats.examples += fmt.Sprintf(", row %d repeats row %d", rowNumber, earlierRowNumber)
	}
	return t.getAnswer(repeatsKey) == onceValue
}

// checkRepeat compares r with the earlier rows of target, and reports whether it is left out as a repetition.
// Rows are equal if they have one quantity and one waybill or, without a waybill, one day and one lot.
func (t *table) checkRepeat(r *record, target *group) (isSkipped bool, err error) {
	history, kind := &target.history, t.header.getKind()
	dateHash := uint64(r.date[dayFirst])<<32 | uint64(r.date[monthFirst])
	hash, lotHash := combineHashes(dateHash, r.lotHash), r.lotHash
	if r.reference != "" {
		hash = hashReference(r.reference)
		if kind == plainKind {
			lotHash += hash
		}
	}
	hash = combineHashes(uint64(r.quantity.values[decimalPoint]), uint64(r.quantity.values[decimalComma]), hash,
		r.key.packIndexes())
	occasionHash := uint32(combineHashes(dateHash, uint64(t.sectionCount)))
	var earlierRowNumber, submittedRowNumber int32
	if r.submissionHash != 0 {
		submittedRowNumber, err = t.repeats.addIdentifier(combineHashes(r.submissionHash), r.rowNumber)
	}
	isFirst, isNegative := history.firstRowNumber == 0, r.quantity.isNegative()
	t.repeats.hasNegativeRow = t.repeats.hasNegativeRow || isNegative
	if !isFirst && (!r.quantity.isZero() || r.submissionHash != 0) {
		if earlierRowNumber = history.firstRowNumber; hash != history.firstHash {
			earlierRowNumber = t.repeats.rows.addRow(hash, r.rowNumber)
		}
	}
	switch {
	case err != nil:
		return false, err
	case earlierRowNumber != 0:
		return t.addRepeat(r.rowNumber, earlierRowNumber), nil
	case submittedRowNumber != 0: // an edited submission, of which tally cannot know the valid version
		return false, fmt.Errorf("it has the _uuid of row %d, and other content; delete the one that no longer applies",
			submittedRowNumber)
	case isFirst:
		*history = rowHistory{
			firstHash: hash, firstLotHash: lotHash, occasionHash: occasionHash, firstRowNumber: int32(r.rowNumber), isLedger: isNegative, hasPositiveRow: !isNegative,
		}
		return false, nil
	}
	history.isLedger, history.sumRowNumber = history.isLedger || isNegative, 0
	if history.hasSecondRow && !r.quantity.isZero() && r.quantity.equals(target.totals) && dateHash|r.lotHash == 0 &&
		r.reference == "" {
		history.sumRowNumber = int32(r.rowNumber)
	}
	// A negative row is no count, and the first positive one has no earlier count.
	mayRecount := !isNegative && history.hasPositiveRow
	history.hasSecondRow, history.hasPositiveRow = true, history.hasPositiveRow || !isNegative
	if !mayRecount || history.recountRowNumber != 0 || r.quantity.isZero() && target.totals == (quantities{}) {
		return false, nil
	}
	// Stock adds up only over the lots of one count. A delivery without its own site may be another site's.
	isOtherLot := lotHash != 0 && history.firstLotHash != 0 && lotHash != history.firstLotHash
	isRecount := !isOtherLot && r.hasInheritedSite && occasionHash == history.occasionHash
	if kind != receivedKind {
		isRecount = !isOtherLot || occasionHash != history.occasionHash || t.header.isStockCard
		if !isRecount {
			earlierRowNumber, err = t.repeats.addIdentifier(combineHashes(r.key.packIndexes(), lotHash), r.rowNumber)
			isRecount = earlierRowNumber != 0
		}
	}
	if isRecount {
		history.recountRowNumber = int32(r.rowNumber)
	}
	return false, err
}

// checkRepeats asks whether the rows that may count the same goods twice add up. The groups are sorted by name.
func (t *table) checkRepeats() error {
	if c := &t.repeats; c.count > 0 {
		text := fmt.Sprintf("Some rows equal an earlier one, and have no waybill number of their own (%d in all): %s. Were they entered twice?",
			c.count, c.examples[len(", "):])
		_, err := t.askOrRefuse(text, "Some of them were",
			makeChoices(repeatsKey, onceValue, "Yes, count each once", addValue, "No, they are separate goods: add them")...)
		if err != nil {
			return err
		}
	}
	const maxExampleCount = 4
	count, examples, areLedgers := 0, "", true
	for index, target := range t.sums.groups {
		history := &target.history
		rowNumber, firstRowNumber := cmp.Or(history.recountRowNumber, history.sumRowNumber), history.firstRowNumber
		// A recount can be in another unit.
		if previous := t.sums.groups[max(0, index-1)]; rowNumber == 0 && t.hasStock && previous.site == target.site &&
			previous.item == target.item &&
			!history.isLedger && !previous.history.isLedger && previous.history.occasionHash != history.occasionHash {
			rowNumber, firstRowNumber = history.firstRowNumber, previous.history.firstRowNumber
		}
		if rowNumber == 0 {
			continue
		}
		count, areLedgers = count+1, areLedgers && history.isLedger
		if count <= maxExampleCount {
			examples += fmt.Sprintf(", %.40q at %.40q in rows %d and %d", target.item.spelling, target.site.spelling,
				firstRowNumber, rowNumber)
		}
	}
	if count == 0 {
		return nil
	}
	choices := makeChoices(supply.FileKeyPrefix+"rows", addValue, "Yes, they are separate goods")
	if areLedgers {
		choices = append(choices, makeChoices("ledger", addValue,
			"Yes, always if one of them is negative: the rows are movements")...)
	}
	if t.kind == supply.KindStock && t.dates.first != t.dates.last && t.dates.day != 0 && t.options.Answers[logKey] == "" {
		choices = append(choices, makeChoices(logKey, dayValue,
			"No, it is a running log: only the rows of the sheet's day count")...)
	}
	_, err := t.askOrRefuse(fmt.Sprintf("Some items have several rows (%d in all): %s. Do those rows add up?", count,
		examples[len(", "):]),
		"No, one is a recount or the total of the others",
		choices...)
	return err
}

// checkNegativeTotals asks about the items whose negative rows exceed their other rows. Such a minus may be a dash, or
// mark an issue, and the total would reduce the day's sum of the other sites.
func (t *table) checkNegativeTotals() error {
	for _, target := range t.sums.groups {
		if target.totals[t.mark] < 0 {
			_, err := t.askOrRefuse(
				fmt.Sprintf("The total of %.40q at %.40q is negative, from row %d. Do this sheet's negative totals reduce the sum?",
					target.item.spelling, target.site.spelling, target.history.firstRowNumber),
				"No, a sign is wrong or a row is missing",
				makeChoices(supply.FileKeyPrefix+"negative", countValue, "Yes, they are returns or adjustments")...)
			return err
		}
	}
	return nil
}
