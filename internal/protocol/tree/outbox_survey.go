package tree

import (
	"slices"
	"strconv"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// outboxQueryTag is the extension of a barrier round that asks every member for its unsent sheets.
	outboxQueryTag model.ExtensionTag = 16
	// A member that has some adds the empty extension firstMemberTag plus its index to the findings, which merge by union.
	firstMemberTag model.ExtensionTag = 1 << 20
	// missingCountTag holds the highest decimal count of a member's placement.View.Missing. A device that
	// has its snapshot from an earlier release lacks the devices that were removed before it.
	missingCountTag model.ExtensionTag = 16
	// refusedForkTag is an empty extension of the findings of a member with machine.Env.HasRefusedFork.
	refusedForkTag model.ExtensionTag = 17
	// outboxPollCount is the number of half heartbeat intervals for which a survey waits for replies, and for outboxes to drain.
	outboxPollCount = 6
)

var outboxQuery = model.ExtensionFields{outboxQueryTag: ""}.Encode()

// needsEveryMember reports whether a majority of replies is too few for call.
func needsEveryMember(call *wire.Call) bool {
	return call.Kind != wire.CallBarrier || call.Extensions == outboxQuery
}

func (t *Tree) describeOutbox() model.Extensions {
	missingCount, fields := t.env.View.Missing.CountDevices(), model.ExtensionFields{}
	if t.env.HasRefusedFork != nil && t.env.HasRefusedFork() {
		missingCount++
		fields[refusedForkTag] = ""
	}
	fields[missingCountTag] = strconv.Itoa(missingCount)
	if t.env.HasQueuedSheets {
		fields[firstMemberTag+model.ExtensionTag(t.env.SelfIndex)] = ""
	}
	return fields.Encode()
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
	s.round = t.StartRound(wire.Call{Kind: wire.CallBarrier, Extensions: outboxQuery}, PresentMembers, func(round *Round) {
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
	findings := s.round.Findings.Extensions.Decode()
	missingCount, _ := strconv.Atoi(findings[missingCountTag]) // 0 before the first reply
	s.unnamedCount = max(s.unnamedCount, missingCount-len(s.view.Missing.Devices))
	if _, isFound := findings[refusedForkTag]; isFound {
		s.hasRefusedFork = true
	}
	for subtree, indexes := range s.subtrees {
		for offset, index := range indexes {
			device := s.view.Members[index].Device
			if s.round.votes[subtree].Present&(1<<offset) == 0 || s.states[device] == model.OutboxHasNoSheets {
				continue
			}
			s.states[device] = model.OutboxHasNoSheets
			// A member of an earlier release reports its sheets only to heartbeats.
			if _, isFound := findings[firstMemberTag+model.ExtensionTag(index)]; isFound || device == s.tree.env.QueueingDevice {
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
