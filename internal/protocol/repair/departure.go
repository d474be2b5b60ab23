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
	// minDepartureCopies is the least number of approvals, if only half of the group has space for the outputs.
	minDepartureCopies = 2
)

// departure collects, for each shard of this device, the approvals of a majority of the other members of its group (C8).
// It runs once while the device is a member, and again for the groups that replace it. A member that approves and then
// departs itself passes the copy on in the same way.
type departure struct {
	hasLeft           bool
	verificationEpoch model.Epoch // at the start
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
	// An approval from before a branch, a recovery or a fork says nothing about the records that those may have given up.
	if d := r.departure; d == nil || !d.hasLeft && d.verificationEpoch != r.getVerificationEpoch() {
		r.startDeparture(false)
	}
	d := r.departure
	if !d.hasLeft {
		r.env.StartTimer(&d.expiryTimer, preparationTimeout, r.stopDeparture)
	}
	if len(d.unapproved) == 0 {
		d.queue = nil
		r.queueDepartingShards(r.ledger.HasDisputed) // A dispute may have begun since its shard was approved.
	}
	return len(d.unapproved)
}

// CompleteDeparture hands all shards over to their new groups, after this process has left the view permanently.
func (r *Repair) CompleteDeparture() { r.startDeparture(true) }

func (r *Repair) startDeparture(hasLeft bool) {
	r.stopDeparture()
	r.departure = &departure{hasLeft: hasLeft, verificationEpoch: r.getVerificationEpoch(), unapproved: make(map[model.Shard]*departingShard)}
	r.queueDepartingShards(func(id model.Shard) bool {
		return r.hasShardCopy(id) || r.mayHaveSoleRecords(id)
	})
}

// queueDepartingShards fills the empty queue with the shards for which isSelected is true.
func (r *Repair) queueDepartingShards(isSelected func(model.Shard) bool) {
	d := r.departure
	for id := range model.Shard(len(r.shards)) {
		if isSelected(id) {
			d.unapproved[id], d.queue = &departingShard{}, append(d.queue, id)
		}
	}
	r.env.StartTimer(&d.queryTimer, 0, r.sendDepartureQueries)
}

// mayHaveSoleRecords reports whether a recovery or an upgrade may have left jobs of the shard on this device alone. Only a member can pass them on (C7).
func (r *Repair) mayHaveSoleRecords(id model.Shard) bool {
	return r.ledger.HasDisputed(id) || len(r.ledger.ListOverflowCopies(id)) > 0 ||
		r.needsDepartureCheck(id) || r.hasShardCopy(id) && !r.departure.hasLeft && r.hasPendingRecordBeforeRecovery(id, true)
}

func (r *Repair) needsDepartureCheck(id model.Shard) bool {
	return r.hasShardCopy(id) && !r.departure.hasLeft && r.shards[id].getCheckedEpoch() < r.getVerificationEpoch() && r.ledger.GetNextSequence(id) != 0
}

// checkDepartingShard verifies the records against a random voter. Otherwise only a
// transfer or a complete handover would, and a member without space prevents both.
func (r *Repair) checkDepartingShard(id model.Shard, voters model.GroupMask) {
	if voters == 0 || !r.needsDepartureCheck(id) {
		return
	}
	group := r.env.View.GetGroup(id)
	position := group.FindDevice(voters.SelectDevices(group.ListDevices())[r.env.Random.IntN(voters.Count())])
	r.requireCheck(r.shards[id], r.getVerificationEpoch(), &group.Members[position].Peer)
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
		r.checkDepartingShard(id, state.voters)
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

// findOtherMembers returns the positions of the group's other members, and those of them that keep the shard (C9).
func (r *Repair) findOtherMembers(id model.Shard) (others, keepers model.GroupMask) {
	for position, member := range r.env.View.GetGroup(id).Members {
		if member.Device == r.env.Self.Device {
			continue
		}
		others |= 1 << position
		if member.ShardLimit.KeepsShard(id) {
			keepers |= 1 << position
		}
	}
	return others, keepers
}

// listDepartureLowDiskDevices returns the other devices without space for the first unapproved shard that needs one of them.
func (r *Repair) listDepartureLowDiskDevices() []model.DeviceID {
	for _, id := range r.departure.queue {
		if others, keepers := r.findOtherMembers(id); r.departure.unapproved[id] != nil && !r.isHandedOver(id, keepers, others) {
			return slices.DeleteFunc(r.env.View.ListDevicesWithoutSpace(id), func(device model.DeviceID) bool { return device == r.env.Self.Device })
		}
	}
	return nil
}

// settleDepartingShard removes a shard from the unapproved ones if no group depends on this device's copy.
func (r *Repair) settleDepartingShard(id model.Shard) {
	state := r.findDepartingShard(id)
	if state != nil && (!r.hasShardCopy(id) || r.isHandedOver(id, state.approvals, state.voters)) && !r.mayHaveSoleRecords(id) {
		delete(r.departure.unapproved, id)
	}
}

// isHandedOver reports whether the other members in approvals and voters let this device give up its copy (C8).
func (r *Repair) isHandedOver(id model.Shard, approvals, voters model.GroupMask) bool {
	others, keepers := r.findOtherMembers(id)
	otherCount, approvalCount := others.Count(), approvals.Count()
	if r.env.Self.ShardLimit.KeepsShard(id) {
		// Otherwise the members of a short group could leave one after another, down to one copy.
		otherCount += r.env.View.GetFullGroupSize() - len(r.env.View.GetGroup(id).Members)
	}
	return otherCount == 0 || 2*approvalCount > otherCount ||
		2*approvalCount == otherCount && approvalCount >= minDepartureCopies && 2*voters.Count() > otherCount && keepers&^approvals == 0
}
