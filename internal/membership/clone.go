package membership

import (
	"cepheid.example/ceres/internal/model"
	"cepheid.example/ceres/internal/wire"
)

// getClonePriority orders the running copies of one device: a member of a working mesh first,
// then the larger view, then a directory that is not known to be a copy, then by incarnation.
func (m *Membership) getClonePriority() uint64 {
	const incarnationBits, sizeBits = 42, 20
	priority := uint64(m.env.Self.Incarnation) >> (64 - incarnationBits)
	if !m.isUnadmittedCopy {
		priority |= 1 << incarnationBits
	}
	if m.env.View != nil {
		priority |= uint64(len(m.env.View.Members)) << (incarnationBits + 1)
	}
	if m.env.HasMajority() {
		priority |= 1 << (incarnationBits + 1 + sizeBits)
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
