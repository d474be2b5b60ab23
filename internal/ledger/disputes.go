package ledger

import (
	"crypto/subtle"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

// DisputeCommitted moves record, the committed one of key, to the disputed records (C7).
func (l *Ledger) DisputeCommitted(key model.JobKey, record *model.Record) {
	shard := key.GetShard()
	summary := l.loadSummary(shard)
	l.storage.Delete(makeCommittedKey(shard, model.Position{Sequence: record.Outcome.Sequence, Key: key}))
	l.storage.Delete(makeJobKey(prefixIndex, key))
	l.storage.Delete(makeJobKey(prefixBlob, key))
	subtle.XORBytes(summary.current.Fingerprint[:], summary.current.Fingerprint[:], key[:])
	l.storeSummary(shard, summary)
	setValue(l, wire.RecordFormat, makeDisputedKey(record), record)
}

func makeDisputedKey(record *model.Record) []byte {
	return append(makeJobKey(prefixDisputed, model.HashJobID(record.ID)), record.Outcome.ExecutionID[:]...)
}

// ScanDisputed visits the disputed records in key order, starting at from.
func (l *Ledger) ScanDisputed(from model.JobKey, visit func(model.JobKey, *model.Record) bool) {
	l.storage.Scan(makeJobKey(prefixDisputed, from), []byte{prefixDisputed + 1}, func(key, data []byte) bool {
		return visit(model.JobKey(key[1:]), decodeValue(wire.RecordFormat, data))
	})
}

// HasDisputed reports whether shard has a disputed record.
func (l *Ledger) HasDisputed(shard model.Shard) (hasDisputed bool) {
	l.storage.Scan(makeShardBound(prefixDisputed, shard), makeShardBound(prefixDisputed, shard+1), func(_, _ []byte) bool {
		hasDisputed = true
		return false
	})
	return hasDisputed
}

// DeleteDisputed removes a disputed record.
func (l *Ledger) DeleteDisputed(record *model.Record) {
	l.storage.Delete(makeDisputedKey(record))
}

// VisitDisputedBlobs calls visit for the blobs of the disputed records.
func (l *Ledger) VisitDisputedBlobs(visit func(model.BlobRef)) {
	l.ScanDisputed(model.JobKey{}, func(_ model.JobKey, record *model.Record) bool {
		for _, ref := range record.ListBlobs() {
			visit(ref)
		}
		return true
	})
}
