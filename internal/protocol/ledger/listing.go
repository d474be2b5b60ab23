package ledger

import (
	"bytes"
	"slices"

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
		return visit(l.GetCommittedEntry(position))
	})
}

const (
	// programPrefixSize is the number of bytes of a program's digest in the ID index.
	programPrefixSize = 8
	// maxSkippedIDs is the number of consecutive entries whose reading costs about as much as a seek.
	maxSkippedIDs = 16
	// maxSelectedIDs bounds the entries that each segment of a shard sorts again.
	maxSelectedIDs = 512
)

func makeIDKey(shard model.Shard, record *model.Record) []byte {
	return slices.Concat(makeShardKey(prefixIDIndex, shard), record.Spec.Program.Digest[:programPrefixSize], []byte(record.ID))
}

func (l *Ledger) indexID(shard model.Shard, record *model.Record) {
	setValue(l, wire.SequenceFormat, makeIDKey(shard, record), &record.Outcome.Sequence)
}

func (l *Ledger) markIndexed(shard model.Shard) {
	l.storage.Set(makeShardKey(prefixIDIndex, shard), []byte{1})
}

// IndexIDs adds the records that an earlier release has stored in shard to the ID index, and returns their number.
func (l *Ledger) IndexIDs(shard model.Shard) int {
	var records []*model.Record
	l.ScanCommitted(shard, model.Position{}, func(entry Entry) bool {
		record := entry.DecodeRecord()
		records = append(records, &model.Record{
			Job: model.Job{ID: record.ID, Spec: model.Spec{Program: record.Spec.Program}}, Outcome: &model.Outcome{Sequence: entry.Position.Sequence},
		})
		return true
	})
	for _, record := range records {
		l.indexID(shard, record)
	}
	l.markIndexed(shard)
	return len(records)
}

// Selection is what the ID index has for a filter in one shard.
type Selection struct {
	// Positions is in key order. It may have a record of another program whose digest starts like one of the filter.
	Positions []model.Position
	// LookupCount is the cost of finding them, in lookups.
	LookupCount int
	// IsUnindexed means that the shard needs IndexIDs, and IsTooLarge that it needs ScanCommittedByKey.
	IsUnindexed, IsTooLarge bool
}

// SelectCommitted finds the committed records of from's shard that filter selects, starting at from.
// It seeks past long runs of other records, so its cost does not grow with them.
func (l *Ledger) SelectCommitted(from model.JobKey, filter *model.ListFilter) (selection Selection) {
	shard := from.GetShard()
	if l.GetNextSequence(shard) == 0 {
		return selection
	}
	start, end := makeShardKey(prefixIDIndex, shard), makeShardKey(prefixIDIndex, shard+1)
	idOffset, entryCount, selectedCount := len(start)+programPrefixSize, 0, 0
	selection.IsUnindexed = true
	for start != nil {
		current, skippedCount := start, 0
		start = nil
		l.storage.Scan(current, end, func(key, data []byte) bool {
			if len(key) < idOffset || selection.IsUnindexed { // the marker is the first key
				selection.IsUnindexed = len(key) >= idOffset
				return !selection.IsUnindexed
			}
			entryCount++
			id, programPrefix := string(key[idOffset:]), key[idOffset-programPrefixSize:idOffset]
			nextID := filter.FindNextID(id, slices.ContainsFunc(filter.Programs, func(program model.Digest) bool { return bytes.HasPrefix(program[:], programPrefix) }))
			if nextID != id {
				skippedCount++
				if skippedCount >= maxSkippedIDs {
					start, entryCount = slices.Concat(key[:idOffset], []byte(nextID)), entryCount+maxSkippedIDs
				}
				return start == nil
			}
			if jobKey := model.HashJobID(id); jobKey.Compare(from) >= 0 {
				selection.Positions = append(selection.Positions, model.Position{Sequence: *decodeValue(wire.SequenceFormat, data), Key: jobKey})
			}
			skippedCount, selectedCount = 0, selectedCount+1
			selection.IsTooLarge = selectedCount > maxSelectedIDs
			return !selection.IsTooLarge
		})
	}
	slices.SortFunc(selection.Positions, func(left, right model.Position) int { return left.Key.Compare(right.Key) })
	selection.LookupCount = entryCount / maxSkippedIDs
	return selection
}

// GetCommittedEntry returns the record at a position of a Selection.
func (l *Ledger) GetCommittedEntry(position model.Position) Entry {
	return Entry{position, l.storage.Get(makeCommittedKey(position.Key.GetShard(), position))}
}
