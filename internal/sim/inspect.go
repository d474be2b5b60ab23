package sim

import (
	"cepheid.example/ceres/internal/ledger"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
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

// readDropEpoch returns the first epoch after the last drop of shard on the disk of d, or 0.
func (d *device) readDropEpoch(shard model.Shard) (epoch model.Epoch) {
	ledger.New(d.disk).LoadShardStates(func(stored model.Shard, state *wire.ShardState) {
		if stored == shard {
			epoch = state.DroppedBefore
		}
	})
	return epoch
}
