package ledger

import (
	"cmp"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxUnflushedRecords bounds the records that LeaveHistory rewrites between two flushes, beyond the shard that passes the bound.
const maxUnflushedRecords = 4096

// GetConfirmedEpoch returns the highest ballot epoch of a write that this device knows to be confirmed in its history, or 0 (V7).
func (l *Ledger) GetConfirmedEpoch() model.Epoch {
	if l.confirmedEpoch == nil {
		l.confirmedEpoch = getValue(l, wire.SequenceFormat, []byte{prefixConfirmed})
	}
	if l.confirmedEpoch == nil {
		l.confirmedEpoch = new(uint64)
	}
	return model.Epoch(*l.confirmedEpoch)
}

// RaiseConfirmedEpoch makes GetConfirmedEpoch at least epoch.
func (l *Ledger) RaiseConfirmedEpoch(epoch model.Epoch) {
	if epoch > l.GetConfirmedEpoch() {
		l.putConfirmedEpoch(epoch)
	}
}

func (l *Ledger) putConfirmedEpoch(epoch model.Epoch) {
	l.confirmedEpoch = new(uint64(epoch))
	setValue(l, wire.SequenceFormat, []byte{prefixConfirmed}, l.confirmedEpoch)
}

// PutLostFork records that no process may run on this ledger before LeaveHistory has finished.
func (l *Ledger) PutLostFork(fork *model.LostFork) {
	setValue(l, wire.LostForkFormat, []byte{prefixLostFork}, fork)
}

// GetLostFork returns the argument of PutLostFork until LeaveHistory has finished, and otherwise nil.
func (l *Ledger) GetLostFork() *model.LostFork {
	return getValue(l, wire.LostForkFormat, []byte{prefixLostFork})
}

// LeaveHistory turns the ledger into that of a new device of the history that goes on: it keeps every record,
// unverified (C7), and no view, vote or coverage. After a crash it may be repeated from any call of flush.
func (l *Ledger) LeaveHistory(fork *model.LostFork, flush func() error) error {
	unflushedCount, branchEpochs := 0, l.ListBranchEpochs()
	for shard := range model.Shard(model.ShardCount) {
		state := getValue(l, wire.ShardStateFormat, makeShardKey(prefixShardState, shard))
		if state == nil && !l.HasRecords(shard) {
			continue
		}
		state = cmp.Or(state, &wire.ShardState{})
		l.PutShardState(shard, &wire.ShardState{DroppedBefore: min(state.DroppedBefore, fork.SharedEpoch+model.ForkEpochMargin)})
		unflushedCount += l.disputeForkedRecords(shard, branchEpochs, fork.SharedEpoch)
		if unflushedCount < maxUnflushedRecords {
			continue
		}
		unflushedCount = 0
		err := flush()
		if err != nil {
			return err
		}
	}
	for _, prefix := range []byte{prefixDecision, prefixVote, prefixRestore, prefixBranchCoverage, prefixBranchVersion, prefixLostFork} {
		l.deleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	l.storage.Delete(branchProcessesKey)
	l.PutCheckpoint(fork.Snapshot)
	l.PutMarks(&wire.StoredMarks{Epoch: fork.Snapshot.Epoch})
	l.putConfirmedEpoch(0)
	return flush()
}

// disputeForkedRecords disputes the records of shard that are uncommitted or later than the fork, and returns their number.
// A ballot that only the lost history may have issued is replaced by findSharedBallot, which every later write of the other overrides.
func (l *Ledger) disputeForkedRecords(shard model.Shard, branchEpochs []model.Epoch, sharedEpoch model.Epoch) int {
	var disputed, pending, committed []*model.Record
	l.scanShardDisputes(shard, func(data []byte) bool {
		disputed = append(disputed, decodeValue(wire.RecordFormat, data))
		return true
	})
	l.ScanPending(shard, model.JobKey{}, func(entry Entry) bool {
		pending = append(pending, entry.DecodeRecord())
		return true
	})
	isForked := func(record *model.Record) bool {
		// A saved flag does not count here, so that the Saved waits for the holders of a later Done.
		return !isShared(&wire.StoredVersion{Ballot: record.Ballot, IsConfirmed: record.IsCommitted}, sharedEpoch)
	}
	l.ScanCommitted(shard, model.Position{}, func(entry Entry) bool {
		if record := entry.DecodeRecord(); isForked(record) {
			committed = append(committed, record)
		}
		return true
	})
	PutDisputed := func(record *model.Record) {
		if isForked(record) {
			record.Ballot, record.Receipt = l.findSharedBallot(record, branchEpochs, sharedEpoch), nil
		}
		l.PutDisputed(record)
	}
	for _, record := range pending {
		if isForked(record) {
			l.DeletePending(model.HashJobID(record.ID))
		}
		PutDisputed(record)
	}
	// An earlier dispute has the same key as its pending record, and must keep its committed flag.
	for _, record := range disputed {
		PutDisputed(record)
	}
	for _, record := range committed {
		l.removeCommitted(model.HashJobID(record.ID), record)
		PutDisputed(record)
	}
	return len(disputed) + len(pending) + len(committed)
}

// HasRecords reports whether shard has a committed, an uncommitted or a disputed record.
func (l *Ledger) HasRecords(shard model.Shard) (hasRecords bool) {
	stopAtFirst := func(Entry) bool {
		hasRecords = true
		return false
	}
	l.ScanPending(shard, model.JobKey{}, stopAtFirst)
	l.ScanCommitted(shard, model.Position{}, stopAtFirst)
	return hasRecords || l.HasDisputed(shard)
}
