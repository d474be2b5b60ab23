package membership

import (
	"cepheid.example/ceres/internal/protocol/ledger"
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/presence"
	"cepheid.example/ceres/internal/protocol/wire"
)

// voter answers rounds for the installed view.
type voter struct {
	env       *machine.Env
	ledger    *ledger.Ledger
	presence  *presence.Presence
	installer *installer

	epochState
}

// epochState is reset with each view.
type epochState struct {
	vote  wire.ViewVote
	marks model.Marks
	// hasLostMarks means that a process with disk format 1 or 2 may have recorded more than marks.
	hasLostMarks bool
	// witnessedMarks were requested in the installed epoch, and lateMarks in the previous one (B5).
	witnessedMarks, lateMarks model.Marks
	// sealingRound is the accept round whose marks were recorded just before sealing.
	sealingRound uint64
}

// loadVote restores what an earlier process voted and recorded in the stored view.
func (v *voter) loadVote() {
	if vote := v.ledger.GetVote(); vote != nil && vote.Promised.Epoch == v.env.View.Epoch {
		v.vote, v.env.IsSealed = *vote, vote.Change != nil
	}
	v.loadMarks()
}

func (v *voter) onViewInstalled(transition Transition) {
	witnessedMarks := v.witnessedMarks
	v.epochState = epochState{}
	if transition.isConsecutive(v.env.View) {
		v.carryWitnessedMarks(witnessedMarks)
	}
}

// describeProcess returns the votes that do not depend on the call.
func (v *voter) describeProcess(bit uint64) wire.Votes {
	votes, listed := wire.Votes{Present: bit}, v.env.View.Members[v.env.SelfIndex]
	if v.env.View.Epoch <= v.env.RestoredBefore {
		votes.WitnessLost = bit
	}
	// An evicted process that is listed as absent has been running since before this view, like a member.
	if listed.Incarnation == v.installer.memberIncarnation {
		return votes
	}
	votes.Restarted = bit
	if v.installer.isUnadmittedCopy {
		votes.Copied = bit
	}
	// An absent member confirms no barrier.
	if !listed.IsAbsent() && (v.hasLostMarks || v.installer.isUnadmittedCopy) {
		votes.MarksLost = bit
	}
	return votes
}

func (v *voter) castVote(request *wire.RoundRequest, bit uint64) (wire.Votes, wire.Findings) {
	env, call := v.env, request.Call
	votes := v.describeProcess(bit)
	isOpen := !env.IsSealed || mutation.IsRemoved(mutation.SealStopsBarriers) ||
		call.Kind == wire.CallAccept && mutation.IsRemoved(mutation.CarriedNeedsUnsealed)
	if (env.IsMember || mutation.IsRemoved(mutation.RestartedSkipsBarrier)) && (isOpen || request.ID == v.sealingRound) {
		v.recordMarks(call.Marks)
		votes.Confirmed = bit
	}
	// A marked member catches up only once the epoch is closed. The opening mark of a silent one needs no view.
	findings := wire.Findings{NeedsViewChange: env.IsSealed ||
		len(v.marks)+len(v.witnessedMarks)+len(v.lateMarks) > 0 || env.IsMember && env.View.OpeningMarks.ContainsDevice(env.Self.Device)}
	if call.Ballot.Epoch != env.View.Epoch {
		return votes, findings
	}
	if call.Ballot.Compare(v.vote.Promised) < 0 {
		findings.Vote.Promised = v.vote.Promised
		return votes, findings
	}
	votes.Granted = bit
	vote := v.vote
	if call.Kind != wire.CallHeartbeat || !mutation.IsRemoved(mutation.HeartbeatNeedsPromises) {
		vote.Promised = call.Ballot
	}
	if call.Kind != wire.CallAccept {
		findings.Vote.Accepted, findings.Vote.Change = vote.Accepted, vote.Change
	} else {
		if !env.IsSealed {
			env.IsSealed, v.sealingRound = true, request.ID
		}
		v.presence.OnChangeAccepted(call.Change)
		vote.Accepted, vote.Change, findings.Marks = call.Ballot, call.Change, v.listClosingMarks(call.Change)
	}
	if vote.Promised != v.vote.Promised || vote.Accepted != v.vote.Accepted {
		machine.Assert(vote.Promised.Compare(v.vote.Promised) >= 0, "V1: a promise is never lowered")
		v.vote = vote
		if !mutation.IsRemoved(mutation.ViewVoteIsDurable) {
			v.ledger.PutVote(&vote)
			env.Fence()
		}
	}
	return votes, findings
}
