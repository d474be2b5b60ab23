package ledger

import (
	"encoding/binary"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A ballot after a fork replaces a job's earlier versions, but means nothing in the other history.
// The coverage from before the fork is true there only if the record regains their rank (V7).

func makeBranchVersionBound(epoch model.Epoch) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBranchVersion}, uint64(epoch))
}

// makeBranchVersionKey names the job of record and its value: the execution of a Done, or the spec of a Saved.
func makeBranchVersionKey(epoch model.Epoch, record *model.Record) []byte {
	return append(makeBranchVersionBound(epoch), makeDisputedKey(record)[1:]...)
}

func makeStoredVersion(record *model.Record) *wire.StoredVersion {
	return &wire.StoredVersion{Ballot: record.Ballot, IsConfirmed: record.IsCommitted || record.Receipt != nil && record.Receipt.Epoch == record.Ballot.Epoch}
}

// isShared reports whether version is valid in every history with the view of sharedEpoch. The histories
// may differ in the next view. Only one of them has then confirmed writes in it, so the ballots of those are valid in both.
func isShared(version *wire.StoredVersion, sharedEpoch model.Epoch) bool {
	return version.Ballot.Epoch <= sharedEpoch || version.Ballot.Epoch < sharedEpoch+model.ForkEpochMargin && version.IsConfirmed
}

func (l *Ledger) putBranchVersion(epoch model.Epoch, record *model.Record) {
	setValue(l, wire.VersionFormat, makeBranchVersionKey(epoch, record), makeStoredVersion(record))
}

// findSharedBallot returns the highest shared ballot that the value of record had at one of branchEpochs, or the zero ballot.
//
// A Done also takes the predecessor of the ballot of a Saved with its spec. That ballot's lease has shown that no lower one
// can confirm a Done (J2), but it may have confirmed its own in the other history.
func (l *Ledger) findSharedBallot(record *model.Record, branchEpochs []model.Epoch, sharedEpoch model.Epoch) (ballot model.Ballot) {
	isHigher := func(version *wire.StoredVersion) bool {
		return version != nil && isShared(version, sharedEpoch) && version.Ballot.Compare(ballot) > 0
	}
	for _, epoch := range branchEpochs {
		same := getValue(l, wire.VersionFormat, makeBranchVersionKey(epoch, record))
		if isHigher(same) {
			ballot = same.Ballot
		}
		saved := getValue(l, wire.VersionFormat, makeBranchVersionKey(epoch, &model.Record{Job: record.Job}))
		if isHigher(saved) {
			ballot = saved.Ballot.GetPredecessor()
		}
	}
	return ballot
}
