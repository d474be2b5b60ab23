package listing

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"cepheid.example/ceres/internal/node/store"
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const testShard model.Shard = 9

// newSource returns a listing whose store holds records in testShard: every pendingPeriod-th one uncommitted.
func newSource(t testing.TB, ids []string, makeKey func(id string) model.JobKey, pendingPeriod int) *Listing {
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
	return &Listing{ledger: records}
}

func TestSegmentsCoverEachRecordOnceWithinBudget(t *testing.T) {
	var ids []string
	for number := 0; len(ids) < 60; number++ {
		if id := fmt.Sprint(number%2, "/", number); model.HashJobID(id).GetShard() == testShard {
			ids = append(ids, id)
		}
	}
	expected := slices.Sorted(slices.Values(slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return id[0] != '1' })))
	for _, pendingPeriod := range []int{1, 2, 7, len(ids)} {
		source := newSource(t, ids, model.HashJobID, pendingPeriod)
		for _, limits := range []replyBudget{{1, 1000}, {1000, 1000}, {1 << 20, 0}, {1 << 20, 5}, {1 << 20, 1000}} {
			var listed []string
			for from, hasMore := (model.JobKey{}), true; hasMore; hasMore = from != (model.JobKey{}) {
				segment, budget := wire.ListSegment{ListQuery: wire.ListQuery{Shard: testShard, From: from}}, limits
				source.fillSegment(&segment, &model.ListFilter{Prefix: "1/"}, &budget)
				if int(segment.ScannedCount) > limits.scanCount+2 || !isBefore(from, segment.Until) {
					t.Fatalf("budget %v: scanned %d records from key %x to %x", limits, segment.ScannedCount, from, segment.Until)
				}
				for _, entry := range segment.Entries {
					listed = append(listed, entry.ID)
				}
				from = segment.Until
			}
			slices.Sort(listed)
			if !slices.Equal(listed, expected) {
				t.Errorf("pending period %d, budget %v: listed %q; expected %q", pendingPeriod, limits, listed, expected)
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
	source := newSource(b, ids, func(id string) model.JobKey {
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
