package store

import "context"

// minReclaimedKeys is the number of deletions that is worth rewriting the tables for.
const minReclaimedKeys = 4096

// ReclaimSpace compacts the store if many keys were deleted since the last call, and reports
// whether it did. Otherwise only later writes free their space, and a full disk gets none.
// It may run concurrently with all methods but Close.
func (s *Store) ReclaimSpace(ctx context.Context) bool {
	if s.deletedCount.Load() < minReclaimedKeys || s.failure.get() != nil {
		return false
	}
	s.deletedCount.Store(0)
	// A failed compaction is reported through Options.OnFailure.
	return s.db.Compact(ctx, []byte{0}, []byte{DriverPrefix}, false) == nil
}

// ReleaseTables must follow a ReclaimSpace that compacted. Until then, or the next
// commit, the iterator that Get reuses keeps the replaced tables on the disk.
func (s *Store) ReleaseTables() { s.closeReader() }
