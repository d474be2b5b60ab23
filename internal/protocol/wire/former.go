package wire

import "cepheid.example/ceres/internal/protocol/model"

// FormerDevice is the ID that a data directory had until it lost a fork. Its copies count for that ID in the epochs before Epoch (C3).
type FormerDevice struct {
	ID    model.DeviceID
	Epoch model.Epoch // 0 if there is none
	// MemberSince is the first epoch from which this disk has every write that ID has accepted, or 0. It is stored separately.
	MemberSince model.Epoch
}

func codeFormerDevice(c *coder, former *FormerDevice) {
	codeUint(c, &former.Epoch)
	if former.Epoch != 0 {
		codeDevice(c, &former.ID)
	}
}

// BranchProcess says that the process of Incarnation, a member from MemberSince on, has installed the branch of BranchEpoch.
type BranchProcess struct {
	Incarnation              model.Incarnation
	MemberSince, BranchEpoch model.Epoch
}

func codeBranchProcesses(c *coder, processes *[]BranchProcess) {
	codeList(c, processes, func(c *coder, process *BranchProcess) {
		codeUint(c, &process.Incarnation)
		codeUint(c, &process.MemberSince)
		codeUint(c, &process.BranchEpoch)
	})
}

// CoveredPrefix says that a copy of Shard covers all epochs before End.
type CoveredPrefix struct {
	Shard model.Shard
	End   model.Epoch
}

func codeCoveredPrefixes(c *coder, prefixes *[]CoveredPrefix) {
	codeList(c, prefixes, func(c *coder, prefix *CoveredPrefix) {
		codeShard(c, &prefix.Shard)
		codeUint(c, &prefix.End)
	})
}

// StoredFormerDevice is a FormerDevice with its coverage from before the fork.
type StoredFormerDevice struct {
	FormerDevice
	Prefixes []CoveredPrefix
}

func codeStoredFormerDevice(c *coder, stored *StoredFormerDevice) {
	codeFormerDevice(c, &stored.FormerDevice)
	codeCoveredPrefixes(c, &stored.Prefixes)
}

// StoredVersion is the ballot that a record had before a branch.
type StoredVersion struct {
	Ballot model.Ballot
	// IsConfirmed means that the history is known to have confirmed a write in the epoch of Ballot.
	IsConfirmed bool
}

func codeStoredVersion(c *coder, version *StoredVersion) {
	codeStoredBallot(c, &version.Ballot)
	codeBool(c, &version.IsConfirmed)
}
