package ledger

import (
	"crypto/subtle"
	"encoding/binary"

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

// toggleOutcome adds the outcome of key to fingerprint, or removes it.
func toggleOutcome(fingerprint *model.JobKey, key model.JobKey, outcome *model.Outcome) {
	subtle.XORBytes(fingerprint[:], fingerprint[:], key[:])
	subtle.XORBytes(fingerprint[:], fingerprint[:], outcome.ExecutionID[:])
}

func (s *shardSummary) addEntry(entry Entry) bool {
	s.addRecord(entry.Position.Key, entry.DecodeRecord().Outcome)
	return true
}

func (s *shardSummary) addRecord(key model.JobKey, outcome *model.Outcome) {
	s.current.NextSequence = max(s.current.NextSequence, outcome.Sequence+1)
	toggleOutcome(&s.current.Fingerprint, key, outcome)
	s.unsummarizedCount++
}

func (l *Ledger) loadSummary(shard model.Shard) *shardSummary {
	summary := l.summaries[shard]
	if summary == nil {
		summary = &shardSummary{}
		if stored := getValue(l, wire.ShardSummaryFormat, makeShardKey(prefixSummary, shard)); stored != nil {
			summary.current, summary.storedSequence = *stored, stored.NextSequence
			l.scanCommitted(shard, model.Position{Sequence: stored.NextSequence}, summary.addEntry)
		}
		l.summaries[shard] = summary
	}
	return summary
}

// UpgradeSummaries recomputes the summaries of disk formats 1 and 2 from their records.
func (l *Ledger) UpgradeSummaries() {
	var shards []model.Shard
	scanPrefix(l, wire.ShardSummaryFormat, prefixSummary, func(key []byte, stored *wire.ShardSummary) {
		if stored.LacksExecutions {
			shards = append(shards, model.Shard(binary.BigEndian.Uint16(key)))
		}
	})
	for _, shard := range shards {
		summary := &shardSummary{}
		l.scanCommitted(shard, model.Position{}, summary.addEntry)
		l.summaries[shard] = summary
		l.storeSummary(shard, summary)
	}
}

// addToSummary accounts for a new record. The first one of a shard stores a summary, so an empty shard needs no scan.
func (l *Ledger) addToSummary(summary *shardSummary, key model.JobKey, outcome *model.Outcome) {
	summary.addRecord(key, outcome)
	if summary.storedSequence == 0 || outcome.Sequence < summary.storedSequence || summary.unsummarizedCount > maxUnsummarizedRecords {
		l.storeSummary(key.GetShard(), summary)
	}
}

func (l *Ledger) storeSummary(shard model.Shard, summary *shardSummary) {
	summary.storedSequence, summary.unsummarizedCount = summary.current.NextSequence, 0
	setValue(l, wire.ShardSummaryFormat, makeShardKey(prefixSummary, shard), &summary.current)
}
