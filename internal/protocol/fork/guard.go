package fork

import (
	"maps"
	"time"

	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// noticesPerHeartbeat bounds the unsolicited notices that one device sends.
	noticesPerHeartbeat = 16
	// maxFormerAddresses is the number of members that a device tells of a lost fork once it has rejoined.
	maxFormerAddresses = 16
)

// IsSmallRemnant reports whether remnantCount devices are fewer than a third of memberCount. Those are more likely cut off than the only survivors.
func IsSmallRemnant(remnantCount, memberCount int) bool { return 3*remnantCount < memberCount }

// Membership is what a Guard needs of the state machines that agree on the views.
type Membership interface {
	// GetAcceptedChange returns the successor of the installed view that this device has accepted, or nil.
	GetAcceptedChange() *model.ViewChange
	// GetLeader returns the origin of the latest heartbeats, or nil.
	GetLeader() *model.Member
	IsLeading() bool
	// GetMinPresentCount returns the number of present members that evictions leave in the installed view (V2).
	GetMinPresentCount() int
	// ReserveTransfer reports whether device, whose view has epoch, may get a snapshot now.
	ReserveTransfer(device model.DeviceID, epoch model.Epoch) bool
	ComputeSnapshotTimeout(memberCount int) time.Duration
	AddContact(contact model.Peer)
	ProbeAddress(address string)
}

// Guard keeps the messages of other histories out, and decides which history goes on (V7).
type Guard struct {
	env        *machine.Env
	ledger     *ledger.Ledger
	membership Membership

	hasFork bool
	// hasOpenReport means that Host.OnForkReported was called, and Host.OnForkResolved has not followed.
	hasOpenReport bool
	// isAbandoned means that a recovery has gone on without this device, which therefore helps to start no mesh.
	isAbandoned bool
	// formerAddresses is LostFork.Addresses, until this process is a member and has probed them.
	formerAddresses []string
	hasLost         bool
	// lastMember is the last incarnation under which this process was a member, or zero.
	lastMember wire.BranchProcess
	// unrecorded is the latest notice for which this device, as the leader, owes a view; or nil.
	unrecorded                  *wire.HistoryNotice
	nextNoticeAt, nextRequestAt time.Duration
	// contacts has an entry for each history that is in contact, by fork ID. With shared timers, one history could hide another from the leader.
	contacts map[uint64]*contact
	// latestRank is the last rank that a view has fixed. No different one is fixed before nextRankAt.
	latestRank model.Rank
	nextRankAt time.Duration
	// refusedUntil is the end of this device's own report of machine.MergeRefused.
	refusedUntil time.Duration
	// unmergedFindings holds the findings of this leader's latest heartbeats, newest first.
	unmergedFindings [reportHeartbeats]model.UnmergedJobs
	forkEvidence
}

// contact paces the notices about one other history.
type contact struct {
	queryTimer    machine.Timer
	nextForwardAt time.Duration
}

// obtainContact also forgets the histories that have not been in contact lately.
func (f *Guard) obtainContact(other *otherHistory) *contact {
	maps.DeleteFunc(f.contacts, func(_ uint64, known *contact) bool {
		return !known.queryTimer.IsRunning() && f.env.Now() >= known.nextForwardAt
	})
	if f.contacts[other.forkID] == nil {
		f.contacts[other.forkID] = &contact{}
	}
	return f.contacts[other.forkID]
}

// forkEvidence is reset with each view.
type forkEvidence struct {
	// suspectsFork means that a peer has presented a branch after the view, which its members may not have decided.
	suspectsFork bool
	// hasDiverged means that a peer of the same branch has another view for this epoch.
	hasDiverged bool
	// movedMembers have answered from another history under a new device ID.
	movedMembers map[model.DeviceID]bool
	// departedMembers have answered from another history under any device ID.
	departedMembers map[model.DeviceID]bool
}

// NewGuard returns a guard that does nothing until Start.
func NewGuard(env *machine.Env, store *ledger.Ledger, membership Membership) *Guard {
	return &Guard{env: env, ledger: store, membership: membership, contacts: map[uint64]*contact{}}
}

// Start takes the device's stored abandonment, and the fork that its previous process has lost, or nil.
func (f *Guard) Start(isAbandoned bool, lostFork *model.LostFork) {
	f.isAbandoned = isAbandoned
	if lostFork != nil {
		f.resumeAfterLoss(lostFork)
	}
}

// HasFork reports whether this process has met another history.
func (f *Guard) HasFork() bool { return f.hasFork }

// IsAbandoned reports whether a recovery has gone on without this device.
func (f *Guard) IsAbandoned() bool { return f.isAbandoned }

// SuspectsFork reports whether a peer has presented a later branch, so that this side needs a view of its own.
func (f *Guard) SuspectsFork() bool { return f.suspectsFork }

// OnViewInstalled follows the installation of a view. previous is the one before, or nil.
func (f *Guard) OnViewInstalled(previous *placement.View) {
	f.forkEvidence = forkEvidence{}
	f.observeProcess(previous)
	f.observeFixedRanks(previous)
	f.observeResize(previous)
}

// observeResize ends the open report if the view is the first resize after the record of a fork, which gives up the other history's remaining devices.
func (f *Guard) observeResize(previous *placement.View) {
	if f.hasOpenReport && previous != nil && len(previous.Policy.Forks) > 0 && previous.Missing.IsPartial && !f.env.View.Missing.IsPartial {
		f.hasOpenReport = false
		f.env.Host.OnForkResolved()
	}
}

// RefuseDecision follows a decision for the installed epoch that has another parent.
func (f *Guard) RefuseDecision(from *model.Peer, decision *model.Decision) {
	f.hasDiverged = f.hasDiverged || !decision.Change.StartsBranch
	f.RefusePeer(from)
}

// AdmitEnvelope reports whether envelope may belong to this device's history. One of a later epoch is checked again with its view.
func (f *Guard) AdmitEnvelope(from *model.Peer, envelope wire.Envelope) bool {
	view := f.env.View
	notice, isNotice := envelope.Message.(*wire.HistoryNotice)
	switch {
	case f.hasLost:
		return false
	case view == nil:
		return !isNotice
	case isNotice:
		f.handleNotice(from, notice)
		return false
	case view.Policy.IsAbandoned(from.Device) || f.isOtherBranch(envelope):
		f.RefusePeer(from)
		return false
	}
	return true
}

func (f *Guard) isOtherBranch(envelope wire.Envelope) bool {
	if envelope.Epoch > f.env.View.Epoch || mutation.IsRemoved(mutation.ForkIsRefused) {
		return false
	}
	hash, isKnown := f.env.View.Lineage.GetBranchHash(envelope.Epoch)
	return isKnown && hash != envelope.BranchHash && envelope.Epoch != 0
}

// ChallengeBranch reports whether this member must ignore a later branch for which it has not voted, and then asks for a view. If images
// have decided that branch, this side decides another, and the fork shows. Otherwise this member soon has no quorum, and follows.
func (f *Guard) ChallengeBranch() bool {
	accepted := f.membership.GetAcceptedChange()
	f.suspectsFork = f.env.HasQuorum() && (accepted == nil || !accepted.StartsBranch)
	return f.suspectsFork
}

// RefusePeer starts the exchange of notices with a peer whose message was dropped. It reports
// a fork at once, because a peer that loses stops after a single reply, which may be lost.
func (f *Guard) RefusePeer(peer *model.Peer) {
	if !f.env.View.Policy.IsAbandoned(peer.Device) {
		f.reportFork(peer)
	}
	if now := f.env.Now(); now >= f.nextNoticeAt && !peer.IsSameProcess(&f.env.Self.Peer) {
		f.nextNoticeAt = now + f.env.Tuning.HeartbeatInterval/noticesPerHeartbeat
		f.sendNotice(peer, wire.NoticeQuery, nil)
	}
}

// getHistory lists a view that has diverged as a branch, because its side may never get a quorum for the deferred one.
func (f *Guard) getHistory() model.History {
	history := f.env.View.GetHistory()
	if f.hasDiverged && f.env.View.GetBranchHash() != history.Hash {
		history.Lineage = history.Lineage.Append(model.Branch{Epoch: history.Epoch, Hash: history.Hash})
	}
	return history
}

// sendNotice describes this history to a peer. received is the peer's latest notice, or nil.
func (f *Guard) sendNotice(to *model.Peer, kind wire.NoticeKind, received *wire.HistoryNotice) {
	view, policy := f.env.View, &f.env.View.Policy
	notice := &wire.HistoryNotice{
		Kind: kind, History: f.getHistory(), FieldSize: uint32(view.FieldSize), HasMajority: f.canGoOn(),
		IsReceiverAbandoned: policy.IsAbandoned(to.Device), RevokedKeys: policy.RevokedKeys, InviteGeneration: policy.InviteGeneration,
		CommandGeneration: policy.CommandGeneration, FeatureLevel: policy.GetFeatureLevel(), FaultyWorkers: listLatestVerdicts(policy),
	}
	if other := f.findOtherHistory(received); other != nil {
		notice.CurrentRank, notice.IsRecorded, notice.RecordedRank = f.computeRank(other), policy.FindFork(other.forkID) >= 0, policy.FindForkRank(other.forkID)
		notice.NeedsFixedRank = f.needsFixedRank(other)
		if other.InviteGeneration < policy.InviteGeneration {
			notice.RetainedKeys, notice.RetainedDevices = policy.RetainedKeys, policy.RetainedDevices
		}
	}
	if received != nil && received.Kind == wire.NoticeSnapshotRequest && f.membership.ReserveTransfer(to.Device, received.History.Epoch) {
		notice.Snapshot = view.MakeSnapshot()
	}
	if _, listed := view.FindMember(to.Device); to.Device == f.env.Self.Device || listed != nil && listed.Address != to.Address {
		to = &model.Peer{Address: to.Address} // The device ID may have a process in each history.
	}
	f.env.Send(to, notice)
}

func (f *Guard) handleNotice(from *model.Peer, notice *wire.HistoryNotice) {
	view, other := f.env.View, f.findOtherHistory(notice)
	if other != nil {
		f.observeContact(other)
		f.postponeNextRank(other)
		f.requestRecord(other)
	}
	if notice.Kind == wire.NoticeForwarded {
		return
	}
	if notice.Kind != wire.NoticeReply && (other != nil || view.Policy.IsAbandoned(from.Device)) {
		f.sendNotice(from, wire.NoticeReply, notice)
	}
	switch {
	case other != nil:
		f.reportFork(from)
		f.recordMovedMember(from)
		f.resolveFork(from, other)
	case notice.IsReceiverAbandoned && (IsSmallRemnant(int(notice.FieldSize), view.FieldSize) || f.env.HasMajority()):
		f.reportFork(from)
	case notice.IsReceiverAbandoned:
		f.SetAbandoned(true)
		if notice.HasMajority && notice.History.Epoch > view.Epoch {
			// This history ends in a view of the other. History.FindFork would give this epoch if it had one more.
			f.moveToHistory(from, notice, view.Epoch+1-model.ForkEpochMargin)
		}
	}
}

// resolveFork moves this device to other if that outranks it. It queries peer again for as long as that answers from another history.
func (f *Guard) resolveFork(peer *model.Peer, other *otherHistory) {
	f.env.AdvanceTimer(&f.obtainContact(other).queryTimer, f.env.Tuning.HeartbeatInterval, func() { f.sendNotice(peer, wire.NoticeQuery, nil) })
	if f.isOutrankedBy(other) {
		f.moveToHistory(peer, other.HistoryNotice, other.sharedEpoch)
	}
}

// moveToHistory leaves this history for that of notice, or first asks peer for a snapshot.
func (f *Guard) moveToHistory(peer *model.Peer, notice *wire.HistoryNotice, sharedEpoch model.Epoch) {
	switch now := f.env.Now(); {
	case notice.Snapshot != nil:
		f.loseFork(&model.LostFork{SharedEpoch: sharedEpoch, Snapshot: notice.Snapshot, Addresses: []string{peer.Address}})
	case now >= f.nextRequestAt:
		f.nextRequestAt = now + f.membership.ComputeSnapshotTimeout(int(notice.FieldSize))
		f.sendNotice(peer, wire.NoticeSnapshotRequest, notice)
	}
}

func (f *Guard) reportFork(peer *model.Peer) {
	if !f.hasFork {
		f.env.Logger.Error("a peer belongs to another history of this mesh; its messages are refused",
			"address", peer.Address, "member_count", len(f.env.View.Members))
	}
	if !f.hasOpenReport {
		f.hasOpenReport = true
		f.env.Host.OnForkReported()
	}
	f.hasFork = true
	// The peer's side may gain a majority or more members later, so stay in contact.
	f.membership.AddContact(model.Peer{Address: peer.Address})
}

// loseFork ends this process. It handles no further message, so it casts no vote after its decision.
func (f *Guard) loseFork(fork *model.LostFork) {
	f.hasLost = true
	members := f.env.View.Members
	for _, index := range f.env.Random.Perm(len(members))[:min(len(members), maxFormerAddresses)] {
		fork.Addresses = append(fork.Addresses, members[index].Address)
	}
	f.storeFormerDevice(fork)
	f.ledger.KeepUnmergedCatalog(f.env.View.Catalog.MarkIfUnconverted(f.env.Self.Device))
	f.ledger.PutLostFork(fork)
	f.env.Fence()
	f.env.Emit(f.env.Host.OnHistoryLost)
}

// resumeAfterLoss prepares the process that follows loseFork.
func (f *Guard) resumeAfterLoss(fork *model.LostFork) {
	f.hasFork, f.formerAddresses = true, fork.Addresses
	f.env.Merge.StartedAt, f.env.Merge.AnnouncedStage = f.env.Now(), machine.MergingOutcomes // until the first heartbeat
	for _, address := range fork.Addresses {
		f.membership.AddContact(model.Peer{Address: address})
	}
}

// SetAbandoned tells the host of each change.
func (f *Guard) SetAbandoned(isAbandoned bool) {
	if isAbandoned != f.isAbandoned {
		f.isAbandoned = isAbandoned
		f.env.Host.OnAbandonmentChanged(isAbandoned)
	}
}

// TellFormerMembers brings the history that lost in contact with the one that this device has now joined.
func (f *Guard) TellFormerMembers() {
	for _, address := range f.formerAddresses {
		f.membership.ProbeAddress(address)
	}
	f.formerAddresses = nil
}
