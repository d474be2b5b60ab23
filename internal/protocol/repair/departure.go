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
	hasLeft           bool
	verificationEpoch model.Epoch // at the start
	// isInFullGroup means that this device and other members without space for a shard leave its group no majority of voters.
	// The mesh then refuses jobs until such devices have left, and each may be a voter in another shard that the others lack.
	isInFullGroup bool
	// responders holds the devices that have answered a query.
	responders map[model.DeviceID]bool
	// unapproved holds the approvals so far of the shards that lack a majority. queue orders them, and may list others.
	unapproved              map[model.Shard]*departingShard
	queue                   []model.Shard
	queryTimer, expiryTimer machine.Timer
}

type departingShard struct {
	intervalStart model.Epoch
	// voters holds the members that have replied as voters, whatever blobs they lack.
	approvals, voters model.GroupMask
	// uncopied holds the members whose latest reply says that they have no space for the shard.
	uncopied model.GroupMask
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
	isInFullGroup := r.departure != nil && r.departure.isInFullGroup
	r.stopDeparture()
	r.departure = &departure{
		hasLeft: hasLeft, verificationEpoch: r.getVerificationEpoch(), isInFullGroup: isInFullGroup,
		responders: make(map[model.DeviceID]bool), unapproved: make(map[model.Shard]*departingShard),
	}
	r.queueDepartingShards(func(id model.Shard) bool {
		return r.hasShardCopy(id) || r.restorer.HasOverflowCopies(id) || r.ledger.HasDisputed(id)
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

// mayHaveSoleRecords reports whether a recovery may have left records of the shard on this device alone. Only a member can commit them again (C7).
func (r *Repair) mayHaveSoleRecords(id model.Shard) bool {
	d := r.departure
	switch {
	case r.ledger.HasDisputed(id):
		return true
	case !r.hasShardCopy(id):
		return false
	case d.hasLeft:
		return r.needsDepartureCheck(id)
	case d.isInFullGroup:
		// After a branch alone, the check waits for the next groups, because a full group may have no voter.
		return r.hasUncheckedRecords(id, r.getRecoveryEpoch()) || r.hasPendingRecordBeforeRecovery(id)
	}
	return r.needsDepartureCheck(id) || r.hasPendingRecordBeforeRecovery(id)
}

func (r *Repair) needsDepartureCheck(id model.Shard) bool {
	return (!r.departure.hasLeft || r.departure.isInFullGroup) && r.hasUncheckedRecords(id, r.getVerificationEpoch())
}

func (r *Repair) hasUncheckedRecords(id model.Shard, epoch model.Epoch) bool {
	return r.shards[id].getCheckedEpoch() < epoch && r.ledger.GetNextSequence(id) != 0
}

// checkDepartingShard verifies the records against a random voter. Otherwise only a
// transfer or a complete handover would, and a member without space prevents both.
func (r *Repair) checkDepartingShard(id model.Shard, voters model.GroupMask) {
	if voters == 0 || !r.hasShardCopy(id) || !r.needsDepartureCheck(id) {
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
	r.departure.responders[from.Device] = true
	for _, id := range reply.UncopiedShards {
		r.addUncopiedMember(id, from, senderEpoch)
	}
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
			state.uncopied &^= 1 << position
			if completeCount := len(reply.CompleteShards); index < completeCount || slices.Contains(approved[completeCount:], id) {
				state.approvals |= 1 << position
			}
			r.settleDepartingShard(id)
		}
	}
}

func (r *Repair) addUncopiedMember(id model.Shard, from *model.Peer, senderEpoch model.Epoch) {
	state := r.findDepartingShard(id)
	if state == nil || senderEpoch < state.intervalStart {
		return
	}
	group := r.env.View.GetGroup(id)
	if position := group.FindProcess(from); position >= 0 && !state.voters.Contains(position) {
		state.uncopied |= 1 << position
	}
	if r.LacksSpace(id) && 2*(state.uncopied.Count()+1) >= len(group.Members) {
		r.departure.isInFullGroup = true
	}
}

// listDepartureLowDiskDevices returns the members without space for the first unapproved shard whose other members they leave no majority.
func (r *Repair) listDepartureLowDiskDevices() []model.DeviceID {
	for _, id := range r.departure.queue {
		state, group := r.departure.unapproved[id], r.env.View.GetGroup(id)
		if state == nil || state.uncopied == 0 || state.intervalStart != group.IntervalStart {
			continue
		}
		otherCount := len(group.Members)
		if r.env.IsInGroup(id) {
			otherCount--
		}
		if 2*state.uncopied.Count() >= otherCount {
			return state.uncopied.SelectDevices(group.ListDevices())
		}
	}
	return nil
}

// settleDepartingShard removes a shard from the unapproved ones if no group depends on this device's copy.
func (r *Repair) settleDepartingShard(id model.Shard) {
	state := r.findDepartingShard(id)
	if state == nil || r.restorer.HasOverflowCopies(id) && !r.restorer.IsSafeToLeave(id) {
		return
	}
	if (!r.hasShardCopy(id) || r.isHandedOver(id, state)) && !r.mayHaveSoleRecords(id) {
		delete(r.departure.unapproved, id)
	}
}

// isHandedOver reports whether enough other members have confirmed what the current phase of the departure needs (C8).
func (r *Repair) isHandedOver(id model.Shard, state *departingShard) bool {
	d, group := r.departure, r.env.View.GetGroup(id)
	var ownPosition model.GroupMask
	if position := group.FindDevice(r.env.Self.Device); position >= 0 {
		ownPosition = 1 << position
	}
	otherCount := len(group.Members) - ownPosition.Count()
	isSufficient := func(positions model.GroupMask) bool {
		count := positions.Count()
		switch {
		case otherCount == 0 || 2*count > otherCount:
			return true
		case !d.isInFullGroup || state.uncopied == 0:
			return false
		case !d.hasLeft:
			// Only leaving the view can change the group. The device keeps its copy, and offers it to the next one.
			// After a power cut such a group has no voter, so a majority need only be running.
			responders := slices.DeleteFunc(group.ListDevices(), func(device model.DeviceID) bool { return !d.responders[device] })
			return !group.IsMajority(group.GetFullMask()&^(positions|state.uncopied|ownPosition)) && 2*len(responders) > otherCount
		}
		return count >= 2 && 2*count == otherCount && (positions|state.uncopied).Count() == otherCount
	}
	// Devices outside the group can stand in for voters without space, but only for committed outputs (C9).
	return isSufficient(state.approvals) || isSufficient(state.voters) && !r.restorer.HasPendingBlobs(id) && r.restorer.IsSafeToLeave(id)
}
