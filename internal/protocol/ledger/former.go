package ledger

import (
	"encoding/binary"
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxBranchCoverages bounds the values of PutBranchCoverage, and those of PutBranchProcess; the oldest is deleted.
const maxBranchCoverages = 16

var branchProcessesKey, formerMemberSinceKey = []byte{prefixBranchProcess, 'b'}, []byte{prefixBranchProcess, 'f'}

func makeBranchCoverageKey(epoch model.Epoch) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBranchCoverage}, uint64(epoch))
}

// ListBranchEpochs returns the stored epochs of PutBranchCoverage, in order.
func (l *Ledger) ListBranchEpochs() (epochs []model.Epoch) {
	l.storage.Scan([]byte{prefixBranchCoverage}, []byte{prefixBranchCoverage + 1}, func(key, _ []byte) bool {
		epochs = append(epochs, model.Epoch(binary.BigEndian.Uint64(key[1:])))
		return true
	})
	return epochs
}

// PutBranchCoverage stores the coverage from before the branch or recovery of epoch, and the ballots of the uncommitted records.
// What a device gains afterwards may be false in another history.
func (l *Ledger) PutBranchCoverage(epoch model.Epoch, prefixes []wire.CoveredPrefix) {
	if epochs := l.ListBranchEpochs(); len(epochs) == maxBranchCoverages {
		l.storage.Delete(makeBranchCoverageKey(epochs[0]))
		l.deleteRange([]byte{prefixBranchVersion}, makeBranchVersionBound(epochs[1]))
	}
	var pending []*model.Record
	l.LoadPending(func(_ model.JobKey, record *model.Record) { pending = append(pending, record) })
	for _, record := range pending {
		l.putBranchVersion(epoch, record)
	}
	setValue(l, wire.CoveredPrefixesFormat, makeBranchCoverageKey(epoch), &prefixes)
}

// ListBranchProcesses returns the latest argument of PutBranchProcess for each incarnation, oldest first.
func (l *Ledger) ListBranchProcesses() []wire.BranchProcess {
	if processes := getValue(l, wire.BranchProcessesFormat, branchProcessesKey); processes != nil {
		return *processes
	}
	return nil
}

// PutBranchProcess records that a process of this device has installed a branch.
func (l *Ledger) PutBranchProcess(process wire.BranchProcess) {
	processes := slices.DeleteFunc(l.ListBranchProcesses(), func(stored wire.BranchProcess) bool {
		return stored.Incarnation == process.Incarnation
	})
	processes = append(processes[max(0, len(processes)+1-maxBranchCoverages):], process)
	setValue(l, wire.BranchProcessesFormat, branchProcessesKey, &processes)
}

// FindLastSharedEpoch returns the last epoch that is known to have the same view in every history with the view of sharedEpoch.
func (l *Ledger) FindLastSharedEpoch(sharedEpoch model.Epoch) model.Epoch {
	// If disk images have closed sharedEpoch, their originals may have confirmed further writes in it.
	if decision := l.GetDecision(sharedEpoch); decision != nil && decision.IsByRunningMajority {
		return sharedEpoch + 1
	}
	return sharedEpoch
}

// computeSharedCoverage returns the coverage that is true in every history with the view of sharedEpoch.
func (l *Ledger) computeSharedCoverage(sharedEpoch model.Epoch) (prefixes []wire.CoveredPrefix) {
	forkEpoch, isDropped := sharedEpoch+model.ForkEpochMargin, map[model.Shard]bool{}
	endEpoch := l.FindLastSharedEpoch(sharedEpoch)
	l.LoadShardStates(func(shard model.Shard, state *wire.ShardState) {
		if state.InSyncSince != 0 && state.InSyncSince < endEpoch {
			state.Coverage = state.Coverage.Add(model.EpochRange{From: state.InSyncSince, To: endEpoch})
		}
		isDropped[shard] = state.DroppedBefore > forkEpoch
		prefixes = append(prefixes, wire.CoveredPrefix{Shard: shard, End: state.Coverage.GetPrefixEnd()})
	})
	epochs := l.ListBranchEpochs()
	switch index, _ := slices.BinarySearch(epochs, forkEpoch); {
	case index == 0 && len(epochs) == maxBranchCoverages:
		return nil // The first branch after the fork may be deleted.
	case index < len(epochs):
		prefixes = *getValue(l, wire.CoveredPrefixesFormat, makeBranchCoverageKey(epochs[index]))
	}
	for index := range prefixes {
		prefixes[index].End = min(prefixes[index].End, endEpoch)
	}
	return slices.DeleteFunc(prefixes, func(prefix wire.CoveredPrefix) bool { return prefix.End <= 1 || isDropped[prefix.Shard] })
}

// PutFormerDevice records what device, which is about to lose fork, can still prove in the other history.
// The zero device keeps only the coverage. See wire.FormerDevice for memberSince.
func (l *Ledger) PutFormerDevice(device model.DeviceID, memberSince model.Epoch, fork *model.LostFork) {
	former := &wire.StoredFormerDevice{FormerDevice: wire.FormerDevice{ID: device, Epoch: fork.Snapshot.Epoch}, Prefixes: l.computeSharedCoverage(fork.SharedEpoch)}
	setValue(l, wire.FormerDeviceFormat, []byte{prefixFormerDevice}, former)
	setValue(l, wire.SequenceFormat, formerMemberSinceKey, new(uint64(memberSince)))
}

// GetFormerDevice returns what the last call of PutFormerDevice has stored, or nil.
func (l *Ledger) GetFormerDevice() *wire.StoredFormerDevice {
	former := getValue(l, wire.FormerDeviceFormat, []byte{prefixFormerDevice})
	if former == nil {
		return nil
	}
	if memberSince := getValue(l, wire.SequenceFormat, formerMemberSinceKey); memberSince != nil {
		former.MemberSince = model.Epoch(*memberSince)
	}
	return former
}
