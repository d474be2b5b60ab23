package sim

import (
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// readRecord returns the record of key on the disk of d, or nil.
func (d *device) readRecord(key model.JobKey) *model.Record {
	store := ledger.New(d.disk)
	if record := store.GetCommitted(key); record != nil {
		return record
	}
	return store.GetPending(key)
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
