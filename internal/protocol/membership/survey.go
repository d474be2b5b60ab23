package membership

import (
	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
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

// surveyRun collects the replies to one round per view, because a new view ends a round.
type surveyRun struct {
	leader *leader
	done   func(Survey)
	timer  machine.Timer

	view  *placement.View
	round *tree.Round
	// votes holds, by index in view, the latest reply for that entry in this view or an earlier one.
	votes []wire.Votes
	// hadQuorum means that one of the rounds has reached a quorum.
	hadQuorum bool
}

func (l *leader) surveyMembers(done func(Survey)) {
	if l.env.View == nil {
		l.env.Emit(func() { done(Survey{}) })
		return
	}
	run := &surveyRun{leader: l, done: done}
	run.followView()
	l.env.StartTimer(&run.timer, l.env.Tuning.HeartbeatInterval/4, func() { run.pollMembers(surveyPollCount) })
}

// followView starts the round of the installed view, unless that is running.
func (r *surveyRun) followView() {
	env := r.leader.env
	if r.view == env.View {
		return
	}
	votes := make([]wire.Votes, len(env.View.Members))
	if r.view != nil {
		for index, member := range env.View.Members {
			if previousIndex, previous := r.view.FindMember(member.Device); previous != nil && previous.IsSameProcess(&member.Peer) {
				votes[index] = r.votes[previousIndex]
			} else if !member.IsAbsent() {
				votes[index].Present = 1 // The process has joined during the survey.
			}
		}
	}
	r.view, r.votes = env.View, votes
	r.round = r.leader.tree.StartRound(wire.Call{Kind: wire.CallBarrier}, tree.AllMembers, r.recordReplies)
}

func (r *surveyRun) recordReplies(round *tree.Round) {
	for index := range r.votes {
		if votes := round.GetMemberVotes(index); votes.Present != 0 {
			r.votes[index] = votes
		}
	}
	r.hadQuorum = r.hadQuorum || r.leader.isPresentQuorum(round)
	if round.Counts.Present.Total == len(r.votes) {
		r.leader.env.AdvanceTimer(&r.timer, 0, r.finishSurvey)
	}
}

func (r *surveyRun) pollMembers(remainingCount int) {
	if remainingCount == 0 {
		r.finishSurvey()
		return
	}
	r.followView()
	r.round.PollDirectly()
	r.leader.env.StartTimer(&r.timer, r.leader.env.Tuning.HeartbeatInterval/2, func() { r.pollMembers(remainingCount - 1) })
}

func (r *surveyRun) finishSurvey() {
	r.followView()
	r.round.Stop()
	survey := Survey{Epoch: r.view.Epoch, HasQuorum: r.hadQuorum}
	for index, member := range r.view.Members {
		switch votes := r.votes[index]; {
		case votes.Present == 0:
			survey.Silent = append(survey.Silent, member)
		case votes.Restarted != 0:
			survey.Restarted = append(survey.Restarted, member)
		default:
			survey.Running = append(survey.Running, member)
		}
	}
	r.leader.env.Emit(func() { r.done(survey) })
}
