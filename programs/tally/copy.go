package main

import "fmt"

// rowSet maps hashes to row numbers in 8 bytes each, so that every row of the largest input fits a job's memory.
type rowSet struct {
	// The low bits of a hash select its bucket. A small sheet allocates only a few pages of buckets.
	pages [128]*[64]rowBucket
}

type rowBucket struct {
	// head has headCount entries, and the blocks after it are full.
	head      *rowBlock
	headCount uint32
	// filter has a bit for each entry, so that most new hashes need no search.
	filter [3]uint32
}

// rowBlock is a part of a bucket. Each entry has a hash's high bits above the row number, or is 0.
type rowBlock struct {
	next    *rowBlock
	entries [7]uint64
}

// addRow returns the number of an earlier row with hash, or else adds rowNumber and returns 0.
func (s *rowSet) addRow(hash uint64, rowNumber int) int32 {
	const rowNumberMask = 1<<23 - 1
	page := &s.pages[hash/64%128]
	if *page == nil {
		*page = new([64]rowBucket)
	}
	bucket := &(*page)[hash%64]
	filterWord, filterBit := &bucket.filter[uint32(hash>>32)%3], uint32(1)<<(hash>>13%32)
	for block := bucket.head; block != nil && *filterWord&filterBit != 0; block = block.next {
		for _, entry := range &block.entries {
			if entry^hash <= rowNumberMask && entry != 0 {
				return int32(entry & rowNumberMask)
			}
		}
	}
	if bucket.head == nil || int(bucket.headCount) == len(bucket.head.entries) {
		bucket.head, bucket.headCount = &rowBlock{next: bucket.head}, 0
	}
	bucket.head.entries[bucket.headCount] = hash&^rowNumberMask | uint64(rowNumber)&rowNumberMask
	bucket.headCount++
	*filterWord |= filterBit
	return 0
}

const (
	// minBlockRowCount is the size of a repeated block of undated rows that chance does not explain.
	minBlockRowCount = 5
	// minRecurrenceCount is the number of recurrences that show equal deliveries to be usual in a sheet.
	minRecurrenceCount = 4
	// maxSampledRowCount bounds the memory of the search for recurrences.
	maxSampledRowCount = 5_000
)

// copyChecker finds rows that were pasted or entered twice.
type copyChecker struct {
	rows rowSet
	// identifierCount counts the calls of addIdentifier.
	identifierCount int
	// The last runLength rows, from runRowNumber to lastRowNumber, have lastHash.
	lastHash                               uint64
	runLength, runRowNumber, lastRowNumber int
	isRunDated                             bool
	// repeatedPairCount counts the last undated rows that, with their predecessors, equal an earlier pair.
	repeatedPairCount int
	// Among undated rows, repeatCount counts the short runs and blocks, and recurrenceCount the other rows that equal an earlier one.
	repeatCount, recurrenceCount int
	// runError reports the first short run of dated rows, and repeatError the first of repeatCount.
	runError, repeatError error
}

// addIdentifier returns the number of an earlier row with hash, or 0.
func (c *copyChecker) addIdentifier(hash uint64, rowNumber int) (int32, error) {
	if c.identifierCount == maxIdentifierCount {
		return 0, fmt.Errorf("more than %d submissions or batches; split the file", maxIdentifierCount)
	}
	c.identifierCount++
	return c.rows.addRow(hash, rowNumber), nil
}

// checkRecord refuses a repeated waybill row, a repeated row with a date or a batch, and a repeated block of
// minBlockRowCount other rows. groupHash identifies the site, item and unit.
func (c *copyChecker) checkRecord(h *header, r *record, groupHash uint64) (err error) {
	if r.quantity.isZero() || h.getQuantityKind().isStock() { // repeatChecker refuses any second row of a lot in stock
		return nil
	}
	f := &r.fingerprint
	quantityHash := combineHashes(groupHash, uint64(r.quantity.values[decimalPoint]), uint64(r.quantity.values[decimalComma]))
	hash, previousHash := combineHashes(quantityHash, f.getContentHash()), c.lastHash
	if hash == previousHash && !f.hasIdentifier {
		c.runLength, c.lastRowNumber = c.runLength+1, r.rowNumber
		return nil
	}
	c.endRun()
	c.lastHash, c.runLength, c.runRowNumber, c.isRunDated = hash, 1, r.rowNumber, f.dayHash != 0
	var earlierRowNumber int32
	switch {
	case f.waybillHash != 0:
		earlierRowNumber, err = c.addWaybillRow(combineHashes(quantityHash, uint64(f.waybillHash)), r)
	case f.hasIdentifier || f.dayHash != 0:
		earlierRowNumber = c.rows.addRow(hash, r.rowNumber)
	default:
		earlierRowNumber = c.addUndatedRow(previousHash, hash, r.rowNumber)
	}
	if earlierRowNumber != 0 {
		return makeCopyError(earlierRowNumber)
	}
	return err
}

// addWaybillRow returns the number of a row that r may repeat, or 0. Rows with one hash
// are different goods only if they fill the same columns of details, with other values.
func (c *copyChecker) addWaybillRow(hash uint64, r *record) (int32, error) {
	f, firstRowNumber := &r.fingerprint, c.rows.addRow(hash, r.rowNumber)
	if f.detailHash == 0 {
		return firstRowNumber, nil
	}
	equalRowNumber, err := c.addIdentifier(combineHashes(hash, uint64(f.detailHash)), r.rowNumber)
	if c.rows.addRow(combineHashes(^hash, uint64(f.detailTitleHash)), r.rowNumber) == 0 {
		return firstRowNumber, err
	}
	return equalRowNumber, err
}

// addUndatedRow returns the number of an equal earlier row if this one completes a repeated block of minBlockRowCount, or 0.
func (c *copyChecker) addUndatedRow(previousHash, hash uint64, rowNumber int) int32 {
	earlierRowNumber := c.rows.addRow(combineHashes(^previousHash, hash), rowNumber)
	if earlierRowNumber == 0 {
		c.repeatedPairCount = 0
		if rowNumber <= maxSampledRowCount && c.rows.addRow(hash, rowNumber) != 0 {
			c.recurrenceCount++
		}
		return 0
	}
	c.repeatedPairCount++
	if c.repeatedPairCount == 1 {
		c.recurrenceCount-- // the previous row starts a block
		c.addRepeat(rowNumber, earlierRowNumber, false)
	}
	if c.repeatedPairCount+1 < minBlockRowCount {
		return 0
	}
	return earlierRowNumber
}

func (c *copyChecker) endRun() {
	if c.runLength > 1 && c.runLength <= maxCopyCount {
		c.addRepeat(c.lastRowNumber, int32(c.runRowNumber), c.isRunDated)
	}
}

func (c *copyChecker) addRepeat(rowNumber int, earlierRowNumber int32, isDated bool) {
	firstError := &c.runError
	if !isDated {
		firstError = &c.repeatError
		c.repeatCount++
	}
	if *firstError == nil {
		*firstError = fmt.Errorf("row %d: %w", rowNumber, makeCopyError(earlierRowNumber))
	}
}

// checkRepeats follows the last row. It accepts short runs and blocks of undated rows only if more equal rows lie apart.
func (c *copyChecker) checkRepeats() error {
	c.endRun()
	if c.runError != nil || c.recurrenceCount >= minRecurrenceCount && c.recurrenceCount > c.repeatCount {
		return c.runError
	}
	return c.repeatError
}
