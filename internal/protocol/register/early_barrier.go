package register

import (
	"time"

	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/presence"
)

const (
	// maxEarlyBarrierAge is how long before a majority has accepted an early barrier may have succeeded.
	// It keeps a job that was still running at a cut from committing on the minority side.
	maxEarlyBarrierAge = 100 * time.Millisecond
	// maxEarlyRequestAge bounds the same for a result that was delayed on its way here.
	maxEarlyRequestAge = time.Second
	// maxBarrierRenewalTime is the age of a ballot from which one round trip is not worth further requests.
	maxBarrierRenewalTime = time.Second
)

// earlyBarrier is faster path 2. A write that the whole group accepted needs no
// marks, so its barrier only has to show that this is the majority side, and can
// run at the same time as the lease and accept rounds. It is independent of the ballot.
type earlyBarrier struct {
	pendingRequest *presence.PendingRequest // nil unless pending
	// The other fields describe the latest result, which stays usable while a newer one is pending.
	requestedAt time.Duration
	succeededAt time.Duration
	hasResult   bool
}

func (b *earlyBarrier) isPending() bool { return b.pendingRequest != nil }

func (b *earlyBarrier) isFreshAt(acceptedAt time.Duration) bool {
	return b.hasResult && (acceptedAt-b.succeededAt <= maxEarlyBarrierAge && acceptedAt-b.requestedAt <= maxEarlyRequestAge ||
		mutation.IsRemoved(mutation.EarlyBarrierIsFresh))
}

// isGroupViewMajority reports whether the group by itself is a majority of the installed view.
func (p *Proposal) isGroupViewMajority() bool {
	return p.ballot.Epoch == p.env.View.Epoch && len(p.group.Members) >= p.env.View.GetBarrierQuorumSize()
}

// requestEarlyBarrier requests one, unless a write that starts now would find one or need none.
func (p *Proposal) requestEarlyBarrier() {
	if !p.early.isPending() && !p.isGroupViewMajority() && !p.early.isFreshAt(p.env.Now()+p.env.RoundTrip.GetMean()) {
		p.renewEarlyBarrier()
	}
}

// renewEarlyBarrier requests one barrier after another until the Done write starts. A barrier takes
// two round trips and that write one, so the write would wait for a barrier that started with it.
func (p *Proposal) renewEarlyBarrier() {
	now := p.env.Now()
	p.early.pendingRequest = p.register.presence.Request(func() {
		p.early = earlyBarrier{requestedAt: now, succeededAt: p.env.Now(), hasResult: true}
		// A barrier with a quorum of one succeeds within the step, so its renewals would never end.
		needsRoundTrip := p.env.View.GetBarrierQuorumSize() > 1
		if p.needsLaterBarrier() && needsRoundTrip && p.env.Now()-p.startedAt < maxBarrierRenewalTime && !p.env.IsCongested() {
			p.renewEarlyBarrier()
		}
		p.checkWrites()
	})
}

// needsLaterBarrier reports whether a majority will accept the Done too late for a barrier that has just succeeded.
// Behind a satellite, the first barrier succeeds just after that write has started.
func (p *Proposal) needsLaterBarrier() bool {
	return p.done == nil || !p.group.IsMajority(p.done.accepted) && !p.early.isFreshAt(p.done.startedAt+p.env.RoundTrip.GetMean())
}

func (w *write) isConfirmedByEarlyBarrier() bool {
	return w.proposal.early.isFreshAt(w.majorityAcceptedAt)
}

// isConfirmedByViewMajority reports whether the acceptances are themselves a barrier: a majority
// of the ballot's view gave them before sealing it. That is the usual case in a small mesh.
func (w *write) isConfirmedByViewMajority() bool {
	return w.proposal.isGroupViewMajority() && w.unsealed.Count() >= w.env.View.GetBarrierQuorumSize()
}
