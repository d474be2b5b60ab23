package membership

import (
	"time"

	"cepheid.example/ceres/internal/barrier"
	"cepheid.example/ceres/internal/machine"
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/mutation"
	"cepheid.example/ceres/internal/tree"
	"cepheid.example/ceres/internal/wire"
)

// maxRetryHeartbeats bounds the extra time of a phase, in heartbeat intervals.
const maxRetryHeartbeats = 8

// proposal is one Paxos ballot for the successor of the installed view (V1).
type proposal struct {
	ballot model.Ballot
	change *model.ViewChange // nil during phase 1
	// batch holds the barrier requests that ride on the accept round.
	batch *barrier.Batch
	// graceTimer runs while the phase has a quorum only with restarted votes.
	graceTimer machine.Timer
}

// getQuorumSizes returns the votes that a quorum needs without restarted votes, and with them (V5).
// The extra votes make any two quorums share a device whose disk was not rolled back.
func (l *leader) getQuorumSizes() (withoutRestarted, withRestarted int) {
	size := len(l.env.View.Members)
	if l.amendment != nil && l.amendment.IsRecovery() {
		majority := (size-l.amendment.countAbandoned(l.env.View))/2 + 1
		return l.env.View.GetMajoritySize(), majority
	}
	majority := l.env.View.GetMajoritySize()
	if mutation.IsRemoved(mutation.ViewNeedsMajority) {
		majority = (size + 1) / 3
	}
	if mutation.IsRemoved(mutation.RestartedNeedsExtra) {
		return majority, majority
	}
	return majority, min(size, majority+max(1, size/20))
}

func (l *leader) isQuorum(voteCount, restartedCount int) bool {
	withoutRestarted, withRestarted := l.getQuorumSizes()
	return voteCount-restartedCount >= withoutRestarted || voteCount >= withRestarted
}

func (l *leader) startProposal() {
	env := l.env
	l.lastRound = max(l.lastRound, l.voter.vote.Promised.Round) + 1
	l.proposal = &proposal{ballot: model.Ballot{Epoch: env.View.Epoch, Round: l.lastRound, Device: env.Self.Device, Incarnation: env.Self.Incarnation}}
	l.startPhase(wire.Call{Kind: wire.CallPrepare, Ballot: l.proposal.ballot})
}

// getRetryAllowance is the extra time that leader and followers give a phase of ballot.
// It grows with each failed ballot, since a large change on slow links may need it.
func (l *leader) getRetryAllowance(ballot model.Ballot) time.Duration {
	return l.env.Tuning.HeartbeatInterval * time.Duration(min(max(ballot.Round, 1)-1, maxRetryHeartbeats))
}

func (l *leader) startPhase(call wire.Call) {
	timeout := max(l.env.Tuning.HeartbeatInterval, 4*l.Tree.Latency.GetTimeout()) + l.getRetryAllowance(call.Ballot)
	l.startRound(call, l.checkPhase)
	l.env.StartTimer(&l.timer, timeout+l.round.TransferTime, l.startHeartbeat)
}

func (l *leader) endProposal() {
	l.round.Stop()
	if l.proposal != nil {
		l.proposal.graceTimer.Stop()
		l.proposal, l.Runner.IsPaused = nil, false
		l.Runner.ScheduleRound()
	}
}

func (l *leader) checkPhase(round *tree.Round) {
	p, tally := l.proposal, round.Tally
	if p.batch != nil {
		l.Runner.CheckBatch(p.batch, round)
	}
	withoutRestarted, withRestarted := l.getQuorumSizes()
	switch {
	case tally.Granted-tally.GrantedRestarted >= withoutRestarted:
		l.finishPhase(round, false)
	case round.Findings.Vote.Promised.Compare(p.ballot) > 0:
		l.lastRound = max(l.lastRound, round.Findings.Vote.Promised.Round)
		if round.Findings.Vote.Promised.Device != l.env.Self.Device {
			l.startHeartbeat()
			return
		}
		// The rival is a clone of this device. Neither sees the other's rounds, so neither would ever yield.
		l.stopLeading()
		l.backOff()
	case tally.Granted < withRestarted:
	case len(l.env.View.Members)-tally.PresentRestarted < withoutRestarted:
		l.finishPhase(round, true)
	case !p.graceTimer.IsRunning():
		// A quorum with restarted votes marks everyone, so wait a little for one without.
		// The members that have voted hear nothing meanwhile, and would elect another leader after a longer wait.
		l.env.StartTimer(&p.graceTimer, min(2*l.Tree.Latency.GetTimeout(), l.env.Tuning.HeartbeatInterval/2), func() {
			if l.proposal == p {
				l.finishPhase(round, true)
			}
		})
	}
}

func (l *leader) finishPhase(round *tree.Round, usesRestartedVotes bool) {
	p := l.proposal
	p.graceTimer.Stop()
	l.recordQuorum()
	if p.change != nil {
		l.decide(&model.Decision{
			ParentHash: l.env.View.GetShortHash(), Change: p.change, Marks: round.Findings.Marks,
			MarksAll: usesRestartedVotes && !mutation.IsRemoved(mutation.RestartedMarksAll),
		})
		return
	}
	if p.change = round.Findings.Vote.Change; p.change == nil || mutation.IsRemoved(mutation.ViewKeepsAcceptedValue) {
		p.change = l.composeChange(round)
	}
	// Faster path 3: members record the waiting requests' marks just before they seal, so the accept round is also their barrier.
	p.batch, l.Runner.IsPaused = l.Runner.MakeBatch(), true
	l.startPhase(wire.Call{Kind: wire.CallAccept, Ballot: p.ballot, Change: p.change, Marks: p.batch.Marks})
}

func (l *leader) decide(decision *model.Decision) {
	for _, member := range decision.Change.Admitted {
		delete(l.silence, member.Device)
	}
	ballot := l.proposal.ballot
	l.applyDecision(decision)
	l.Tree.Announce(ballot, decision)
	if l.isLeading {
		l.startHeartbeat()
	} else {
		// This device has removed itself. The round ends with the next view or with the process.
		l.Tree.StartRound(wire.Call{Kind: wire.CallBarrier}, func(round *tree.Round) {
			if round.Tally.Present >= l.env.View.GetMajoritySize() {
				round.Stop()
			}
		})
	}
	l.history.releaseDeferred()
}
