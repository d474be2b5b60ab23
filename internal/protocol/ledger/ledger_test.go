package ledger

import (
	"crypto/subtle"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// testShards has both ends of the key space, and neighbors that share their first key byte.
var testShards = []model.Shard{0, 1, 15, 16, model.ShardCount - 1}

// ledgerModel checks a Ledger against maps.
type ledgerModel struct {
	storage            *ledgertest.Storage
	ledger             *Ledger
	ids                []string
	committed, pending map[model.JobKey]*model.Record
	confirmedEpoch     model.Epoch
}

func (m *ledgerModel) drawJob(t *rapid.T) (string, model.JobKey) {
	id := rapid.SampledFrom(m.ids).Draw(t, "id")
	return id, model.HashJobID(id)
}

func (m *ledgerModel) PutCommitted(t *rapid.T) {
	id, key := m.drawJob(t)
	if m.committed[key] != nil {
		t.Skip("the job is committed")
	}
	sequence := rapid.SampledFrom([]uint64{0, 1, 2, 255, 256, 1 << 40}).Draw(t, "sequence")
	m.committed[key] = ledgertest.MakeCommitted(id, sequence, rapid.SampledFrom([]int{20, model.MaxInlineSize + 1}).Draw(t, "size"))
	m.ledger.PutCommitted(key, m.committed[key])
	m.confirmedEpoch = max(m.confirmedEpoch, m.committed[key].Ballot.Epoch)
}

func (m *ledgerModel) PutPending(t *rapid.T) {
	id, key := m.drawJob(t)
	m.pending[key] = &model.Record{Job: model.Job{ID: id}, Ballot: model.Ballot{Epoch: 1, Round: rapid.Uint64().Draw(t, "round")}}
	m.ledger.PutPending(key, m.pending[key])
}

func (m *ledgerModel) DeletePending(t *rapid.T) {
	_, key := m.drawJob(t)
	delete(m.pending, key)
	m.ledger.DeletePending(key)
}

func (m *ledgerModel) DeleteCommitted(t *rapid.T) {
	shard := rapid.SampledFrom(testShards).Draw(t, "shard")
	maps.DeleteFunc(m.committed, func(key model.JobKey, _ *model.Record) bool { return key.GetShard() == shard })
	m.ledger.DeleteCommitted(shard)
}

func (m *ledgerModel) Reopen(*rapid.T) { m.ledger = New(m.storage) }

func (m *ledgerModel) Check(t *rapid.T) {
	for _, id := range m.ids {
		key := model.HashJobID(id)
		actual, expected := m.ledger.GetCommitted(key), m.committed[key]
		if m.ledger.HasCommitted(key) != (expected != nil) || actual.IsDone() != expected.IsDone() || actual != nil && !reflect.DeepEqual(actual.Outcome, expected.Outcome) {
			t.Fatalf("job %s reads as %+v; expected %+v", id, actual, expected)
		}
	}
	blobs, expectedBlobs := map[model.JobKey]model.BlobRef{}, map[model.JobKey]model.BlobRef{}
	m.ledger.VisitOutputBlobs(func(key model.JobKey, ref model.BlobRef) { blobs[key] = ref })
	for key, record := range m.committed {
		for _, ref := range record.ListBlobs() {
			expectedBlobs[key] = ref
		}
	}
	if !maps.Equal(blobs, expectedBlobs) {
		t.Fatalf("output blobs are %v; expected %v", blobs, expectedBlobs)
	}
	if actual := m.ledger.GetConfirmedEpoch(); actual != m.confirmedEpoch {
		t.Fatalf("the confirmed epoch is %d; expected %d", actual, m.confirmedEpoch)
	}
	expectedKeyCount := len(m.pending) + 3*len(m.committed) + len(blobs) + min(1, int(m.confirmedEpoch))
	for _, shard := range testShards {
		m.checkPending(t, shard)
		var scanned []model.Position
		m.ledger.ScanCommittedByKey(shard.GetFirstKey(), func(entry Entry) bool {
			scanned = append(scanned, entry.Position)
			return true
		})
		if selection := m.ledger.SelectCommitted(shard.GetFirstKey(), &model.ListFilter{}); selection.IsUnindexed || !slices.Equal(selection.Positions, scanned) {
			t.Fatalf("the ID index of shard %d has %+v; expected %v", shard, selection, scanned)
		}
		expectedKeyCount += 2 * min(1, m.checkCommitted(t, shard))
	}
	if m.storage.Len() != expectedKeyCount {
		t.Fatalf("storage has %d keys; expected %d", m.storage.Len(), expectedKeyCount)
	}
}

func (m *ledgerModel) checkPending(t *rapid.T, shard model.Shard) {
	var actual []model.JobKey
	m.ledger.ScanPending(shard, model.JobKey{}, func(entry Entry) bool {
		actual = append(actual, entry.Position.Key)
		if entry.DecodeRecord().Ballot != m.pending[entry.Position.Key].Ballot {
			t.Fatalf("pending record %x has an old ballot", entry.Position.Key)
		}
		return true
	})
	expected := slices.DeleteFunc(slices.SortedFunc(maps.Keys(m.pending), model.JobKey.Compare), func(key model.JobKey) bool { return key.GetShard() != shard })
	if !slices.Equal(actual, expected) {
		t.Fatalf("shard %d has the pending keys %x; expected %x", shard, actual, expected)
	}
	for index, from := range expected {
		var suffix []model.JobKey
		m.ledger.ScanPending(shard, from, func(entry Entry) bool {
			suffix = append(suffix, entry.Position.Key)
			return true
		})
		if !slices.Equal(suffix, expected[index:]) {
			t.Fatalf("shard %d from index %d has the pending keys %x; expected %x", shard, index, suffix, expected[index:])
		}
	}
}

func (m *ledgerModel) checkCommitted(t *rapid.T, shard model.Shard) (recordCount int) {
	var positions []model.Position
	for key, record := range m.committed {
		if key.GetShard() == shard {
			positions = append(positions, model.Position{Sequence: record.Outcome.Sequence, Key: key})
		}
	}
	slices.SortFunc(positions, model.Position.Compare)
	var fingerprint model.JobKey
	nextSequence := uint64(0)
	for index, position := range positions {
		var suffix []model.Position
		m.ledger.ScanCommitted(shard, position, func(entry Entry) bool {
			suffix = append(suffix, entry.Position)
			return true
		})
		if !slices.Equal(suffix, positions[index:]) || m.ledger.ComputePrefixFingerprint(shard, position) != fingerprint {
			t.Fatalf("shard %d from index %d has positions %v or a wrong prefix fingerprint; expected %v", shard, index, suffix, positions[index:])
		}
		subtle.XORBytes(fingerprint[:], fingerprint[:], position.Key[:])
		nextSequence = position.Sequence + 1
	}
	if actual := m.ledger.GetNextSequence(shard); actual != nextSequence {
		t.Fatalf("shard %d has next sequence %d; expected %d", shard, actual, nextSequence)
	}
	return len(positions)
}

func TestLedgerMatchesItsModel(t *testing.T) {
	var ids []string
	for _, shard := range testShards {
		ids = append(ids, ledgertest.ListJobIDs(shard, 4)...)
	}
	rapid.Check(t, func(t *rapid.T) {
		storage := ledgertest.NewStorage()
		t.Repeat(rapid.StateMachineActions(&ledgerModel{
			storage: storage, ledger: New(storage), ids: ids, committed: map[model.JobKey]*model.Record{}, pending: map[model.JobKey]*model.Record{},
		}))
	})
}

func TestDecisionsAreDeletedInEpochOrder(t *testing.T) {
	ledger, epochs := New(ledgertest.NewStorage()), []model.Epoch{1, 255, 256, 257, 1 << 33}
	for _, epoch := range epochs {
		ledger.PutDecision(epoch, &model.Decision{ParentHash: uint64(epoch), Change: &model.ViewChange{}})
	}
	ledger.DeleteDecisionsBefore(257)
	for _, epoch := range epochs {
		if decision := ledger.GetDecision(epoch); (decision != nil) != (epoch >= 257) || decision != nil && decision.ParentHash != uint64(epoch) {
			t.Errorf("decision of epoch %d is %+v", epoch, decision)
		}
	}
}

func TestShardStatesLoadInShardOrder(t *testing.T) {
	ledger := New(ledgertest.NewStorage())
	for _, shard := range slices.Backward(testShards) {
		ledger.PutShardState(shard, &wire.ShardState{InSyncSince: model.Epoch(shard)})
	}
	var loaded []model.Shard
	ledger.LoadShardStates(func(shard model.Shard, state *wire.ShardState) {
		loaded = append(loaded, shard)
		if state.InSyncSince != model.Epoch(shard) {
			t.Errorf("shard %d has state %+v", shard, state)
		}
	})
	if !slices.Equal(loaded, testShards) {
		t.Errorf("loaded shards %v; expected %v", loaded, testShards)
	}
}

func TestDamagedRecordIsReportedAsCorruption(t *testing.T) {
	key := model.HashJobID("job")
	recordKey := makeCommittedKey(key.GetShard(), model.Position{Key: key})
	for name, damage := range map[string]func(*ledgertest.Storage){
		"missing":   func(storage *ledgertest.Storage) { storage.Delete(recordKey) },
		"truncated": func(storage *ledgertest.Storage) { storage.Set(recordKey, storage.Get(recordKey)[:20]) },
	} {
		t.Run(name, func(t *testing.T) {
			storage := ledgertest.NewStorage()
			New(storage).PutCommitted(key, ledgertest.MakeCommitted("job", 0, 10))
			damage(storage)
			defer func() {
				if _, isCorruption := recover().(machine.CorruptionError); !isCorruption {
					t.Error("GetCommitted did not panic with a CorruptionError")
				}
			}()
			New(storage).GetCommitted(key)
		})
	}
}
