package ledger

import (
	"testing"

	"cepheid.example/ceres/internal/protocol/ledger/ledgertest"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
)

type scanCountingStorage struct {
	*ledgertest.Storage
	scanCount int
}

func (s *scanCountingStorage) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.scanCount++
	s.Storage.Scan(start, end, visit)
}

func TestScanPendingScansStorageOnce(t *testing.T) {
	storage, key := &scanCountingStorage{Storage: ledgertest.NewStorage()}, model.HashJobID("job")
	New(storage.Storage).PutPending(key, &model.Record{Job: model.Job{ID: "job"}})
	ledger, entryCount := New(storage), 0
	for shard := range model.Shard(model.ShardCount) {
		ledger.ScanPending(shard, model.JobKey{}, func(Entry) bool {
			entryCount++
			return true
		})
	}
	if entryCount != 1 || storage.scanCount != 1 {
		t.Errorf("found %d records in %d scans of storage; expected 1 in 1", entryCount, storage.scanCount)
	}
}

func TestMissingPendingRecordIsReportedAsCorruption(t *testing.T) {
	storage, key := ledgertest.NewStorage(), model.HashJobID("job")
	ledger := New(storage)
	ledger.PutPending(key, &model.Record{Job: model.Job{ID: "job"}})
	storage.Delete(makeJobKey(prefixPending, key))
	defer func() {
		if _, isCorruption := recover().(machine.CorruptionError); !isCorruption {
			t.Error("ScanPending did not panic with a CorruptionError")
		}
	}()
	ledger.ScanPending(key.GetShard(), model.JobKey{}, func(Entry) bool { return true })
}
