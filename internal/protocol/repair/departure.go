package repair

import (
	"slices"
	"time"

	"cepheid.example/ceres/internal/protocol/machine"
	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/wire"
)

const (
	// departureQueryInterval separates the passes of a departure over its unapproved shards.
	departureQueryInterval = 500 * time.Millisecond
	// preparationTimeout is how long a member goes on without a call of PrepareDeparture.
	preparationTimeout = 10 * time.Second
)

// departure collects, for each shard of this device, the approvals of a majority of the other members of its group (C8).
// It runs once while the device is a member, and again for the groups that replace it. A member that approves and then
// departs itself passes the copy on in the same way.
type departure struct {
	hasLeft bool
	// unapproved holds the approvals so far of the shards that lack a majority. queue orders them, and may list others.
	unapproved              map[model.Shard]*departingShard
	queue                   []model.Shard
	queryTimer, expiryTimer machine.Timer
}

type departingShard struct {
	intervalStart model.Epoch
	// voters holds the members that have replied as voters, whatever blobs they lack.
	approvals, voters model.GroupMask
}

// PrepareDeparture returns the number of shards for which the other members have yet to confirm that they hold
// everything that this device does. The caller repeats the call until the result is 0, and then leaves the view.
func (r *Repair) PrepareDeparture() (unapprovedCount int) {
	if r.departure == nil {
		r.startDeparture(false)
	}
	d := r.departure
	if !d.hasLeft {
		r.env.StartTimer(&d.expiryTimer, preparationTimeout, r.stopDeparture)
	}
	return len(d.unapproved)
}

// CompleteDeparture hands all shards over to their new groups, after this process has left the view permanently.
func (r *Repair) CompleteDeparture() { r.startDeparture(true) }

func (r *Repair) startDeparture(hasLeft bool) {
	r.stopDeparture()
	d := &departure{hasLeft: hasLeft, unapproved: make(map[model.Shard]*departingShard)}
	for id := range model.Shard(len(r.shards)) {
		if r.hasShardCopy(id) || r.restorer.HasOverflowCopies(id) {
			d.unapproved[id], d.queue = &departingShard{}, append(d.queue, id)
		}
	}
	r.departure = d
	r.env.StartTimer(&d.queryTimer, 0, r.sendDepartureQueries)
}

func (r *Repair) hasShardCopy(id model.Shard) bool {
	s := r.shards[id]
	return s != nil && (s.isHeld() || s.handover != nil)
}

func (r *Repair) stopDeparture() {
	if d := r.departure; d != nil {
		d.queryTimer.Stop()
		d.expiryTimer.Stop()
		r.departure = nil
		r.restorer.ResetDeparture()
	}
}

// findDepartingShard returns the approvals of the current interval, or nil if the shard needs none.
func (r *Repair) findDepartingShard(id model.Shard) *departingShard {
	state := r.departure.unapproved[id]
	if state != nil && state.intervalStart != r.env.View.GetGroup(id).IntervalStart {
		*state = departingShard{intervalStart: r.env.View.GetGroup(id).IntervalStart}
	}
	return state
}

func (r *Repair) sendDepartureQueries() {
	d, view := r.departure, r.env.View
	var queries handoverQueries
	// A pass has at most queryBatchSize messages. The shards that need a further one go first in the next.
	var deferred, queried []model.Shard
	for _, id := range d.queue {
		r.settleDepartingShard(id)
		state := r.findDepartingShard(id)
		if state == nil {
			continue
		}
		needsCheck, destination := r.restorer.HasShardBlobs(id), &queried
		for position, member := range view.GetGroup(id).Members {
			switch {
			case member.Device == r.env.Self.Device || !r.hasShardCopy(id) || state.approvals.Contains(position):
			case len(queries.list) < queryBatchSize || queries.byTarget[queryTarget{member.Device, needsCheck}] != nil:
				queries.addShard(member, id, needsCheck)
			default:
				destination = &deferred
			}
		}
		*destination = append(*destination, id)
	}
	d.queue = slices.Concat(deferred, queried)
	if len(d.queue) == 0 {
		return
	}
	for _, query := range queries.list {
		r.sendHandoverQuery(query)
	}
	if d.hasLeft {
		// No round reaches this process, and all members that it queries may have gone.
		r.env.Send(&view.Members[r.env.Random.IntN(len(view.Members))].Peer, &wire.ViewRequest{})
	}
	r.env.StartTimer(&d.queryTimer, r.env.StretchTimeout(departureQueryInterval), r.sendDepartureQueries)
}

// addDepartureApprovals counts the sender of reply as a voter in all of its shards, and as a holder in the approved ones,
// which begin with reply.CompleteShards.
func (r *Repair) addDepartureApprovals(from *model.Peer, senderEpoch model.Epoch, reply *wire.HandoverReply, approved []model.Shard, isChecked bool) {
	shards := slices.Clone(reply.CompleteShards)
	for _, held := range reply.IncompleteShards {
		shards = append(shards, held.Shard)
	}
	for index, id := range shards {
		state := r.findDepartingShard(id)
		if state == nil || senderEpoch < state.intervalStart || !isChecked && r.restorer.HasShardBlobs(id) {
			continue
		}
		if position := r.env.View.GetGroup(id).FindProcess(from); position >= 0 {
			state.voters |= 1 << position
			if completeCount := len(reply.CompleteShards); index < completeCount || slices.Contains(approved[completeCount:], id) {
				state.approvals |= 1 << position
			}
			r.settleDepartingShard(id)
		}
	}
}

// settleDepartingShard removes a shard from the unapproved ones if no group depends on this device's copy.
func (r *Repair) settleDepartingShard(id model.Shard) {
	state := r.findDepartingShard(id)
	if state == nil || r.restorer.HasOverflowCopies(id) && !r.restorer.IsSafeToLeave(id) {
		return
	}
	if !r.hasShardCopy(id) {
		delete(r.departure.unapproved, id)
		return
	}
	s, group := r.shards[id], r.env.View.GetGroup(id)
	otherCount := len(group.Members)
	if group.FindDevice(r.env.Self.Device) >= 0 {
		otherCount--
	}
	isMajority := func(positions model.GroupMask) bool { return otherCount == 0 || 2*positions.Count() > otherCount }
	// Devices outside the group can stand in for voters without space, but only for committed outputs (C9).
	if !isMajority(state.approvals) && (!isMajority(state.voters) || r.restorer.HasPendingBlobs(id) || !r.restorer.IsSafeToLeave(id)) {
		return
	}
	// Only a member can commit again what a recovery has left on this device alone (C7).
	isUnverified := r.ledger.GetNextSequence(id) != 0 && s.getCheckedEpoch() < r.getVerificationEpoch()
	if r.departure.hasLeft || !isUnverified && !r.ledger.HasDisputed(id) && !r.hasPendingRecordBeforeRecovery(id) {
		delete(r.departure.unapproved, id)
	}
}
