package membership

import (
	"cepheid.example/ceres/internal/protocol/model"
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
	if !m.isUnadmittedCopy {
		priority |= 1 << (incarnationBits + hashBits + sizeBits)
	}
	if m.env.HasQuorum() {
		priority |= 2 << (incarnationBits + hashBits + sizeBits)
	}
	return priority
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
