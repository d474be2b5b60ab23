package sheet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"cepheid.example/ceres/internal/crew/event"
	"cepheid.example/ceres/internal/crew/sheet/resolver"
)

// This file stores the lists of the resolver's index. Value N of a list is the event ceres/hint/index/KEY/N, and a writer takes
// the first free N. The two sides of a fork may take the same N, and a recovery may lose one. So each value starts with the
// generation of the mesh's history, and a list with an older one proves nothing.

const (
	indexPrefix = hintPrefix + "index/"
	// maxCachedLists and maxCachedJobsSize, in bytes, bound the memory of an indexCache.
	maxCachedLists    = 1 << 14
	maxCachedJobsSize = 8 << 20
)

// errNeedsListing means that the index cannot answer a query.
var errNeedsListing = errors.New("the index is incomplete")

// indexCache keeps what cannot change within a generation: the starts of lists, and finished jobs.
type indexCache struct {
	generation string

	mutex    sync.Mutex
	lists    map[string][]string
	jobs     map[string]*event.Job
	jobsSize int
}

// getGeneration changes when a fork or a recovery may have changed or removed a job.
func (s *Service) getGeneration() string {
	policy := s.device.GetView().Policy
	keys := []string{fmt.Sprint(policy.TrustedBefore, policy.AbandonedBefore)}
	for _, fork := range policy.Forks {
		keys = append(keys, fmt.Sprint(fork.ID))
	}
	return resolver.HashKey(keys...)[:6]
}

func (s *Service) getIndexCache() *indexCache {
	cache, generation := s.index.Load(), s.getGeneration()
	if cache == nil || cache.generation != generation {
		cache = &indexCache{generation: generation, lists: map[string][]string{}, jobs: map[string]*event.Job{}}
		s.index.Store(cache)
	}
	return cache
}

// extendList returns the longer of values and the cached start of the list, and caches it.
func (c *indexCache) extendList(key string, values []string) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(values) > len(c.lists[key]) {
		if len(c.lists) >= maxCachedLists {
			clear(c.lists)
		}
		c.lists[key] = slices.Clip(values)
	}
	return c.lists[key]
}

// decodeValue turns a value of another generation into resolver.ListingMark.
func (c *indexCache) decodeValue(stored []byte) string {
	if value, isCurrent := strings.CutPrefix(string(stored), c.generation); isCurrent {
		return value
	}
	return resolver.ListingMark
}

func formatSlotID(key string, index int) string { return fmt.Sprint(indexPrefix, key, "/", index) }

// readList returns the values of a list. It reads at least the first minLength slots at once, and then twice as many each time.
func (s *Service) readList(ctx context.Context, key string, minLength int) ([]string, error) {
	cache, maxLength := s.getIndexCache(), resolver.GetMaxListLength(key)
	values := cache.extendList(key, nil)
	for count := max(1, minLength-len(values)); len(values) < maxLength; count *= 2 {
		slots, indexes := make([]*event.Event, min(count, maxLength-len(values))), []int{}
		for index := range slots {
			indexes = append(indexes, index)
		}
		err := runConcurrently(indexes, func(index int) (err error) {
			slots[index], err = s.events.Read(ctx, formatSlotID(key, len(values)+index))
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, slot := range slots {
			if slot == nil {
				return cache.extendList(key, values), nil
			}
			values = append(values, cache.decodeValue(slot.Value))
		}
	}
	return cache.extendList(key, values), nil
}

// appendValue adds an entry unless its list has it or is full. It returns the list at least up to there.
func (s *Service) appendValue(ctx context.Context, entry resolver.IndexEntry) (values []string, err error) {
	const maxBlindClaims = 2
	cache := s.getIndexCache()
	values = cache.extendList(entry.Key, nil)
	for claimCount := 1; !slices.Contains(values, entry.Value) && len(values) < resolver.GetMaxListLength(entry.Key); claimCount++ {
		stored, err := s.events.Claim(ctx, formatSlotID(entry.Key, len(values)), []byte(cache.generation+entry.Value))
		if err != nil {
			return nil, err
		}
		values = cache.extendList(entry.Key, append(values, cache.decodeValue(stored)))
		if claimCount >= maxBlindClaims && !slices.Contains(values, entry.Value) {
			if values, err = s.readList(ctx, entry.Key, len(values)+4); err != nil {
				return nil, err
			}
		}
	}
	return values, nil
}

// appendEntries returns the lists in which its value is the only one, except for the shared resolver.ReferencesMark.
func (s *Service) appendEntries(ctx context.Context, entries []resolver.IndexEntry) (resolver.Index, error) {
	var mutex sync.Mutex
	started := resolver.Index{}
	err := runConcurrently(entries[:min(len(entries), maxIndexRequests)], func(entry resolver.IndexEntry) error {
		values, err := s.appendValue(ctx, entry)
		mutex.Lock()
		defer mutex.Unlock()
		if len(values) == 1 && entry.Value != resolver.ReferencesMark {
			started[entry.Key] = values
		}
		return err
	})
	return started, err
}

// readLists adds the lists of keys to index. A full one gets resolver.ListingMark.
func (s *Service) readLists(ctx context.Context, index resolver.Index, keys []string, minLength int) error {
	var mutex sync.Mutex
	read := resolver.Index{}
	err := runConcurrently(keys, func(key string) error {
		values, err := s.readList(ctx, key, minLength)
		if len(values) >= resolver.GetMaxListLength(key) {
			values = []string{resolver.ListingMark}
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			read[key] = values
		}
		return err
	})
	maps.Copy(index, read)
	return err
}

// readIndexedJob returns nil if the job was never saved.
func (s *Service) readIndexedJob(ctx context.Context, id string, wait time.Duration) (*event.Job, error) {
	cache := s.getIndexCache()
	cache.mutex.Lock()
	job := cache.jobs[id]
	cache.mutex.Unlock()
	if job != nil {
		return job, nil
	}
	saved, err := s.events.ReadJob(ctx, id, wait)
	if saved == nil {
		return nil, err
	}
	return cache.addJob(s.events.LoadOutput(ctx, id, saved)), nil
}

// addJob omits a job whose output is a blob, because every device may lose that.
func (c *indexCache) addJob(job event.Job) *event.Job {
	if job.Outcome == nil || !job.Outcome.OutputRef.IsInline() {
		return &job
	}
	const overhead = 600
	size := overhead + len(job.ID) + len(job.Spec.Parameters) + len(job.Outcome.Output) + len(job.Outcome.Stderr)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.jobsSize += size; c.jobsSize > maxCachedJobsSize {
		clear(c.jobs)
		c.jobsSize = size
	}
	c.jobs[job.ID] = &job
	return &job
}
