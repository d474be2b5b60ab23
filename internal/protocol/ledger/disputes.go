package ledger

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// DisputeCommitted moves record, the committed one of key, to the disputed records (C7).
func (l *Ledger) DisputeCommitted(key model.JobKey, record *model.Record) {
	l.removeCommitted(key, record)
	l.PutDisputed(record)
	if epochs := l.ListBranchEpochs(); len(epochs) > 0 {
		l.putBranchVersion(epochs[len(epochs)-1], record)
	}
}

// DisputeSaved adds the Saved that record holds or has replaced to the disputed records (C7).
func (l *Ledger) DisputeSaved(record *model.Record) {
	l.PutDisputed(&model.Record{Job: record.Job, Ballot: record.Ballot, Receipt: record.Receipt})
}

func (l *Ledger) removeCommitted(key model.JobKey, record *model.Record) {
	shard := key.GetShard()
	summary := l.loadSummary(shard)
	l.storage.Delete(makeCommittedKey(shard, model.Position{Sequence: record.Outcome.Sequence, Key: key}))
	l.storage.Delete(makeJobKey(prefixIndex, key))
	l.storage.Delete(makeIDKey(shard, record))
	l.storage.Delete(makeJobKey(prefixBlob, key))
	toggleOutcome(&summary.current.Fingerprint, key, record.Outcome)
	l.storeSummary(shard, summary)
}

// PutDisputed adds record to the disputed records (C7).
func (l *Ledger) PutDisputed(record *model.Record) {
	setValue(l, wire.RecordFormat, makeDisputedKey(record), record)
}

func makeDisputedKey(record *model.Record) []byte {
	key := makeJobKey(prefixDisputed, model.HashJobID(record.ID))
	if record.IsDone() {
		return append(key, record.Outcome.ExecutionID[:]...)
	}
	input := record.Spec.Input.Digest
	if record.Spec.Parameters != "" {
		input = model.MakeBlobRef(append(input[:], record.Spec.Parameters...)).Digest
	}
	return slices.Concat(key, record.Spec.Program.Digest[:8], input[:8])
}

// ScanDisputed visits the disputed records in key order, starting at from.
func (l *Ledger) ScanDisputed(from model.JobKey, visit func(model.JobKey, *model.Record) bool) {
	l.storage.Scan(makeJobKey(prefixDisputed, from), []byte{prefixDisputed + 1}, func(key, data []byte) bool {
		return visit(model.JobKey(key[1:]), decodeValue(wire.RecordFormat, data))
	})
}

func (l *Ledger) scanShardDisputes(shard model.Shard, visit func(data []byte) bool) {
	l.storage.Scan(makeShardBound(prefixDisputed, shard), makeShardBound(prefixDisputed, shard+1), func(_, data []byte) bool { return visit(data) })
}

// HasDisputed reports whether shard has a disputed record.
func (l *Ledger) HasDisputed(shard model.Shard) (hasDisputed bool) {
	l.scanShardDisputes(shard, func([]byte) bool {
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
