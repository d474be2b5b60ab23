package fork

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// A device that has lost a fork gets a new ID, while shards of the other history may wait for its former one. C3 tolerates one
// old disk in a group, but a whole side may consist of images, and images may have taken the same IDs on the other side.
// So a disk counts for its former ID only if it ran the last process that the other history has listed, and ran it until
// that process could accept no further write there. An image was made earlier, and has left the shared views as another process.

// observeProcess follows the installation of a view. previous is the one before, or nil.
func (f *Guard) observeProcess(previous *placement.View) {
	view := f.env.View
	if previous != nil && f.lastMember.Incarnation != 0 && view.GetBranchHash() != previous.GetBranchHash() {
		process := f.lastMember
		process.BranchEpoch = view.Lineage[len(view.Lineage)-1].Epoch
		f.ledger.PutBranchProcess(process)
	}
	if f.env.IsMember {
		f.lastMember = wire.BranchProcess{Incarnation: f.env.Self.Incarnation, MemberSince: f.env.MemberSince}
	}
}

// storeFormerDevice records what this disk can prove in the history that has won fork.
func (f *Guard) storeFormerDevice(fork *model.LostFork) {
	device := f.env.Self.Device
	processes := slices.DeleteFunc(f.ledger.ListBranchProcesses(), func(process wire.BranchProcess) bool {
		return process.BranchEpoch < fork.SharedEpoch+model.ForkEpochMargin // The process may have gone on in the other history.
	})
	processes = append(processes, f.lastMember)
	last := findLastIncarnation(fork.Snapshot, device)
	index := slices.IndexFunc(processes, func(process wire.BranchProcess) bool { return last != 0 && process.Incarnation == last })
	switch {
	case f.env.RestoredBefore != 0, index < 0 && !mutation.IsRemoved(mutation.FormerIDNeedsLastProcess):
		f.ledger.PutFormerDevice(model.DeviceID{}, 0, fork)
	case index < 0 || processes[index].MemberSince > f.ledger.FindLastSharedEpoch(fork.SharedEpoch):
		f.ledger.PutFormerDevice(device, 0, fork)
	default:
		f.ledger.PutFormerDevice(device, processes[index].MemberSince, fork)
	}
}

// findLastIncarnation returns the incarnation of the last entry of device in the history of snapshot, or 0 if that is unknown.
func findLastIncarnation(snapshot *model.Snapshot, device model.DeviceID) model.Incarnation {
	for _, member := range snapshot.Members {
		if member.Device == device {
			return member.Incarnation
		}
	}
	if snapshot.Missing != nil {
		for _, missing := range snapshot.Missing.Devices {
			if missing.Device == device {
				return missing.Incarnation
			}
		}
	}
	return 0
}
