package tree

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// outboxPollCount is the number of half heartbeat intervals for which a survey waits for replies, and for outboxes to drain.
const outboxPollCount = 6

// needsEveryMember reports whether a majority of replies is too few for call.
func needsEveryMember(call *wire.Call) bool {
	return call.Kind != wire.CallBarrier || call.IsOutboxSurvey
}

func (t *Tree) describeOutbox() wire.OutboxFindings {
	findings := wire.OutboxFindings{MissingCount: uint32(t.env.View.Missing.CountDevices())}
	if t.env.HasRefusedFork != nil && t.env.HasRefusedFork() {
		findings.MissingCount++
		findings.HasRefusedFork = true
	}
	if t.env.HasQueuedSheets {
		findings.MemberIndexes = []uint32{uint32(t.env.SelfIndex)}
	}
	return findings
}

// outboxSurvey repeats a round until every present member has reported that it has no unsent sheet. It outlives view changes.
type outboxSurvey struct {
	tree           *Tree
	states         map[model.DeviceID]model.OutboxState
	unnamedCount   int
	hasRefusedFork bool
	remainingCount int
	timer          machine.Timer
	done           func(model.OutboxSurvey)

	round *Round
	view  *placement.View // of round
	// subtrees holds the member indexes of view.
	subtrees [][]int32
}

// SurveyOutboxes calls done with what each device has reported since this call. The caller reads this device's outbox.
func (t *Tree) SurveyOutboxes(done func(model.OutboxSurvey)) {
	if t.env.View == nil {
		t.env.Emit(func() { done(model.OutboxSurvey{UnnamedCount: 1}) })
		return
	}
	s := &outboxSurvey{tree: t, states: map[model.DeviceID]model.OutboxState{t.env.Self.Device: model.OutboxHasNoSheets}, remainingCount: outboxPollCount, done: done}
	s.startRound()
	t.env.StartTimer(&s.timer, t.env.Tuning.HeartbeatInterval/2, s.pollMembers)
}

func (s *outboxSurvey) startRound() {
	t := s.tree
	s.round.Stop()
	s.view, s.subtrees = t.env.View, t.GetLayout().Subtrees
	s.round = t.StartRound(wire.Call{Kind: wire.CallBarrier, IsOutboxSurvey: true}, PresentMembers, func(round *Round) {
		if round.Counts.Present.Total >= s.view.PresentCount {
			s.recordReplies()
			if s.isComplete() {
				s.finish()
			}
		}
	})
}

// recordReplies reports whether a member that has answered the round still has sheets.
func (s *outboxSurvey) recordReplies() (hasSheets bool) {
	findings := &s.round.Findings.Outboxes
	s.unnamedCount = max(s.unnamedCount, int(findings.MissingCount)-len(s.view.Missing.Devices))
	s.hasRefusedFork = s.hasRefusedFork || findings.HasRefusedFork
	for subtree, indexes := range s.subtrees {
		for offset, index := range indexes {
			device := s.view.Members[index].Device
			if s.round.votes[subtree].Present&(1<<offset) == 0 || s.states[device] == model.OutboxHasNoSheets {
				continue
			}
			s.states[device] = model.OutboxHasNoSheets
			if _, isFound := slices.BinarySearch(findings.MemberIndexes, uint32(index)); isFound {
				s.states[device], hasSheets = model.OutboxHasSheets, true
			}
		}
	}
	return hasSheets
}

func (s *outboxSurvey) isComplete() bool {
	return !slices.ContainsFunc(s.tree.env.View.Members, func(member *model.Member) bool {
		return !member.IsAbsent() && s.states[member.Device] != model.OutboxHasNoSheets
	})
}

func (s *outboxSurvey) pollMembers() {
	env, hasSheets := s.tree.env, s.recordReplies()
	s.remainingCount--
	if s.remainingCount == 0 || s.isComplete() {
		s.finish()
		return
	}
	if hasSheets || env.View != s.view {
		s.startRound()
	}
	env.StartTimer(&s.timer, env.Tuning.HeartbeatInterval/2, s.pollMembers)
}

func (s *outboxSurvey) finish() {
	s.round.Stop()
	s.timer.Stop()
	survey := s.tree.env.View.MakeOutboxSurvey(s.states)
	survey.UnnamedCount, survey.HasRefusedFork = max(survey.UnnamedCount, s.unnamedCount), s.hasRefusedFork
	s.tree.env.Emit(func() { s.done(survey) })
}
