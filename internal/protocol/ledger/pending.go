package ledger

import (
	"fmt"
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// pendingIndex holds the sorted keys of each shard's uncommitted records. Every committed job leaves a tombstone
// among those in storage, so a range scan there takes time for each recent job; see journal/throughput.md.
type pendingIndex map[model.Shard][]model.JobKey

func (l *Ledger) loadPendingKeys(shard model.Shard) []model.JobKey {
	if l.pendingKeys == nil {
		keys := pendingIndex{}
		l.storage.Scan([]byte{prefixPending}, []byte{prefixPending + 1}, func(storageKey, _ []byte) bool {
			key := model.JobKey(storageKey[1:])
			keys[key.GetShard()] = append(keys[key.GetShard()], key)
			return true
		})
		l.pendingKeys = keys
	}
	return l.pendingKeys[shard]
}

// PutPending stores an uncommitted record.
func (l *Ledger) PutPending(key model.JobKey, record *model.Record) {
	keys := l.loadPendingKeys(key.GetShard())
	if index, isFound := slices.BinarySearchFunc(keys, key, model.JobKey.Compare); !isFound {
		l.pendingKeys[key.GetShard()] = slices.Insert(keys, index, key)
	}
	setValue(l, wire.RecordFormat, makeJobKey(prefixPending, key), record)
	if record.Receipt != nil {
		l.RaiseConfirmedEpoch(record.Receipt.Epoch)
	}
}

// DeletePending removes an uncommitted record.
func (l *Ledger) DeletePending(key model.JobKey) {
	keys := l.loadPendingKeys(key.GetShard())
	if index, isFound := slices.BinarySearchFunc(keys, key, model.JobKey.Compare); isFound && len(keys) == 1 {
		delete(l.pendingKeys, key.GetShard())
	} else if isFound {
		l.pendingKeys[key.GetShard()] = slices.Delete(keys, index, index+1)
	}
	l.storage.Delete(makeJobKey(prefixPending, key))
}

// GetPending returns the uncommitted record of key, or nil.
func (l *Ledger) GetPending(key model.JobKey) *model.Record {
	return getValue(l, wire.RecordFormat, makeJobKey(prefixPending, key))
}

// LoadPending calls visit for every uncommitted record.
func (l *Ledger) LoadPending(visit func(model.JobKey, *model.Record)) {
	scanPrefix(l, wire.RecordFormat, prefixPending, func(key []byte, record *model.Record) { visit(model.JobKey(key), record) })
}

// ScanPending visits the uncommitted records of shard in key order, from the given key or the zero key. Visit must not write.
func (l *Ledger) ScanPending(shard model.Shard, from model.JobKey, visit func(Entry) bool) {
	keys := l.loadPendingKeys(shard)
	if from.GetShard() == shard {
		start, _ := slices.BinarySearchFunc(keys, from, model.JobKey.Compare)
		keys = keys[start:]
	}
	for _, key := range keys {
		data := l.storage.Get(makeJobKey(prefixPending, key))
		if data == nil {
			panic(machine.CorruptionError{Cause: fmt.Errorf("the uncommitted record of job key %x is missing", key)})
		}
		if !visit(Entry{model.Position{Key: key}, data}) {
			return
		}
	}
}

// ScanStoredPending visits the uncommitted records of shard without the index, so damage in another shard cannot fail it.
func (l *Ledger) ScanStoredPending(shard model.Shard, visit func(Entry) bool) {
	l.storage.Scan(makeShardBound(prefixPending, shard), makeShardBound(prefixPending, shard+1), func(key, data []byte) bool {
		return visit(Entry{model.Position{Key: model.JobKey(key[1:])}, data})
	})
}
