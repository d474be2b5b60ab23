package store

import (
	"bytes"
	"context"
	"slices"
)

const (
	// minReclaimedKeys is the number of deletions that is worth rewriting the tables for, whatever their values were.
	minReclaimedKeys = 4096
	// minReclaimedSize is the same bound for the estimated bytes that an earlier process has deleted.
	minReclaimedSize = 1 << 20
)

// countDeletion is called for each committed deletion. A filtered key stands for a whole record, which may be large.
func (s *Store) countDeletion(key []byte) {
	if s.isFiltered(key) {
		s.deletedCount.Add(minReclaimedKeys)
	} else {
		s.deletedCount.Add(1)
	}
}

// ReclaimSpace compacts the store if much was deleted since the last call. Otherwise only later
// writes free that space, and a full disk gets none. It rewrites one table's key range at a time,
// so that it needs little free space, and after each calls onCompacted, which must have the
// store's goroutine call ReleaseTables. It may run concurrently with all methods but Close and itself.
func (s *Store) ReclaimSpace(ctx context.Context, onCompacted func()) {
	hasOldGarbage := !s.hasReclaimed && s.db.Metrics().Table.Garbage.PointDeletionsBytesEstimate >= minReclaimedSize
	if s.deletedCount.Load() < minReclaimedKeys && !hasOldGarbage || s.failure.get() != nil {
		return
	}
	s.deletedCount.Store(0)
	s.hasReclaimed = true
	start := []byte{0}
	for _, end := range s.listTableBounds() {
		// A failed compaction is reported through Options.OnFailure.
		if s.db.Compact(ctx, start, end, false) != nil {
			return
		}
		onCompacted()
		start = end
	}
}

// listTableBounds returns ascending keys that divide the protocol's keys at the ends of the tables.
func (s *Store) listTableBounds() [][]byte {
	bounds := [][]byte{{DriverPrefix}}
	levels, _ := s.db.SSTables() // It reads no file without options.
	for _, table := range slices.Concat(levels...) {
		if key := table.Largest.UserKey; len(key) > 0 && 0 < key[0] && key[0] < DriverPrefix {
			bounds = append(bounds, key)
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	return slices.CompactFunc(bounds, bytes.Equal)
}

// ReleaseTables closes the iterator that Get reuses. Until then, or the next commit, it keeps compacted tables on the disk.
func (s *Store) ReleaseTables() { s.closeReader() }
