package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble treats a damaged MANIFEST record as the end of the file. It then
// forgets the tables of later flushes but still replays the newest log, which
// leaves a gap in the middle of the history without any error. The protocol
// tolerates a lost suffix, but not a gap. So each commit merges its number into
// historyKey, and Open compares the count of commits with the last number.
var historyKey = []byte{0xff}

const historySize = 16

// history summarizes a set of commits. It is pebble's merge state for historyKey.
type history struct{ count, last uint64 }

var historyMerger = &pebble.Merger{
	Name: "ceres.history",
	Merge: func(_, operand []byte) (pebble.ValueMerger, error) {
		merged := &history{}
		return merged, merged.MergeNewer(operand)
	},
}

func (h history) encode() []byte {
	encoded := make([]byte, 0, historySize)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, h.count), h.last)
}

func (h *history) MergeNewer(operand []byte) error {
	if len(operand) != historySize {
		return fmt.Errorf("%w: history operand has %d bytes; expected %d", ErrDamaged, len(operand), historySize)
	}
	h.count += binary.BigEndian.Uint64(operand)
	h.last = max(h.last, binary.BigEndian.Uint64(operand[8:]))
	return nil
}

func (h *history) MergeOlder(operand []byte) error { return h.MergeNewer(operand) }

func (h *history) Finish(bool) ([]byte, io.Closer, error) { return h.encode(), nil, nil }

// verifyHistory returns the number of commits in db, or an error if they have a gap.
func verifyHistory(db *pebble.DB) (commitCount uint64, err error) {
	value, closer, err := db.Get(historyKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var stored history
	if err := errors.Join(stored.MergeNewer(value), closer.Close()); err != nil {
		return 0, err
	}
	if stored.count != stored.last {
		return 0, fmt.Errorf("%w: it holds %d of the commits 1 to %d", ErrDamaged, stored.count, stored.last)
	}
	return stored.count, nil
}
