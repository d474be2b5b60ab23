package ledger

import (
	"crypto/subtle"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxUnsummarizedRecords bounds the records of a shard that loadSummary scans.
// Storing the summary with every record would be a fifth of all keys written.
const maxUnsummarizedRecords = 32

// shardSummary describes the committed records of one shard.
type shardSummary struct {
	current wire.ShardSummary
	// The stored summary covers exactly the records below storedSequence.
	storedSequence    uint64
	unsummarizedCount int
}

func (s *shardSummary) addRecord(position model.Position) {
	s.current.NextSequence = max(s.current.NextSequence, position.Sequence+1)
	subtle.XORBytes(s.current.Fingerprint[:], s.current.Fingerprint[:], position.Key[:])
	s.unsummarizedCount++
}

func (l *Ledger) loadSummary(shard model.Shard) *shardSummary {
	summary := l.summaries[shard]
	if summary == nil {
		summary = &shardSummary{}
		if stored := getValue(l, wire.ShardSummaryFormat, makeShardKey(prefixSummary, shard)); stored != nil {
			summary.current, summary.storedSequence = *stored, stored.NextSequence
			l.scanCommitted(shard, model.Position{Sequence: stored.NextSequence}, func(entry Entry) bool {
				summary.addRecord(entry.Position)
				return true
			})
		}
		l.summaries[shard] = summary
	}
	return summary
}

// addToSummary accounts for a new record. The first one of a shard stores a summary, so an empty shard needs no scan.
func (l *Ledger) addToSummary(summary *shardSummary, position model.Position) {
	summary.addRecord(position)
	if summary.storedSequence == 0 || position.Sequence < summary.storedSequence || summary.unsummarizedCount > maxUnsummarizedRecords {
		l.storeSummary(position.Key.GetShard(), summary)
	}
}

func (l *Ledger) storeSummary(shard model.Shard, summary *shardSummary) {
	summary.storedSequence, summary.unsummarizedCount = summary.current.NextSequence, 0
	setValue(l, wire.ShardSummaryFormat, makeShardKey(prefixSummary, shard), &summary.current)
}
