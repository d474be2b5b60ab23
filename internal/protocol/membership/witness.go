package membership

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// maxImpliedMarks bounds the size of a decision at about 4 KB. Beyond it, the decision marks every member.
const maxImpliedMarks = 800

// A witnessed mark that is requested in epoch e belongs to the closing marks of e+1, or
// to those of e if its interval ends there (B5). So only a seal that may end the interval stops it.

func (v *voter) handleWitnessRequest(from *model.Peer, request *wire.WitnessRequest) {
	env, mark := v.env, model.Mark{Shard: request.Key.GetShard(), Positions: 1 << request.Position}
	if !env.IsMember || request.Epoch < env.View.GetGroup(mark.Shard).IntervalStart {
		return
	}
	isOpen := !env.IsSealed || mutation.IsRemoved(mutation.SealStopsWitnesses)
	switch {
	case request.Epoch == env.View.Epoch && (isOpen || !env.View.MayEndInterval(v.vote.Change, mark.Shard)):
		v.witnessedMarks = v.witnessedMarks.Union(model.Marks{mark})
	case request.Epoch+1 == env.View.Epoch && isOpen:
		v.lateMarks = v.lateMarks.Union(model.Marks{mark})
	default:
		return
	}
	if !mutation.IsRemoved(mutation.WitnessedMarksAreDurable) {
		v.storeMarks()
	}
	env.Sync(func() { env.Send(from, (*wire.WitnessReply)(request)) })
}

// listClosingMarks returns the marks that an acceptance of change carries (V3).
func (v *voter) listClosingMarks(change *model.ViewChange) model.Marks {
	return v.marks.Union(v.lateMarks).Union(slices.DeleteFunc(slices.Clone(v.witnessedMarks), func(mark model.Mark) bool {
		return !v.env.View.MayEndInterval(change, mark.Shard) || mutation.IsRemoved(mutation.IntervalEndReportsMarks)
	}))
}

// carryWitnessedMarks keeps those marks of the previous epoch whose intervals continue.
// It must run in the step that stores the view, whose fence covers it.
func (v *voter) carryWitnessedMarks(marks model.Marks) {
	view := v.env.View
	v.marks = slices.DeleteFunc(slices.Clone(marks), func(mark model.Mark) bool {
		return view.GetGroup(mark.Shard).IntervalStart == view.Epoch || mutation.IsRemoved(mutation.WitnessCarriesMarks)
	})
	if len(v.marks) > 0 {
		v.storeMarks()
	}
}

// listImpliedMarks returns a device mark for each member that may have a witnessed mark which no acceptance of round carries (V3).
func (l *leader) listImpliedMarks(round *tree.Round) model.Marks {
	view := l.env.View
	isMassRestart := !l.getQuorumRule().isMetWithoutRestarted(round.Counts.Granted)
	followsMassRestart := len(view.Lineage) > 0 && view.Lineage[len(view.Lineage)-1].Epoch == view.Epoch
	var marks []model.Mark
	for _, member := range view.ListPresentMembers() {
		isExact := l.hasWitnessQuorum(round, view, member, isMassRestart) &&
			(view.Epoch == 1 || mutation.IsRemoved(mutation.ClosingChecksPreviousView) ||
				l.installer.previousView != nil && l.hasWitnessQuorum(round, l.installer.previousView, member, isMassRestart || followsMassRestart))
		if !isExact && !mutation.IsRemoved(mutation.ClosingImpliesMarks) {
			marks = append(marks, model.MakeDeviceMark(member.Device))
		}
	}
	return model.NormalizeMarks(marks)
}

// hasWitnessQuorum reports whether the acceptances of round meet every set of witnesses that can confirm a mark
// on member in view, the installed or the previous one. Any number of restarted witnesses may have old disks, so they count
// only if isMassRestart, where the alternative is to mark every member, and then all but one of them.
func (l *leader) hasWitnessQuorum(round *tree.Round, view *placement.View, member *model.Member, isMassRestart bool) bool {
	if !view.ListsProcess(&member.Peer) {
		return true
	}
	index, _ := view.FindMember(member.Device)
	witnesses := view.SelectWitnesses(index)
	originalCount, restartedCount, imageCount := 0, 0, 1
	if !isMassRestart && !mutation.IsRemoved(mutation.WitnessMustRun) {
		imageCount = len(witnesses.Indexes)
	} else if mutation.IsRemoved(mutation.RestartedWitnessNeedsExtra) {
		imageCount = 0
	}
	for _, witnessIndex := range witnesses.Indexes {
		witness := view.Members[witnessIndex]
		installedIndex, listed := l.env.View.FindMember(witness.Device)
		if listed == nil {
			continue
		}
		switch votes := round.GetMemberVotes(installedIndex); {
		case votes.Granted == 0 || votes.WitnessLost != 0 && !mutation.IsRemoved(mutation.CopyIsNoWitness):
		case votes.Restarted != 0 || listed.Incarnation != witness.Incarnation:
			restartedCount++
		default:
			originalCount++
		}
		if originalCount+max(0, restartedCount-imageCount) > witnesses.SpareCount {
			return true
		}
	}
	return len(witnesses.Indexes) == 0
}
