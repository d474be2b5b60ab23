package ledger

import (
	"slices"

	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

// CopySharedRecords copies to target what may predate a fork after sharedEpoch (V7), without any coverage, and
// calls finishShard after each shard that has any. It returns, sorted, the IDs of the jobs that the other history may lack.
//
// The exact epoch of the fork is not known, so committed records of sharedEpoch and the next
// become uncommitted. They commit again unless the other history has a later ballot.
func (l *Ledger) CopySharedRecords(target *Ledger, sharedEpoch model.Epoch, finishShard func() error) (ids []string, err error) {
	for shard := range model.Shard(model.ShardCount) {
		copiedCount := 0
		copyRecord := func(entry Entry) bool {
			record := entry.DecodeRecord()
			if record.Ballot.Epoch >= sharedEpoch {
				ids, record.IsCommitted = append(ids, record.ID), false
			}
			switch {
			case record.Ballot.Epoch > sharedEpoch+1:
				return true
			case record.IsCommitted:
				target.PutCommitted(entry.Position.Key, record)
			default:
				target.PutPending(entry.Position.Key, record)
			}
			copiedCount++
			return true
		}
		l.ScanPending(shard, model.JobKey{}, copyRecord)
		l.ScanCommitted(shard, model.Position{}, copyRecord)
		if copiedCount == 0 {
			continue
		}
		target.PutShardState(shard, &wire.ShardState{})
		if err := finishShard(); err != nil {
			return nil, err
		}
	}
	slices.Sort(ids)
	return ids, nil
}

// HasRecords reports whether shard has a committed or an uncommitted record.
func (l *Ledger) HasRecords(shard model.Shard) (hasRecords bool) {
	stopAtFirst := func(Entry) bool {
		hasRecords = true
		return false
	}
	l.ScanPending(shard, model.JobKey{}, stopAtFirst)
	l.ScanCommitted(shard, model.Position{}, stopAtFirst)
	return hasRecords
}
