package membership

import (
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// surveyPollCount is the number of direct requests, half a heartbeat interval apart, that a silent member has ignored.
// They outlast the search of one that has just started.
const surveyPollCount = 2*searchHeartbeats + 2

// Survey sorts the members of one view by their reply to a round.
type Survey struct {
	Epoch     model.Epoch     // 0 before the first view
	Running   []*model.Member // answer as the listed incarnation
	Restarted []*model.Member // answer as a later one (V5)
	Silent    []*model.Member
	// HasQuorum reports whether those that answer can change the view without a recovery.
	HasQuorum bool
}

func (l *leader) surveyMembers(done func(Survey)) {
	env, view := l.env, l.env.View
	if view == nil {
		env.Emit(func() { done(Survey{}) })
		return
	}
	var round *tree.Round
	timer := new(machine.Timer)
	finishSurvey := func() {
		round.Stop()
		if env.View == view {
			survey := l.summarizeRound(round)
			env.Emit(func() { done(survey) })
			return
		}
		// A new view has ended the round, and shows that the mesh has a quorum which evicts silent members.
		survey := Survey{Epoch: env.View.Epoch, HasQuorum: true}
		for _, member := range env.View.Members {
			if member.IsAbsent() {
				survey.Silent = append(survey.Silent, member)
			} else {
				survey.Running = append(survey.Running, member)
			}
		}
		env.Emit(func() { done(survey) })
	}
	var pollMembers func(remainingCount int)
	pollMembers = func(remainingCount int) {
		if remainingCount == 0 || env.View != view {
			finishSurvey()
			return
		}
		round.PollDirectly()
		env.StartTimer(timer, env.Tuning.HeartbeatInterval/2, func() { pollMembers(remainingCount - 1) })
	}
	env.StartTimer(timer, env.Tuning.HeartbeatInterval/4, func() { pollMembers(surveyPollCount) })
	round = l.tree.StartRound(wire.Call{Kind: wire.CallBarrier}, tree.AllMembers, func(round *tree.Round) {
		if round.Counts.Present.Total == len(view.Members) {
			env.AdvanceTimer(timer, 0, finishSurvey)
		}
	})
}

func (l *leader) summarizeRound(round *tree.Round) Survey {
	survey := Survey{Epoch: l.env.View.Epoch, HasQuorum: l.isPresentQuorum(round)}
	for index, member := range l.env.View.Members {
		switch votes := round.GetMemberVotes(index); {
		case votes.Present == 0:
			survey.Silent = append(survey.Silent, member)
		case votes.Restarted != 0:
			survey.Restarted = append(survey.Restarted, member)
		default:
			survey.Running = append(survey.Running, member)
		}
	}
	return survey
}
