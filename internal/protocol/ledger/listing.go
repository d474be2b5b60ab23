package ledger

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// ScanCommittedByKey visits the committed records of from's shard in key order, starting at from.
// It costs one lookup for each record.
func (l *Ledger) ScanCommittedByKey(from model.JobKey, visit func(Entry) bool) {
	shard := from.GetShard()
	if l.GetNextSequence(shard) == 0 {
		return
	}
	l.storage.Scan(makeJobKey(prefixIndex, from), makeShardBound(prefixIndex, shard+1), func(key, data []byte) bool {
		position := model.Position{Sequence: *decodeValue(wire.SequenceFormat, data), Key: model.JobKey(key[1:])}
		return visit(Entry{position, l.storage.Get(makeCommittedKey(shard, position))})
	})
}
