package store

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// DriverPrefix is the first byte of the keys that belong to the driver. Scan
// skips them and all larger keys.
const DriverPrefix = 0xfe

// Store is an ordered key-value store with group commit.
type Store struct {
	options Options
	db      *pebble.DB
	lock    *Lock
	// reader sees every completed commit. It is opened on demand and reused,
	// because opening an iterator costs more than a lookup.
	reader *pebble.Iterator

	filter *keyFilter // nil until lookups are frequent
	// lookupCount counts the lookups of filtered keys since lookupCountStart.
	lookupCount      int
	lookupCountStart time.Duration

	pending    *writeBuffer // receives writes
	committing *writeBuffer // read-only while isCommitting, otherwise empty
	// commitDeadline is when pending is committed without a Sync; 0 if it is empty.
	commitDeadline time.Duration
	isCommitting   bool
	commitCount    uint64 // commits in the store's lifetime; see history.go
	watermark      *watermark
	syncCount      uint64
	syncTime       atomic.Int64 // nanoseconds
	// IsRestoredInPlace means that Open found a backup among later logs, and deleted those.
	IsRestoredInPlace bool
	// LacksCommits means that Open found fewer commits than were synced. The next commit erases that evidence.
	LacksCommits bool
	// deletedCount weighs the keys deleted since ReclaimSpace last compacted, and hasReclaimed says that it has.
	deletedCount atomic.Int64
	hasReclaimed bool

	commitRequests chan struct{}
	commitResults  chan error
	failure        *failureLatch
}

// Get returns the value of key, or nil.
func (s *Store) Get(key []byte) []byte {
	if s.isFiltered(key) {
		if s.filter == nil {
			s.lookupCount++
		} else if s.filter.excludesKey(key) {
			return nil
		}
	}
	if value, isFound := s.pending.get(key); isFound {
		return value
	}
	if value, isFound := s.committing.get(key); isFound {
		return value
	}
	if s.reader == nil {
		// DB.Get ignores the bloom filters of the last level, which holds most keys.
		s.reader = s.openIterator(&pebble.IterOptions{UseL6Filters: true})
	}
	if !s.reader.SeekPrefixGE(key) {
		checkRead(s.reader.Error())
		return nil
	}
	value, err := s.reader.ValueAndErr()
	checkRead(err)
	return bytes.Clone(value)
}

// Set stores a nonempty value.
func (s *Store) Set(key, value []byte) {
	if s.filter != nil && s.isFiltered(key) {
		s.filter.addKey(key)
	}
	s.pending.put(key, value)
}

// Delete removes key.
func (s *Store) Delete(key []byte) { s.pending.put(key, nil) }

// Scan calls visit for each key in [start, end) in ascending order until it returns false.
func (s *Store) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if limit := []byte{DriverPrefix}; bytes.Compare(end, limit) > 0 {
		end = limit
	}
	if bytes.Compare(start, end) >= 0 {
		return
	}
	iterator := s.openIterator(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	defer func() { _ = iterator.Close() }() // Close repeats the error that checkRead has seen.

	buffered := bufferCursor{
		newer: s.pending, newerRefs: s.pending.listWrites(start, end),
		older: s.committing, olderRefs: s.committing.listWrites(start, end),
	}
	bufferedKey, bufferedValue, hasBuffered := buffered.next()
	hasStored := iterator.First()
	for {
		if !hasStored {
			checkRead(iterator.Error())
		}
		switch {
		case hasBuffered && (!hasStored || bufferedKey <= string(iterator.Key())):
			if bufferedValue != nil && !visit([]byte(bufferedKey), bufferedValue) {
				return
			}
			if hasStored && bufferedKey == string(iterator.Key()) {
				hasStored = iterator.Next()
			}
			bufferedKey, bufferedValue, hasBuffered = buffered.next()
		case hasStored:
			value, err := iterator.ValueAndErr()
			checkRead(err)
			if !visit(iterator.Key(), value) {
				return
			}
			hasStored = iterator.Next()
		default:
			return
		}
	}
}

// GetDurableCommitCount returns the number of synced commits in the store's lifetime. Any goroutine may call it.
func (s *Store) GetDurableCommitCount() uint64 { return s.watermark.commitCount.Load() }

// GetSyncCount returns the number of synced commits since Open.
func (s *Store) GetSyncCount() uint64 { return s.syncCount }

// GetSyncTime returns the time that those commits took.
func (s *Store) GetSyncTime() time.Duration { return time.Duration(s.syncTime.Load()) }

// Close closes the store as a crash would: writes since the last commit are
// lost unless Flush was called, and their Sync callbacks never run.
func (s *Store) Close() error {
	close(s.commitRequests)
	_, _ = s.waitForCommit() // A failed commit has been reported through Options.OnFailure.
	s.watermark.writeCount()
	s.closeReader()
	if s.failure.hasAbortedPebble() {
		return nil // Pebble may hold its mutexes forever; only the end of the process releases it.
	}
	s.filter.stopLoading()
	if err := errors.Join(s.db.Close(), s.lock.Close()); err != nil {
		return fmt.Errorf("close store: %w", err)
	}
	return nil
}

func (s *Store) openIterator(options *pebble.IterOptions) *pebble.Iterator {
	iterator, err := s.db.NewIter(options)
	checkRead(err)
	return iterator
}

func (s *Store) closeReader() {
	if s.reader != nil {
		_ = s.reader.Close() // Close repeats the error that checkRead has seen.
		s.reader = nil
	}
}
