package barrier

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/mutation"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// maxActiveRounds bounds the pipeline. When it is full, a new round replaces the oldest.
	maxActiveRounds = 12
	// maxRoundInterval bounds the pause between rounds while none succeeds.
	maxRoundInterval = 2 * time.Second
	// fullIntervalViewSize is the view size from which rounds are Tuning.BarrierInterval apart on any network.
	// The runner exchanges a few datagrams with every busy member per round, so below it that rate is constant.
	fullIntervalViewSize = 256
	// maxWaitingRequests bounds the runner's queue. Clients retransmit what it drops.
	maxWaitingRequests = 16384
	// requestLifetime is how long the runner serves a request that is not retransmitted.
	requestLifetime = 5 * time.Second
)

type request struct {
	from       *model.Peer
	message    *wire.BarrierRequest
	number     uint64 // in order of arrival
	receivedAt time.Duration
}

// Batch is the set of requests that one round serves.
type Batch struct {
	Marks      model.Marks // those that no earlier round of this epoch has confirmed
	lastNumber uint64
	round      *tree.Round
}

// Runner serves barrier requests with rounds.
type Runner struct {
	env  *machine.Env
	tree *tree.Tree

	isLeader, isPaused bool
	// isOutranked means that the leader, or a runner of an earlier rank, has run a shared round since this one's latest.
	isOutranked bool

	requests       []request
	lastSequences  map[model.DeviceID]uint64
	lastNumber     uint64
	batches        []*Batch // with a round in progress, oldest first
	confirmedMarks model.Marks
	lastStartedAt  time.Duration

	startTimer, expiryTimer machine.Timer
}

// NewRunner returns a runner with no request.
func NewRunner(env *machine.Env, rounds *tree.Tree) *Runner {
	return &Runner{env: env, tree: rounds, lastSequences: make(map[model.DeviceID]uint64)}
}

// SetLeader makes the rounds count as the leader's heartbeats, or ends that.
func (r *Runner) SetLeader(isLeader bool) { r.isLeader = isLeader }

// SetPaused holds new rounds while this device closes the epoch, or ends that.
func (r *Runner) SetPaused(isPaused bool) { r.isPaused = isPaused }

// ObserveRound notes a round of the member at originIndex.
func (r *Runner) ObserveRound(originIndex int, call *wire.Call) {
	view, selfIndex := r.env.View, r.env.SelfIndex
	if call.IsShared && originIndex != selfIndex && (call.HasQuorum || view.GetRank(originIndex) < view.GetRank(selfIndex)) {
		r.isOutranked = true
	}
}

// HandleRequest queues a request for the next round. Without evidence of a majority it
// drops the request, and leaves the network to the heartbeats that look for one.
func (r *Runner) HandleRequest(from *model.Peer, message *wire.BarrierRequest) {
	if r.env.Now() >= r.env.QuorumUntil || r.env.LacksFieldMajority || r.lastSequences[from.Device] == message.Sequence || len(r.requests) == maxWaitingRequests {
		return
	}
	r.lastNumber++
	r.lastSequences[from.Device] = message.Sequence
	r.requests = append(r.requests, request{from, message, r.lastNumber, r.env.Now()})
	if mutation.IsRemoved(mutation.RoundStartsAfterAsking) && len(r.batches) > 0 {
		r.batches[0].lastNumber = r.lastNumber
	}
	if !r.expiryTimer.IsRunning() {
		r.env.StartTimer(&r.expiryTimer, requestLifetime, r.expireRequests)
	}
	r.ScheduleRound()
}

// OnViewInstalled restarts the unanswered requests in the new epoch. Their marks
// keep their meaning, because a client ignores the result if its group has changed.
//
// Without a majority of the field it drops them. Their marks would confirm no write,
// but cost the marked members their claims if the mesh stopped in this epoch (C3).
func (r *Runner) OnViewInstalled() {
	if r.env.LacksFieldMajority {
		r.takeRequests(func(request) bool { return true })
	}
	r.batches, r.confirmedMarks, r.lastStartedAt = nil, nil, 0
	r.startTimer.Stop()
	r.ScheduleRound()
}

// ScheduleRound starts a round as soon as the pacing allows, if a request needs one.
func (r *Runner) ScheduleRound() {
	if len(r.requests) == 0 {
		return
	}
	r.env.StartTimer(&r.startTimer, max(0, r.lastStartedAt+r.getRoundInterval()-r.env.Now()), r.startRound)
}

// getBaseInterval returns the least time between two shared rounds. It is below Tuning.BarrierInterval
// only in a view that is both fast, where the pause would be most of the latency, and small, where rounds are cheap.
func getBaseInterval(env *machine.Env, rounds *tree.Tree) time.Duration {
	limit := env.Tuning.BarrierInterval
	return min(limit, max(limit*time.Duration(len(env.View.Members))/fullIntervalViewSize, rounds.Latency.GetMean()/2, env.RoundTrip.GetMean()))
}

// getRoundInterval grows with the latency of rounds and with the age of the oldest unfinished
// one. A round costs the whole mesh, so a fixed rate would keep an overloaded mesh overloaded.
func (r *Runner) getRoundInterval() time.Duration {
	// The tree's estimate is stale on a device that has not run rounds recently.
	latency := max(r.tree.Latency.GetMean(), r.env.RoundTrip.GetMean())
	interval := latency / 3
	if !r.tree.IsFlat() {
		// Time spent in queues is not pipelined.
		interval = max(interval, getBaseInterval(r.env, r.tree), latency-4*r.env.RoundTrip.GetMinimum()-r.env.Tuning.BarrierInterval)
	}
	if r.isOutranked && !r.isLeader && !r.tree.IsFlat() {
		// Clients also ask the fallback runners when the leader is merely slow, and their rounds would slow it further.
		interval = max(interval, r.env.Tuning.HeartbeatInterval)
	}
	if len(r.batches) > 0 {
		interval = max(interval, (r.lastStartedAt-r.batches[0].round.StartedAt)/2)
	}
	return min(interval, maxRoundInterval)
}

// MakeBatch returns the batch of all waiting requests, for a round that starts now.
func (r *Runner) MakeBatch() *Batch {
	var marks []model.Mark
	for _, waiting := range r.requests {
		marks = append(marks, waiting.message.Marks...)
	}
	return &Batch{Marks: model.NormalizeMarks(marks).Subtract(r.confirmedMarks), lastNumber: r.lastNumber}
}

func (r *Runner) startRound() {
	if r.isPaused || len(r.requests) == 0 || len(r.batches) > 0 && r.batches[len(r.batches)-1].lastNumber == r.lastNumber {
		return
	}
	if len(r.batches) == maxActiveRounds {
		r.stopOldestRound()
	}
	batch := r.MakeBatch()
	r.batches, r.lastStartedAt, r.isOutranked = append(r.batches, batch), r.env.Now(), false
	call := wire.Call{Kind: wire.CallBarrier, IsShared: !r.tree.IsFlat(), HasQuorum: r.isLeader, Marks: batch.Marks}
	batch.round = r.tree.StartRound(call, tree.PresentMembers, func(round *tree.Round) { r.CheckBatch(batch, round) })
	// Only the oldest round retransmits: it is the closest to a majority.
	batch.round.SetMuted(len(r.batches) > 1)
}

func (r *Runner) stopOldestRound() {
	r.batches[0].round.Stop()
	r.batches = r.batches[1:]
	if len(r.batches) > 0 {
		r.batches[0].round.SetMuted(false)
	}
}

// CheckBatch answers the batch's requests if round, which carries the batch's marks, has succeeded (B1).
func (r *Runner) CheckBatch(batch *Batch, round *tree.Round) {
	required := r.env.View.GetBarrierQuorumSize()
	if mutation.IsRemoved(mutation.BarrierNeedsMajority) {
		required = (required + 1) / 2
	}
	if round.Counts.Confirmed < required {
		return
	}
	r.confirmedMarks = r.confirmedMarks.Union(batch.Marks)
	for len(r.batches) > 0 && r.batches[0].lastNumber <= batch.lastNumber {
		r.stopOldestRound()
	}
	var served []request
	isServed := make(map[model.DeviceID]bool)
	// Newest first, because a device's highest sequence answers its others.
	for _, waiting := range slices.Backward(r.takeRequests(func(waiting request) bool { return waiting.number <= batch.lastNumber })) {
		if !isServed[waiting.from.Device] {
			isServed[waiting.from.Device], served = true, append(served, waiting)
		}
	}
	r.sendResults(served)
	r.ScheduleRound()
}

// takeRequests removes and returns the longest prefix of requests that match.
func (r *Runner) takeRequests(matches func(request) bool) []request {
	count := 0
	for ; count < len(r.requests) && matches(r.requests[count]); count++ {
		if taken := r.requests[count]; r.lastSequences[taken.from.Device] == taken.message.Sequence {
			delete(r.lastSequences, taken.from.Device)
		}
	}
	taken := r.requests[:count]
	r.requests = r.requests[count:]
	return taken
}

func (r *Runner) expireRequests() {
	r.takeRequests(func(waiting request) bool { return r.env.Now()-waiting.receivedAt >= requestLifetime })
	if len(r.requests) > 0 {
		r.env.StartTimer(&r.expiryTimer, requestLifetime, r.expireRequests)
		return
	}
	for _, batch := range r.batches {
		batch.round.Stop()
	}
	r.batches = nil
}
