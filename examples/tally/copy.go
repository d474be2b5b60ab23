package main

import (
	"fmt"
	"slices"
)

// rowSet maps hashes to row numbers in 8 bytes each, so that every row of the largest input fits a job's memory.
type rowSet struct {
	// The low bits of a hash select its bucket. A small sheet allocates only a few pages of buckets.
	pages [128]*[64]*rowBlock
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
		*page = new([64]*rowBlock)
	}
	bucket := &(*page)[hash%64]
	for block := *bucket; block != nil; block = block.next {
		for _, entry := range &block.entries {
			if entry^hash <= rowNumberMask && entry != 0 {
				return int32(entry & rowNumberMask)
			}
		}
	}
	if *bucket == nil || !slices.Contains((*bucket).entries[:], 0) {
		*bucket = &rowBlock{next: *bucket}
	}
	entries := (*bucket).entries[:]
	entries[slices.Index(entries, 0)] = hash&^rowNumberMask | uint64(rowNumber)&rowNumberMask
	return 0
}

// copyChecker finds rows that were pasted or entered twice.
type copyChecker struct {
	rows rowSet
	// The last runLength rows, from runRowNumber to lastRowNumber, have lastHash.
	lastHash                               uint64
	runLength, runRowNumber, lastRowNumber int
	// runError reports the first run that is too short for a packing list.
	runError error
}

// checkRecord refuses a repeated waybill row, a repeated row with a date or a batch, and a repeated pair of
// adjacent rows. One other row may recur, as equal deliveries do. groupHash identifies the site, item and unit.
func (c *copyChecker) checkRecord(h *header, r *record, groupHash uint64) error {
	if r.quantity.isZero() || h.getQuantityKind().isStock() { // repeatChecker refuses any second row of a lot in stock
		return nil
	}
	f := &r.fingerprint
	quantityHash := combineHashes(groupHash, uint64(r.quantity.values[decimalPoint]), uint64(r.quantity.values[decimalComma]))
	hash := combineHashes(quantityHash, f.getContentHash())
	if hash == c.lastHash && !f.hasIdentifier {
		c.runLength, c.lastRowNumber = c.runLength+1, r.rowNumber
		return nil
	}
	key := hash
	if f.hasWaybill {
		key = combineHashes(quantityHash, uint64(f.consignmentHash))
	} else if !f.hasIdentifier && f.dayHash == 0 {
		key = combineHashes(c.lastHash, hash)
	}
	c.endRun()
	c.lastHash, c.runLength, c.runRowNumber = hash, 1, r.rowNumber
	if earlierRowNumber := c.rows.addRow(key, r.rowNumber); earlierRowNumber != 0 {
		return makeCopyError(earlierRowNumber)
	}
	return nil
}

func (c *copyChecker) endRun() {
	if c.runError == nil && c.runLength > 1 && c.runLength <= maxCopyCount {
		c.runError = fmt.Errorf("row %d: %w", c.lastRowNumber, makeCopyError(int32(c.runRowNumber)))
	}
}
