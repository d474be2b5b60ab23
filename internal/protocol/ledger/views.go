package ledger

import (
	"encoding/binary"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

func makeDecisionKey(epoch model.Epoch) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixDecision}, uint64(epoch))
}

// GetCheckpoint returns the stored snapshot, or nil. The stored decisions from its epoch on lead to the installed view.
func (l *Ledger) GetCheckpoint() *model.Snapshot {
	return getValue(l, wire.SnapshotFormat, []byte{prefixCheckpoint})
}

// PutCheckpoint replaces the stored snapshot.
func (l *Ledger) PutCheckpoint(snapshot *model.Snapshot) {
	setValue(l, wire.SnapshotFormat, []byte{prefixCheckpoint}, snapshot)
}

// GetDecision returns the decision that closed epoch, or nil.
func (l *Ledger) GetDecision(epoch model.Epoch) *model.Decision {
	return getValue(l, wire.DecisionFormat, makeDecisionKey(epoch))
}

// PutDecision stores the decision that closed epoch.
func (l *Ledger) PutDecision(epoch model.Epoch, decision *model.Decision) {
	setValue(l, wire.DecisionFormat, makeDecisionKey(epoch), decision)
}

// DeleteDecisionsBefore removes the decisions of all epochs before end.
func (l *Ledger) DeleteDecisionsBefore(end model.Epoch) {
	l.deleteRange(makeDecisionKey(0), makeDecisionKey(end))
}

// GetVote returns the last stored vote, which may be for an earlier epoch, or nil.
func (l *Ledger) GetVote() *wire.ViewVote {
	return getValue(l, wire.ViewVoteFormat, []byte{prefixVote})
}

// PutVote replaces the stored vote.
func (l *Ledger) PutVote(vote *wire.ViewVote) {
	setValue(l, wire.ViewVoteFormat, []byte{prefixVote}, vote)
}

// GetMarks returns the last stored marks, which may be of an earlier epoch. It returns nil for a new founder and for disk format 1.
func (l *Ledger) GetMarks() *wire.StoredMarks {
	return getValue(l, wire.StoredMarksFormat, []byte{prefixMarks})
}

// PutMarks replaces the stored marks.
func (l *Ledger) PutMarks(marks *wire.StoredMarks) {
	setValue(l, wire.StoredMarksFormat, []byte{prefixMarks}, marks)
}

// GetRestoredBefore returns the last argument of PutRestoredBefore, or 0.
func (l *Ledger) GetRestoredBefore() model.Epoch {
	if epoch := getValue(l, wire.SequenceFormat, []byte{prefixRestore}); epoch != nil {
		return model.Epoch(*epoch)
	}
	return 0
}

// PutRestoredBefore records that the view of epoch has admitted a restored directory.
func (l *Ledger) PutRestoredBefore(epoch model.Epoch) {
	setValue(l, wire.SequenceFormat, []byte{prefixRestore}, new(uint64(epoch)))
}
