package store

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// filterWordCount makes the filter 4 MiB. It passes about 0.1% of the absent keys
	// at 1 million stored keys, 3% at 4 million and 15% at 8 million.
	filterWordCount = 1 << 19
	// The filter is built once filterLookupCount lookups fall within one
	// filterLookupInterval. At lower rates its gain would not justify its memory.
	filterLookupCount    = 1024
	filterLookupInterval = time.Second
)

// keyFilter is a bloom filter of all keys that start with Options.FilteredPrefix.
// It answers a miss with one memory access, where pebble searches each memtable
// and the filter of each level. All bits of a key are in one word.
type keyFilter struct {
	seed  maphash.Seed
	words *[filterWordCount]atomic.Uint64
	// isComplete is set once the keys that preceded the filter have been added.
	isComplete  atomic.Bool
	isCancelled atomic.Bool
	loaded      chan struct{} // closed when loadKeys has returned
}

func (f *keyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, key)
	return &f.words[hash>>32%filterWordCount], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *keyFilter) addKey(key []byte) {
	word, mask := f.locateKey(key)
	word.Or(mask)
}

// excludesKey reports whether key is certainly absent.
func (f *keyFilter) excludesKey(key []byte) bool {
	if !f.isComplete.Load() {
		return false
	}
	word, mask := f.locateKey(key)
	return word.Load()&mask != mask
}

// loadKeys adds the keys of iterator and closes it. After a read error the filter stays incomplete.
func (f *keyFilter) loadKeys(iterator *pebble.Iterator) {
	defer close(f.loaded)
	for isValid := iterator.First(); isValid && !f.isCancelled.Load(); isValid = iterator.Next() {
		f.addKey(iterator.Key())
	}
	f.isComplete.Store(iterator.Close() == nil && !f.isCancelled.Load())
}

// stopLoading returns once the filter no longer reads the database. The filter may be nil.
func (f *keyFilter) stopLoading() {
	if f != nil {
		f.isCancelled.Store(true)
		<-f.loaded
	}
}

func (s *Store) isFiltered(key []byte) bool {
	return s.options.FilteredPrefix != 0 && len(key) > 0 && key[0] == s.options.FilteredPrefix
}

// startFilterIfBusy builds the filter in the background if lookups are frequent.
func (s *Store) startFilterIfBusy(now time.Duration) {
	if now-s.lookupCountStart > filterLookupInterval {
		s.lookupCount, s.lookupCountStart = 0, now
	}
	if s.filter != nil || s.lookupCount < filterLookupCount {
		return
	}
	prefix := s.options.FilteredPrefix
	// A key is in the iterator or in a buffer, or a later Set adds it.
	iterator := s.openIterator(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	s.filter = &keyFilter{seed: maphash.MakeSeed(), words: new([filterWordCount]atomic.Uint64), loaded: make(chan struct{})}
	for _, buffer := range []*writeBuffer{s.pending, s.committing} {
		for _, write := range buffer.writes {
			if key := []byte(write.key); s.isFiltered(key) {
				s.filter.addKey(key)
			}
		}
	}
	go s.filter.loadKeys(iterator)
}
