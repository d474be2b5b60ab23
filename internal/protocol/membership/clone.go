package membership

import (
	"maps"

	"cepheid.example/ceres/internal/protocol/model"
	"cepheid.example/ceres/internal/protocol/tree"
	"cepheid.example/ceres/internal/protocol/wire"
)

// getClonePriority orders the running copies of one device: a member of a working mesh first, then a directory
// that is not known to be a copy, then by field size and branch, and last by incarnation.
func (m *Membership) getClonePriority() uint64 {
	const incarnationBits, hashBits, sizeBits = 24, 20, 16
	priority := uint64(m.env.Self.Incarnation) >> (64 - incarnationBits)
	if view := m.env.View; view != nil {
		priority |= (uint64(view.FieldSize)<<hashBits | view.GetBranchHash()>>(56-hashBits)) << incarnationBits
	}
	if !m.installer.isUnadmittedCopy {
		priority |= 1 << (incarnationBits + hashBits + sizeBits)
	}
	if m.env.HasQuorum() {
		priority |= 2 << (incarnationBits + hashBits + sizeBits)
	}
	return priority
}

// discardCloneJoins drops each request from another address to replace a process that has answered round.
// Clones could otherwise displace a whole group, whose latest writes they lack.
func (l *leader) discardCloneJoins(round *tree.Round) {
	maps.DeleteFunc(l.joins, func(device model.DeviceID, pending pendingJoin) bool {
		index, listed := l.env.View.FindMember(device)
		if !mayBeCloneOf(pending.Member, listed) {
			return false
		}
		votes := round.GetMemberVotes(index)
		return votes.Present != 0 && votes.Restarted == 0
	})
}

// mayBeCloneOf reports whether listed, which may be nil, is present as another process than member and at another address.
func mayBeCloneOf(member, listed *model.Member) bool {
	return listed != nil && !listed.IsAbsent() && listed.Incarnation != member.Incarnation && listed.Address != member.Address
}

// probeListedProcess starts the exchange of priorities with the process that the view lists for this device, if that still runs.
// It reports whether the answer may still be under way. A request to join would outlive this process if it loses,
// and could then displace the winner, which needs an invite to return.
func (j *joiner) probeListedProcess() (awaitsAnswer bool) {
	if j.env.View == nil {
		return false
	}
	_, listed := j.env.View.FindMember(j.env.Self.Device)
	if !mayBeCloneOf(j.env.Self, listed) {
		return false
	}
	if j.probedAddress != listed.Address {
		j.probedAddress, j.probedAt = listed.Address, j.env.Now()
	}
	j.env.Send(&model.Peer{Address: listed.Address}, &wire.ViewRequest{})
	return j.env.Now() < j.probedAt+j.env.Tuning.HeartbeatInterval
}

// handleCloneMessage answers another process with this device's ID. Only an address can name that process.
func (m *Membership) handleCloneMessage(from *model.Peer, message wire.Message) {
	priority := m.getClonePriority()
	if notice, isNotice := message.(*wire.CloneNotice); isNotice && notice.Priority > priority {
		m.env.Emit(m.env.Host.OnDeviceCloned)
	} else if from.Address != m.env.Self.Address && (!isNotice || notice.Priority < priority) {
		m.env.Send(&model.Peer{Address: from.Address}, &wire.CloneNotice{Priority: priority})
	}
}
