package export

import (
	"bytes"
	"errors"
	"testing"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

// damagedStorage fails each scan that reaches the record of damagedKey.
type damagedStorage struct {
	*ledgertest.Storage
	damagedKey model.JobKey
}

func (s damagedStorage) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.Storage.Scan(start, end, func(key, value []byte) bool {
		if bytes.HasSuffix(key, s.damagedKey[:]) {
			panic(machine.CorruptionError{Cause: errors.New("checksum mismatch")})
		}
		return visit(key, value)
	})
}

func TestDamagedRecordFailsOnlyItsShard(t *testing.T) {
	storage, ids := ledgertest.NewStorage(), []string{ledgertest.ListJobIDs(0, 1)[0], ledgertest.ListJobIDs(1, 1)[0]}
	for _, id := range ids {
		ledger.New(storage).PutPending(model.HashJobID(id), &model.Record{Job: model.Job{ID: id}})
	}
	view, replicas := makeReplicas()
	replicas[0].ledger = ledger.New(damagedStorage{storage, model.HashJobID(ids[0])})
	directories := &Directories{replicas: replicas[:1]}
	for shard, expectedCount := range []int{0, 1} {
		copies, readReplicas := directories.readShard(model.Shard(shard), "", newProof(view, 0, directories.replicas))
		if len(copies[ids[shard]]) != expectedCount || len(readReplicas) != expectedCount {
			t.Errorf("shard %d has %d copies from %d replicas; expected %d of each", shard, len(copies[ids[shard]]), len(readReplicas), expectedCount)
		}
	}
	if len(directories.problems) != 1 {
		t.Errorf("problems are %q; expected one", directories.problems)
	}
}
