package tree

import (
	"slices"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/placement"
	"cepheid.example/ceres/internal/protocol/wire"
)

// queryTickCount is the number of half heartbeat intervals for which a query waits for replies.
const queryTickCount = 6

// needsEveryMember reports whether a majority of replies is too few for call.
func needsEveryMember(call *wire.Call) bool {
	return call.Kind != wire.CallBarrier || call.Query != ""
}

// answerQuery objects while the application has set no responder, because it may have a reason to.
func (t *Tree) answerQuery(query string) wire.QueryFindings {
	findings := wire.QueryFindings{HasRefusedFork: t.env.HasRefusedFork != nil && t.env.HasRefusedFork()}
	if t.env.ObjectsTo == nil || t.env.ObjectsTo(query) {
		findings.ObjectorIndexes = []uint32{uint32(t.env.SelfIndex)}
	}
	return findings
}

// memberQuery is one call of QueryMembers. It starts a round in each view, and keeps the first answer of each device.
type memberQuery struct {
	tree           *Tree
	request        model.Query
	result         model.QueryResult
	remainingTicks int
	timer          machine.Timer
	done           func(model.QueryResult)

	round *Round
	view  *placement.View // of round
	// subtrees holds the member indexes of view.
	subtrees [][]int32
}

// QueryMembers asks the application of every present member whether it objects to a query, which the protocol does not read.
func (t *Tree) QueryMembers(request model.Query, done func(model.QueryResult)) {
	q := &memberQuery{tree: t, request: request, result: model.QueryResult{Objections: map[model.DeviceID]bool{}}, remainingTicks: queryTickCount, done: done}
	if t.env.View == nil {
		t.env.Emit(func() { done(q.result) })
		return
	}
	t.env.StartTimer(&q.timer, t.env.Tuning.HeartbeatInterval/2, q.handleTick)
	q.startRound()
}

func (q *memberQuery) startRound() {
	t := q.tree
	q.round.Stop()
	q.view, q.subtrees = t.env.View, t.GetLayout().Subtrees
	q.round = t.StartRound(wire.Call{Kind: wire.CallBarrier, Query: q.request.Text}, PresentMembers, func(round *Round) {
		answerCount := round.Counts.Present.Total
		if answerCount >= q.view.PresentCount || q.request.EndsAtMajority && 2*(answerCount-len(round.Findings.Query.ObjectorIndexes)) > q.view.PresentCount {
			q.recordReplies()
			if q.isComplete() {
				q.finish()
			}
		}
	})
}

func (q *memberQuery) recordReplies() {
	findings := &q.round.Findings.Query
	q.result.HasRefusedFork = q.result.HasRefusedFork || findings.HasRefusedFork
	for subtree, indexes := range q.subtrees {
		for offset, index := range indexes {
			device := q.view.Members[index].Device
			if _, isKnown := q.result.Objections[device]; !isKnown && q.round.votes[subtree].Present&(1<<offset) != 0 {
				_, q.result.Objections[device] = slices.BinarySearch(findings.ObjectorIndexes, uint32(index))
			}
		}
	}
}

func (q *memberQuery) isComplete() bool {
	view := q.tree.env.View
	return q.request.EndsAtMajority && 2*q.result.CountAgreements() > view.PresentCount || !slices.ContainsFunc(view.Members, func(member *model.Member) bool {
		_, isKnown := q.result.Objections[member.Device]
		return !member.IsAbsent() && !isKnown
	})
}

func (q *memberQuery) handleTick() {
	env := q.tree.env
	q.recordReplies()
	q.remainingTicks--
	if q.remainingTicks == 0 || q.isComplete() {
		q.finish()
		return
	}
	env.StartTimer(&q.timer, env.Tuning.HeartbeatInterval/2, q.handleTick)
	if env.View != q.view {
		q.startRound()
	}
}

func (q *memberQuery) finish() {
	q.round.Stop()
	q.timer.Stop()
	q.tree.env.Emit(func() { q.done(q.result) })
}
