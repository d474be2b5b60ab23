// Package ledgertest provides in-memory storage and sample records for tests.
package ledgertest

import (
	"bytes"
	"strconv"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"cepheid.example/ceres/internal/protocol/model"
)

const treeDegree = 16

// Storage is a machine.Storage that loses nothing.
type Storage struct {
	entries *btreemap.BTreeMap[string, []byte]
	// ScannedCount is the number of entries that Scan has visited.
	ScannedCount int
	// SyncCallbacks holds the arguments of Sync, for the test to call.
	SyncCallbacks []func()
}

// NewStorage returns an empty storage.
func NewStorage() *Storage {
	return &Storage{entries: btreemap.New[string, []byte](treeDegree, strings.Compare)}
}

// Len returns the number of keys.
func (s *Storage) Len() int { return s.entries.Len() }

// Get implements machine.Storage.
func (s *Storage) Get(key []byte) []byte {
	_, value, _ := s.entries.Get(string(key))
	return value
}

// Set implements machine.Storage.
func (s *Storage) Set(key, value []byte) { s.entries.ReplaceOrInsert(string(key), bytes.Clone(value)) }

// Delete implements machine.Storage.
func (s *Storage) Delete(key []byte) { s.entries.Delete(string(key)) }

// Scan implements machine.Storage.
func (s *Storage) Scan(start, end []byte, visit func(key, value []byte) bool) {
	for key, value := range s.entries.Ascend(btreemap.GE(string(start)), btreemap.LT(string(end))) {
		s.ScannedCount++
		if !visit([]byte(key), value) {
			return
		}
	}
}

// Sync implements machine.Storage.
func (s *Storage) Sync(done func()) { s.SyncCallbacks = append(s.SyncCallbacks, done) }

// ListJobIDs returns the first count IDs of a fixed series that hash to shard.
func ListJobIDs(shard model.Shard, count int) (ids []string) {
	for number := 0; len(ids) < count; number++ {
		if id := "job-" + strconv.Itoa(number); model.HashJobID(id).GetShard() == shard {
			ids = append(ids, id)
		}
	}
	return ids
}

// MakeCommitted returns a committed record whose output has outputSize bytes.
func MakeCommitted(id string, sequence uint64, outputSize int) *model.Record {
	output := make([]byte, outputSize)
	copy(output, id)
	outcome := &model.Outcome{OutputRef: model.MakeBlobRef(output), Sequence: sequence}
	if outcome.OutputRef.IsInline() {
		outcome.Output = output
	}
	return &model.Record{Job: model.Job{ID: id}, Ballot: model.Ballot{Epoch: 1}, Outcome: outcome, IsCommitted: true}
}
