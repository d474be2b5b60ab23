package wire

import "cepheid.example/ceres/internal/protocol/model"

// WitnessRequest asks a witness to mark the member at Position in the group that the shard of Key has in Epoch (B5).
type WitnessRequest struct {
	Key      model.JobKey
	Epoch    model.Epoch
	Position uint8
}

func (m *WitnessRequest) code(c *coder) {
	codeJobKey(c, &m.Key)
	codeUint(c, &m.Epoch)
	codeUint(c, &m.Position)
	c.require(m.Position < model.MaxGroupSize, "a position below MaxGroupSize")
}

// WitnessReply repeats a request whose mark the sender has recorded.
type WitnessReply WitnessRequest

func (m *WitnessReply) code(c *coder) { (*WitnessRequest)(m).code(c) }
