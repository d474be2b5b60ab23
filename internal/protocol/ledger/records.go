package ledger

import (
	"encoding/binary"
	"fmt"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func makeJobKey(prefix byte, key model.JobKey) []byte {
	return append(append(make([]byte, 0, 1+len(key)), prefix), key[:]...)
}

func makeShardKey(prefix byte, shard model.Shard) []byte {
	return []byte{prefix, byte(shard >> 8), byte(shard)}
}

// makeShardBound returns the lowest possible makeJobKey of shard, which may be ShardCount.
func makeShardBound(prefix byte, shard model.Shard) []byte {
	if shard == model.ShardCount {
		return []byte{prefix + 1}
	}
	return makeShardKey(prefix, shard<<4)
}

// makeScanStart returns the makeJobKey of from, or the start of shard if from is the zero key.
func makeScanStart(prefix byte, shard model.Shard, from model.JobKey) []byte {
	if from.GetShard() == shard {
		return makeJobKey(prefix, from)
	}
	return makeShardBound(prefix, shard)
}

func makeCommittedKey(shard model.Shard, position model.Position) []byte {
	key := append(make([]byte, 0, 27), prefixCommitted, byte(shard>>8), byte(shard))
	return append(binary.BigEndian.AppendUint64(key, position.Sequence), position.Key[:]...)
}

// Entry is a stored record, valid during one call of a scan's visit function.
type Entry struct {
	Position model.Position
	data     []byte
}

// GetSize returns the length of the encoded record.
func (e Entry) GetSize() int { return len(e.data) }

// DecodeRecord returns the record.
func (e Entry) DecodeRecord() *model.Record { return decodeValue(wire.RecordFormat, e.data) }

// HasCommitted reports whether the ledger holds a committed record of key.
func (l *Ledger) HasCommitted(key model.JobKey) bool {
	return l.storage.Get(makeJobKey(prefixIndex, key)) != nil
}

// GetCommitted returns the committed record of key, or nil.
func (l *Ledger) GetCommitted(key model.JobKey) *model.Record {
	sequence := getValue(l, wire.SequenceFormat, makeJobKey(prefixIndex, key))
	if sequence == nil {
		return nil
	}
	record := getValue(l, wire.RecordFormat, makeCommittedKey(key.GetShard(), model.Position{Sequence: *sequence, Key: key}))
	if record == nil {
		panic(machine.CorruptionError{Cause: fmt.Errorf("job key %x is indexed but has no record", key)})
	}
	return record
}

// PutCommitted stores a committed record. The ledger must not hold one for key yet.
func (l *Ledger) PutCommitted(key model.JobKey, record *model.Record) {
	shard, outcome := key.GetShard(), record.Outcome
	summary := l.loadSummary(shard) // before the write, which loading would count
	setValue(l, wire.RecordFormat, makeCommittedKey(shard, model.Position{Sequence: outcome.Sequence, Key: key}), record)
	setValue(l, wire.SequenceFormat, makeJobKey(prefixIndex, key), &outcome.Sequence)
	l.indexID(shard, record)
	if summary.current.NextSequence == 0 {
		l.markIndexed(shard)
	}
	if !outcome.OutputRef.IsInline() {
		setValue(l, wire.BlobRefFormat, makeJobKey(prefixBlob, key), &outcome.OutputRef)
	}
	l.addToSummary(summary, key, outcome)
	l.RaiseConfirmedEpoch(record.Ballot.Epoch)
}

// ScanCommitted visits the committed records of shard in position order.
func (l *Ledger) ScanCommitted(shard model.Shard, from model.Position, visit func(Entry) bool) {
	if from.Sequence < l.GetNextSequence(shard) {
		l.scanCommitted(shard, from, visit)
	}
}

func (l *Ledger) scanCommitted(shard model.Shard, from model.Position, visit func(Entry) bool) {
	l.storage.Scan(makeCommittedKey(shard, from), makeShardKey(prefixCommitted, shard+1), func(key, data []byte) bool {
		return visit(Entry{model.Position{Sequence: binary.BigEndian.Uint64(key[3:]), Key: model.JobKey(key[11:])}, data})
	})
}

// GetNextSequence returns a sequence above those of all committed records of shard; 0 if there are none.
func (l *Ledger) GetNextSequence(shard model.Shard) uint64 {
	return l.loadSummary(shard).current.NextSequence
}

// GetFingerprint returns the XOR of the keys and execution IDs of the committed records of shard.
func (l *Ledger) GetFingerprint(shard model.Shard) model.JobKey {
	return l.loadSummary(shard).current.Fingerprint
}

// ComputePrefixFingerprint returns the fingerprint of the committed records before end.
// It reads only the records from end on.
func (l *Ledger) ComputePrefixFingerprint(shard model.Shard, end model.Position) model.JobKey {
	if end == (model.Position{}) {
		return model.JobKey{}
	}
	fingerprint := l.GetFingerprint(shard)
	l.ScanCommitted(shard, end, func(entry Entry) bool {
		toggleOutcome(&fingerprint, entry.Position.Key, entry.DecodeRecord().Outcome)
		return true
	})
	return fingerprint
}

// DeleteCommitted removes all committed records of shard.
func (l *Ledger) DeleteCommitted(shard model.Shard) {
	if l.GetNextSequence(shard) != 0 {
		l.deleteRange(makeShardKey(prefixCommitted, shard), makeShardKey(prefixCommitted, shard+1))
		l.deleteRange(makeShardBound(prefixIndex, shard), makeShardBound(prefixIndex, shard+1))
		l.deleteRange(makeShardBound(prefixBlob, shard), makeShardBound(prefixBlob, shard+1))
		l.deleteRange(makeShardKey(prefixIDIndex, shard), makeShardKey(prefixIDIndex, shard+1))
		l.storage.Delete(makeShardKey(prefixSummary, shard))
	}
	delete(l.summaries, shard)
}

// VisitOutputBlobs calls visit for the blob output of every committed record.
func (l *Ledger) VisitOutputBlobs(visit func(model.JobKey, model.BlobRef)) {
	scanPrefix(l, wire.BlobRefFormat, prefixBlob, func(key []byte, ref *model.BlobRef) { visit(model.JobKey(key), *ref) })
}

// ScanOutputBlobs visits the blob outputs of shard's committed records in key order, from the given key or the zero key.
func (l *Ledger) ScanOutputBlobs(shard model.Shard, from model.JobKey, visit func(model.JobKey, model.BlobRef) bool) {
	l.storage.Scan(makeScanStart(prefixBlob, shard, from), makeShardBound(prefixBlob, shard+1), func(key, data []byte) bool {
		return visit(model.JobKey(key[1:]), *decodeValue(wire.BlobRefFormat, data))
	})
}

// PutShardState stores the coverage of shard.
func (l *Ledger) PutShardState(shard model.Shard, state *wire.ShardState) {
	setValue(l, wire.ShardStateFormat, makeShardKey(prefixShardState, shard), state)
}

// LoadShardStates calls visit for every stored coverage, in shard order.
func (l *Ledger) LoadShardStates(visit func(model.Shard, *wire.ShardState)) {
	scanPrefix(l, wire.ShardStateFormat, prefixShardState, func(key []byte, state *wire.ShardState) {
		visit(model.Shard(binary.BigEndian.Uint16(key)), state)
	})
}
