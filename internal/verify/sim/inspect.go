package sim

import (
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// readRecord returns the record of key on the disk of d, or nil.
func (d *device) readRecord(key model.JobKey) *model.Record {
	store := ledger.New(d.disk)
	record := store.GetCommitted(key)
	if record == nil {
		store.ScanPending(key.GetShard(), key, func(entry ledger.Entry) bool {
			if entry.Position.Key == key {
				record = entry.DecodeRecord()
			}
			return false
		})
	}
	return record
}

// readShardState returns the state of shard on the disk of d, or the zero value.
func (d *device) readShardState(shard model.Shard) (result wire.ShardState) {
	ledger.New(d.disk).LoadShardStates(func(stored model.Shard, state *wire.ShardState) {
		if stored == shard {
			result = *state
		}
	})
	return result
}
