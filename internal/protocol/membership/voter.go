package membership

import (
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/wire"
)

// voter answers rounds for the installed view. It is reset with each view.
type voter struct {
	*Membership
	vote  wire.ViewVote
	marks model.Marks
	// hasLostMarks means that a process with disk format 1 or 2 may have recorded more than marks.
	hasLostMarks bool
	// witnessedMarks were requested in the installed epoch, and lateMarks in the previous one (B5).
	witnessedMarks, lateMarks model.Marks
	// sealingRound is the accept round whose marks were recorded just before sealing.
	sealingRound uint64
	// suspectsFork means that a peer has presented a branch after the view, which its members may not have decided (V7).
	suspectsFork bool
	// hasDiverged means that a peer of the same branch has another view for this epoch (V7).
	hasDiverged bool
	// movedMembers have answered from another history under a new device ID (V7).
	movedMembers map[model.DeviceID]bool
}

// describeProcess returns the votes that do not depend on the call.
func (v *voter) describeProcess(bit uint64) wire.Votes {
	votes, listed := wire.Votes{Present: bit}, v.env.View.Members[v.env.SelfIndex]
	if v.joiner.isLeaving {
		votes.Leaving = bit
	}
	if v.joiner.isLeavePermanent {
		votes.Permanent = bit
	}
	if v.env.View.Epoch <= v.env.RestoredBefore {
		votes.WitnessLost = bit
	}
	// An evicted process that is listed as absent has been running since before this view, like a member.
	if listed.Incarnation == v.memberIncarnation {
		return votes
	}
	votes.Restarted = bit
	if v.isUnadmittedCopy {
		votes.Copied = bit
	}
	// An absent member confirms no barrier.
	if !listed.IsAbsent() && (v.hasLostMarks || v.isUnadmittedCopy) {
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
	findings := wire.Findings{NeedsViewChange: env.IsSealed || v.suspectsFork ||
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
		v.Presence.OnChangeAccepted(call.Change)
		vote.Accepted, vote.Change, findings.Marks = call.Ballot, call.Change, v.listClosingMarks(call.Change)
	}
	if vote.Promised != v.vote.Promised || vote.Accepted != v.vote.Accepted {
		v.vote = vote
		if !mutation.IsRemoved(mutation.ViewVoteIsDurable) {
			v.ledger.PutVote(&vote)
			env.Fence()
		}
	}
	return votes, findings
}
