package blob

import (
	"os"
	"slices"
	"sync"
	"time"

	"cepheid.example/ceres/internal/protocol/model"
)

const (
	defaultGracePeriod      = 30 * time.Second
	defaultProgramCacheSize = 256 << 20
	// pressureGracePeriod covers the interval between storing a blob and
	// referencing it, when Collect runs in mode CollectAll.
	pressureGracePeriod = 2 * time.Second
)

// CollectMode selects how much Collect deletes.
type CollectMode uint8

const (
	// CollectExpired deletes unreferenced inputs and outputs after the grace
	// period, and the least recently used programs that exceed the cache size.
	CollectExpired CollectMode = iota
	// CollectAll deletes every unreferenced blob that has been unused for 2 s.
	// It is meant for disk pressure.
	CollectAll
)

// Pin protects the blob, present or not, from Collect until unpin is called.
// Unpinning counts as a use.
func (s *Store) Pin(ref model.BlobRef) (unpin func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pinCounts[ref.Digest]++
	return sync.OnceFunc(func() {
		s.useEntry(ref.Digest)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.pinCounts[ref.Digest]--
		if s.pinCounts[ref.Digest] == 0 {
			delete(s.pinCounts, ref.Digest)
		}
	})
}

// MarkReusable makes Collect cache the blob, if it is present, like a program.
func (s *Store) MarkReusable(ref model.BlobRef) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if e := s.entries[ref.Digest]; e != nil {
		e.isReusable = true
	}
}

// Collect deletes blobs that are not in the result of listReferenced, and
// returns their total size. It calls listReferenced once, without a lock. A blob
// that is used after that call has begun survives, however stale the result is.
// If listReferenced fails, Collect deletes nothing and returns that error.
func (s *Store) Collect(listReferenced func() (map[model.Digest]struct{}, error), mode CollectMode) (freedSize int64, err error) {
	gracePeriod, cacheSize := s.options.GracePeriod, s.options.ProgramCacheSize
	if mode == CollectAll {
		gracePeriod, cacheSize = min(gracePeriod, pressureGracePeriod), 0
	}
	cutoff := time.Now().Add(-gracePeriod)
	referenced, err := listReferenced()
	if err != nil {
		return 0, err
	}
	for _, digest := range s.listGarbage(referenced, cacheSize) {
		freedSize += s.deleteEntry(digest, func(current *entry) bool {
			return current.lastUse.Before(cutoff) && s.pinCounts[digest] == 0
		})
	}
	return freedSize, nil
}

// listGarbage returns the unreferenced blobs, except for the most recently used
// programs that fit in cacheSize bytes. A reference counts as a use.
func (s *Store) listGarbage(referenced map[model.Digest]struct{}, cacheSize int64) []model.Digest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	var garbage, programs []model.Digest
	for digest, e := range s.entries {
		switch _, isReferenced := referenced[digest]; {
		case isReferenced:
			e.lastUse = now
		case e.isProgram || e.isReusable:
			programs = append(programs, digest)
		default:
			garbage = append(garbage, digest)
		}
	}
	slices.SortFunc(programs, func(a, b model.Digest) int { return s.entries[b].lastUse.Compare(s.entries[a].lastUse) })
	for _, digest := range programs {
		cacheSize -= max(int64(s.entries[digest].size), minFileSize)
		if cacheSize < 0 {
			garbage = append(garbage, digest)
		}
	}
	return garbage
}

// deleteEntry deletes the blob if shouldDelete, which runs under the index lock,
// accepts its entry. It returns the number of bytes freed.
func (s *Store) deleteEntry(digest model.Digest, shouldDelete func(current *entry) bool) int64 {
	s.renameMutex.Lock()
	defer s.renameMutex.Unlock()
	s.mutex.Lock()
	current := s.entries[digest]
	if current == nil || !shouldDelete(current) {
		s.mutex.Unlock()
		return 0
	}
	s.setEntryLocked(digest, nil)
	s.mutex.Unlock()
	// A file that cannot be removed is indexed again, unverified, by the next OpenStore.
	if os.Remove(s.makePath(digest, current)) != nil {
		return 0
	}
	return int64(current.size)
}
