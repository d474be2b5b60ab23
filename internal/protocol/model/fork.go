package model

import (
	"cmp"
	"slices"
)

// MaxForkRecords bounds Policy.Forks; the oldest record is forgotten.
const MaxForkRecords = 64

// QuorumClass is the kind of quorum by which a history has left the last view that it shares with another.
type QuorumClass uint8

// The values of QuorumClass, in ascending rank.
const (
	QuorumMinority  QuorumClass = iota // a minority that has taken the severe step
	QuorumRestarted                    // it needed restarted disks, which may be images
	QuorumRunning                      // a majority of running processes, which only one history can have
)

// Rank decides which of two histories goes on (V7). Its fields have these meanings in QuorumRestarted; see WithClass.
type Rank struct {
	HasWrites  bool // the history has confirmed a write since the fork
	FieldSize  uint32
	BranchHash uint64
}

// WithPresentCount orders ranks of one field size by count. Images of some devices have the field size of all, and blocked shards.
// The count replaces the top of BranchHash, because the encoding of a rank is part of the hashes of stored views.
func (r Rank) WithPresentCount(count int) Rank {
	const countBits, hashBits = 16, 40 // BranchHash has 56 bits.
	r.BranchHash = uint64(min(count, 1<<countBits-1))<<hashBits | r.BranchHash>>countBits
	return r
}

// WithClass moves r above all ranks of the lower classes and below those of the higher ones. Stored policies hold
// ranks in this form, and both sides must compare them in the same way, or each could move to the other.
func (r Rank) WithClass(class QuorumClass) Rank {
	const sizeBits, hashBits, droppedHashBits = 23, 40, 16 // BranchHash has 56 bits.
	order := r.FieldSize
	if r.HasWrites {
		order |= 1 << sizeBits
	}
	switch class {
	case QuorumRunning:
		return Rank{HasWrites: true, FieldSize: 2<<sizeBits | order, BranchHash: r.BranchHash}
	case QuorumMinority:
		return Rank{BranchHash: uint64(order)<<hashBits | r.BranchHash>>droppedHashBits}
	default:
		return r
	}
}

// Compare orders ranks by HasWrites, FieldSize and BranchHash.
func (r Rank) Compare(other Rank) int {
	switch {
	case r.HasWrites == other.HasWrites:
		return cmp.Or(cmp.Compare(r.FieldSize, other.FieldSize), cmp.Compare(r.BranchHash, other.BranchHash))
	case r.HasWrites:
		return 1
	}
	return -1
}

// ForkRecord says that a history has met another.
type ForkRecord struct {
	ID    uint64 // see History.ComputeForkID
	Epoch Epoch  // of the view that added the record
	// Rank is nil while the other history cannot win. It never changes afterwards, so both sides compare the same two ranks.
	Rank *Rank
}

// ComputeForkID names the fork that FindFork has found after sharedEpoch. It is symmetric, and later views do not change it.
func (h History) ComputeForkID(other History, sharedEpoch Epoch) uint64 {
	ownHash, _ := h.Lineage.GetBranchHash(sharedEpoch + ForkEpochMargin)
	otherHash, _ := other.Lineage.GetBranchHash(sharedEpoch + ForkEpochMargin)
	return ownHash ^ otherHash ^ uint64(sharedEpoch)
}

// ClassifyQuorum returns the class of h, whose policy is policy, in its fork from other after sharedEpoch.
func (h History) ClassifyQuorum(policy *Policy, other History, sharedEpoch Epoch) QuorumClass {
	class, recoveries := QuorumRunning, policy.listRecoveryClasses()
	if h.Epoch < sharedEpoch+ForkEpochMargin {
		class = QuorumRestarted
	}
	for _, branch := range h.Lineage {
		branchClass, isRecovery := recoveries[branch.Epoch]
		if !isRecovery {
			branchClass = QuorumRestarted
		}
		switch otherHash, _ := other.Lineage.GetBranchHash(branch.Epoch); {
		case branch.Epoch <= sharedEpoch || branch.Hash == otherHash:
		// Images may first decide a change that they had accepted, and start their branch one view later.
		case branch.Epoch <= sharedEpoch+ForkEpochMargin+1:
			class = min(class, branchClass)
		case branchClass == QuorumMinority:
			class = min(class, QuorumRestarted)
		}
	}
	return class
}

// FindFork returns the index in Forks of the record of id, or -1.
func (p *Policy) FindFork(id uint64) int {
	return slices.IndexFunc(p.Forks, func(record ForkRecord) bool { return record.ID == id })
}

// FindForkRank returns the recorded rank in the fork of id, or nil.
func (p *Policy) FindForkRank(id uint64) *Rank {
	if p.FindFork(id) < 0 {
		return nil
	}
	return p.Forks[p.FindFork(id)].Rank
}

// GetVerificationEpoch returns the epoch of the latest recovery or fork record, or 0. Committed records of earlier ballots need C7.
func (p *Policy) GetVerificationEpoch() Epoch {
	if len(p.Forks) == 0 {
		return p.TrustedBefore
	}
	return max(p.TrustedBefore, p.Forks[len(p.Forks)-1].Epoch)
}

// LostFork is what a device needs to move from its history to the one that goes on (V7).
type LostFork struct {
	SharedEpoch Epoch     // see History.FindFork
	Snapshot    *Snapshot // a view of the history that goes on
	// Addresses belong to a member of that history and to some of the other, which may not know the result yet.
	Addresses []string
}
