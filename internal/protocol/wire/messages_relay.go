package wire

import "cepheid.example/ceres/internal/protocol/model"

// RelayRequest asks a member to fetch a program that Origin has, because the sender fetches it from that member. It has no reply.
type RelayRequest struct {
	Program model.BlobRef
	Origin  model.DeviceID
}

func (m *RelayRequest) code(c *coder) {
	codeBlobRef(c, &m.Program)
	codeDevice(c, &m.Origin)
}
