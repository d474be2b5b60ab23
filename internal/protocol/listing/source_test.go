package listing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const testShard model.Shard = 9

// newSource returns a listing whose store holds records in testShard: every pendingPeriod-th one uncommitted.
func newSource(t testing.TB, ids []string, makeKey func(id string) model.JobKey, pendingPeriod int) (*Listing, *store.Store) {
	t.Helper()
	storage, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = storage.Close() })
	records := ledger.New(storage)
	for index, id := range ids {
		record := &model.Record{Job: model.Job{ID: id}}
		if index%pendingPeriod == 0 {
			records.PutPending(makeKey(id), record)
			continue
		}
		record.Outcome, record.IsCommitted = &model.Outcome{Output: make([]byte, 200), Sequence: uint64(index)}, true
		records.PutCommitted(makeKey(id), record)
	}
	if err := storage.Flush(); err != nil {
		t.Fatal(err)
	}
	return &Listing{ledger: records}, storage
}

// makeShardIDs returns count IDs of testShard, which take turns among the prefixes.
func makeShardIDs(count int, prefixes ...string) (ids []string) {
	for number := 0; len(ids) < count; number++ {
		if id := fmt.Sprint(prefixes[len(ids)%len(prefixes)], number); model.HashJobID(id).GetShard() == testShard {
			ids = append(ids, id)
		}
	}
	return ids
}

// readShard returns the sorted keys of all segments, and the cost of the most expensive one.
func readShard(t *testing.T, source *Listing, filter *model.ListFilter, isBrief bool, limits replyBudget) (keys []model.JobKey, maxCost int) {
	t.Helper()
	for from, hasMore := (model.JobKey{}), true; hasMore; hasMore = from != (model.JobKey{}) {
		segment, budget := wire.ListSegment{ListQuery: wire.ListQuery{Shard: testShard, From: from, IsBrief: isBrief}, IsVoter: true}, limits
		source.fillSegment(&segment, filter, &budget)
		if int(segment.ScannedCount) > limits.scanCount+2 && !isBrief || !isBefore(from, segment.Until) {
			t.Fatalf("budget %v: scanned %d records from key %x to %x", limits, segment.ScannedCount, from, segment.Until)
		}
		for _, entry := range segment.Entries {
			keys = append(keys, model.HashJobID(entry.ID))
		}
		for _, brief := range segment.Keys {
			keys = append(keys, brief.Key)
		}
		from, maxCost = segment.Until, max(maxCost, limits.scanCount-budget.scanCount)
	}
	return slices.SortedFunc(slices.Values(keys), model.JobKey.Compare), maxCost
}

func selectKeys(ids []string, prefixes ...string) (keys []model.JobKey) {
	for _, id := range ids {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(id, prefix) }) {
			keys = append(keys, model.HashJobID(id))
		}
	}
	return slices.SortedFunc(slices.Values(keys), model.JobKey.Compare)
}

func TestSegmentsCoverEachRecordOnceWithinBudget(t *testing.T) {
	for _, ids := range [][]string{makeShardIDs(60, "0/", "1/"), makeShardIDs(560, "1/")} { // the index selects too many of the latter
		expected := selectKeys(ids, "1/")
		for _, pendingPeriod := range []int{1, 2, 7, len(ids)} {
			source, _ := newSource(t, ids, model.HashJobID, pendingPeriod)
			for _, limits := range []replyBudget{{1, 1000}, {1000, 1000}, {1 << 20, 0}, {1 << 20, 5}, {1 << 20, 1000}} {
				for _, isBrief := range []bool{false, true} {
					if listed, _ := readShard(t, source, &model.ListFilter{Prefix: "1/"}, isBrief, limits); !slices.Equal(listed, expected) {
						t.Errorf("pending period %d, budget %v, isBrief %t: listed %x; expected %x", pendingPeriod, limits, isBrief, listed, expected)
					}
				}
			}
		}
	}
}

func TestIndexSkipsOtherRecordsAndIsBuiltForAnOldStore(t *testing.T) {
	ids := makeShardIDs(600, "a/", "d/1/", "d/2/", "d/2/x/", "d/3/", "e/", "f/", "g/", "h/", "i/")
	source, storage := newSource(t, ids, model.HashJobID, len(ids))
	for _, test := range []struct {
		filter   model.ListFilter
		prefixes []string
	}{
		{model.ListFilter{Prefix: "d/2/"}, []string{"d/2/"}},
		{model.ListFilter{Prefix: "z"}, nil},
		{model.ListFilter{Prefix: "e/", Programs: []model.Digest{{1}}}, []string{"e/"}},
		{model.ListFilter{Prefix: "d/2/x/", Programs: []model.Digest{{}}, ExcludedPrefixes: []string{"a", "d/#/", "f", "g", "h", "i"}}, []string{"d/2/x/", "e/"}},
	} {
		var indexKeys [][]byte
		storage.Scan([]byte("j"), []byte("k"), func(key, _ []byte) bool {
			indexKeys = append(indexKeys, slices.Clone(key))
			return true
		})
		for _, key := range indexKeys {
			storage.Delete(key)
		}
		expected := selectKeys(ids, test.prefixes...)
		for _, maxCost := range []int{2 * len(ids), len(expected) + 30} {
			if listed, cost := readShard(t, source, &test.filter, false, replyBudget{1 << 20, 10_000}); !slices.Equal(listed, expected) || cost > maxCost {
				t.Errorf("filter %+v: listed %d jobs for %d lookups; expected %d for at most %d", test.filter, len(listed), cost, len(expected), maxCost)
			}
		}
	}
}

// BenchmarkSegment measures the longest step that a listing causes: one request to a shard with 12,000 records that do not match.
func BenchmarkSegment(b *testing.B) {
	ids := make([]string, 12_000)
	for index := range ids {
		ids[index] = fmt.Sprint("job/", index)
	}
	source, _ := newSource(b, ids, func(id string) model.JobKey {
		key := model.HashJobID(id)
		binary.BigEndian.PutUint16(key[:], uint16(testShard)<<4)
		return key
	}, len(ids))
	var from model.JobKey
	for b.Loop() {
		segment := wire.ListSegment{ListQuery: wire.ListQuery{Shard: testShard, From: from}}
		source.fillSegment(&segment, &model.ListFilter{Prefix: "other/"}, &replyBudget{48 << 10, 512})
		from = segment.Until
	}
}
