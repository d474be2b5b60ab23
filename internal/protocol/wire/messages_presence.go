package wire

import "cepheid.example/ceres/internal/protocol/model"

// PresenceRequest asks a poller for a presence poll (B3). A result also answers every lower Sequence.
type PresenceRequest struct {
	Sequence uint64
	// IsForStandby asks for a poll only if the first poller runs none.
	IsForStandby bool
}

func (m *PresenceRequest) code(c *coder) {
	codeUint(c, &m.Sequence)
	codeBool(c, &m.IsForStandby)
}

// PollNotice tells the standby poller that the first one has started a poll.
type PollNotice struct{}

func (*PollNotice) code(*coder) {}

// PresencePoll asks a member of the view of Epoch for a PresenceReply.
type PresencePoll struct {
	ID    uint64
	Epoch model.Epoch
}

func (m *PresencePoll) code(c *coder) {
	codeRandomUint(c, &m.ID)
	codeUint(c, &m.Epoch)
}

// PresenceReply answers the poll with this ID.
type PresenceReply struct{ ID uint64 }

func (m *PresenceReply) code(c *coder) { codeRandomUint(c, &m.ID) }

// PresenceResult reports that a poll begun after request Sequence has succeeded.
type PresenceResult struct {
	Sequence uint64
}

func (m *PresenceResult) code(c *coder) { codeUint(c, &m.Sequence) }
