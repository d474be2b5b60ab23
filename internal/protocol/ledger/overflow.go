package ledger

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// makeOverflowKey includes the digest, because a recovery or a fork can give one job two outputs.
func makeOverflowKey(output wire.JobOutput) []byte {
	return append(makeJobKey(prefixOverflow, output.Key), output.Ref.Digest[:]...)
}

// HasOutputBlob reports whether a committed record has output.
func (l *Ledger) HasOutputBlob(output wire.JobOutput) bool {
	ref := getValue(l, wire.BlobRefFormat, makeJobKey(prefixBlob, output.Key))
	return ref != nil && *ref == output.Ref
}

// HasOverflowCopy reports whether this device keeps output without its record. Only store format 3 has added such copies.
func (l *Ledger) HasOverflowCopy(output wire.JobOutput) bool {
	return l.storage.Get(makeOverflowKey(output)) != nil
}

// DeleteOverflowCopy makes HasOverflowCopy false.
func (l *Ledger) DeleteOverflowCopy(output wire.JobOutput) { l.storage.Delete(makeOverflowKey(output)) }

// VisitOverflowCopies calls visit for every overflow copy, in key order.
func (l *Ledger) VisitOverflowCopies(visit func(wire.JobOutput)) {
	scanPrefix(l, wire.BlobRefFormat, prefixOverflow, func(key []byte, ref *model.BlobRef) { visit(wire.JobOutput{Key: model.JobKey(key), Ref: *ref}) })
}

// ListOverflowCopies returns the overflow copies of shard, in key order.
func (l *Ledger) ListOverflowCopies(shard model.Shard) (outputs []wire.JobOutput) {
	l.storage.Scan(makeShardBound(prefixOverflow, shard), makeShardBound(prefixOverflow, shard+1), func(key, data []byte) bool {
		outputs = append(outputs, wire.JobOutput{Key: model.JobKey(key[1:]), Ref: *decodeValue(wire.BlobRefFormat, data)})
		return true
	})
	return outputs
}
